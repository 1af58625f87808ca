#include "api/kafka/comparison_checks.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "api/kafka/null_causes.h"
#include "cypher/binder/comparable_types.h"
#include "cypher/binder/query_binder.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

// Text such as 'N/A' or '', as opposed to a number or a boolean in quotes.
bool is_placeholder(const Value& value) {
  double number = 0;
  return value.is_string() &&
         !(absl::SimpleAtod(std::string(value.get_string()), &number) && std::isfinite(number)) &&
         !absl::EqualsIgnoreCase(std::string(value.get_string()), "true") &&
         !absl::EqualsIgnoreCase(std::string(value.get_string()), "false");
}

bool is_placeholder_literal(const Expression& expression) {
  return expression.kind == ExpressionKind::kLiteral && is_placeholder(expression.literal);
}

// True if no conversion could make the operands equal.
bool is_mismatch_expected(const Value& left, const Value& right) {
  if (left.get_type() == right.get_type()) return true;
  return (is_placeholder(left) && !kTemporalType.intersects(right.get_type())) ||
         (is_placeholder(right) && !kTemporalType.intersects(left.get_type()));
}

// The arguments after a comparison's three are the index of the field's operand, the bits of its
// types, and its texts.
bool is_value_expected(std::span<const Value> arguments) {
  const std::span<const Value> expectation = arguments.subspan(3);
  if (expectation.empty()) return false;
  const Value& value = arguments[static_cast<std::size_t>(expectation[0].get_int())];
  return TypeSet::from_bits(static_cast<unsigned>(expectation[1].get_int()))
             .intersects(value.get_type()) ||
         std::ranges::any_of(expectation.subspan(2), [&](const Value& text) {
           return value.is_string() && value.get_string() == text.get_string();
         });
}

// (left, operator, right, expectation...)
template <bool kIsDeferred, bool kIsLenient>
Value compare_operands(std::span<const Value> arguments, const FunctionContext& context) {
  static const FunctionDefinition& kFunction = *find_function(kComparisonChainFunction);
  const std::int64_t comparison = arguments[1].get_int() & ~kCheckedComparisonBit;
  const auto is_expected = [&](const Value& other) {
    return is_mismatch_expected(arguments[0], other);
  };
  const bool is_membership =
      comparison == static_cast<std::int64_t>(BinaryOperator::kIn) && arguments[2].is_list();
  if (!kIsLenient || !(is_membership ? std::ranges::all_of(arguments[2].get_elements(), is_expected)
                                     : is_expected(arguments[2]))) {
    const Status status = catch_error([&] {
      check_comparable_operands(static_cast<BinaryOperator>(comparison), arguments[0],
                                arguments[2]);
    });
    if (!status && !is_value_expected(arguments)) {
      if (!kIsDeferred) throw ErrorException(status.get_error());
      get_null_causes().comparison_error = status.get_error().message;
      return {};
    }
  }
  const std::array unchecked{arguments[0], Value::make_int(comparison), arguments[2]};
  return call_function(kFunction, unchecked, context);
}

template <bool kIsDeferred, bool kIsLenient>
const FunctionDefinition* get_comparison_function() {
  static const FunctionDefinition kDefinition{
      .name = "<compare>",
      .parameter_types = {kAnyType},
      .result_type = kAnyType,
      .implementation = compare_operands<kIsDeferred, kIsLenient>,
      .is_variadic = true,
      .accepts_null = true};
  return &kDefinition;
}

bool is_call_of(const Expression& expression, std::string_view name) {
  return expression.kind == ExpressionKind::kFunction && expression.function->name == name;
}

bool is_comparison(const Expression& expression) {
  return is_call_of(expression, kComparisonChainFunction) && expression.operands.size() == 3;
}

BinaryOperator get_operator(const Expression& operand) {
  return static_cast<BinaryOperator>(operand.literal.get_int() & ~kCheckedComparisonBit);
}

// Of `subject.name` or `subject['name']`.
std::optional<std::string_view> get_field_name(const Expression& expression) {
  if (expression.kind == ExpressionKind::kProperty) return expression.name;
  if (!is_call_of(expression, kSubscriptFunction)) return std::nullopt;
  const Expression& key = expression.operands[1];
  if (key.kind != ExpressionKind::kLiteral || !key.literal.is_string()) return std::nullopt;
  return key.literal.get_string();
}

// Empty unless `expression` is a variable, followed by any number of fields.
std::string format_path(const Expression& expression) {
  if (expression.kind == ExpressionKind::kVariable)
    return std::to_string(expression.variable.value);
  const std::optional<std::string_view> name = get_field_name(expression);
  const std::string subject = name ? format_path(expression.operands[0]) : "";
  return name && !subject.empty() ? fmt::format("{}.{}", subject, *name) : "";
}

bool is_equality(BinaryOperator comparison) {
  return !is_ordering_comparison(comparison) && !is_string_comparison(comparison);
}

void add_comparand(BinaryOperator comparison, const Expression& other, FieldUsage& usage) {
  const TypeSet types = other.type.types;
  if (is_string_comparison(comparison)) return;
  if (comparison == BinaryOperator::kIn) {
    if (other.kind == ExpressionKind::kList) {
      for (const Expression& element : other.operands)
        add_comparand(BinaryOperator::kEqual, element, usage);
    } else if (other.kind == ExpressionKind::kLiteral && other.literal.is_list()) {
      for (const Value& element : other.literal.get_elements())
        add_comparand(BinaryOperator::kEqual, make_literal_expression(element), usage);
    }
  } else if (types.is_subset_of(kNumberType | ValueType::kBool) ||
             (types == ValueType::kString && !is_equality(comparison))) {
    usage.types = usage.types | widen_numbers(types);
  } else if (other.kind == ExpressionKind::kLiteral && other.literal.is_string()) {
    usage.texts.emplace(other.literal.get_string());
  } else {
    usage.has_other_use |= !is_equality(comparison);
  }
}

void collect_compared_operand(const Expression& operand, BinaryOperator comparison,
                              const Expression& other, FieldUsages& usages) {
  if (const std::string path = format_path(operand); !path.empty())
    add_comparand(comparison, other, usages[path]);
}

bool is_text_operand(const Expression& operand) {
  FieldUsage usage;
  add_comparand(BinaryOperator::kIn, operand, usage);
  return operand.type.types == ValueType::kString || !usage.texts.empty();
}

struct ComparisonContext {
  bool is_outermost = true;  // Only AND, OR and NOT enclose it.
  bool is_deferred = false;
  // Its false does not skip the message, so `=` may test for a placeholder.
  bool is_lenient = false;
};

void refine_comparison(Expression& comparison, const ComparisonContext& context,
                       const FieldUsages& usages) {
  const BinaryOperator binary_operator = get_operator(comparison.operands[1]);
  // The evaluator charges a regular expression's cost only under the comparison's own function.
  if (binary_operator == BinaryOperator::kMatchesRegex) return;
  bool is_lenient = context.is_lenient || binary_operator == BinaryOperator::kNotEqual;
  std::vector<Expression>& operands = comparison.operands;
  const std::size_t field_index = format_path(operands[0]).empty() ? 2 : 0;
  if (const auto entry = usages.find(format_path(operands[field_index])); entry != usages.end()) {
    const FieldUsage& usage = entry->second;
    is_lenient |= usage.has_other_use;
    // Beside `f = 'true'`, `f = true` expects 'false' too.
    const bool expects_text = is_equality(binary_operator) &&
                              std::ranges::any_of(usage.texts, [](const std::string& text) {
                                return !is_placeholder(Value::make_string(text));
                              });
    const TypeSet types = expects_text ? usage.types | ValueType::kString : usage.types;
    const TypeSet compared_types = widen_numbers(operands[2 - field_index].type.types);
    // The arguments cost steps, so they are omitted where they cannot exempt anything.
    const bool needs_texts = !usage.texts.empty() && !is_text_operand(operands[2 - field_index]);
    if (needs_texts || (!types.is_empty() && types != compared_types)) {
      operands.push_back(
          make_literal_expression(Value::make_int(static_cast<std::int64_t>(field_index))));
      operands.push_back(make_literal_expression(Value::make_int(types.get_bits())));
      for (const std::string& text : usage.texts) {
        if (needs_texts) operands.push_back(make_literal_expression(Value::make_string(text)));
      }
    }
  }
  if (is_lenient && is_equality(binary_operator)) {
    comparison.function = context.is_deferred ? get_comparison_function<true, true>()
                                              : get_comparison_function<false, true>();
  } else {
    comparison.function = context.is_deferred ? get_comparison_function<true, false>()
                                              : get_comparison_function<false, false>();
  }
}

// `0 < f < 9` becomes `0 < f AND f < 9`.
void split_comparison_chains(Expression& expression) {
  std::vector<Expression>& operands = expression.operands;
  for (Expression& operand : operands) split_comparison_chains(operand);
  if (!is_call_of(expression, kComparisonChainFunction) || operands.size() != 5 ||
      format_path(operands[2]).empty()) {
    return;
  }
  Expression first = expression;
  Expression second = expression;
  first.operands.resize(3);
  second.operands.erase(second.operands.begin(), second.operands.begin() + 2);
  expression = {.kind = ExpressionKind::kAnd,
                .type = expression.type,
                .operands = make_operands(std::move(first), std::move(second))};
}

// `CASE f WHEN 'N/A' THEN ...` becomes `CASE WHEN f = 'N/A' THEN ...`, or loses its check.
void refine_simple_case(Expression& expression) {
  std::vector<Expression>& operands = expression.operands;
  std::size_t placeholder_count = 0;
  for (std::size_t index = 1; index + 1 < operands.size(); index += 2)
    placeholder_count += is_placeholder_literal(operands[index]) ? 1 : 0;
  if (placeholder_count == 0) return;
  expression.function = nullptr;
  if (2 * placeholder_count + 2 == operands.size()) return;
  for (std::size_t index = 1; index + 1 < operands.size(); index += 2) {
    operands[index] = make_call_expression(
        kComparisonChainFunction,
        make_operands(Expression(operands[0]),
                      make_literal_expression(
                          Value::make_int(static_cast<std::int64_t>(BinaryOperator::kEqual))),
                      std::move(operands[index])));
    operands[index].function = get_comparison_function<false, true>();
  }
  operands.erase(operands.begin());
  expression.kind = ExpressionKind::kCase;
}

void refine_checks(Expression& expression, const ComparisonContext& context,
                   const FieldUsages& usages) {
  const bool is_negation =
      expression.kind == ExpressionKind::kUnary && expression.unary_operator == UnaryOperator::kNot;
  const bool is_outermost =
      context.is_outermost && (is_negation || expression.kind == ExpressionKind::kAnd ||
                               expression.kind == ExpressionKind::kOr);
  const ComparisonContext inner{
      is_outermost, is_outermost,
      context.is_lenient || is_negation || expression.kind == ExpressionKind::kCase};
  for (Expression& operand : expression.operands) refine_checks(operand, inner, usages);
  if (is_comparison(expression)) refine_comparison(expression, context, usages);
  if (expression.kind == ExpressionKind::kSimpleCase) refine_simple_case(expression);
}

}  // namespace

void collect_field_usages(const Expression& expression, FieldUsages& usages) {
  const std::vector<Expression>& operands = expression.operands;
  const bool is_chain = is_call_of(expression, kComparisonChainFunction);
  const bool is_simple_case = expression.kind == ExpressionKind::kSimpleCase;
  const bool is_null_test = expression.kind == ExpressionKind::kUnary &&
                            expression.unary_operator >= UnaryOperator::kIsNull;
  for (std::size_t index = 1; (is_chain || is_simple_case) && index + 1 < operands.size();
       index += 2) {
    if (is_simple_case) {
      collect_compared_operand(operands[0], BinaryOperator::kEqual, operands[index], usages);
      continue;
    }
    const BinaryOperator comparison = get_operator(operands[index]);
    collect_compared_operand(operands[index - 1], comparison, operands[index + 1], usages);
    if (comparison != BinaryOperator::kIn)
      collect_compared_operand(operands[index + 1], comparison, operands[index - 1], usages);
  }
  for (const Expression& operand : operands) {
    const std::string path = format_path(operand);
    if (path.empty()) {
      collect_field_usages(operand, usages);
    } else if (!is_chain && !is_simple_case && !is_null_test && !get_field_name(expression)) {
      usages[path].has_other_use = true;
    }
  }
}

void refine_comparison_checks(Expression& expression, FieldUsages usages) {
  split_comparison_chains(expression);
  collect_field_usages(expression, usages);
  refine_checks(expression, {}, usages);
}

}  // namespace epochgraph
