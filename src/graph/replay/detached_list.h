// Moves the rows of adjacency lists between the shards of a replay. The shards share their arena
// and their dictionary codes, so the rows keep their text cells.
#pragma once

#include <span>
#include <vector>

#include "graph/apply/node_shard.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

struct DetachedList {
  NodeKey node;
  AdjacencyKey key;
  std::vector<EdgeBlock*> blocks;  // In key order.
};

// Empties `list`, which has no index, no dead rows and no retained versions.
DetachedList detach_list(Store& store, const NodeKey& node, AdjacencyList& list);

// Both fill the list of the same node and key in `store`, which is empty or missing. The first
// takes the rows whose neighbors are in `shard`, and only reads `source`. The second frees the
// blocks of `parts` as it goes.
void copy_shard_rows(const DetachedList& source, const NodeShard& shard, Store& store);
void merge_lists(std::span<const DetachedList* const> parts, Store& store);

}  // namespace epochgraph::graph_internal
