#include "api/kafka/null_causes.h"

#include "cypher/binder/query_binder.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

using Arguments = std::span<const Value>;

// Bounds the cost of a subscript whose key comes from the message.
constexpr std::size_t kMaxPathKeyBytes = 128;

void record_missing_field(const Value& subject, const Value& key, const Value& subject_path) {
  NullCauses& causes = get_null_causes();
  if (subject.is_null()) causes.has_null_subject = true;
  if (!subject.is_map() || !key.is_string()) return;
  const std::string_view name = key.get_string();
  const bool is_missing = subject.find_entry(name) == nullptr;
  causes.has_missing_field |= is_missing;
  if (!causes.outer_scope) return;
  (is_missing ? causes.missing_paths : causes.present_paths)
      .insert(fmt::format("{}.{}", subject_path.get_string(), name.substr(0, kMaxPathKeyBytes)));
}

// (variable): a tombstone's value, or an absent key or timestamp.
Value track_variable(Arguments arguments, const FunctionContext&) {
  if (arguments[0].is_null()) get_null_causes().has_missing_field = true;
  return arguments[0];
}

// (subject, field name, subject's path): returns the subject.
Value track_field(Arguments arguments, const FunctionContext&) {
  record_missing_field(arguments[0], arguments[1], arguments[2]);
  return arguments[0];
}

// (subject, index or key, subject's path)
Value track_subscript(Arguments arguments, const FunctionContext& context) {
  static const FunctionDefinition& kFunction = *find_function(kSubscriptFunction);
  record_missing_field(arguments[0], arguments[1], arguments[2]);
  return call_function(kFunction, arguments.first(2), context);
}

// (value, function name)
Value track_conversion(Arguments arguments, const FunctionContext& context) {
  const std::string_view name = arguments[1].get_string();
  Value result = call_function(*find_function(name), arguments.first(1), context);
  if (result.is_null() && !arguments[0].is_null()) {
    get_null_causes().conversion_error =
        fmt::format("the conversion {0}() has failed; {0}OrNull() gives null in that case", name);
  }
  return result;
}

// (any variable, which prevents constant folding): starts a scope without causes.
Value open_scope(Arguments, const FunctionContext&) {
  auto outer_scope = std::make_unique<NullCauses>(std::exchange(get_null_causes(), {}));
  get_null_causes().outer_scope = std::move(outer_scope);
  return {};
}

enum class ScopeKind : std::uint8_t {
  kPlain,            // An AND, an OR, a CASE or one of its tests.
  kCoalesce,         // Counts as one field, whose path is a third argument.
  kBranch,           // The result of a THEN.
  kCoalesceOperand,  // Any but the last.
  kLastCoalesceOperand,
  kElement,  // The WHERE of a list comprehension or quantifier, for one element.
  kQuantifier,
  kFilter,            // A list comprehension.
  kConditionOperand,  // Of the outermost AND, OR and NOT.
};

// (open_scope(), value): returns the value. Only a null passes causes to the enclosing scope.
template <ScopeKind kKind>
Value close_scope(Arguments arguments, const FunctionContext&) {
  NullCauses& causes = get_null_causes();
  NullCauses inner = std::exchange(causes, {});
  causes = std::move(*inner.outer_scope);
  causes.has_undecided_filter |= inner.has_undecided_filter;
  if (inner.has_undecided_filter && !inner.conversion_error.empty())
    causes.conversion_error = inner.conversion_error;
  const Value& value = arguments[1];
  bool is_missing = inner.has_missing_field && !inner.has_explicit_null;
  // An element that another operand of the WHERE decides does not show that a field exists.
  std::erase_if(inner.undecided_paths,
                [&](const std::string& path) { return inner.present_paths.contains(path); });
  const bool has_absent_field = !inner.undecided_paths.empty();
  causes.present_paths.merge(inner.present_paths);
  if constexpr (kKind == ScopeKind::kCoalesce) {
    inner.missing_paths.clear();
    (value.is_null() && is_missing ? inner.missing_paths : causes.present_paths)
        .emplace(arguments[2].get_string());
  } else if constexpr (kKind == ScopeKind::kElement) {
    // The missing field may be one from which the list was derived.
    const bool is_undecided = value.is_null() && (is_missing || causes.has_missing_field);
    (is_undecided ? causes.has_undecided_element : causes.has_decided_element) = true;
    if (is_undecided) {
      causes.undecided_paths.merge(
          std::exchange(is_missing ? inner.missing_paths : causes.missing_paths, {}));
    }
    is_missing = false;
  } else if constexpr (kKind == ScopeKind::kQuantifier) {
    // A field that some elements have is optional, not renamed.
    is_missing = has_absent_field ||
                 ((is_missing || inner.has_undecided_element) && !inner.has_decided_element);
    inner.missing_paths.merge(inner.undecided_paths);
  } else if constexpr (kKind == ScopeKind::kFilter) {
    if (value.is_list()) {
      const auto elements = value.get_elements();
      const bool is_undecided =
          elements.empty() && (!inner.conversion_error.empty() || has_absent_field ||
                               (inner.has_undecided_element && !inner.has_decided_element));
      causes.has_undecided_filter |= is_undecided;
      causes.has_missing_field |=
          is_missing && !elements.empty() && std::ranges::all_of(elements, &Value::is_null);
      if (!inner.conversion_error.empty() &&
          (is_undecided || std::ranges::any_of(elements, &Value::is_null)))
        causes.conversion_error = inner.conversion_error;
    }
  }
  if (!value.is_null() && !(kKind == ScopeKind::kConditionOperand && inner.has_undecided_filter))
    return value;
  // If no later operand is an explicit null, the stored value stays.
  if constexpr (kKind == ScopeKind::kCoalesceOperand) is_missing |= !inner.conversion_error.empty();
  causes.has_missing_field |= is_missing;
  if (!inner.comparison_error.empty()) causes.comparison_error = inner.comparison_error;
  if (is_missing) causes.missing_paths.merge(inner.missing_paths);
  if constexpr (kKind == ScopeKind::kCoalesceOperand || kKind == ScopeKind::kLastCoalesceOperand) {
    // A null subject, as in `coalesce(value.before.f, value.after.f)`, only selects the next one.
    causes.has_explicit_null |=
        !is_missing && !inner.has_null_subject && inner.conversion_error.empty();
  }
  if constexpr (kKind != ScopeKind::kCoalesceOperand) {
    causes.has_explicit_null |= kKind == ScopeKind::kBranch && !is_missing;
    causes.has_null_subject |= inner.has_null_subject && !inner.has_explicit_null;
    if (!inner.conversion_error.empty()) causes.conversion_error = inner.conversion_error;
  }
  return {};
}

template <FunctionDefinition::Implementation kImplementation>
const FunctionDefinition* get_tracker() {
  static const FunctionDefinition kDefinition{.name = "<track null>",
                                              .parameter_types = {kAnyType},
                                              .result_type = kAnyType,
                                              .implementation = kImplementation,
                                              .is_variadic = true,
                                              .accepts_null = true,
                                              .shares_result = true};
  return &kDefinition;
}

void wrap_in_call(Expression& expression, const FunctionDefinition* function) {
  Expression call{.kind = ExpressionKind::kFunction, .type = expression.type, .function = function};
  call.operands.push_back(std::move(expression));
  expression = std::move(call);
}

template <ScopeKind kKind>
void wrap_in_scope(Expression& expression) {
  Expression opening{.kind = ExpressionKind::kVariable, .variable = VariableId(kTimestampVariable)};
  wrap_in_call(opening, get_tracker<open_scope>());
  wrap_in_call(expression, get_tracker<close_scope<kKind>>());
  expression.operands.insert(expression.operands.begin(), std::move(opening));
}

bool is_call_of(const Expression& expression, std::string_view name) {
  return expression.kind == ExpressionKind::kFunction && expression.function->name == name;
}

bool is_case(const Expression& expression) {
  return expression.kind == ExpressionKind::kCase || expression.kind == ExpressionKind::kSimpleCase;
}

bool is_case_test(const Expression& expression, std::size_t index) {
  if (!is_case(expression) || index + 1 == expression.operands.size()) return false;
  return expression.kind == ExpressionKind::kCase ? index % 2 == 0 : index == 0 || index % 2 == 1;
}

// True if `expression` gives a value of its own when its operand `index` is null.
bool handles_null_operand(const Expression& expression, std::size_t index) {
  if (expression.kind == ExpressionKind::kUnary)
    return expression.unary_operator >= UnaryOperator::kIsNull;
  if (!is_case_test(expression, index)) return false;
  // A test that is null selects the default, which removes the property if it is null.
  const Expression& fallback = expression.operands.back();
  return fallback.kind != ExpressionKind::kLiteral || !fallback.literal.is_null();
}

// Equal for two reads of the same field in one expression.
std::string format_read_path(const Expression& expression) {
  if (expression.kind == ExpressionKind::kVariable)
    return std::to_string(expression.variable.value);
  if (expression.kind == ExpressionKind::kProperty)
    return fmt::format("{}.{}", format_read_path(expression.operands[0]), expression.name);
  if (expression.kind == ExpressionKind::kLiteral && expression.literal.is_string())
    return std::string(expression.literal.get_string());
  std::string path = "(";
  for (const Expression& operand : expression.operands) path += format_read_path(operand) + ",";
  return path + ")";
}

void track_nulls(Expression& expression) {
  if (expression.function == get_tracker<close_scope<ScopeKind::kFilter>>()) return;
  const bool is_coalesce = is_call_of(expression, "coalesce");
  const bool is_subscript = is_call_of(expression, kSubscriptFunction);
  std::string path;  // Of a coalesce(), or of the subject of a field.
  if (is_coalesce || is_subscript || expression.kind == ExpressionKind::kProperty)
    path = format_read_path(is_coalesce ? expression : expression.operands[0]);
  const auto append_path = [&](Expression& call) {
    call.operands.push_back(make_literal_expression(Value::make_string(path)));
  };
  for (std::size_t index = 0; index < expression.operands.size(); ++index) {
    if (handles_null_operand(expression, index)) continue;
    Expression& operand = expression.operands[index];
    track_nulls(operand);
    if (index + 1 == expression.operands.size()) {
      if (is_coalesce) wrap_in_scope<ScopeKind::kLastCoalesceOperand>(operand);
    } else if (is_coalesce) {
      wrap_in_scope<ScopeKind::kCoalesceOperand>(operand);
    } else if (is_case_test(expression, index)) {
      wrap_in_scope<ScopeKind::kPlain>(operand);
    } else if (is_case(expression)) {
      wrap_in_scope<ScopeKind::kBranch>(operand);
    }
  }
  if (is_coalesce) {
    wrap_in_scope<ScopeKind::kCoalesce>(expression);
    append_path(expression);
  } else if (is_case(expression) || expression.kind == ExpressionKind::kAnd ||
             expression.kind == ExpressionKind::kOr) {
    wrap_in_scope<ScopeKind::kPlain>(expression);
  } else if (expression.kind == ExpressionKind::kQuantifier) {
    wrap_in_scope<ScopeKind::kElement>(expression.operands[1]);
    wrap_in_scope<ScopeKind::kQuantifier>(expression);
  } else if (expression.kind == ExpressionKind::kVariable) {
    if (expression.variable.value < kMessageVariableCount)
      wrap_in_call(expression, get_tracker<track_variable>());
  } else if (expression.kind == ExpressionKind::kProperty) {
    Expression& subject = expression.operands[0];
    wrap_in_call(subject, get_tracker<track_field>());
    subject.operands.push_back(make_literal_expression(Value::make_string(expression.name)));
    append_path(subject);
  } else if (is_subscript) {
    // A key that a lookup table in the mapping lacks is not a missing field of the message.
    const ExpressionKind subject_kind = expression.operands[0].kind;
    if (subject_kind != ExpressionKind::kLiteral && subject_kind != ExpressionKind::kMap) {
      expression.function = get_tracker<track_subscript>();
      append_path(expression);
    }
  } else if (is_call_of(expression, "toInteger") || is_call_of(expression, "toFloat") ||
             is_call_of(expression, "toBoolean")) {
    expression.operands.push_back(
        make_literal_expression(Value::make_string(expression.function->name)));
    expression.function = get_tracker<track_conversion>();
  }
}

// Returns whether `expression` has a list comprehension.
bool track_filters(Expression& expression) {
  bool has_filter = false;
  for (Expression& operand : expression.operands) has_filter |= track_filters(operand);
  if (expression.kind != ExpressionKind::kListComprehension) return has_filter;
  for (Expression& operand : expression.operands) track_nulls(operand);
  wrap_in_scope<ScopeKind::kElement>(expression.operands[1]);
  wrap_in_scope<ScopeKind::kFilter>(expression);
  return true;
}

}  // namespace

bool add_filter_tracking(Expression& expression) {
  if (expression.kind == ExpressionKind::kAnd || expression.kind == ExpressionKind::kOr ||
      (expression.kind == ExpressionKind::kUnary &&
       expression.unary_operator == UnaryOperator::kNot)) {
    bool has_filter = false;
    for (Expression& operand : expression.operands) has_filter |= add_filter_tracking(operand);
    return has_filter;
  }
  if (!track_filters(expression)) return false;
  wrap_in_scope<ScopeKind::kConditionOperand>(expression);
  return true;
}

void add_null_tracking(Expression& expression) { track_nulls(expression); }

NullCauses& get_null_causes() {
  thread_local NullCauses causes;
  return causes;
}

}  // namespace epochgraph
