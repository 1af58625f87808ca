// Evaluates constant expressions for this module's tests, at 2027-01-06T09:30:00.120Z.
#pragma once

#include <gtest/gtest.h>

#include "cypher/binder/binder.h"
#include "cypher/value/test_values.h"

namespace epochgraph::test {

inline const Schema kEmptySchema;

inline Value evaluate_constant(const Expression& expression) {
  std::vector<Value> operands;
  for (const Expression& operand : expression.operands)
    operands.push_back(evaluate_constant(operand));
  switch (expression.kind) {
    case ExpressionKind::kList:
      return Value::make_list(operands);
    case ExpressionKind::kMap: {
      std::vector<MapEntry> entries;
      for (const Value& operand : operands)
        entries.push_back({expression.keys[entries.size()], operand});
      return Value::make_map(entries);
    }
    case ExpressionKind::kProperty:
      return get_property(operands[0], expression.name, kEmptySchema);
    case ExpressionKind::kUnary:
      return apply_operator(expression.unary_operator, operands[0]);
    case ExpressionKind::kBinary:
      return apply_operator(expression.binary_operator, operands[0], operands[1]);
    case ExpressionKind::kFunction:
      return call_function(*expression.function, operands,
                           {&kEmptySchema, Epoch(815), 1'799'227'800'120, 31});
    default:
      EXPECT_EQ(expression.kind, ExpressionKind::kLiteral);
      return expression.literal;
  }
}

// Each case is an expression, and its JSON or the name of its error.
inline void expect_outcomes(std::initializer_list<std::pair<std::string, std::string>> cases) {
  for (const auto& [text, expected] : cases) {
    const std::string query_text = "RETURN " + text;
    const std::string outcome = describe_outcome([&] {
      const BoundQuery query = get_or_throw(bind_query(query_text, kEmptySchema));
      const Clause& clause = query.query.branches[0].clauses[0];
      return evaluate_constant(std::get<ProjectClause>(clause).assignments[0].expression);
    });
    EXPECT_EQ(outcome, expected) << text;
  }
}

}  // namespace epochgraph::test
