// A node delete does not commute with an upsert that names the node, and no choice of message keys
// can put both into one topic partition, since an edge has two endpoints. The batches of different
// partitions are accepted in any order, so the reader has to wait between two such messages.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string_view>

#include "model/record.h"

namespace epochgraph {

// Hashes of the nodes that a message names. A collision only adds an ordering constraint.
struct NodeAccesses {
  absl::InlinedVector<std::uint64_t, 2> deleted;
  absl::InlinedVector<std::uint64_t, 2> upserted;  // Including the endpoints of upserted edges.
  bool is_unknown = false;  // An invalid message may name any node once it is replayed.
};

std::uint64_t hash_node(const NodeReference& node);
NodeAccesses list_node_accesses(std::string_view records);

class DeleteBarrier {
 public:
  // Returns true if every earlier message must be accepted before this one is submitted.
  [[nodiscard]] bool add_message(std::size_t partition, const NodeAccesses& accesses);
  // For a quarantined message, which may name any node once it is valid.
  void add_unknown_message(bool may_delete_node) {
    has_unknown_message_ = true;
    has_unknown_delete_ |= may_delete_node;
  }

 private:
  // Since the last barrier: each node's topic partition, or kSeveralPartitions.
  using AccessTable = absl::flat_hash_map<std::uint64_t, std::size_t>;
  AccessTable deletes_;
  AccessTable upserts_;
  bool has_unknown_message_ = false;
  bool has_unknown_delete_ = false;
};

}  // namespace epochgraph
