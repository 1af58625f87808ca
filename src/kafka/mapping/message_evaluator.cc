#include "kafka/mapping/message_evaluator.h"

#include "cypher/functions/function_tables.h"
#include "cypher/value/decimal.h"
#include "kafka/formats/debezium_placeholder.h"
#include "query/planner/expression_planner.h"

namespace epochgraph {
namespace {

// All expressions of a message together may take twice as many, which is a few milliseconds.
constexpr std::int64_t kMaxExpressionSteps = 100'000;
// A migrated property evaluates its operands several times.
constexpr std::int64_t kMaxMigratedExpressionSteps = 16 * kMaxExpressionSteps;
constexpr ValueLimits kValueLimits{.max_bytes = std::size_t{16} << 20};

// The field names, if `expression` is `value.FIELD...`. Otherwise empty.
std::vector<std::string> find_value_path(const Expression& expression) {
  std::vector<std::string> path;
  const Expression* subject = &expression;
  for (; subject->kind == ExpressionKind::kProperty; subject = &subject->operands.front())
    path.insert(path.begin(), subject->name);
  if (subject->kind != ExpressionKind::kVariable || subject->variable.value != kValueVariable)
    return {};
  return path;
}

// The field names, if `expression` is `value.FIELD... = 'TEXT'`. Otherwise empty.
std::vector<std::string> find_discriminator_path(const Expression& expression) {
  if (expression.kind != ExpressionKind::kBinary ||
      expression.binary_operator != BinaryOperator::kEqual ||
      expression.operands[1].kind != ExpressionKind::kLiteral ||
      !expression.operands[1].literal.is_string()) {
    return {};
  }
  return find_value_path(expression.operands[0]);
}

// Returns NAME, if `expression` is `subject.NAME` or `subject['NAME']`.
std::optional<std::string_view> find_field_name(const Expression& expression) {
  if (expression.kind == ExpressionKind::kProperty) return expression.name;
  if (is_call_of(expression, kSubscriptFunction) && expression.operands[1].literal.is_string())
    return expression.operands[1].literal.get_string();
  return std::nullopt;
}

// Returns nullptr if the path is empty, or only the evaluator can judge it.
const Value* find_plain_field(const Value& root, std::span<const std::string> path) {
  const Value* field = path.empty() ? nullptr : &root;
  for (const std::string& name : path)
    field = field != nullptr && field->is_map() ? field->find_entry(name) : nullptr;
  return field == nullptr || is_unchanged_value_placeholder(*field) ? nullptr : field;
}

}  // namespace

MessageEvaluator::MessageEvaluator(CatalogPtr catalog, const MappingOptions& options)
    : options_(options), frame_(kMessageVariableCount) {
  evaluator_.enable_string_argument_steps();
  settings_.max_expression_steps =
      options.is_legacy ? kMaxMigratedExpressionSteps : kMaxExpressionSteps;
  settings_.max_memory_bytes = 4 * kValueLimits.max_bytes;
  // Its sets persist between evaluations, so a message's step count would depend on earlier ones.
  settings_.disabled_rules.set(static_cast<std::size_t>(PlannerRule::kHashedMembership));
  empty_plan_.catalog = std::move(catalog);
  context_.plan = &empty_plan_;
  context_.functions.schema = &empty_plan_.catalog->schema;
  context_.begin_slice(0);
}

MappingExpression MessageEvaluator::compile_text(std::string_view text, TypeSet expected_types,
                                                 bool checks_time_units, bool is_presence_test) {
  const ValueLimitScope limit_scope(kValueLimits);
  BoundMappingExpression bound = bind_mapping_expression(text, context_.get_schema());
  const TypeSet types = bound.expression.type.types;
  if (!types.is_empty() && !types.intersects(expected_types)) {
    throw_error(ErrorCode::kInvalidRequest, "type error: expected {}, but the value is {}",
                expected_types.format_names(), types.format_names());
  }
  select_fields(bound.expression);
  collect_field_names(bound.expression, false);
  if (field_names_.all_names.contains("before") || field_names_.all_names.contains("after"))
    is_debezium_ = is_debezium_.value_or(true);
  MappingExpression compiled{compile_bound_expression(bound, checks_time_units, is_presence_test),
                             find_value_path(bound.expression),
                             is_call_of(bound.expression, kOptionalFunction)};
  const std::vector<std::string> path = find_discriminator_path(bound.expression);
  if (path.empty()) return compiled;
  const auto existing = std::ranges::find(
      discriminators_, path, [](const Discriminator& other) { return other.field.path; });
  compiled.discriminator_index = existing - discriminators_.begin();
  compiled.expected_text = bound.expression.operands[1].literal.get_string();
  if (existing == discriminators_.end()) {
    discriminators_.push_back(
        {{compile_bound_expression({bound.query, bound.expression.operands[0]}, checks_time_units),
          path}});
  }
  return compiled;
}

PlanExpression MessageEvaluator::compile_bound_expression(BoundMappingExpression bound,
                                                          bool checks_time_units,
                                                          bool is_presence_test) {
  add_runtime_checks(bound.expression, checks_time_units, is_presence_test);
  QueryPlan plan{.catalog = empty_plan_.catalog, .query = std::move(bound.query)};
  PlanBuilder builder(plan, settings_);
  PlanExpression compiled = compile_expression(builder, bound.expression);
  frame_.resize(std::max(frame_.size(), plan.slots.size()));
  inline_constants(compiled, plan);
  return compiled;
}

MessageProjection* MessageEvaluator::select_path(const Expression& expression) {
  if (const std::optional<std::string_view> name = find_field_name(expression)) {
    MessageProjection* subject = select_path(expression.operands[0]);
    if (subject == nullptr) return nullptr;
    // Without its key, the placeholder of a map would look like a map that lacks the field.
    if (is_member_access(expression.operands[0])) subject->add_field(kPlaceholderText);
    return &subject->add_field(*name);
  }
  if (expression.kind != ExpressionKind::kVariable) return nullptr;
  if (expression.variable.value == kHeadersVariable) {
    if (options_.is_legacy)
      throw_error(ErrorCode::kInvalidRequest, "headers need cluster version {}",
                  kFourthClusterVersion);
    return header_projection_ ? &*header_projection_ : &header_projection_.emplace();
  }
  if (expression.variable.value == kValueVariable) return &value_projection_;
  if (expression.variable.value != kKeyVariable) return nullptr;
  return key_projection_ ? &*key_projection_ : &key_projection_.emplace();
}

void MessageEvaluator::select_fields(const Expression& expression) {
  const bool is_null_test = expression.kind == ExpressionKind::kUnary &&
                            expression.unary_operator >= UnaryOperator::kIsNull;
  if ((is_null_test || is_call_of(expression, kHasFunction)) &&
      select_path(expression.operands[0]) != nullptr) {
    return;
  }
  if (MessageProjection* path = select_path(expression)) return path->select_whole_value();
  for (const Expression& operand : expression.operands) select_fields(operand);
}

void MessageEvaluator::collect_field_names(const Expression& expression, bool is_optional) {
  if (const std::optional<std::string_view> name = find_field_name(expression)) {
    field_names_.all_names.emplace(*name);
    if (is_optional) field_names_.optional_names.emplace(*name);
  }
  is_optional |= is_call_of(expression, kHasFunction) || is_call_of(expression, kOptionalFunction);
  for (const Expression& operand : expression.operands) collect_field_names(operand, is_optional);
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

void MessageEvaluator::load_message(const SourceMessage& message) {
  const ValueLimitScope limit_scope(kValueLimits);
  const std::size_t byte_count =
      message.key.value_or("").size() + message.value.value_or("").size();
  if (byte_count > kValueLimits.max_bytes) {
    throw_error(ErrorCode::kInvalidEvent, "the message has {} bytes; the limit of a mapping is {}",
                byte_count, kValueLimits.max_bytes);
  }
  for (Discriminator& discriminator : discriminators_) discriminator.value.reset();
  discard_decimals();
  frame_[kKeyVariable] =
      message.key && key_projection_
          ? decoder_.decode_key(*message.key, options_.key_format, *key_projection_)
          : Value();
  frame_[kValueVariable] =
      message.value
          ? decoder_.decode_value(*message.value, options_.value_format, value_projection_)
          : Value();
  if (header_projection_)
    frame_[kHeadersVariable] = MessageDecoder::decode_headers(message.headers, *header_projection_);
  const bool has_timestamp = message.timestamp >= 0 && message.timestamp <= kMaxTimestampMs;
  frame_[kTimestampVariable] = has_timestamp ? Value::make_datetime(message.timestamp) : Value();
  // It gives the offset of a time of day in a named zone.
  context_.functions.epoch_time = has_timestamp ? message.timestamp : 0;
  context_.begin_slice(0);
}

Value MessageEvaluator::evaluate_expression(const MappingExpression& expression) {
  if (expression.discriminator_index) {
    Discriminator& discriminator = discriminators_[*expression.discriminator_index];
    if (!discriminator.value) discriminator.value = evaluate_expression(discriminator.field);
    if (discriminator.value->is_string())
      return Value::make_bool(discriminator.value->get_string() == expression.expected_text);
  }
  if (const Value* field = find_plain_field(frame_[kValueVariable], expression.path)) return *field;
  return evaluate_plan(expression.plan);
}

Value MessageEvaluator::evaluate_plan(const PlanExpression& expression) {
  const ValueLimitScope limit_scope(kValueLimits);
  set_placeholder_checks(is_debezium_);
  try {
    return evaluator_.evaluate_root(expression);
  } catch (const ErrorException& exception) {
    if (exception.get_error().code != ErrorCode::kLimitExceeded) throw;
    throw_error(ErrorCode::kLimitExceeded, "{}; no setting changes the limits of a mapping",
                exception.what());
  }
}

}  // namespace epochgraph
