#include "query/plan/plan_expression.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"

namespace epochgraph {

bool is_checked_regex_match(const PlanExpression& expression) {
  return expression.opcode == Opcode::kFunction &&
         expression.function->name == kComparisonChainFunction &&
         (expression.operands[1].literal.get_int() & ~kCheckedComparisonBit) ==
             static_cast<std::int64_t>(BinaryOperator::kMatchesRegex);
}

bool may_run_long(const PlanExpression& expression) {
  const std::string_view name = expression.function != nullptr ? expression.function->name : "";
  return (expression.opcode >= Opcode::kListComprehension &&
          expression.opcode <= Opcode::kReduce) ||
         expression.binary_operator == BinaryOperator::kMatchesRegex ||
         is_checked_regex_match(expression) || name == "range" || name == "replace" ||
         name == "split" || std::ranges::any_of(expression.operands, may_run_long);
}

}  // namespace epochgraph
