// One of the disjoint sets into which a replay divides the nodes of a partition.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "model/node_key.h"

namespace epochgraph::graph_internal {

// The nodes that have a record in every shard. Each of their rows is in the shard of its neighbor.
using DividedNodes = absl::flat_hash_set<NodeKey>;

struct NodeShard {
  // The other half of the hash selects the partition.
  static std::uint32_t compute_index(const NodeKey& key, std::uint32_t shard_count) {
    return static_cast<std::uint32_t>((key.get_hash() & UINT32_MAX) * shard_count >> 32);
  }
  // The node whose shard has the half-edge from `node` to `neighbor`.
  static const NodeKey& select_half_node(const NodeKey& node, const NodeKey& neighbor,
                                         const DividedNodes& divided_nodes) {
    return !divided_nodes.empty() && divided_nodes.contains(node) ? neighbor : node;
  }
  bool contains_node(const NodeKey& key) const {
    return count == 1 || compute_index(key, count) == index;
  }
  bool contains_half(const NodeKey& node, const NodeKey& neighbor) const {
    return count == 1 || contains_node(select_half_node(node, neighbor, *divided_nodes));
  }

  std::uint32_t index = 0;
  std::uint32_t count = 1;
  const DividedNodes* divided_nodes = nullptr;  // Required if `count` exceeds 1.
};

}  // namespace epochgraph::graph_internal
