// Deletes the halves under one owned split node that a cutover has moved to other partitions, and
// their mirrors in fragments. They have missed updates, so a merge must not make them visible. The
// sweep normally purges them long before, but no replica's state may depend on its progress.
#pragma once

#include <vector>

#include "graph/adjacency/edge_writer.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

class StaleRowRemover {
 public:
  // No record may be applied, and no catalog adopted, until run_step has returned true.
  StaleRowRemover(Store& store, const NodeKey& hub);

  // Returns true once no stale row is left.
  bool run_step(WorkBudget& budget);

 private:
  // Removes the stale rows of the block at `position_`, and advances it.
  void remove_rows(const NodeRecord& record, AdjacencyList& list, WorkBudget& budget);

  Store& store_;
  EdgeWriter edge_writer_;
  const NodeKey hub_;
  // In reverse order. The hub is first, since the Builder may mirror its rows between two steps.
  std::vector<NodeKey> remaining_nodes_;
  ListPosition position_;
};

}  // namespace epochgraph::graph_internal
