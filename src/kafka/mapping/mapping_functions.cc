#include "kafka/mapping/mapping_functions.h"

#include <absl/strings/match.h>

#include "base/text.h"
#include "cypher/binder/query_binder.h"
#include "cypher/functions/conversion.h"
#include "cypher/functions/function_tables.h"
#include "kafka/formats/debezium_placeholder.h"
#include "kafka/formats/source_message.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kFailed = ErrorCode::kEvaluationError;

thread_local std::optional<bool> checks_placeholders = false;

// What a path gives if a field is absent: an error, null, or false instead of true.
enum class PathMode : std::uint8_t { kRequired, kOptional, kPresence };

// The arguments of read_path, before the keys.
enum PathArgument : std::uint8_t { kRoot, kRootName, kFirstKey };

// `arguments` ends with the key that is absent.
[[noreturn]] void throw_absent_field(FunctionArguments arguments) {
  constexpr std::size_t kMaxKeyBytes = 64;
  const bool has_tombstone = arguments[kRootName].is_null();
  const std::string_view root_name =
      has_tombstone ? kMessageVariableNames[kValueVariable] : arguments[kRootName].get_string();
  std::string path(has_tombstone ? "" : root_name);
  for (const Value& key : arguments.subspan(kFirstKey)) {
    if (key.is_string()) {
      path += fmt::format("{}{}", path.empty() ? "" : ".",
                          truncate_text(key.get_string(), kMaxKeyBytes));
    } else if (key.is_int()) {
      path += fmt::format("[{}]", key.get_int());
    }
  }
  if (has_tombstone || arguments[kRoot].is_null()) {
    throw_error(kFailed,
                "the field {0} is absent, because the message has no {1}; test {1} IS NOT NULL "
                "first",
                path, root_name);
  }
  throw_error(kFailed, "the field {} is absent; if it is optional, use has() or optional()", path);
}

void refuse_placeholder(const Value& value) {
  if (checks_placeholders == false || !is_unchanged_value_placeholder(value)) return;
  if (!checks_placeholders.has_value()) {
    throw_error(kUnskippableCode,
                "the field has Debezium's placeholder of an unchanged value; set \"debezium\" to "
                "true to keep the stored value, or to false if Debezium does not write the topic");
  }
  throw_error(kUnchangedValueCode,
              "the field has Debezium's placeholder of an unchanged value, which only a property "
              "may read; if Debezium does not write the topic, set \"debezium\" to false");
}

// The root's name is empty unless it is a message variable, whose null means that it is absent.
// The name is null if the root may be or contain a tombstone. A field of any null is then absent.
template <PathMode kMode>
Value read_path(FunctionArguments arguments, const FunctionContext& context) {
  static const FunctionDefinition& kSubscript = *find_function(kSubscriptFunction);
  const auto handle_absent_key = [&](std::size_t index) {
    if (kMode == PathMode::kRequired) throw_absent_field(arguments.first(index + 1));
    return kMode == PathMode::kPresence ? Value::make_bool(false) : Value();
  };
  const Value* member = &arguments[kRoot];
  Value storage;
  for (std::size_t index = kFirstKey; index < arguments.size(); ++index) {
    if (member->is_null()) {
      const Value& root_name = arguments[kRootName];
      if (root_name.is_null() || (index == kFirstKey && !root_name.get_string().empty()))
        return handle_absent_key(index);
      break;
    }
    refuse_placeholder(*member);
    const Value& key = arguments[index];
    if (member->is_map() && key.is_string()) {
      member = member->find_entry(key.get_string());
      if (member == nullptr) return handle_absent_key(index);
      continue;
    }
    if (kMode == PathMode::kPresence && member->is_list() && key.is_number()) {
      const auto size = static_cast<double>(member->get_elements().size());
      if (key.get_number() < -size || key.get_number() >= size) return Value::make_bool(false);
    }
    storage = key.is_string() ? get_property(*member, key.get_string(), *context.schema)
                              : call_function(kSubscript, std::array{*member, key}, context);
    member = &storage;
  }
  if (kMode == PathMode::kPresence) return Value::make_bool(true);
  refuse_placeholder(*member);
  return *member;
}

// A presence test searches list elements that a guard of its condition skips, such as "N/A".
template <PathMode kMode>
Value read_path_or_absent(FunctionArguments arguments, const FunctionContext& context) {
  Result<Value> value = catch_error([&] { return read_path<kMode>(arguments, context); });
  if (value) return *std::move(value);
  return kMode == PathMode::kPresence ? Value::make_bool(false) : Value();
}

bool has_failed_conversion(const Value& input, const Value& result) {
  if (!result.is_list()) return result.is_null() && !input.is_null();
  return !std::ranges::equal(input.get_elements(), result.get_elements(), {}, &Value::is_null,
                             &Value::is_null);
}

constexpr auto kConversionNames =
    std::to_array<std::string_view>({"toInteger", "toFloat", "toBoolean", "toIntegerList",
                                     "toFloatList", "toBooleanList", "toStringList"});

template <std::size_t kIndex>
Value convert_or_fail(FunctionArguments arguments, const FunctionContext& context) {
  constexpr std::string_view kName = kConversionNames[kIndex];
  static const FunctionDefinition& kConversion = *find_function(kName);
  Value result = kConversion.implementation(arguments, context);
  if (has_failed_conversion(arguments[0], result)) {
    throw_error(kFailed, "the conversion {}() has failed; {}OrNull() gives null in that case",
                kName, kName.substr(0, kName.find("List")));
  }
  return result;
}

template <std::size_t... kIndexes>
auto define_strict_conversions(std::index_sequence<kIndexes...>) {
  std::array definitions{*find_function(kConversionNames[kIndexes])...};
  ((definitions[kIndexes].implementation = convert_or_fail<kIndexes>), ...);
  return definitions;
}

// Returns nullptr unless `name` is a conversion that gives null when it fails.
const FunctionDefinition* find_strict_conversion(std::string_view name) {
  static const auto kDefinitions =
      define_strict_conversions(std::make_index_sequence<kConversionNames.size()>());
  const auto definition = std::ranges::find(kDefinitions, name, &FunctionDefinition::name);
  return definition == kDefinitions.end() ? nullptr : &*definition;
}

// Returns the argument of a temporal constructor.
template <bool kChecksTimeUnit>
Value check_temporal_source(FunctionArguments arguments, const FunctionContext&) {
  if (!arguments[0].is_map()) return arguments[0];
  for (const auto& [key, value] : arguments[0].get_entries()) {
    if (arguments[0].get_entries().size() == 1 && absl::EqualsIgnoreCase(key, "timezone")) {
      throw_error(kFailed,
                  "a map with only a timezone means the current time, which a mapping cannot read");
    }
    const Value number = convert_whole_float(value);
    if (!kChecksTimeUnit || !number.is_int()) continue;
    if (absl::EqualsIgnoreCase(key, "epochMillis")) check_time_unit(number.get_int());
    // The constructor refuses the numbers that the clamp changes.
    if (absl::EqualsIgnoreCase(key, "epochSeconds"))
      check_time_unit(std::clamp(number.get_int(), kMinTimestampMs, kMaxTimestampMs) * 1000);
  }
  return arguments[0];
}

Value check_datetime_unit(FunctionArguments arguments, const FunctionContext&) {
  if (arguments[0].is_datetime()) check_time_unit(arguments[0].get_datetime());
  return arguments[0];
}

// The call costs no steps.
template <FunctionDefinition::Implementation kImplementation>
Expression make_check_call(StaticType type, std::vector<Expression> operands) {
  static const FunctionDefinition kDefinition{.name = "<mapping check>",
                                              .parameter_types = {kAnyType},
                                              .result_type = kAnyType,
                                              .implementation = kImplementation,
                                              .is_variadic = true,
                                              .accepts_null = true,
                                              .shares_result = true};
  return {.kind = ExpressionKind::kFunction,
          .type = std::move(type),
          .operands = std::move(operands),
          .function = &kDefinition};
}

template <FunctionDefinition::Implementation kImplementation>
void wrap_in_call(Expression& expression) {
  StaticType type = expression.type;
  expression =
      make_check_call<kImplementation>(std::move(type), make_operands(std::move(expression)));
}

// As the operator that it replaces, it costs steps only for the size of its operands.
const FunctionDefinition& get_checked_operator_function() {
  static const FunctionDefinition kDefinition = [] {
    FunctionDefinition definition = *find_function(kComparisonChainFunction);
    definition.shares_result = true;
    return definition;
  }();
  return kDefinition;
}

Expression make_checked_operator(std::int64_t comparison) {
  return make_literal_expression(Value::make_int(comparison | kCheckedComparisonBit));
}

bool is_message_variable(const Expression& expression) {
  return expression.kind == ExpressionKind::kVariable &&
         expression.variable.value < kMessageVariableCount;
}

// A key that a map in the mapping's text lacks is no absent field of the message.
bool is_table_lookup(const Expression& expression) {
  if (!is_call_of(expression, kSubscriptFunction)) return false;
  const ExpressionKind kind = expression.operands[0].kind;
  return kind == ExpressionKind::kLiteral || kind == ExpressionKind::kMap;
}

// Returns a use of the variable `value` that passes the whole message on, as the argument of
// coalesce() does, or nullptr.
const Expression* find_forwarded_value(const Expression& expression) {
  if (is_message_variable(expression))
    return expression.variable.value == kValueVariable ? &expression : nullptr;
  const bool inspects_subject =
      is_member_access(expression) || expression.kind == ExpressionKind::kUnary;
  for (const Expression& operand : expression.operands) {
    if (inspects_subject && is_message_variable(operand)) continue;
    if (const Expression* variable = find_forwarded_value(operand)) return variable;
  }
  return nullptr;
}

// The argument is `value`. Returns the name of a computed root for read_path.
Value get_computed_root_name(FunctionArguments arguments, const FunctionContext&) {
  return arguments[0].is_null() ? Value() : Value::make_string("");
}

struct CheckInserter {
  bool checks_time_units = true;
  bool is_presence_test = false;
  // See find_forwarded_value. If set, a computed root may be or contain a tombstone.
  std::optional<Expression> forwarded_value;
  bool checks_comparisons = true;

  void add_checks(Expression& expression) const {
    std::vector<Expression>& operands = expression.operands;
    if (is_call_of(expression, kUncheckedFunction)) {
      expression = Expression(std::move(operands[0]));
      CheckInserter{checks_time_units, is_presence_test, forwarded_value, false}.add_checks(
          expression);
    } else if (is_call_of(expression, kHasFunction) || is_call_of(expression, kOptionalFunction)) {
      if (!is_member_access(operands[0])) {
        throw_error(ErrorCode::kInvalidRequest,
                    "{0}() takes only a field path, as in {0}(value.card.bin)",
                    expression.function->name);
      }
      expression = is_call_of(expression, kHasFunction)
                       ? make_path_call<PathMode::kPresence>(expression.type, operands[0])
                       : make_path_call<PathMode::kOptional>(expression.type, operands[0]);
    } else if (is_member_access(expression) && !is_table_lookup(expression)) {
      expression = make_path_call<PathMode::kRequired>(expression.type, expression);
    } else if (expression.name == kMapProjectionName &&
               is_message_variable(operands[0].operands[0])) {
      // Without its null test, `value {.risk}` fails for a tombstone, as `value.risk` does.
      expression = Expression(std::move(operands[2]));
      add_checks(expression);
    } else {
      for (Expression& operand : operands) add_checks(operand);
      if (expression.kind == ExpressionKind::kFunction) check_call(expression);
      if (checks_comparisons) check_comparison(expression);
    }
  }

  // Moves the operands out of `path`.
  template <PathMode kMode>
  Expression make_path_call(const StaticType& type, Expression& path) const {
    std::vector<Expression> operands;
    Expression* root = &path;
    do {
      operands.push_back(root->kind == ExpressionKind::kProperty
                             ? make_literal_expression(Value::make_string(root->name))
                             : std::move(root->operands[1]));
      root = root->operands.data();
    } while (is_member_access(*root) && (kMode != PathMode::kRequired || !is_table_lookup(*root)));
    operands.push_back(make_root_name(*root));
    operands.push_back(std::move(*root));
    std::ranges::reverse(operands);
    for (Expression& operand : operands) add_checks(operand);
    if (is_presence_test && kMode != PathMode::kRequired)
      return make_check_call<read_path_or_absent<kMode>>(type, std::move(operands));
    return make_check_call<read_path<kMode>>(type, std::move(operands));
  }

  Expression make_root_name(const Expression& root) const {
    if (forwarded_value && !is_message_variable(root)) {
      return make_check_call<get_computed_root_name>({.types = ValueType::kString},
                                                     {*forwarded_value});
    }
    return make_literal_expression(Value::make_string(
        is_message_variable(root) ? kMessageVariableNames[root.variable.value] : ""));
  }

  void check_call(Expression& call) const {
    if (const FunctionDefinition* conversion = find_strict_conversion(call.function->name)) {
      call.function = conversion;
    } else if (call.function->name.starts_with("datetime.fromEpoch")) {
      if (checks_time_units) wrap_in_call<check_datetime_unit>(call);
    } else if (call.function->result_type.is_subset_of(kTemporalType) &&
               call.operands.size() == 1 &&
               call.operands[0].type.types.intersects(ValueType::kMap)) {
      checks_time_units ? wrap_in_call<check_temporal_source<true>>(call.operands[0])
                        : wrap_in_call<check_temporal_source<false>>(call.operands[0]);
    }
  }

  static void check_comparison(Expression& expression) {
    std::vector<Expression>& operands = expression.operands;
    const BinaryOperator binary_operator = expression.binary_operator;
    if (expression.kind == ExpressionKind::kBinary &&
        (binary_operator < BinaryOperator::kAdd || binary_operator > BinaryOperator::kXor)) {
      expression = make_call_expression(
          kComparisonChainFunction,
          make_operands(std::move(operands[0]),
                        make_checked_operator(static_cast<std::int64_t>(binary_operator)),
                        std::move(operands[1])));
      expression.function = &get_checked_operator_function();
    } else if (expression.kind == ExpressionKind::kSimpleCase) {
      expression.function = find_function(kComparisonChainFunction);
    } else if (is_call_of(expression, kComparisonChainFunction)) {
      for (std::size_t index = 1; index < operands.size(); index += 2)
        operands[index] = make_checked_operator(operands[index].literal.get_int());
    }
  }
};

}  // namespace

void set_placeholder_checks(std::optional<bool> is_enabled) { checks_placeholders = is_enabled; }

std::span<const FunctionDefinition> list_mapping_functions() {
  static const auto kDefinitions =
      std::to_array<FunctionDefinition>({{kHasFunction, {kAnyType}, ValueType::kBool},
                                         {kOptionalFunction, {kAnyType}, kAnyType},
                                         {kUncheckedFunction, {kAnyType}, kAnyType}});
  return kDefinitions;
}

bool is_call_of(const Expression& expression, std::string_view function_name) {
  return expression.kind == ExpressionKind::kFunction && expression.function->name == function_name;
}

bool is_member_access(const Expression& expression) {
  return expression.kind == ExpressionKind::kProperty || is_call_of(expression, kSubscriptFunction);
}

void add_runtime_checks(Expression& expression, bool checks_time_units, bool is_presence_test) {
  CheckInserter inserter{checks_time_units, is_presence_test};
  if (const Expression* variable = find_forwarded_value(expression))
    inserter.forwarded_value = *variable;
  inserter.add_checks(expression);
}

void check_time_unit(TimestampMs timestamp) {
  // Days, seconds and 20270106 lie below this as milliseconds. Zero is the same in every unit.
  constexpr TimestampMs kMinDistance = 10'000'000'000;
  // 20270106093000 lies above this. The year 9999 stands for "never".
  constexpr TimestampMs kYear2286 = 10'000'000'000'000;
  constexpr TimestampMs kYear9999 = 253'370'764'800'000;
  if ((timestamp != 0 && timestamp >= -kMinDistance && timestamp <= kMinDistance) ||
      (timestamp >= kYear2286 && timestamp < kYear9999)) {
    throw_error(kFailed,
                "a number gives the timestamp {}, so it probably has another unit; state the unit, "
                "as in datetime('1970-01-01T00:00Z') + duration({{days: value.date}})",
                format_timestamp(timestamp));
  }
}

}  // namespace epochgraph
