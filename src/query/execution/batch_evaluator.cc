#include "query/execution/batch_evaluator.h"

#include "query/execution/simple_expressions.h"
#include "query/optimizer/sink_pushdown.h"

namespace epochgraph {
namespace {

// For fewer rows, the Evaluator is faster than the VectorEvaluator.
constexpr std::size_t kMinVectorRowCount = 8;

}  // namespace

std::optional<ColumnView> BatchEvaluator::find_view(const PlanExpression& expression,
                                                    const ColumnBatch& batch) const {
  if (expression.opcode == Opcode::kSlot) return batch.get_view(expression.slot, frame_);
  if (expression.opcode == Opcode::kLiteral) return ColumnView(expression.literal);
  return std::nullopt;
}

bool BatchEvaluator::try_evaluate(
    const PlanExpression& expression, const ColumnBatch& batch,
    absl::FunctionRef<bool(std::size_t, const ValueVector&)> consume) {
  const std::size_t row_count = batch.get_row_count();
  if (row_count < context_.settings.scale_threshold(kMinVectorRowCount) ||
      !is_independent(expression, {})) {
    return false;
  }
  vectors_.forget_results();
  return try_vector_evaluation([&] {
    for (std::size_t first_row = 0; first_row < row_count; first_row += kMaxLaneCount) {
      vectors_.begin_lanes(std::min(kMaxLaneCount, row_count - first_row));
      for (const auto& [slot, values] : batch.get_columns()) {
        // The column that this expression fills is shorter.
        if (values.size() == row_count) vectors_.bind_values(slot, &values[first_row]);
      }
      if (!consume(first_row, vectors_.evaluate(expression))) return false;
    }
    return true;
  });
}

bool BatchEvaluator::try_compare_columns(const PlanExpression& predicate, const ColumnBatch& batch,
                                         ColumnBatch::RowMask& mask) const {
  const bool is_membership = predicate.opcode == Opcode::kMemberOf;
  if (predicate.opcode != Opcode::kBinary && !is_membership) return false;
  const std::optional<ColumnView> left = find_view(predicate.operands[0], batch);
  const std::optional<ColumnView> right = find_view(predicate.operands[1], batch);
  if (!left || !right) return false;
  const BinaryOperator comparison = predicate.binary_operator;
  for (std::size_t row = 0, row_count = batch.get_row_count(); row < row_count; ++row) {
    const std::optional<bool> is_true =
        is_membership ? try_membership((*left)[row], (*right)[row])
                      : try_comparison(comparison, (*left)[row], (*right)[row]);
    if (!is_true) return false;
    mask[row] = *is_true ? 1 : 0;
  }
  return true;
}

bool BatchEvaluator::try_filter(const FilterOperator& filter, ColumnBatch& batch) {
  ColumnBatch::RowMask mask;
  const auto copy_truths = [&](std::size_t first_row, const ValueVector& truths) {
    if (!try_filter_lanes(truths, vectors_.active_lanes)) return false;
    std::copy_n(vectors_.active_lanes.begin(), truths.size, &mask[first_row]);
    return true;
  };
  if (!try_compare_columns(filter.predicate, batch, mask) &&
      !try_evaluate(filter.predicate, batch, copy_truths)) {
    return false;
  }
  batch.keep_rows(mask);
  return true;
}

bool BatchEvaluator::try_add_column(const SlotAssignment& assignment, ColumnBatch& batch) {
  const PlanExpression& expression = assignment.expression;
  const bool is_id = expression.opcode == Opcode::kIntId;
  const std::optional<ColumnView> source =
      find_view(is_id ? expression.operands[0] : expression, batch);
  std::vector<Value>* const values = batch.try_add_column(assignment.slot);
  if (values == nullptr) return false;
  const std::size_t row_count = batch.get_row_count();
  values->reserve(row_count);
  if (source) {
    for (std::size_t row = 0; row < row_count; ++row)
      values->push_back(is_id ? get_int_id((*source)[row]) : (*source)[row]);
    return ColumnBatch::fits_value(values->front());
  }
  return try_evaluate(expression, batch, [&](std::size_t /*first_row*/, const ValueVector& result) {
    if ((result.types & ValueVector::kOpaque) != 0 || result.has_unsupported_lane()) return false;
    for (std::size_t lane = 0; lane < result.size; ++lane)
      values->push_back(result.get_value(lane));
    return true;
  });
}

bool BatchEvaluator::try_assign(const AssignOperator& assign, ColumnBatch& batch) {
  const std::size_t column_count = batch.get_columns().size();
  for (const SlotAssignment& assignment : assign.assignments) {
    if (try_add_column(assignment, batch)) continue;
    batch.truncate_columns(column_count);
    return false;
  }
  return true;
}

}  // namespace epochgraph
