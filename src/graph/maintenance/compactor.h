// Compacts the memory of a growing partition between sweeps. A node or a short list that grows
// moves to a larger size class, and in a bulk load nothing may reuse the space that it leaves. A
// pass moves nodes and single-block lists out of sparse slabs, which any size class can then use.
// It reads no rows, so it costs about a tenth of a sweep. See journal/design/resident-memory.md.
#pragma once

#include <span>
#include <vector>

#include "graph/store.h"

namespace epochgraph::graph_internal {

class Compactor {
 public:
  explicit Compactor(Store& store) : store_(store) {}

  bool has_work() const;
  // Requires has_work().
  void run_step(WorkBudget& budget);

 private:
  void compact_segment(WorkBudget& budget);

  Store& store_;
  // The next segment of the current pass. `roles_` is empty between passes.
  std::span<const NodeRole> roles_;
  LabelId label_;
  NodeTable::Position position_;
  std::vector<NodeTable::Entry> entries_;
  // Of the arena, at the end of the last pass.
  std::size_t used_bytes_ = 0;
  std::size_t fragmented_bytes_ = 0;
};

}  // namespace epochgraph::graph_internal
