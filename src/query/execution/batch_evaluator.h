// Applies a filter or an assignment to all rows of a ColumnBatch. It raises no error: where the
// evaluation of any row might fail, suspend or take long, it leaves the batch unchanged and returns
// false, and the rows pass the operator one by one.
#pragma once

#include "query/execution/column_batch.h"
#include "query/subrequest/vector_evaluator.h"

namespace epochgraph {

class BatchEvaluator {
 public:
  // The arguments outlive this object. It overwrites the frame's slots that have a column.
  BatchEvaluator(ExecutionContext& context, Frame& frame, Evaluator& evaluator)
      : context_(context), frame_(frame), vectors_(context, frame, evaluator) {}

  bool try_filter(const FilterOperator& filter, ColumnBatch& batch);
  bool try_assign(const AssignOperator& assign, ColumnBatch& batch);

 private:
  // Nullopt unless `expression` is a slot or a literal.
  std::optional<ColumnView> find_view(const PlanExpression& expression,
                                      const ColumnBatch& batch) const;
  bool try_compare_columns(const PlanExpression& predicate, const ColumnBatch& batch,
                           ColumnBatch::RowMask& mask) const;
  bool try_add_column(const SlotAssignment& assignment, ColumnBatch& batch);
  // Calls `consume(first_row, result)` for consecutive ranges of rows, while that returns true.
  bool try_evaluate(const PlanExpression& expression, const ColumnBatch& batch,
                    absl::FunctionRef<bool(std::size_t, const ValueVector&)> consume);

  ExecutionContext& context_;
  Frame& frame_;
  VectorEvaluator vectors_;
};

}  // namespace epochgraph
