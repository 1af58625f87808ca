#include "query/optimizer/window_predicate.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kMaxOffset = 64;

bool is_call(const Expression& expression, std::string_view name, std::size_t argument_count) {
  return expression.function != nullptr && expression.function->name == name &&
         expression.operands.size() == argument_count;
}

std::optional<std::int64_t> match_small_integer(const Expression& expression) {
  const Value& value = expression.literal;
  const bool is_small = expression.kind == ExpressionKind::kLiteral && value.is_int() &&
                        value.get_int() >= 0 && value.get_int() <= kMaxOffset;
  return is_small ? std::optional(value.get_int()) : std::nullopt;
}

// Splits `base`, `base + n` or `base - n`.
std::pair<const Expression&, std::int64_t> split_offset(const Expression& expression) {
  const bool adds = expression.binary_operator == BinaryOperator::kAdd;
  if (expression.kind == ExpressionKind::kBinary &&
      (adds || expression.binary_operator == BinaryOperator::kSubtract)) {
    if (const std::optional<std::int64_t> offset = match_small_integer(expression.operands[1])) {
      return {expression.operands[0], adds ? *offset : -*offset};
    }
  }
  return {expression, 0};
}

// Replaces relationships(path) and length(path), if the path consists of `link`.
void substitute_edge_list(Expression& expression, const Link& link) {
  const std::optional<VariableId> path = link.path->path_variable;
  const bool is_length = is_call(expression, "length", 1);
  if (path && link.path->edges.size() == 1 &&
      (is_length || is_call(expression, "relationships", 1)) &&
      is_variable(expression.operands[0], *path)) {
    Expression edges{.kind = ExpressionKind::kVariable, .variable = link.edge->variable};
    if (is_length) {
      expression.function = find_function("size");
      expression.operands[0] = std::move(edges);
    } else {
      expression = std::move(edges);
    }
  }
  for (Expression& operand : expression.operands) substitute_edge_list(operand, link);
}

struct Window {
  VariableId edges;
  VariableId index;
  // The offsets from `index` that stay inside the list for every value of `index`.
  std::int64_t min_offset = 0;
  std::int64_t max_offset = 0;

  // True if `expression` reads the list and the index only as edges[index + offset].
  bool contains_reads(const Expression& expression) const {
    if (is_call(expression, kSubscriptFunction, 2) && is_variable(expression.operands[0], edges)) {
      const auto [base, offset] = split_offset(expression.operands[1]);
      return is_variable(base, index) && offset >= min_offset && offset <= max_offset;
    }
    return !expression.subquery && !is_variable(expression, edges) &&
           !is_variable(expression, index) &&
           std::ranges::all_of(expression.operands,
                               [&](const Expression& operand) { return contains_reads(operand); });
  }
};

}  // namespace

std::optional<Expression> match_window_predicate(const Expression& predicate, const Link& link) {
  if (predicate.kind != ExpressionKind::kQuantifier || is_volatile(predicate) ||
      (predicate.quantifier != Quantifier::kAll && predicate.quantifier != Quantifier::kNone) ||
      !is_call(predicate.operands[0], "range", 2)) {
    return std::nullopt;
  }
  Expression test = predicate;
  substitute_edge_list(test, link);
  const std::vector<Expression>& bounds = test.operands[0].operands;
  const std::optional<std::int64_t> first = match_small_integer(bounds[0]);
  const auto [size, last_offset] = split_offset(bounds[1]);
  if (!first || !is_call(size, "size", 1) || !is_variable(size.operands[0], link.edge->variable))
    return std::nullopt;
  const Window window{link.edge->variable, test.variable, -*first, -last_offset - 1};
  if (!window.contains_reads(test.operands[1])) return std::nullopt;
  return test;
}

}  // namespace epochgraph
