// Frees dropped indexes and the values of dropped properties, once no retained epoch declares them.
// No read and no hash covers those values, so replicas need not purge them at the same epoch.
#pragma once

#include <optional>
#include <vector>

#include "graph/adjacency/edge_tree.h"
#include "graph/adjacency/edge_writer.h"
#include "graph/maintenance/maintenance_limits.h"
#include "graph/nodes/node_writer.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

class SchemaPurger {
 public:
  explicit SchemaPurger(Store& store) : store_(store), node_writer_(store), edge_writer_(store) {}

  bool has_work(const MaintenanceLimits& limits) const;
  // Requires has_work().
  void run_step(WorkBudget& budget, const MaintenanceLimits& limits);

 private:
  using IndexMap = decltype(Store::indexes);

  IndexMap::iterator find_unused_index() const;
  bool is_pass_due() const;
  void run_pass(WorkBudget& budget);
  void finish_pass();
  // Returns false if the budget ran out first, or the pass is blocked.
  bool purge_node(NodeRecord* record, WorkBudget& budget);
  void purge_block(const NodeRecord& record, AdjacencyList& list, WorkBudget& budget);
  // The live rows of `block` whose time is in a key or an index, so that only an update clears it.
  std::vector<EdgeKey> list_indexed_times(const NodeRecord& record, const AdjacencyList& list,
                                          const EdgeBlock& block) const;
  bool can_update_rows(const MaintenanceLimits& limits) const;
  // For one retention period.
  std::uint64_t compute_update_limit() const;
  void clear_times(const NodeRecord& record, AdjacencyList& list, std::span<const EdgeKey> keys,
                   WorkBudget& budget);
  // Clears the cells of `column` in `rows`, except for those that are part of a key.
  void clear_column(RowBuffer& rows, const RowLayout& layout, std::size_t column);

  Store& store_;
  NodeWriter node_writer_;
  EdgeWriter edge_writer_;
  MaintenanceLimits limits_;            // Of the running step.
  IndexMap::node_type detached_index_;  // Is freed in steps.
  std::optional<NodeWalker> walker_;    // Present during a pass.
  CatalogPtr catalog_;                  // Of the horizon at the start of the pass.
  UndoPosition incarnation_ = kNever;   // The created_position of the node that is being purged.
  ListPosition position_;
  bool is_blocked_ = false;  // The pass waits for can_update_rows.
  bool has_cleared_times_ =
      false;  // In the block at position_, whose descriptors still bound them.
  std::uint64_t update_count_ = 0;            // Since pause_position_.
  UndoPosition pause_position_ = kBeforeAll;  // Updates continue once the horizon has reached it.
};

}  // namespace epochgraph::graph_internal
