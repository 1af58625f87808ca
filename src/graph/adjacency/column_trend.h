// Estimates from a sample whether the values of a column follow the order of a list.
#pragma once

#include "graph/adjacency/edge_tree.h"

namespace epochgraph::graph_internal {

// False only if `tree` has enough non-null values of `column` near both ends, and those near its
// end do not clearly exceed those at its start. It reads three blocks.
bool may_increase_along_tree(EdgeTree tree, std::size_t column);

}  // namespace epochgraph::graph_internal
