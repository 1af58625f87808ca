#include "api/kafka/comparison_checks.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "api/kafka/null_causes.h"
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

// (left, operator, right)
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
    if (!status && !kIsDeferred) throw ErrorException(status.get_error());
    if (!status) {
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

BinaryOperator get_operator(const Expression& comparison) {
  return static_cast<BinaryOperator>(comparison.operands[1].literal.get_int() &
                                     ~kCheckedComparisonBit);
}

// Of `subject.name` or `subject['name']`.
std::optional<std::string_view> get_field_name(const Expression& expression) {
  if (expression.kind == ExpressionKind::kProperty) return expression.name;
  if (!is_call_of(expression, kSubscriptFunction)) return std::nullopt;
  const Expression& key = expression.operands[1];
  if (key.kind != ExpressionKind::kLiteral || !key.literal.is_string()) return std::nullopt;
  return key.literal.get_string();
}

bool is_same_path(const Expression& left, const Expression& right) {
  if (left.kind == ExpressionKind::kVariable)
    return right.kind == left.kind && left.variable == right.variable;
  return get_field_name(left) && get_field_name(left) == get_field_name(right) &&
         is_same_path(left.operands[0], right.operands[0]);
}

struct ComparisonContext {
  bool is_outermost = true;  // Only AND, OR and NOT enclose it.
  bool is_deferred = false;
  // Its false does not skip the message, so `=` may test for a placeholder.
  bool is_lenient = false;
  bool is_unchecked = false;
};

// `value.f = true OR value.f = 'true'` expects both types, and `value.f = 5 OR value.f = 'N/A'` a
// number or a placeholder.
ComparisonContext adapt_to_alternatives(const Expression& disjunction, const Expression& comparison,
                                        ComparisonContext context) {
  for (const Expression& other : disjunction.operands) {
    if (!is_comparison(other) || !is_same_path(other.operands[0], comparison.operands[0]) ||
        other.operands[2].type.types.intersects(comparison.operands[2].type.types)) {
      continue;
    }
    context.is_lenient = true;
    context.is_unchecked |= !is_placeholder_literal(other.operands[2]) &&
                            !is_placeholder_literal(comparison.operands[2]);
  }
  return context;
}

void refine_comparison(Expression& comparison, const ComparisonContext& context) {
  const BinaryOperator binary_operator = get_operator(comparison);
  const bool is_equality = binary_operator == BinaryOperator::kEqual ||
                           binary_operator == BinaryOperator::kNotEqual ||
                           binary_operator == BinaryOperator::kIn;
  if (is_equality && context.is_unchecked) {
    comparison.operands[1].literal = Value::make_int(static_cast<std::int64_t>(binary_operator));
  } else if (binary_operator == BinaryOperator::kNotEqual || (is_equality && context.is_lenient)) {
    comparison.function = context.is_deferred ? get_comparison_function<true, true>()
                                              : get_comparison_function<false, true>();
  } else if (context.is_deferred && binary_operator != BinaryOperator::kMatchesRegex) {
    // The evaluator charges a regular expression's cost only under the comparison's own function.
    comparison.function = get_comparison_function<true, false>();
  }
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

void refine_checks(Expression& expression, const ComparisonContext& context) {
  const bool is_negation =
      expression.kind == ExpressionKind::kUnary && expression.unary_operator == UnaryOperator::kNot;
  const bool is_outermost =
      context.is_outermost && (is_negation || expression.kind == ExpressionKind::kAnd ||
                               expression.kind == ExpressionKind::kOr);
  const ComparisonContext inner{
      is_outermost, is_outermost,
      context.is_lenient || is_negation || expression.kind == ExpressionKind::kCase};
  std::vector<ComparisonContext> contexts;
  for (const Expression& operand : expression.operands) {
    contexts.push_back(expression.kind == ExpressionKind::kOr && is_comparison(operand)
                           ? adapt_to_alternatives(expression, operand, inner)
                           : inner);
  }
  for (std::size_t index = 0; index < contexts.size(); ++index)
    refine_checks(expression.operands[index], contexts[index]);
  if (is_comparison(expression)) refine_comparison(expression, context);
  if (expression.kind == ExpressionKind::kSimpleCase) refine_simple_case(expression);
}

}  // namespace

void refine_comparison_checks(Expression& expression) { refine_checks(expression, {}); }

}  // namespace epochgraph
