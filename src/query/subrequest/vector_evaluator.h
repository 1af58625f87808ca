// Evaluates deterministic expressions over the edges of one block, one operator at a time. Numbers,
// booleans and datetimes have loops of their own. Every other expression goes to the Evaluator,
// once per distinct input if it reads one property. See journal/design/vectorized-folds.md.
// Threads: any one. At most one object per thread is between begin_rows and the last use of a
// result.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "query/execution/evaluator.h"
#include "query/subrequest/value_vector.h"

namespace epochgraph {

namespace graph_internal {
struct EdgeRows;
}
class EdgeView;

// Thrown for an expression with too many operators.
struct VectorLimitExceeded {};

// Returns the result of `evaluate`, or false if that throws as a VectorEvaluator may. The
// evaluation of single rows raises such an error again, unless it is that of a branch that the row
// does not take.
template <typename Function>
bool try_vector_evaluation(Function evaluate) {
  try {
    return evaluate();
  } catch (const ErrorException&) {
    return false;
  } catch (const LongEvaluation&) {
    return false;
  } catch (const VectorLimitExceeded&) {
    return false;
  }
}

class VectorEvaluator {
 public:
  using FieldReader = absl::FunctionRef<Value(const EdgeView&, const FieldAccess&)>;

  // The arguments outlive this object.
  VectorEvaluator(ExecutionContext& context, Frame& frame, Evaluator& evaluator)
      : context_(context), frame_(frame), evaluator_(evaluator) {}

  // Called whenever the partition, or a slot that does not depend on the edge, may have changed.
  void forget_results();
  // Invalidates all vectors. The arguments outlive the calls for these rows.
  void begin_rows(const graph_internal::EdgeRows& rows, const FieldReader& read_field);
  // As begin_rows, for rows whose slots are bound by bind_values.
  void begin_lanes(std::size_t lane_count);
  // `values` has one element per lane.
  void bind_values(Slot slot, const Value* values) {
    slots_.push_back({slot, nullptr, nullptr, values});
  }
  // Makes `slot` depend on the edge.
  void bind_field(Slot slot, const FieldAccess& field) { slots_.push_back({slot, &field}); }
  void bind_vector(Slot slot, const ValueVector& vector) {
    slots_.push_back({slot, nullptr, &vector});
  }
  // These two overwrite the frame's slots that depend on the edge, and may throw as the Evaluator.
  const ValueVector& evaluate(const PlanExpression& expression);
  const ValueVector& read_slot(Slot slot);

  // The rows for which results are needed. All are active after begin_rows.
  LaneMask active_lanes;

 private:
  struct SlotVector {
    Slot slot = kNoSlot;
    const FieldAccess* field = nullptr;
    const ValueVector* vector = nullptr;  // Null until the field is read.
    const Value* values = nullptr;        // Replaces `field`.
  };
  using Inputs = absl::InlinedVector<SlotVector, 4>;

  ValueVector& allocate_vector();
  const ValueVector& repeat_value(const Value& value);
  const ValueVector& read_column(const FieldAccess& field);
  const ValueVector& convert_values(const Value* values);
  // These return null if the operands' types have no loop.
  const ValueVector* try_operator(const PlanExpression& expression);
  const ValueVector* try_binary(BinaryOperator binary_operator, const PlanExpression& left,
                                const PlanExpression& right);
  const ValueVector* try_case(const PlanExpression& expression);
  const ValueVector* try_function(const PlanExpression& expression);
  const ValueVector& test_case_subject(const PlanExpression& expression,
                                       const PlanExpression& tested);
  void collect_inputs(const PlanExpression& expression, Inputs& inputs);
  // Calls `compute` for each active lane, with the frame set to that lane of `inputs`. Calls with
  // equal `key` have the same function and input slots.
  const ValueVector& map_lanes(const void* key, const Inputs& inputs,
                               absl::FunctionRef<Value()> compute);
  // Returns false if an input has no value for the lane.
  bool load_lane(const Inputs& inputs, std::size_t lane);
  // Throws LongEvaluation if it takes too long for an event loop.
  Value evaluate_row(const PlanExpression& expression);

  ExecutionContext& context_;
  Frame& frame_;
  Evaluator& evaluator_;
  const graph_internal::EdgeRows* rows_ = nullptr;
  const FieldReader* read_field_ = nullptr;
  std::size_t lane_count_ = 0;
  std::size_t vector_count_ = 0;
  std::int64_t opaque_count_ = 0;  // Numbers the computed kOpaque values.
  std::uint64_t generation_ = 0;   // Of the valid memoized results.
  absl::InlinedVector<SlotVector, 8> slots_;
};

}  // namespace epochgraph
