// Estimates from three blocks how the values of a column are spread over a list.
#pragma once

#include "graph/adjacency/edge_tree.h"
#include "graph/scan.h"

namespace epochgraph::graph_internal {

// `tree` has `row_count` rows. Returns the default unless it has enough non-null values of `column`
// near both ends, and those near its end do not clearly exceed those at its start.
ValueDistribution sample_column(EdgeTree tree, std::uint64_t row_count, std::size_t column);

}  // namespace epochgraph::graph_internal
