#include "kafka/mapping/mapping_printer.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include "cypher/functions/conversion.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

enum Precedence : std::uint8_t {
  kOr,
  kXor,
  kAnd,
  kNot,
  kComparison,
  kPredicate,
  kSum,
  kProduct,
  kPower,
  kSign,
  kAtom
};

Precedence get_precedence(BinaryOperator binary_operator) {
  if (binary_operator < BinaryOperator::kAdd) return kComparison;
  if (binary_operator <= BinaryOperator::kSubtract) return kSum;
  if (binary_operator <= BinaryOperator::kModulo) return kProduct;
  if (binary_operator == BinaryOperator::kPower) return kPower;
  return binary_operator == BinaryOperator::kXor ? kXor : kPredicate;
}

Precedence get_precedence(const ExpressionSyntax& expression) {
  if (!expression.operators.empty()) return get_precedence(expression.operators[0]);
  switch (expression.kind) {
    case SyntaxKind::kOr:
      return kOr;
    case SyntaxKind::kAnd:
      return kAnd;
    case SyntaxKind::kUnary:
      if (expression.unary_operator == UnaryOperator::kNot) return kNot;
      return expression.unary_operator >= UnaryOperator::kIsNull ? kPredicate : kSign;
    case SyntaxKind::kFunction:
      return expression.name == kConcatenateFunction ? kSum : kAtom;
    default:
      return kAtom;
  }
}

std::string format_operand(const ExpressionSyntax& operand, int min_precedence) {
  const std::string text = format_mapping_expression(operand);
  return get_precedence(operand) < min_precedence ? "(" + text + ")" : text;
}

std::string format_name(const std::string& name, bool is_variable = false) {
  static const RE2 kIdentifier("[A-Za-z_][A-Za-z0-9_]*");
  static const RE2 kKeyword("(?i)null|true|false|not|case|when|distinct|exists|count|collect");
  if (RE2::FullMatch(name, kIdentifier) && !(is_variable && RE2::FullMatch(name, kKeyword)))
    return name;
  return "`" + absl::StrReplaceAll(name, {{"`", "``"}}) + "`";
}

std::string format_literal(const Value& literal) {
  if (literal.is_null()) return "null";
  std::string text(convert_to_string(literal).get_string());
  if (!literal.is_string()) return text;
  return "'" + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"'", "\\'"}}) + "'";
}

std::string join_operands(const ExpressionSyntax& expression, std::string_view separator,
                          int min_precedence = kOr) {
  std::vector<std::string> parts;
  for (const ExpressionSyntax& operand : expression.operands) {
    const std::string key = expression.kind == SyntaxKind::kMap
                                ? format_name(expression.names[parts.size()]) + ": "
                                : "";
    parts.push_back(key + format_operand(operand, min_precedence));
  }
  return fmt::to_string(fmt::join(parts, separator));
}

std::string format_operators(const ExpressionSyntax& expression) {
  const Precedence precedence = get_precedence(expression);
  std::string text =
      format_operand(expression.operands[0], precedence == kComparison ? kPredicate : precedence);
  for (std::size_t index = 0; index < expression.operators.size(); ++index) {
    text += fmt::format(" {} {}", get_operator_text(expression.operators[index]),
                        format_operand(expression.operands[index + 1], precedence + 1));
  }
  return text;
}

std::string format_case(const ExpressionSyntax& expression) {
  std::span<const ExpressionSyntax> operands = expression.operands;
  std::string text = "CASE";
  if (expression.kind == SyntaxKind::kSimpleCase) {
    text += " " + format_mapping_expression(operands[0]);
    operands = operands.subspan(1);
  }
  for (; operands.size() > 1; operands = operands.subspan(2)) {
    text += fmt::format(" WHEN {} THEN {}", format_mapping_expression(operands[0]),
                        format_mapping_expression(operands[1]));
  }
  return fmt::format("{} ELSE {} END", text, format_mapping_expression(operands[0]));
}

std::string format_call(const ExpressionSyntax& call) {
  const std::vector<ExpressionSyntax>& operands = call.operands;
  if (call.name == kConcatenateFunction)
    return format_operand(operands[0], kSum) + " || " + format_operand(operands[1], kProduct);
  if (call.name != kSubscriptFunction && call.name != kSliceFunction)
    return fmt::format("{}({})", call.name, join_operands(call, ", "));
  return fmt::format("{}[{}{}]", format_operand(operands[0], kAtom),
                     format_mapping_expression(operands[1]),
                     operands.size() > 2 ? " .. " + format_mapping_expression(operands[2]) : "");
}

std::string format_iteration(const ExpressionSyntax& iteration) {
  constexpr auto kQuantifierNames = std::to_array({"all", "any", "none", "single"});
  std::vector<std::string> parts;
  std::ranges::transform(iteration.operands, std::back_inserter(parts), format_mapping_expression);
  const std::string variable = format_name(iteration.name, true);
  if (iteration.kind == SyntaxKind::kReduce) {
    return fmt::format("reduce({} = {}, {} IN {} | {})", format_name(iteration.names[0], true),
                       parts[1], variable, parts[0], parts[2]);
  }
  if (iteration.kind == SyntaxKind::kQuantifier) {
    return fmt::format("{}({} IN {} WHERE {})",
                       kQuantifierNames[static_cast<std::size_t>(iteration.quantifier)], variable,
                       parts[0], parts[1]);
  }
  return fmt::format("[{} IN {}{} | {}]", variable, parts[0],
                     parts[1] == "true" ? "" : " WHERE " + parts[1], parts[2]);
}

}  // namespace

std::string format_mapping_expression(const ExpressionSyntax& expression) {
  const std::vector<ExpressionSyntax>& operands = expression.operands;
  switch (expression.kind) {
    case SyntaxKind::kLiteral:
      return format_literal(expression.literal);
    case SyntaxKind::kVariable:
      return format_name(expression.name, true);
    case SyntaxKind::kProperty:
      return format_operand(operands[0], kAtom) + "." + format_name(expression.name);
    case SyntaxKind::kList:  // `[a IN b]` would be a comprehension.
      return "[" + join_operands(expression, ", ", operands.size() == 1 ? kSum : kOr) + "]";
    case SyntaxKind::kMap:
      return "{" + join_operands(expression, ", ") + "}";
    case SyntaxKind::kMapProjection: {
      std::string entries = join_operands(operands[1], ", ");
      if (expression.has_star) entries += entries.empty() ? ".*" : ", .*";
      return format_mapping_expression(operands[0]) + " {" + entries + "}";
    }
    case SyntaxKind::kUnary: {
      const std::string operand = format_operand(operands[0], get_precedence(expression));
      const std::string symbol(get_operator_text(expression.unary_operator));
      return get_precedence(expression) == kPredicate ? operand + " " + symbol
                                                      : symbol + " " + operand;
    }
    case SyntaxKind::kBinary:
    case SyntaxKind::kComparisonChain:
      return format_operators(expression);
    case SyntaxKind::kAnd:
      return join_operands(expression, " AND ", kNot);
    case SyntaxKind::kOr:
      return join_operands(expression, " OR ", kNot);
    case SyntaxKind::kCase:
    case SyntaxKind::kSimpleCase:
      return format_case(expression);
    case SyntaxKind::kFunction:
      return format_call(expression);
    case SyntaxKind::kListComprehension:
    case SyntaxKind::kQuantifier:
    case SyntaxKind::kReduce:
      return format_iteration(expression);
    default:
      throw_error(ErrorCode::kInvalidRequest, "a mapping can read only its message");
  }
}

}  // namespace epochgraph
