#include "graph/partials/block_folder.h"

namespace epochgraph::graph_internal {
namespace {

// Bounds the step that reports an aggregate, and the cost of adding a group to it.
constexpr std::size_t kMaxAggregateBytes = 32 << 10;

}  // namespace

const FoldRequest* BlockFolder::get_request() {
  if (!request_) request_ = folder_.prepare_request();
  return *request_;
}

bool BlockFolder::try_add_rows(EdgeRows& rows, WorkBudget& budget) {
  return (rows.get_row_count() >= folder_.min_row_count && try_fold_rows(rows, budget)) ||
         (fallback_ != nullptr && fallback_->try_add_rows(rows, budget));
}

bool BlockFolder::try_fold_rows(EdgeRows& rows, WorkBudget& budget) {
  const FoldRequest* request = get_request();
  if (request == nullptr) return false;
  for (std::size_t index = 0; index < request->excluded_edges.size(); ++index) {
    const FoldRequest::ExcludedEdge& excluded = request->excluded_edges[index];
    if (index == exclusion_filters_.size()) {
      const bool has_id = !excluded.id.is_null();
      const std::int64_t cell = has_id ? encode_edge_id(excluded.id, catalog_)
                                       : static_cast<std::int64_t>(excluded.neighbor->low);
      exclusion_filters_.push_back({has_id ? kEdgeIdColumn : kNeighborLowColumn, {cell, cell}});
    }
    charge_work(budget, 1 + static_cast<WorkBudget>(rows.get_row_count()) / 16);
    rows.remove_rows(exclusion_filters_[index], [&](const EdgeRowView& row) {
      const EdgeView edge(row);
      return edge.get_id() == excluded.id &&
             (!excluded.neighbor || excluded.neighbor == edge.get_neighbor());
    });
  }
  if (!aggregate_) aggregate_ = folder_.create_aggregate();
  if (!folder_.try_add_rows(rows, *aggregate_, budget)) return false;
  if (aggregate_->measure_bytes() > kMaxAggregateBytes) report_aggregate();
  return true;
}

void BlockFolder::add_aggregate(std::unique_ptr<EdgeAggregate> aggregate) {
  if (!aggregate) return;
  if (!aggregate_) {
    aggregate_ = std::move(aggregate);
  } else if (aggregate->measure_bytes() + aggregate_->measure_bytes() > kMaxAggregateBytes) {
    folder_.report_aggregate(*aggregate);
  } else {
    aggregate_->merge_aggregate(*aggregate);
  }
}

void BlockFolder::report_aggregate() {
  if (const std::unique_ptr<EdgeAggregate> aggregate = std::move(aggregate_))
    folder_.report_aggregate(*aggregate);
}

}  // namespace epochgraph::graph_internal
