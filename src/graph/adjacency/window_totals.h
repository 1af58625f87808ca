// Counts and sums a time window of a list from the totals in its branches, in O(log degree) plus
// the number of changes since the epoch.
#pragma once

#include <span>

#include "graph/store.h"

namespace epochgraph::graph_internal {

// The totals of `tree`, or null if it has none, or may have rows that a split places elsewhere.
const ListTotals* find_placed_totals(const EpochState& state, const AdjacencyKey& list,
                                     EdgeTree tree);

// Adds the edges of `tree` that are visible at `state` and pass `filters` to `batch`. Returns
// false, and leaves `batch` unchanged, if the list's totals cannot answer that.
bool add_window_totals(const Store& store, const EpochState& state, const ListId& list_id,
                       EdgeTree tree, std::span<const CellFilter> filters, EdgeBatch& batch,
                       WorkBudget& budget);

}  // namespace epochgraph::graph_internal
