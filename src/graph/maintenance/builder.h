// Builds new indexes and the fragments of split nodes from the existing owned nodes, in one pass.
// Apply maintains both from the epoch that declares them, so the pass only has to copy the latest
// state, and the result is complete for the epochs after the pass.
// An index that does not fit is discarded, so that it takes no memory from the data. It is built
// again, alone, once there is more spare memory than it had reached.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <optional>
#include <utility>
#include <vector>

#include "graph/adjacency/edge_writer.h"
#include "graph/maintenance/maintenance_limits.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

class Builder {
 public:
  explicit Builder(Store& store) : store_(store), edge_writer_(store) {}

  bool has_work(const MaintenanceLimits& limits) const;
  // Requires has_work(limits).
  void run_step(WorkBudget& budget, const MaintenanceLimits& limits);
  DeferredMaintenance get_deferred_work(const MaintenanceLimits& limits) const;
  // Ends the current pass without a result.
  void cancel_pass() { walker_.reset(); }

 private:
  bool can_build_index(const MaintenanceLimits& limits) const;
  void begin_pass(const MaintenanceLimits& limits);
  void finish_pass();
  bool is_pass_obsolete() const;
  // Returns false if the budget ran out first.
  bool copy_node(const NodeRecord& record, WorkBudget& budget);
  void copy_block(const NodeRecord& record, const AdjacencyKey& list, const EdgeBlock& block,
                  WorkBudget& budget);

  Store& store_;
  EdgeWriter edge_writer_;
  std::optional<NodeWalker> walker_;  // Present during a pass.
  std::vector<std::pair<LabelId, PropertyId>> indexes_;
  absl::flat_hash_map<NodeKey, Epoch> hubs_;  // With their prepare_epoch.
  std::bitset<kMaxLabelCount> hub_labels_;
  std::vector<bool> hub_filter_;       // Indexed by a hash of their NodeKey::low.
  CatalogPtr catalog_;                 // Of the previous step.
  UndoPosition incarnation_ = kNever;  // The created_position of the node that is being copied.
  ListPosition position_;
};

}  // namespace epochgraph::graph_internal
