// Checks the derived structures of a partition against its latest nodes and edges: the property
// indexes, and the keys, ranges, row counts and indexes of long lists. Replicas may differ in
// these, so the graph hash cannot cover them. A surplus index entry is no error, since readers
// check entries. Threads: the partition's writer. It changes nothing that readers use.
#pragma once

#include <optional>

#include "base/result.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

class IndexVerifier {
 public:
  explicit IndexVerifier(const Store& store) : store_(store) {}

  // Continues the current pass, or starts one. Returns the number of nodes and half-edges that it
  // has covered, or kDataLoss.
  Result<std::uint64_t> run_step(WorkBudget& budget);
  bool has_open_pass() const { return walker_.has_value(); }

 private:
  Status verify_properties(const NodeRecord& record, WorkBudget& budget) const;
  // Verifies the block at `position_`, and advances it. Returns its number of rows.
  Result<std::uint64_t> verify_block(const AdjacencyList& list, WorkBudget& budget);

  const Store& store_;
  std::optional<NodeWalker> walker_;
  UndoPosition incarnation_ = kNever;  // The created_position of the node of `position_`.
  ListPosition position_;
};

}  // namespace epochgraph::graph_internal
