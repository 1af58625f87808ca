// Operators, by precedence climbing, and the construction of expression nodes.
#include <absl/strings/numbers.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

#include "base/codec.h"
#include "base/text.h"
#include "cypher/functions/function_tables.h"
#include "cypher/syntax/parser.h"

namespace epochgraph {

ExpressionSyntax Parser::parse_expression(Precedence min_precedence) {
  const NestingGuard guard(*this);
  ExpressionSyntax expression = parse_prefix(min_precedence);
  while (parse_infix(expression, min_precedence)) {
  }
  return expression;
}

ExpressionSyntax Parser::parse_prefix(Precedence min_precedence) {
  const bool is_not = min_precedence <= Precedence::kNot && cursor_.is_at("NOT");
  const bool is_minus = cursor_.is_at("-");
  if (!is_not && !is_minus && !cursor_.is_at("+")) return parse_postfix(parse_atom());

  ExpressionSyntax operation = start_expression(SyntaxKind::kUnary);
  cursor_.take_token();
  const TokenKind next_kind = cursor_.peek_token().kind;
  if (is_minus && (next_kind == TokenKind::kInteger || next_kind == TokenKind::kFloat)) {
    ExpressionSyntax number = parse_number(true);
    number.offset = operation.offset;
    return parse_postfix(std::move(number));
  }
  if (!is_not) operation.unary_operator = is_minus ? UnaryOperator::kNegate : UnaryOperator::kPlus;
  operation.operands.push_back(parse_expression(is_not ? Precedence::kNot : Precedence::kSign));
  return finish_expression(std::move(operation));
}

// Extends `left` by one operator, if one of at least `min_precedence` follows.
bool Parser::parse_infix(ExpressionSyntax& left, Precedence min_precedence) {
  struct InfixRule {
    std::string_view token;
    Precedence precedence;
    BinaryOperator binary_operator = {};
  };
  static constexpr auto kRules = std::to_array<InfixRule>({
      {"OR", Precedence::kOr},
      {"XOR", Precedence::kXor, BinaryOperator::kXor},
      {"AND", Precedence::kAnd},
      {"IN", Precedence::kPredicate, BinaryOperator::kIn},
      {"STARTS", Precedence::kPredicate, BinaryOperator::kStartsWith},
      {"ENDS", Precedence::kPredicate, BinaryOperator::kEndsWith},
      {"CONTAINS", Precedence::kPredicate, BinaryOperator::kContains},
      {"=~", Precedence::kPredicate, BinaryOperator::kMatchesRegex},
      {"+", Precedence::kSum, BinaryOperator::kAdd},
      {"||", Precedence::kSum},
      {"-", Precedence::kSum, BinaryOperator::kSubtract},
      {"*", Precedence::kProduct, BinaryOperator::kMultiply},
      {"/", Precedence::kProduct, BinaryOperator::kDivide},
      {"%", Precedence::kProduct, BinaryOperator::kModulo},
      {"^", Precedence::kPower, BinaryOperator::kPower},
  });
  if (min_precedence <= Precedence::kComparison) {
    if (const std::optional<BinaryOperator> comparison = accept_comparison()) {
      left = parse_comparisons(std::move(left), *comparison);
      return true;
    }
  }
  if (min_precedence <= Precedence::kPredicate && (cursor_.is_at("IS") || cursor_.is_at("::"))) {
    left = parse_is_test(std::move(left));
    return true;
  }
  const auto rule = std::ranges::find_if(
      kRules, [&](const InfixRule& candidate) { return cursor_.is_at(candidate.token); });
  if (rule == kRules.end() || rule->precedence < min_precedence) return false;

  const auto operand_precedence = static_cast<Precedence>(static_cast<int>(rule->precedence) + 1);
  if (rule->precedence == Precedence::kOr || rule->precedence == Precedence::kAnd) {
    left = wrap_expression(rule->precedence == Precedence::kOr ? SyntaxKind::kOr : SyntaxKind::kAnd,
                           std::move(left));
    while (cursor_.accept_token(rule->token)) {
      left.operands.push_back(parse_expression(operand_precedence));
    }
  } else if (cursor_.accept_token("||")) {
    left = wrap_expression(SyntaxKind::kFunction, std::move(left));
    left.name = kConcatenateFunction;
    left.operands.push_back(parse_expression(operand_precedence));
  } else {
    cursor_.take_token();
    if (rule->token == "STARTS" || rule->token == "ENDS") cursor_.expect_token("WITH");
    left = wrap_expression(SyntaxKind::kBinary, std::move(left));
    left.operators = {rule->binary_operator};
    left.operands.push_back(parse_expression(operand_precedence));
  }
  left = finish_expression(std::move(left));
  return true;
}

std::optional<BinaryOperator> Parser::accept_comparison() {
  using enum BinaryOperator;
  for (const BinaryOperator comparison :
       {kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual}) {
    if (cursor_.accept_token(get_operator_text(comparison))) return comparison;
  }
  return std::nullopt;
}

ExpressionSyntax Parser::parse_comparisons(ExpressionSyntax left, BinaryOperator first_operator) {
  ExpressionSyntax chain = wrap_expression(SyntaxKind::kBinary, std::move(left));
  for (std::optional<BinaryOperator> next = first_operator; next; next = accept_comparison()) {
    chain.operators.push_back(*next);
    chain.operands.push_back(parse_expression(Precedence::kPredicate));
  }
  if (chain.operators.size() > 1) chain.kind = SyntaxKind::kComparisonChain;
  return finish_expression(std::move(chain));
}

ExpressionSyntax Parser::parse_is_test(ExpressionSyntax subject) {
  cursor_.accept_token("IS");
  const std::size_t keyword_distance = cursor_.is_at("NOT") ? 1 : 0;
  if (cursor_.is_at("NORMALIZED", keyword_distance) ||
      cursor_.is_at("NORMALIZED", keyword_distance + 1)) {
    cursor_.fail_unsupported("IS NORMALIZED");
  }
  if (!cursor_.is_at("NOT") && !cursor_.is_at("NULL") && !cursor_.is_at("::") &&
      !cursor_.is_at("TYPED")) {
    extended_syntax_ = "IS before a label";
    ExpressionSyntax test = wrap_expression(SyntaxKind::kLabelTest, std::move(subject));
    test.operands.push_back(parse_label_operation(SyntaxKind::kOr));
    return finish_expression(std::move(test));
  }
  ExpressionSyntax test = wrap_expression(SyntaxKind::kUnary, std::move(subject));
  test.unary_operator =
      cursor_.accept_token("NOT") ? UnaryOperator::kIsNotNull : UnaryOperator::kIsNull;
  if (cursor_.is_at("::") || cursor_.is_at("TYPED")) cursor_.fail_unsupported("a type predicate");
  cursor_.expect_token("NULL");
  return finish_expression(std::move(test));
}

ExpressionSyntax Parser::parse_postfix(ExpressionSyntax subject) {
  while (true) {
    if (cursor_.accept_token(".")) {
      subject = wrap_expression(SyntaxKind::kProperty, std::move(subject));
      subject.name = cursor_.expect_name("a property name");
    } else if (cursor_.accept_token("[")) {
      subject = parse_subscript(std::move(subject));
    } else if (cursor_.is_at(":")) {
      subject = wrap_expression(SyntaxKind::kLabelTest, std::move(subject));
      subject.operands.push_back(parse_labels());
    } else {
      return subject;
    }
    subject = finish_expression(std::move(subject));
  }
}

ExpressionSyntax Parser::parse_subscript(ExpressionSyntax subject) {
  ExpressionSyntax call = wrap_expression(SyntaxKind::kFunction, std::move(subject));
  call.name = kSubscriptFunction;
  call.operands.push_back(cursor_.is_at("..") ? make_literal(Value::make_int(0))
                                              : parse_expression());
  if (cursor_.accept_token("..")) {
    call.name = kSliceFunction;
    call.operands.push_back(
        cursor_.is_at("]") ? make_literal(Value::make_int(std::numeric_limits<std::int64_t>::max()))
                           : parse_expression());
  }
  cursor_.expect_token("]");
  return call;
}

ExpressionSyntax Parser::parse_number(bool is_negative) {
  const Token& token = cursor_.peek_token();
  const auto fail_number = [&](std::string_view cause) {
    cursor_.fail_at(token.start_offset,
                    fmt::format("the number {} {}", quote_text(token.text), cause));
  };
  Value value;
  if (token.kind == TokenKind::kFloat) {
    double number = 0;
    if (!absl::SimpleAtod(token.text, &number)) fail_number("is malformed");
    if (std::isinf(number)) fail_number("is too large for a float");
    value = Value::make_float(is_negative ? -number : number);
  } else {
    std::string_view digits = token.text;
    const bool is_hexadecimal = digits.starts_with("0x") || digits.starts_with("0X");
    const int base = is_hexadecimal ? 16 : (digits.starts_with("0o") ? 8 : 10);
    if (base != 10) digits.remove_prefix(2);
    std::uint64_t magnitude = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), magnitude, base);
    if (digits.empty() || end != digits.end()) fail_number("is malformed");
    if (base == 10 && digits.size() > 1 && digits[0] == '0') fail_number("has a leading zero");
    if (error != std::errc() || magnitude > (std::uint64_t{1} << 63) - (is_negative ? 0 : 1)) {
      fail_number("is too large for a 64-bit integer");
    }
    value = Value::make_int(static_cast<std::int64_t>(is_negative ? 0 - magnitude : magnitude));
  }
  ExpressionSyntax literal = make_literal(std::move(value));
  cursor_.take_token();
  return literal;
}

ExpressionSyntax Parser::start_expression(SyntaxKind kind) const {
  return {.kind = kind, .offset = cursor_.get_offset()};
}

ExpressionSyntax Parser::wrap_expression(SyntaxKind kind, ExpressionSyntax operand) const {
  ExpressionSyntax expression{.kind = kind, .offset = operand.offset};
  expression.operands.push_back(std::move(operand));
  return expression;
}

ExpressionSyntax Parser::finish_expression(ExpressionSyntax expression,
                                           std::string_view subquery_text) {
  const bool is_call = expression.kind == SyntaxKind::kFunction;
  const FunctionDefinition* function = is_call ? find_function(expression.name) : nullptr;
  const std::optional<AggregateFunction> aggregate =
      is_call ? find_aggregate_function(expression.name) : std::nullopt;
  if (function != nullptr) expression.name = function->name;
  if (aggregate) expression.name = get_function_name(*aggregate);
  expression.has_aggregate = aggregate.has_value();

  std::string shape;
  ByteWriter writer(shape);
  [&](const auto&... fields) { (encode_value(writer, fields), ...); }(
      expression.kind, expression.literal, expression.name, expression.names, expression.operators,
      expression.unary_operator, expression.quantifier, expression.is_distinct, expression.has_star,
      subquery_text);
  for (const ExpressionSyntax& operand : expression.operands) {
    writer.write_varint(operand.shape_id);
    expression.depth = std::max(expression.depth, operand.depth + 1);
    expression.has_aggregate |= operand.has_aggregate;
  }
  check_depth(expression.depth);
  expression.shape_id = shape_ids_.try_emplace(std::move(shape), shape_ids_.size()).first->second;
  return expression;
}

ExpressionSyntax Parser::make_literal(Value value) {
  return finish_expression({.offset = cursor_.get_offset(), .literal = std::move(value)});
}

ExpressionSyntax Parser::make_variable(std::string name, std::uint32_t offset) {
  return finish_expression(
      {.kind = SyntaxKind::kVariable, .offset = offset, .name = std::move(name)});
}

void Parser::check_depth(std::size_t depth) const {
  if (depth <= max_depth_) return;
  cursor_.fail_at(cursor_.get_offset(),
                  fmt::format("an expression's nesting or operator chain has more levels than the "
                              "limit max_expression_depth ({})",
                              max_depth_),
                  ErrorCode::kLimitExceeded);
}

}  // namespace epochgraph
