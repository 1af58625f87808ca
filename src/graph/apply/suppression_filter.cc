#include "graph/apply/suppression_filter.h"

namespace epochgraph::graph_internal {

void SuppressionFilter::begin_epoch(Epoch applied_epoch, TimestampMs timestamp) {
  applied_epoch_ = applied_epoch;
  timestamp_ = timestamp;
  new_keys_.clear();
  for (const LabelId label : replicated_.get_store()->list_suppressed_labels())
    labels_[label.value] = has_labels_ = true;
}

void SuppressionFilter::add_node(const NodeReference& node) {
  labels_[node.label.value] = has_labels_ = true;
  new_keys_.insert(make_suppression_key(node));
}

bool SuppressionFilter::test_record(const Record& record) const {
  if (record.operation == Operation::kUpsertNode) return test_node(record.node);
  return record.operation == Operation::kUpsertEdge &&
         (test_node(record.node) || test_node(record.target));
}

bool SuppressionFilter::test_node(const NodeReference& node) const {
  if (!labels_[node.label.value]) return false;
  const NodeKey key = make_suppression_key(node);
  const Scalar deadline =
      replicated_.get_store()->get_value(key, kSuppressionProperty, applied_epoch_);
  return (!deadline.is_null() && timestamp_ < deadline.bits) || new_keys_.contains(key);
}

}  // namespace epochgraph::graph_internal
