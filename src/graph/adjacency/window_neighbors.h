// Counts the distinct neighbors in a time window of a list from its RepeatIndex, in O(log degree)
// plus the number of changes since the epoch.
#pragma once

#include <optional>

#include "graph/store.h"

namespace epochgraph::graph_internal {

// `tree` is the list scan.list of `record`. Nullopt if the index cannot answer `scan` at `state`:
// for example, if `scan` tests another property, or if many edges are newer than its window.
std::optional<std::uint64_t> count_window_neighbors(const Store& store, const EpochState& state,
                                                    const NodeRecord& record, const EdgeScan& scan,
                                                    EdgeTree tree,
                                                    std::span<const EdgeKey> excluded_rows,
                                                    WorkBudget& budget);

}  // namespace epochgraph::graph_internal
