// Purges the rows of deleted neighbors from the lists that have a neighbor index right after the
// delete, not in the next sweep. A sum over such a list then has to look up only the last few
// tombstones.
#pragma once

#include <absl/functional/function_ref.h>

#include "graph/store.h"

namespace epochgraph::graph_internal {

// Purges the dead rows of the editor's block.
using BlockPurger = absl::FunctionRef<void(const NodeRecord&, AdjacencyList&, EdgeTreeEditor&)>;

bool has_unpurged_tombstones(const Store& store);
void purge_tombstones(Store& store, WorkBudget& budget, BlockPurger purge_block);

}  // namespace epochgraph::graph_internal
