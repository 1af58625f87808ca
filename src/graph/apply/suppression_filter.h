// Decides which upserts of the epoch that a partition is applying name a suppressed node. Every
// partition gets every delete_node in the order of the log, so all of them decide alike.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <bitset>

#include "graph/nodes/replicated_view.h"
#include "model/suppression.h"

namespace epochgraph::graph_internal {

class SuppressionFilter {
 public:
  // Ownership: `replicated` outlives the filter.
  explicit SuppressionFilter(const ReplicatedView& replicated) : replicated_(replicated) {}

  // Starts the epoch with `time` that follows `applied_epoch`.
  void begin_epoch(Epoch applied_epoch, const SuppressionTime& time);
  // Called for each delete_node with suppress_for, in the order of the records.
  void add_node(const NodeReference& node);
  bool is_suppressed(const NodeReference& node) const {
    return labels_[node.label.value] && test_node(node);
  }

 private:
  bool test_node(const NodeReference& node) const;

  const ReplicatedView& replicated_;  // Has the deadlines up to `applied_epoch_`.
  Epoch applied_epoch_;
  SuppressionTime time_;
  std::bitset<kMaxLabelCount> labels_;     // Those that may have a suppressed node.
  absl::flat_hash_set<NodeKey> new_keys_;  // Suppressed by earlier records of this epoch.
};

}  // namespace epochgraph::graph_internal
