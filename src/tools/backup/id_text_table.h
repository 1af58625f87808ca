// The text of every string node id of one epoch, in memory or in temporary files. Exported edges
// refer to such nodes by a hash (model/export_format.h).
// Threads: any, but every add_ids precedes the first resolve_endpoint.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory_resource>
#include <mutex>

#include "model/node_key.h"
#include "model/record.h"
#include "tools/backup/spilling_memory_resource.h"

namespace epochgraph {

class IdTextTable {
 public:
  // Collects the ids of a page without a lock.
  struct Batch {
    // Ignores any record other than the upsert of a node with a string id.
    void add_record(const NodeKey& key, const Record& record);

    std::string texts;
    std::vector<std::pair<NodeKey, std::size_t>> sizes;
  };

  // See SpillingMemoryResource.
  explicit IdTextTable(std::size_t reserved_bytes) : memory_(reserved_bytes) {}

  void add_ids(const Batch& batch);
  // Replaces a hash with its text. Returns false if no node has it.
  [[nodiscard]] bool resolve_endpoint(NodeReference& node) const;
  // The copy lasts as long as this object.
  std::string_view store_bytes(std::string_view bytes);

 private:
  using TextMap = absl::flat_hash_map<
      NodeKey, std::string_view, absl::Hash<NodeKey>, std::equal_to<>,
      std::pmr::polymorphic_allocator<std::pair<const NodeKey, std::string_view>>>;

  std::mutex mutex_;  // Guards changes of the members below.
  SpillingMemoryResource memory_;
  std::pmr::monotonic_buffer_resource buffers_{&memory_};
  TextMap texts_{TextMap::allocator_type(&memory_)};
};

}  // namespace epochgraph
