#include "cypher/binder/bound_query.h"

#include <algorithm>

namespace epochgraph {
namespace {

bool binds_variable(const Expression& expression) {
  return expression.kind == ExpressionKind::kListComprehension ||
         expression.kind == ExpressionKind::kQuantifier ||
         expression.kind == ExpressionKind::kReduce;
}

void collect_free_variables(const Expression& expression, std::vector<std::uint32_t>& variables) {
  const auto first_new = static_cast<std::ptrdiff_t>(variables.size());
  if (expression.kind == ExpressionKind::kVariable) variables.push_back(expression.variable.value);
  if (expression.subquery) {
    for (const VariableId id : expression.subquery->imported_variables) {
      variables.push_back(id.value);
    }
  }
  for (const Expression& operand : expression.operands) collect_free_variables(operand, variables);
  if (!binds_variable(expression)) return;
  const auto is_local = [&](std::uint32_t variable) {
    return variable == expression.variable.value ||
           (expression.kind == ExpressionKind::kReduce && variable == expression.accumulator.value);
  };
  variables.erase(std::remove_if(variables.begin() + first_new, variables.end(), is_local),
                  variables.end());
}

}  // namespace

std::vector<std::uint32_t> list_free_variables(const Expression& expression) {
  std::vector<std::uint32_t> variables;
  collect_free_variables(expression, variables);
  std::ranges::sort(variables);
  variables.erase(std::unique(variables.begin(), variables.end()), variables.end());
  return variables;
}

}  // namespace epochgraph
