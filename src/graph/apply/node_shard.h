// One of the disjoint sets into which a replay divides the nodes of a partition.
#pragma once

#include <cstdint>

#include "model/node_key.h"

namespace epochgraph::graph_internal {

struct NodeShard {
  // The other half of the hash selects the partition.
  static std::uint32_t compute_index(const NodeKey& key, std::uint32_t shard_count) {
    return static_cast<std::uint32_t>((key.get_hash() & UINT32_MAX) * shard_count >> 32);
  }
  bool contains_node(const NodeKey& key) const {
    return count == 1 || compute_index(key, count) == index;
  }

  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

}  // namespace epochgraph::graph_internal
