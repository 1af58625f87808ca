#include "graph/apply/suppression_filter.h"

namespace epochgraph::graph_internal {

void SuppressionFilter::begin_epoch(Epoch applied_epoch, const SuppressionTime& time) {
  applied_epoch_ = applied_epoch;
  time_ = time;
  new_keys_.clear();
  for (const LabelId label : replicated_.get_store()->list_suppressed_labels())
    labels_[label.value] = true;
}

void SuppressionFilter::add_node(const NodeReference& node) {
  labels_[node.label.value] = true;
  new_keys_.insert(make_suppression_key(node));
}

bool SuppressionFilter::test_node(const NodeReference& node) const {
  const NodeKey key = make_suppression_key(node);
  return replicated_.get_store()->is_suppressed(key, applied_epoch_, time_) ||
         new_keys_.contains(key);
}

}  // namespace epochgraph::graph_internal
