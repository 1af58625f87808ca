#include "api/kafka/message_evaluator.h"

#include <absl/cleanup/cleanup.h>

#include "model/json_fields.h"
#include "query/planner/expression_planner.h"

namespace epochgraph {
namespace {

// All expressions of a message together may take twice as many, which is a few milliseconds.
constexpr std::int64_t kMaxExpressionSteps = 100'000;
// A filter check may evaluate operands that the plain expression skips.
constexpr std::int64_t kMaxTrackedSteps = 16 * kMaxExpressionSteps;
constexpr ValueLimits kValueLimits{.max_bytes = std::size_t{16} << 20};

}  // namespace

MessageEvaluator::MessageEvaluator(CatalogPtr catalog) : frame_(kMessageVariableCount) {
  settings_.max_expression_steps = kMaxExpressionSteps;
  settings_.max_memory_bytes = 4 * kValueLimits.max_bytes;
  // Its sets persist between evaluations, so a message's step count would depend on earlier ones.
  settings_.disabled_rules.set(static_cast<std::size_t>(PlannerRule::kHashedMembership));
  empty_plan_.catalog = std::move(catalog);
  context_.plan = &empty_plan_;
  context_.functions.schema = &empty_plan_.catalog->schema;
  context_.begin_slice(0);
}

void MessageEvaluator::add_field_usages(std::string_view text) {
  const ValueLimitScope limit_scope(kValueLimits);
  std::ignore = catch_error([&] {
    collect_field_usages(bind_mapping_expression(text, context_.get_schema()).expression,
                         field_usages_);
  });
}

MappingExpression MessageEvaluator::compile_text(std::string_view text, TypeSet expected_types) {
  const ValueLimitScope limit_scope(kValueLimits);
  BoundMappingExpression bound = bind_mapping_expression(text, context_.get_schema());
  const TypeSet types = bound.expression.type.types;
  if (!types.is_empty() && !types.intersects(expected_types)) {
    throw_error(ErrorCode::kInvalidRequest, "type error: expected {}, but the value is {}",
                expected_types.format_names(), types.format_names());
  }
  select_fields(bound.expression);
  refine_comparison_checks(bound.expression, field_usages_);
  BoundMappingExpression tracked = bind_mapping_expression(text, context_.get_schema());
  refine_comparison_checks(tracked.expression, field_usages_);
  add_element_checks(tracked.expression);
  add_null_tracking(tracked.expression, expected_types == TypeSet(ValueType::kBool));
  return {compile_bound_expression(std::move(bound)), compile_bound_expression(std::move(tracked))};
}

std::optional<PlanExpression> MessageEvaluator::compile_filter_check(std::string_view text) {
  const ValueLimitScope limit_scope(kValueLimits);
  BoundMappingExpression bound = bind_mapping_expression(text, context_.get_schema());
  refine_comparison_checks(bound.expression, field_usages_);
  if (!add_filter_tracking(bound.expression)) return std::nullopt;
  return compile_bound_expression(std::move(bound));
}

PlanExpression MessageEvaluator::compile_bound_expression(BoundMappingExpression bound) {
  QueryPlan plan{.catalog = empty_plan_.catalog, .query = std::move(bound.query)};
  PlanBuilder builder(plan, settings_);
  PlanExpression compiled = compile_expression(builder, bound.expression);
  frame_.resize(std::max(frame_.size(), plan.slots.size()));
  inline_constants(compiled, plan);
  return compiled;
}

MessageProjection* MessageEvaluator::select_path(const Expression& expression) {
  if (expression.kind == ExpressionKind::kProperty) {
    MessageProjection* subject = select_path(expression.operands[0]);
    return subject == nullptr ? nullptr : &subject->add_field(expression.name);
  }
  if (expression.kind != ExpressionKind::kVariable) return nullptr;
  if (expression.variable.value == kValueVariable) return &value_projection_;
  if (expression.variable.value != kKeyVariable) return nullptr;
  return key_projection_ ? &*key_projection_ : &key_projection_.emplace();
}

void MessageEvaluator::select_fields(const Expression& expression) {
  const bool is_null_test = expression.kind == ExpressionKind::kUnary &&
                            expression.unary_operator >= UnaryOperator::kIsNull;
  if (is_null_test && select_path(expression.operands[0]) != nullptr) return;
  if (MessageProjection* path = select_path(expression)) return path->select_whole_value();
  for (const Expression& operand : expression.operands) select_fields(operand);
}

// The expressions share one frame, so none can keep a constant in a slot.
void MessageEvaluator::inline_constants(PlanExpression& expression, const QueryPlan& plan) {
  const auto constant = std::ranges::lower_bound(
      plan.constants, expression.slot, {},
      [](const PlanConstant& candidate) { return candidate.assignment.slot; });
  if (constant != plan.constants.end() && constant->assignment.slot == expression.slot) {
    expression = make_literal(evaluate_plan(constant->assignment.expression));
    return;
  }
  for (PlanExpression& operand : expression.operands) inline_constants(operand, plan);
  if (expression.opcode == Opcode::kLoadNode) {  // A message holds no nodes.
    PlanExpression subject = std::move(expression.operands[0]);
    expression = std::move(subject);
  }
}

// A key such as 007, 1e5 or true stays text, so that all tokens of a topic have one type.
Value MessageEvaluator::convert_key(std::string_view key) {
  simdjson::dom::element json;
  if (key_projection_ && (key.starts_with('{') || key.starts_with('[') || key.starts_with('"')) &&
      parser_.parse(key.data(), key.size()).get(json) == simdjson::SUCCESS) {
    return key_projection_->convert_json(json);
  }
  if (!simdjson::validate_utf8(key)) throw_error(ErrorCode::kInvalidEvent, "the key is not UTF-8");
  return Value::make_string(key);
}

void MessageEvaluator::load_message(const SourceMessage& message) {
  const ValueLimitScope limit_scope(kValueLimits);
  const std::size_t byte_count =
      message.key.value_or("").size() + message.value.value_or("").size();
  if (byte_count > kValueLimits.max_bytes) {
    throw_error(ErrorCode::kInvalidEvent, "the message has {} bytes; the limit of a mapping is {}",
                byte_count, kValueLimits.max_bytes);
  }
  frame_[kKeyVariable] = message.key && key_projection_ ? convert_key(*message.key) : Value();
  frame_[kValueVariable] = message.value ? value_projection_.convert_json(parse_json(
                                               parser_, *message.value, ErrorCode::kInvalidEvent))
                                         : Value();
  const bool has_timestamp = message.timestamp >= 0 && message.timestamp <= kMaxTimestampMs;
  frame_[kTimestampVariable] = has_timestamp ? Value::make_datetime(message.timestamp) : Value();
  // It gives the offset of a time of day in a named zone.
  context_.functions.epoch_time = has_timestamp ? message.timestamp : 0;
  context_.begin_slice(0);
  tracking_allowance_ = 2 * kMaxTrackedSteps;
}

Value MessageEvaluator::evaluate_expression(const MappingExpression& expression) {
  get_null_causes() = {};
  Value value = evaluate_plan(expression.plain);
  // Only the tracked expression tells whether an element's WHERE depends on a failed comparison.
  if (value.is_null() || !get_null_causes().comparison_error.empty()) {
    get_null_causes() = {};
    evaluate_tracked_expression(expression.tracked);
    get_null_causes().has_missing_field |= get_null_causes().has_missing_member;
  }
  return value;
}

Value MessageEvaluator::evaluate_tracked_expression(const PlanExpression& expression) {
  settings_.max_expression_steps = kMaxTrackedSteps;
  std::swap(context_.step_allowance, tracking_allowance_);
  const absl::Cleanup restore_limits = [&] {
    settings_.max_expression_steps = kMaxExpressionSteps;
    std::swap(context_.step_allowance, tracking_allowance_);
  };
  return evaluate_plan(expression);
}

Value MessageEvaluator::evaluate_plan(const PlanExpression& expression) {
  const ValueLimitScope limit_scope(kValueLimits);
  try {
    return evaluator_.evaluate_root(expression);
  } catch (const ErrorException& exception) {
    if (exception.get_error().code != ErrorCode::kLimitExceeded) throw;
    throw_error(ErrorCode::kLimitExceeded, "{}; no setting changes the limits of a mapping",
                exception.what());
  }
}

}  // namespace epochgraph
