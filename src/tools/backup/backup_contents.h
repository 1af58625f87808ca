// Reads a backup as a sequence of upserts: all nodes, then all edges. It holds the text of every
// string node id in memory or in temporary files, because edges refer to such nodes by a hash.
// Errors are thrown as ErrorException.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory_resource>
#include <mutex>
#include <string>

#include "model/record.h"
#include "tools/backup/backup_files.h"
#include "tools/backup/spilling_memory_resource.h"

namespace epochgraph {

struct BackupRecords {
  std::uint64_t first_seq = 0;
  std::uint64_t record_count = 0;
  std::string_view records;  // A record sequence.
};

class BackupContents {
 public:
  // Reads all files, and applies every check of a restore to them: checksums, conformance to the
  // schema, sizes, and that each string endpoint is a node. `manifest` outlives this object.
  BackupContents(std::string directory, const BackupManifest& manifest, std::size_t thread_count);

  // An entry has one record, unless it is large.
  std::uint64_t get_record_count() const;
  // An upper bound on the size of a request with a single record.
  std::size_t get_max_request_bytes() const;

  // Calls `consumer` concurrently with blocks of a few MiB or of one record, which cover the
  // records from `first_seq` on. Blocks are taken in seq order, and the first record has seq 1.
  using BlockConsumer = absl::FunctionRef<void(std::size_t thread_index, const BackupRecords&)>;
  void produce_records(std::uint64_t first_seq, BlockConsumer consumer) const;

 private:
  struct PageTask {
    std::size_t thread_index = 0;
    ExportSection section = ExportSection::kNodes;
    std::uint64_t first_entry_index = 0;  // Within the whole backup.
    StoredPage page;
  };
  using IdTextMap = absl::flat_hash_map<
      NodeKey, std::string_view, absl::Hash<NodeKey>, std::equal_to<>,
      std::pmr::polymorphic_allocator<std::pair<const NodeKey, std::string_view>>>;
  using RecordVisitor = absl::FunctionRef<void(const NodeKey& node_key, const Record& record)>;

  void process_pages(ExportSection section, absl::FunctionRef<void(const PageTask&)> process) const;
  // Edge records reach `visitor` with their endpoints' ids resolved, and without a key.
  void visit_records(const PageTask& task, RecordVisitor visitor) const;
  void resolve_endpoint(NodeReference& node) const;
  void verify_page(const PageTask& task);
  // `entry_index` is at the start or the end of a page.
  std::uint64_t count_records_before(std::uint64_t entry_index) const;

  std::string directory_;
  const BackupManifest& manifest_;
  std::size_t thread_count_;
  Schema schema_;
  std::mutex mutex_;  // Guards the members below while the constructor fills them.
  SpillingMemoryResource id_memory_;
  std::pmr::monotonic_buffer_resource id_buffers_{&id_memory_};
  IdTextMap id_texts_{IdTextMap::allocator_type(&id_memory_)};
  // By the first entry index of each page with a split entry: records minus entries, of that page
  // during the verification, and afterwards of all pages up to it.
  std::map<std::uint64_t, std::uint64_t> extra_record_counts_;
  std::size_t max_record_bytes_ = 0;
};

}  // namespace epochgraph
