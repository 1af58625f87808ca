#include "query/execution/evaluator.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "cypher/functions/function_tables.h"
#include "cypher/functions/regex.h"
#include "query/execution/graph_values.h"
#include "query/execution/simple_expressions.h"

namespace epochgraph {
namespace {

constexpr WorkBudget kExceptionCost = 500;

// Accumulates the elements of a list, and fails before they outgrow the size of a value.
class ListBuilder {
 public:
  explicit ListBuilder(std::size_t expected_size) { elements_.reserve(expected_size); }
  void append_element(Value element) {
    byte_count_ += element.get_byte_size();
    check_value_size(byte_count_);
    elements_.push_back(std::move(element));
  }
  std::vector<Value> take_elements() { return std::move(elements_); }

 private:
  std::vector<Value> elements_;
  std::size_t byte_count_ = 0;
};

// Until the scope ends, rand() yields the sequence of `seed`.
class RandomScope {
 public:
  RandomScope(ExecutionContext& context, std::uint64_t seed)
      : state_(context.functions.random_state),
        saved_state_(std::exchange(state_, seed)),
        seed_(seed) {}
  RandomScope(const RandomScope&) = delete;
  RandomScope& operator=(const RandomScope&) = delete;
  ~RandomScope() { state_ = saved_state_; }

  // The next sequence does not depend on how many values the previous one has yielded.
  void start_next_sequence() { state_ = mix_bits(++seed_); }

 private:
  std::uint64_t& state_;
  std::uint64_t saved_state_;
  std::uint64_t seed_;
};

// False for a comparison, which count_compared_bytes covers.
bool may_scan_strings(const FunctionDefinition& function, const Value& argument) {
  if (argument.is_list()) return function.name.ends_with("List");  // As toFloatList().
  return argument.is_string() && !function.stops_at_non_null &&
         function.name != kComparisonChainFunction;
}

// The size of both operands of each comparison that the call makes.
std::size_t count_compared_bytes(const FunctionDefinition& function,
                                 std::span<const Value> arguments) {
  if (!function.accepts_null) return 0;
  if (function.name == "nullIf" || function.name == kCheckedNullIfFunction)
    return arguments[0].get_byte_size() + arguments[1].get_byte_size();
  if (function.name != kComparisonChainFunction) return 0;
  std::size_t byte_count = 0;
  for (std::size_t index = 2; index < arguments.size(); index += 2)
    byte_count += arguments[index - 2].get_byte_size() + arguments[index].get_byte_size();
  return byte_count;
}

}  // namespace

Value Evaluator::evaluate_root(const PlanExpression& expression) {
  if (expression.opcode == Opcode::kSlot) return frame_[expression.slot];
  step_count_ = 0;
  const std::uint64_t previous_miss_count = miss_count_;
  try {
    return evaluate(expression);
  } catch (const ErrorException& exception) {
    // The null that stood in for a missing value may have caused the error.
    if (miss_count_ == previous_miss_count ||
        exception.get_error().code != ErrorCode::kEvaluationError) {
      throw;
    }
    return {};
  }
}

bool Evaluator::try_evaluate(const PlanExpression& expression, Value& result) {
  GRAPH_CHECK(context_.partitions != nullptr && !context_.functions.can_move_to_worker,
              "try_evaluate is nested, or runs on the coordinator");
  const WorkBudget allowance =
      context_.settings.max_event_loop_steps + std::min<WorkBudget>(context_.budget, 0);
  const WorkBudget withheld_steps = std::max<WorkBudget>(context_.step_allowance - allowance, 0);
  context_.step_allowance -= withheld_steps;
  context_.functions.can_move_to_worker = true;
  const absl::Cleanup restore_context = [&] {
    context_.step_allowance += withheld_steps;
    context_.functions.can_move_to_worker = false;
  };
  try {
    result = evaluate_root(expression);
    return true;
  } catch (const LongEvaluation&) {
    context_.charge_work(kExceptionCost);
    return false;
  }
}

void Evaluator::count_steps(std::size_t step_count) {
  if (is_materializing_) {
    return context_.charge_indivisible_work(static_cast<WorkBudget>(step_count));
  }
  step_count_ += step_count;
  context_.charge_work(static_cast<WorkBudget>(step_count));
  if (step_count_ > static_cast<std::size_t>(context_.settings.max_expression_steps)) [[unlikely]] {
    throw_error(ErrorCode::kLimitExceeded,
                "an expression needs more than max_expression_steps ({}) steps for one row",
                context_.settings.max_expression_steps);
  }
  if ((context_.step_allowance -= static_cast<WorkBudget>(step_count)) < 0) [[unlikely]] {
    if (context_.functions.can_move_to_worker) throw LongEvaluation();
    throw_error(ErrorCode::kLimitExceeded,
                "the expressions of one row need more than {} steps, twice max_expression_steps",
                context_.get_max_row_steps());
  }
}

const Value& Evaluator::borrow_value(const PlanExpression& expression, Value& storage) {
  if (expression.opcode == Opcode::kSlot) return frame_[expression.slot];
  if (expression.opcode == Opcode::kLiteral) return expression.literal;
  return storage = evaluate(expression);
}

const Value& Evaluator::read_list_operand(const PlanExpression& expression, Value& storage) {
  const Value& list = borrow_value(expression, storage);
  context_.functions.check_loop_time(list.get_byte_size());
  if (list.is_list()) context_.charge_work(std::ssize(list.get_elements()) * 2);
  return list;
}

Value Evaluator::evaluate(const PlanExpression& expression) {
  const std::vector<PlanExpression>& operands = expression.operands;
  Value storage;
  const auto get_first = [&]() -> const Value& { return borrow_value(operands[0], storage); };
  const Catalog& catalog = *context_.plan->catalog;
  switch (expression.opcode) {
    case Opcode::kLiteral:
      return expression.literal;
    case Opcode::kSlot:
      return frame_[expression.slot];
    case Opcode::kProperty:
      return get_property(get_first(), expression.name, catalog.schema);
    case Opcode::kHasLabel:
      return test_labels(get_first(), expression.labels, expression.edge_types);
    case Opcode::kList:
    case Opcode::kMap:
    case Opcode::kPath:
      return evaluate_collection(expression);
    case Opcode::kUnary:
      return apply_operator(expression.unary_operator, get_first());
    case Opcode::kBinary:
      return evaluate_binary(expression);
    case Opcode::kAnd:
      return evaluate_connective(expression, false);
    case Opcode::kOr:
      return evaluate_connective(expression, true);
    case Opcode::kCase:
    case Opcode::kSimpleCase:
      return evaluate_case(expression);
    case Opcode::kFunction:
      return evaluate_function(expression);
    case Opcode::kListComprehension:
    case Opcode::kQuantifier:
    case Opcode::kReduce:
      return evaluate_iteration(expression);
    case Opcode::kConditionalConstant:
      return frame_[expression.slot].is_null() ? get_first() : frame_[expression.slot];
    case Opcode::kMemberOf:
      return evaluate_membership(expression);
    case Opcode::kDistinctElements:
      return get_distinct_elements(read_list_operand(operands[0], storage));
    case Opcode::kIntId:
      return get_int_id(get_first());
    case Opcode::kNodeKey:
      return make_node_reference(catalog, expression.labels[0], get_first());
    case Opcode::kNodeKeys:
      return make_node_references(catalog, expression.labels,
                                  read_list_operand(operands[0], storage));
    case Opcode::kAppendEdge:
      count_steps(get_first().get_byte_size() / kBytesPerStep);
      return append_edge(get_first(), evaluate(operands[1]), expression.is_reversed);
    case Opcode::kEndpoints:
      return list_endpoints(get_first(), expression.direction);
    case Opcode::kSeeded:
      return evaluate_seeded(expression);
    case Opcode::kLoadNode: {
      const std::uint64_t previous_miss_count = miss_count_;
      Value loaded = load_node(get_first(), expression.name == "id");
      return miss_count_ == previous_miss_count ? loaded : Value();
    }
    case Opcode::kMaterialize: {
      const Value& value = get_first();
      is_materializing_ = true;
      const absl::Cleanup end_materializing = [&] { is_materializing_ = false; };
      return materialize_value(value);
    }
    case Opcode::kSubquery:
      if (expression.slot != kNoSlot) {
        frame_[expression.slot] =
            Value::make_int(static_cast<std::int64_t>(context_.generate_seed()));
      }
      return resolve_subquery(expression.subplan);
    case Opcode::kShortestPaths:
    case Opcode::kNearestPaths:
      return shortest_paths_.find_paths(expression);
  }
  return {};
}

Value Evaluator::evaluate_binary(const PlanExpression& expression) {
  Value left_storage;
  Value right_storage;
  const Value& left = borrow_value(expression.operands[0], left_storage);
  const Value& right = borrow_value(expression.operands[1], right_storage);
  if (left.get_type() == right.get_type() && (left.is_int() || left.is_datetime())) {
    const auto truth =
        compare_integers(expression.binary_operator, left.get_int(), right.get_int());
    if (truth) return Value::make_bool(*truth);
  }
  count_steps((left.get_byte_size() + right.get_byte_size()) / kBytesPerStep);
  if (expression.binary_operator == BinaryOperator::kMatchesRegex)
    charge_regex(left, right, expression.operands.back());
  if (expression.binary_operator == BinaryOperator::kAdd) {
    require_memory_for_value(left.get_byte_size() + right.get_byte_size());
  }
  return apply_operator(expression.binary_operator, left, right);
}

void Evaluator::charge_regex(const Value& text, const Value& pattern,
                             const PlanExpression& pattern_expression) {
  if (!text.is_string() || !pattern.is_string()) return;
  prepare_regex_match(text.get_string(), pattern.get_string(),
                      context_.functions.can_move_to_worker,
                      [&](WorkBudget cost) { context_.charge_indivisible_work(cost); });
  if (counts_string_arguments_ && pattern_expression.opcode != Opcode::kLiteral)
    count_steps(measure_regex_compilation(pattern.get_string()));
}

Value Evaluator::evaluate_connective(const PlanExpression& expression, bool deciding_truth) {
  const std::uint64_t previous_miss_count = miss_count_;
  bool has_null = false;
  for (const PlanExpression& operand : expression.operands) {
    const std::optional<bool> truth = convert_to_truth(evaluate(operand));
    if (truth == deciding_truth) return Value::make_bool(deciding_truth);
    if (miss_count_ != previous_miss_count) return {};  // The operand may guard the next.
    has_null |= !truth;
  }
  return has_null ? Value() : Value::make_bool(!deciding_truth);
}

Value Evaluator::evaluate_case(const PlanExpression& expression) {
  const std::uint64_t previous_miss_count = miss_count_;
  const std::vector<PlanExpression>& operands = expression.operands;
  const bool has_subject = expression.opcode == Opcode::kSimpleCase;
  const Value subject = has_subject ? evaluate(operands[0]) : Value();
  for (std::size_t index = has_subject ? 1 : 0; index + 1 < operands.size(); index += 2) {
    const Value tested = evaluate(operands[index]);
    if (miss_count_ != previous_miss_count) return {};  // The branch is unknown.
    if (has_subject)
      count_steps((subject.get_byte_size() + tested.get_byte_size()) / kBytesPerStep);
    if (expression.function != nullptr) {
      check_comparable_operands(BinaryOperator::kEqual, subject, tested);
    }
    const std::optional<bool> truth =
        has_subject ? context_.charge_comparisons([&] { return test_equality(subject, tested); })
                    : convert_to_truth(tested);
    if (truth == true) {
      return evaluate(operands[index + 1]);
    }
  }
  return evaluate(operands.back());
}

Value Evaluator::evaluate_function(const PlanExpression& expression) {
  absl::InlinedVector<Value, 4> arguments;
  std::size_t argument_bytes = 0;
  const std::uint64_t previous_miss_count = miss_count_;
  for (const PlanExpression& operand : expression.operands) {
    argument_bytes += arguments.emplace_back(evaluate(operand)).get_byte_size();
    context_.check_memory(argument_bytes);
    if (arguments.back().is_string()) {
      context_.functions.check_loop_time(argument_bytes);
      context_.charge_bytes(arguments.back().get_byte_size());
    }
    if (counts_string_arguments_ && may_scan_strings(*expression.function, arguments.back()))
      count_steps(arguments.back().get_byte_size() / kBytesPerStep);
    if (expression.function->stops_at_non_null &&
        (!arguments.back().is_null() || miss_count_ != previous_miss_count)) {
      return std::move(arguments.back());
    }
  }
  const std::size_t max_step_count =
      std::min<std::size_t>(context_.settings.max_expression_steps, SIZE_MAX / kBytesPerStep);
  context_.functions.max_range_bytes = max_step_count * kBytesPerStep;
  if (const std::size_t byte_count = count_compared_bytes(*expression.function, arguments))
    count_steps(byte_count / kBytesPerStep);
  if (expression.function->is_variadic && is_checked_regex_match(expression)) {
    charge_regex(arguments[0], arguments[2], expression.operands.back());
  }
  Value result = context_.charge_comparisons(
      [&] { return call_function(*expression.function, arguments, context_.functions); });
  if (!expression.function->shares_result) count_steps(1 + result.get_byte_size() / kBytesPerStep);
  return result;
}

Value Evaluator::evaluate_collection(const PlanExpression& expression) {
  ListBuilder builder(expression.operands.size());
  for (const PlanExpression& operand : expression.operands) {
    builder.append_element(evaluate(operand));
  }
  count_steps(expression.operands.size());
  std::vector<Value> values = builder.take_elements();
  if (expression.opcode == Opcode::kList) return Value::make_list(std::move(values));
  if (expression.opcode == Opcode::kPath) return build_path(values);
  std::vector<MapEntry> entries;
  entries.reserve(values.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    entries.push_back({expression.keys[index], std::move(values[index])});
  }
  return Value::make_map(std::move(entries));
}

Value Evaluator::evaluate_iteration(const PlanExpression& expression) {
  const std::vector<PlanExpression>& operands = expression.operands;
  const std::uint64_t initial_miss_count = miss_count_;
  const Value list = evaluate(operands[0]);
  // After a miss the elements are arbitrary, and must not become the arguments of a subquery.
  if (list.is_null() || miss_count_ != initial_miss_count) return {};
  const std::span<const Value> elements = get_list_elements(list);
  // Each element has its own random sequence, which a miss for an earlier element does not shift.
  RandomScope random_scope(context_, context_.generate_seed());
  const auto bind_element = [&](const Value& element) {
    count_steps(2);
    random_scope.start_next_sequence();
    frame_[expression.slot] = element;
  };

  if (expression.opcode == Opcode::kReduce) {
    frame_[expression.accumulator] = evaluate(operands[1]);
    for (const Value& element : elements) {
      if (expression.stops_at_miss && miss_count_ != initial_miss_count) return {};
      bind_element(element);
      frame_[expression.accumulator] = evaluate(operands[2]);
    }
    return std::move(frame_[expression.accumulator]);
  }
  if (expression.opcode == Opcode::kQuantifier) {
    QuantifierState state(expression.quantifier);
    for (const Value& element : elements) {
      bind_element(element);
      if (state.add_result(convert_to_truth(evaluate(operands[1])))) break;
    }
    return state.get_result();
  }
  ListBuilder builder(0);
  for (const Value& element : elements) {
    bind_element(element);
    const std::uint64_t previous_miss_count = miss_count_;
    if (convert_to_truth(evaluate(operands[1])) == true && miss_count_ == previous_miss_count) {
      builder.append_element(evaluate(operands[2]));
    }
  }
  return Value::make_list(builder.take_elements());
}

Value Evaluator::evaluate_seeded(const PlanExpression& expression) {
  const RandomScope scope(context_, hash_value(evaluate(expression.operands[0])));
  return evaluate(expression.operands[1]);
}

Value Evaluator::resolve_subquery(std::uint32_t subplan) {
  count_steps(kRowCost);
  // The expression's later random values must not depend on where the subquery runs.
  const RandomScope scope(context_, context_.generate_seed());
  std::optional<Value> result = resolver_.resolve_subquery(subplan);
  if (result) return std::move(*result);
  ++miss_count_;
  return {};
}

Value Evaluator::load_node(const Value& value, bool needs_only_id) {
  if (!value.is_node() || value.find_node_data() != nullptr) return value;
  const QueryPlan& plan = *context_.plan;
  const NodeKey key = value.get_node_key();
  if (needs_only_id && plan.catalog->schema.get_label(key.label).id_type == ScalarType::kInt) {
    return Value::make_node(NodeData{key, get_int_id(value), {}});
  }
  frame_[plan.subplans[kLoadNodeSubplan].argument_slots[0]] = value;
  const Value nodes = resolve_subquery(kLoadNodeSubplan);
  if (nodes.is_null()) return value;
  if (nodes.get_elements().empty()) {
    throw_error(ErrorCode::kInternal, "a node of label {} is missing from its owner", key.label);
  }
  return nodes.get_elements()[0];
}

Value Evaluator::materialize_value(const Value& value) {
  count_steps(1);
  if (value.is_node()) return load_node(value, false);
  if (value.is_edge()) {
    EdgeData edge = value.get_edge();
    edge.from = load_node(edge.from, true);
    edge.to = load_node(edge.to, true);
    return Value::make_edge(std::move(edge));
  }
  if (value.is_map()) {
    std::vector<MapEntry> entries;
    for (const MapEntry& entry : value.get_entries()) {
      entries.push_back({entry.key, materialize_value(entry.value)});
    }
    return Value::make_map(std::move(entries));
  }
  if (!value.is_list() && !value.is_path()) return value;
  ListBuilder builder(value.get_elements().size());
  for (const Value& element : value.get_elements()) {
    builder.append_element(materialize_value(element));
  }
  return value.is_list() ? Value::make_list(builder.take_elements())
                         : Value::make_path(builder.take_elements());
}

}  // namespace epochgraph
