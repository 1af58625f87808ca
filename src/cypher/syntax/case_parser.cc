// CASE, whose WHEN may list several values or comparisons after a subject.
#include <algorithm>

#include "cypher/syntax/parser.h"

namespace epochgraph {
namespace {

// True if a copy of `subject` is small, and has the same value.
bool is_repeatable(const ExpressionSyntax& subject) {
  const FunctionDefinition* function =
      subject.kind == SyntaxKind::kFunction ? find_function(subject.name) : nullptr;
  return !subject.subquery && (function == nullptr || !function->is_volatile) &&
         subject.depth <= 2 && subject.operands.size() <= 1 &&
         std::ranges::all_of(subject.operands, is_repeatable);
}

}  // namespace

ExpressionSyntax Parser::parse_case() {
  ExpressionSyntax expression = start_expression(SyntaxKind::kCase);
  cursor_.take_token();
  if (!cursor_.is_at("WHEN")) return parse_simple_case(expression.offset);
  while (cursor_.accept_token("WHEN")) {
    expression.operands.push_back(parse_expression());
    cursor_.expect_token("THEN");
    expression.operands.push_back(parse_expression());
  }
  return parse_case_end(std::move(expression));
}

ExpressionSyntax Parser::parse_case_end(ExpressionSyntax expression) {
  expression.operands.push_back(cursor_.accept_token("ELSE") ? parse_expression()
                                                             : make_literal({}));
  cursor_.expect_token("END");
  return finish_expression(std::move(expression));
}

// Unless each WHEN has one plain value, the tests become conditions on the subject. A subject that
// is not repeatable is evaluated once, outside the results, which may contain aggregates:
//   CASE head([x IN [subject] | CASE WHEN x > 5 THEN 0 ... END]) WHEN 0 THEN result ... END
ExpressionSyntax Parser::parse_simple_case(std::uint32_t offset) {
  ExpressionSyntax subject = parse_expression();
  const bool repeats_subject = is_repeatable(subject);
  const ExpressionSyntax operand = repeats_subject ? subject : make_variable("<subject>", offset);
  std::vector<ExpressionSyntax> conditions;
  std::vector<ExpressionSyntax> results;
  // By WHEN, its tests, each with whether it is a plain value.
  std::vector<std::vector<std::pair<ExpressionSyntax, bool>>> tests;
  bool is_extended = false;
  cursor_.expect_token("WHEN");
  do {
    auto& alternatives = tests.emplace_back();
    do {
      std::optional<ExpressionSyntax> comparison = parse_when_comparison(operand);
      is_extended |= comparison || !alternatives.empty();
      alternatives.emplace_back(comparison ? std::move(*comparison) : parse_expression(),
                                !comparison);
    } while (cursor_.accept_token(","));
    cursor_.expect_token("THEN");
    results.push_back(parse_expression());
  } while (cursor_.accept_token("WHEN"));
  if (is_extended) extended_syntax_ = "a WHEN with a comparison or several values";

  for (auto& alternatives : tests) {
    ExpressionSyntax disjunction{.kind = SyntaxKind::kOr, .offset = offset};
    for (auto& [test, is_value] : alternatives) {
      disjunction.operands.push_back(
          is_value && is_extended ? make_equality(operand, std::move(test)) : std::move(test));
    }
    conditions.push_back(alternatives.size() == 1 ? std::move(disjunction.operands[0])
                                                  : finish_expression(std::move(disjunction)));
  }
  ExpressionSyntax expression{.kind = SyntaxKind::kSimpleCase, .offset = offset};
  if (!is_extended) {
    expression.operands.push_back(std::move(subject));
  } else if (repeats_subject) {
    expression.kind = SyntaxKind::kCase;
  } else {
    expression.operands.push_back(make_branch_index(std::move(subject), operand.name, conditions));
  }
  for (std::size_t index = 0; index < results.size(); ++index) {
    expression.operands.push_back(std::move(conditions[index]));
    expression.operands.push_back(std::move(results[index]));
  }
  return parse_case_end(std::move(expression));
}

std::optional<ExpressionSyntax> Parser::parse_when_comparison(const ExpressionSyntax& subject) {
  const bool is_string_test =
      cursor_.is_at("=~") ||
      ((cursor_.is_at("STARTS") || cursor_.is_at("ENDS")) && cursor_.is_at("WITH", 1));
  const bool is_null_test =
      cursor_.is_at("IS") && cursor_.is_at_name(1) && !cursor_.is_at("THEN", 1);
  if (is_string_test || is_null_test) {
    ExpressionSyntax test = subject;
    parse_infix(test, Precedence::kPredicate);
    return test;
  }
  const std::optional<BinaryOperator> comparison = accept_comparison();
  if (!comparison) return std::nullopt;
  return parse_comparisons(subject, *comparison);
}

ExpressionSyntax Parser::make_equality(ExpressionSyntax left, ExpressionSyntax right) {
  ExpressionSyntax equality = wrap_expression(SyntaxKind::kBinary, std::move(left));
  equality.operators = {BinaryOperator::kEqual};
  equality.operands.push_back(std::move(right));
  return finish_expression(std::move(equality));
}

ExpressionSyntax Parser::make_branch_index(ExpressionSyntax subject, const std::string& variable,
                                           std::vector<ExpressionSyntax>& conditions) {
  ExpressionSyntax choice{.kind = SyntaxKind::kCase, .offset = subject.offset};
  for (std::int64_t index = 0; ExpressionSyntax & condition : conditions) {
    choice.operands.push_back(std::exchange(condition, make_literal(Value::make_int(index++))));
    choice.operands.push_back(condition);
  }
  choice.operands.push_back(make_literal({}));
  ExpressionSyntax indexes =
      wrap_expression(SyntaxKind::kListComprehension,
                      finish_expression(wrap_expression(SyntaxKind::kList, std::move(subject))));
  indexes.name = variable;
  indexes.operands.push_back(make_literal(Value::make_bool(true)));
  indexes.operands.push_back(finish_expression(std::move(choice)));
  ExpressionSyntax head =
      wrap_expression(SyntaxKind::kFunction, finish_expression(std::move(indexes)));
  head.name = "head";
  return finish_expression(std::move(head));
}

}  // namespace epochgraph
