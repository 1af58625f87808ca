#include "query/subrequest/vector_evaluator.h"

#include <algorithm>
#include <atomic>
#include <deque>

#include "cypher/functions/function_tables.h"
#include "graph/adjacency/edge_rows.h"

namespace epochgraph {
namespace {

using enum ValueVector::Type;
using Kind = FieldAccess::Kind;
using Lane = ValueVector::Lane;

static_assert(graph_internal::EdgeRows::kMaxRowCount == kMaxLaneCount);

constexpr std::size_t kMaxVectorCount = 256;
constexpr int kMemoIndexBits = 9;
constexpr WorkBudget kLanesPerWorkUnit = 16;

struct MemoEntry {
  std::uint64_t generation = 0;
  const void* key = nullptr;
  Lane input;
  Lane result;
};

// An evaluator may continue on another thread, whose entries must not match its generation.
std::uint64_t allocate_generation_range() {
  static std::atomic<std::uint64_t> range_count = 0;
  return range_count++ << 48;
}

// A query's own state leaves the CPU cache between its rounds, so all share these.
struct Scratch {
  std::deque<ValueVector> vectors;
  std::vector<MemoEntry> memo = std::vector<MemoEntry>(1 << kMemoIndexBits);
  std::uint64_t last_generation = allocate_generation_range();
};

Scratch& get_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

std::uint8_t get_lane_type(ScalarType type) {
  return type == ScalarType::kBool        ? kBool
         : type == ScalarType::kInt       ? kInt
         : type == ScalarType::kFloat     ? kFloat
         : type == ScalarType::kTimestamp ? kDateTime
                                          : kOpaque;
}

}  // namespace

void VectorEvaluator::forget_results() { generation_ = ++get_scratch().last_generation; }

void VectorEvaluator::begin_rows(const graph_internal::EdgeRows& rows,
                                 const FieldReader& read_field) {
  rows_ = &rows;
  read_field_ = &read_field;
  begin_lanes(rows.get_row_count());
}

void VectorEvaluator::begin_lanes(std::size_t lane_count) {
  lane_count_ = lane_count;
  vector_count_ = 0;
  slots_.clear();
  active_lanes.fill(1);
}

ValueVector& VectorEvaluator::allocate_vector() {
  std::deque<ValueVector>& vectors = get_scratch().vectors;
  if (vector_count_ == kMaxVectorCount) throw VectorLimitExceeded();
  context_.charge_work(1 + static_cast<WorkBudget>(lane_count_) / kLanesPerWorkUnit);
  ValueVector& vector =
      vector_count_++ < vectors.size() ? vectors[vector_count_ - 1] : vectors.emplace_back();
  vector.size = lane_count_;
  vector.has_local_bits = false;
  return vector;
}

const ValueVector& VectorEvaluator::repeat_value(const Value& value) {
  const Lane lane = Lane::from_value(value);
  ValueVector& vector = allocate_vector();
  vector.types = lane.type;
  vector.lane_types.fill(lane.type);
  std::fill_n(vector.bits.begin(), lane_count_, lane.bits);
  return vector;
}

const ValueVector& VectorEvaluator::read_column(const FieldAccess& field) {
  if (field.kind == Kind::kAbsent) return repeat_value({});
  ValueVector& vector = allocate_vector();
  const std::size_t size = lane_count_;
  if (field.kind != Kind::kProperty &&
      (field.kind != Kind::kId || field.type != ScalarType::kInt)) {
    vector.types =
        field.kind == Kind::kId && rows_->layout.id_type == ScalarType::kNull ? kNull : kOpaque;
    vector.has_local_bits = true;
    vector.lane_types.fill(static_cast<std::uint8_t>(vector.types));
    std::iota(vector.bits.begin(), vector.bits.begin() + static_cast<std::ptrdiff_t>(size), 0);
    return vector;
  }
  std::array<bool, kMaxLaneCount> null_flags;
  rows_->read_cells(field.kind == Kind::kId ? graph_internal::kEdgeIdColumn
                                            : rows_->layout.get_column(field.property),
                    vector.bits.data(), null_flags.data());
  const std::uint8_t type = get_lane_type(field.type);
  for (std::size_t index = 0; index < size; ++index)
    vector.lane_types[index] = null_flags[index] ? std::uint8_t{kNull} : type;
  for (std::size_t index = 0; type == kFloat && index < size; ++index)
    vector.bits[index] = graph_internal::reorder_float_bits(vector.bits[index]);
  vector.collect_types();
  return vector;
}

const ValueVector& VectorEvaluator::convert_values(const Value* values) {
  ValueVector& vector = allocate_vector();
  for (std::size_t index = 0, size = lane_count_; index < size; ++index) {
    const Lane lane = Lane::from_value(values[index]);
    vector.lane_types[index] = lane.type;
    vector.bits[index] = lane.type == kOpaque ? static_cast<std::int64_t>(index) : lane.bits;
  }
  vector.collect_types();
  vector.has_local_bits = (vector.types & kOpaque) != 0;
  return vector;
}

const ValueVector& VectorEvaluator::read_slot(Slot slot) {
  auto* const entry = std::ranges::find(slots_, slot, &SlotVector::slot);
  if (entry == slots_.end()) return repeat_value(frame_[slot]);
  if (entry->vector == nullptr) {
    entry->vector =
        entry->values != nullptr ? &convert_values(entry->values) : &read_column(*entry->field);
  }
  return *entry->vector;
}

const ValueVector& VectorEvaluator::evaluate(const PlanExpression& expression) {
  if (expression.opcode == Opcode::kSlot) return read_slot(expression.slot);
  if (expression.opcode == Opcode::kLiteral) return repeat_value(expression.literal);
  if (const ValueVector* result = try_operator(expression)) return *result;
  Inputs inputs;
  collect_inputs(expression, inputs);
  return map_lanes(&expression, inputs, [&] { return evaluate_row(expression); });
}

const ValueVector* VectorEvaluator::try_operator(const PlanExpression& expression) {
  const std::vector<PlanExpression>& operands = expression.operands;
  switch (expression.opcode) {
    case Opcode::kUnary: {
      const ValueVector& operand = evaluate(operands[0]);
      ValueVector& result = allocate_vector();
      return try_apply_operator(expression.unary_operator, operand, result) ? &result : nullptr;
    }
    case Opcode::kBinary:
      return try_binary(expression.binary_operator, operands[0], operands[1]);
    case Opcode::kAnd:
    case Opcode::kOr: {
      const ValueVector* left = operands.size() > 1 ? &evaluate(operands[0]) : nullptr;
      for (std::size_t index = 1; index < operands.size(); ++index) {
        const ValueVector& right = evaluate(operands[index]);
        ValueVector& result = allocate_vector();
        if (!try_connect_truths(expression.opcode == Opcode::kOr, *left, right, result))
          return nullptr;
        left = &result;
      }
      return left;
    }
    case Opcode::kCase:
    case Opcode::kSimpleCase:
      return try_case(expression);
    case Opcode::kFunction:
      return try_function(expression);
    default:
      return nullptr;
  }
}

const ValueVector* VectorEvaluator::try_binary(BinaryOperator binary_operator,
                                               const PlanExpression& left,
                                               const PlanExpression& right) {
  if (binary_operator > BinaryOperator::kModulo) return nullptr;
  // Skips the evaluation of the other operand, which the Evaluator would repeat.
  const auto is_opaque_constant = [&](const PlanExpression& operand) {
    return operand.opcode == Opcode::kLiteral && Lane::from_value(operand.literal).type == kOpaque;
  };
  if (is_opaque_constant(left) || is_opaque_constant(right)) return nullptr;
  const ValueVector& left_vector = evaluate(left);
  if ((left_vector.types & kOpaque) != 0) return nullptr;
  const ValueVector& right_vector = evaluate(right);
  ValueVector& result = allocate_vector();
  return try_apply_operator(binary_operator, left_vector, right_vector, result) ? &result : nullptr;
}

const ValueVector& VectorEvaluator::test_case_subject(const PlanExpression& expression,
                                                      const PlanExpression& tested) {
  const PlanExpression& subject = expression.operands[0];
  if (const ValueVector* result = try_binary(BinaryOperator::kEqual, subject, tested))
    return *result;
  Inputs inputs;
  collect_inputs(subject, inputs);
  collect_inputs(tested, inputs);
  // The address of `tested` is the key of its own values.
  return map_lanes(&tested.literal, inputs, [&] {
    const Value left = evaluate_row(subject);
    const Value right = evaluate_row(tested);
    if (expression.function != nullptr)
      check_comparable_operands(BinaryOperator::kEqual, left, right);
    return make_truth_value(
        context_.charge_comparisons([&] { return test_equality(left, right); }));
  });
}

const ValueVector* VectorEvaluator::try_case(const PlanExpression& expression) {
  const std::vector<PlanExpression>& operands = expression.operands;
  const bool has_subject = expression.opcode == Opcode::kSimpleCase;
  if (operands.size() < 3) return nullptr;
  const ValueVector* fallback = &evaluate(operands.back());
  for (std::size_t end = operands.size() - 1; end > 1; end -= 2) {
    const ValueVector& chosen = evaluate(operands[end - 1]);
    if (((chosen.types | fallback->types) & kOpaque) != 0) return nullptr;
    const ValueVector& condition = has_subject ? test_case_subject(expression, operands[end - 2])
                                               : evaluate(operands[end - 2]);
    ValueVector& result = allocate_vector();
    if (!try_choose_lanes(condition, chosen, *fallback, result)) return nullptr;
    fallback = &result;
  }
  return fallback;
}

const ValueVector* VectorEvaluator::try_function(const PlanExpression& expression) {
  const std::vector<PlanExpression>& operands = expression.operands;
  const std::string_view name = expression.function->name;
  if (name == kComparisonChainFunction && operands.size() == 3) {
    // The operands of every loop pass check_comparable_operands.
    const std::int64_t code = operands[1].literal.get_int() & ~kCheckedComparisonBit;
    return code <= static_cast<int>(BinaryOperator::kGreaterOrEqual)
               ? try_binary(static_cast<BinaryOperator>(code), operands[0], operands[2])
               : nullptr;
  }
  if (name == "coalesce") {
    const ValueVector* first = &evaluate(operands[0]);
    for (const PlanExpression& operand : std::span(operands).subspan(1)) {
      const ValueVector& second = evaluate(operand);
      ValueVector& result = allocate_vector();
      if (!try_coalesce_lanes(*first, second, result)) return nullptr;
      first = &result;
    }
    return first;
  }
  const auto try_apply = name == "toFloat" ? try_convert_to_floats
                         : name == "abs"   ? try_compute_absolute_values
                                           : nullptr;
  if (try_apply == nullptr) return nullptr;
  const ValueVector& operand = evaluate(operands[0]);
  ValueVector& result = allocate_vector();
  return try_apply(operand, result) ? &result : nullptr;
}

void VectorEvaluator::collect_inputs(const PlanExpression& expression, Inputs& inputs) {
  for (const PlanExpression& operand : expression.operands) collect_inputs(operand, inputs);
  if (expression.opcode != Opcode::kSlot) return;
  const auto* const entry = std::ranges::find(slots_, expression.slot, &SlotVector::slot);
  if (entry == slots_.end() || std::ranges::count(inputs, entry->slot, &SlotVector::slot) > 0)
    return;
  read_slot(entry->slot);
  SlotVector& input = inputs.emplace_back(*entry);
  // An assignment may have copied a field.
  for (const SlotVector& other : slots_) {
    if (other.vector == input.vector && other.field != nullptr) input.field = other.field;
  }
}

bool VectorEvaluator::load_lane(const Inputs& inputs, std::size_t lane) {
  for (const auto& [slot, field, vector, values] : inputs) {
    if (values != nullptr) {
      frame_[slot] = values[lane];
      continue;
    }
    const std::uint8_t type = vector->lane_types[lane];
    if (type == kUnsupported || (type == kOpaque && field == nullptr)) return false;
    frame_[slot] = type == kOpaque ? (*read_field_)(EdgeView(rows_->get_row(lane)), *field)
                                   : vector->get_value(lane);
  }
  return true;
}

Value VectorEvaluator::evaluate_row(const PlanExpression& expression) {
  if (context_.functions.can_move_to_worker) return evaluator_.evaluate_root(expression);
  Value value;
  if (!evaluator_.try_evaluate(expression, value)) throw LongEvaluation();
  return value;
}

const ValueVector& VectorEvaluator::map_lanes(const void* key, const Inputs& inputs,
                                              absl::FunctionRef<Value()> compute) {
  ValueVector& result = allocate_vector();
  const ValueVector* input = inputs.empty() ? nullptr : inputs[0].vector;
  const bool is_memoized = inputs.empty() || (inputs.size() == 1 && !input->has_local_bits);
  MemoEntry* const memo = get_scratch().memo.data();
  MemoEntry unused_entry;
  const std::uint64_t key_hash = reinterpret_cast<std::uintptr_t>(key) * kGoldenRatioBits;
  context_.charge_work(static_cast<WorkBudget>(lane_count_) / 4);
  for (std::size_t lane = 0; lane < lane_count_; ++lane) {
    Lane argument;
    if (input != nullptr && input->lane_types[lane] != kNull)
      argument = {input->lane_types[lane], input->bits[lane]};
    const std::uint64_t hash = key_hash +
                               static_cast<std::uint64_t>(argument.bits) * kGoldenRatioBits +
                               (std::uint64_t{argument.type} << 57);
    MemoEntry& entry = is_memoized ? memo[hash >> (64 - kMemoIndexBits)] : unused_entry;
    if (!is_memoized || entry.generation != generation_ || entry.key != key ||
        entry.input.type != argument.type || entry.input.bits != argument.bits) [[unlikely]] {
      if (active_lanes[lane] == 0 || !load_lane(inputs, lane)) {
        result.lane_types[lane] = kUnsupported;
        continue;
      }
      context_.charge_work(kRowCost);
      entry = {generation_, key, argument, Lane::from_value(compute())};
      if (entry.result.type == kOpaque) entry.result.bits = ++opaque_count_;
    }
    result.lane_types[lane] = entry.result.type;
    result.bits[lane] = entry.result.bits;
  }
  result.collect_types();
  result.has_local_bits = (result.types & kOpaque) != 0;
  return result;
}

}  // namespace epochgraph
