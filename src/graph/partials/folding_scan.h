// A scan with an EdgeFolder: it alternates between stored aggregates and the rows between them.
#pragma once

#include "graph/snapshot.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

// As EdgeScanner::scan_tree. It may return false with `position` unchanged, after it has spent the
// budget on changes of the list. `is_resumed` is false for the first call of a scan.
// `block_visitor`, which may be null, is offered the blocks that the folder does not take.
bool scan_with_folder(const Store& store, const EpochState& state, const NodeRecord& record,
                      const AdjacencyList& list, const EdgeScan& scan, bool is_resumed,
                      EdgeKey& position, WorkBudget& budget, EdgeVisitor visitor,
                      BlockVisitor* block_visitor);

}  // namespace epochgraph::graph_internal
