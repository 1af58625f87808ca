#include "query/plan/plan_expression.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

// True if the function builds a string or a list from a whole other one, or from nothing.
bool is_bulk_function(const FunctionDefinition& function) {
  constexpr TypeSet kSequences = ValueType::kString | ValueType::kList;
  return function.name == "range" || (!function.parameter_types.empty() &&
                                      function.parameter_types[0].is_subset_of(kSequences) &&
                                      function.result_type.is_subset_of(kSequences));
}

}  // namespace

bool is_checked_regex_match(const PlanExpression& expression) {
  return expression.opcode == Opcode::kFunction &&
         expression.function->name == kComparisonChainFunction &&
         (expression.operands[1].literal.get_int() & ~kCheckedComparisonBit) ==
             static_cast<std::int64_t>(BinaryOperator::kMatchesRegex);
}

bool may_run_long(const PlanExpression& expression) {
  return (expression.opcode >= Opcode::kListComprehension &&
          expression.opcode <= Opcode::kReduce) ||
         expression.binary_operator == BinaryOperator::kMatchesRegex ||
         is_checked_regex_match(expression) ||
         (expression.function != nullptr && is_bulk_function(*expression.function)) ||
         std::ranges::any_of(expression.operands, may_run_long);
}

}  // namespace epochgraph
