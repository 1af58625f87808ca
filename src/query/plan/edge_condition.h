// Any filter of an edge's properties, in an expansion whose lists all count distinct keys. It is
// stored as a RangePredicate, because a new field of a plan would change the hash of every plan.
#pragma once

#include "query/plan/plan.h"

namespace epochgraph {

// No list tests the result as a range. Its bound evaluates to `key`, which identifies `predicate`
// and the values that it reads besides the expansion's loads.
inline RangePredicate make_edge_condition(PlanExpression predicate, PlanExpression key) {
  return {.bound = make_operation(Opcode::kCase, make_literal(Value::make_bool(false)),
                                  std::move(predicate), std::move(key)),
          .kind = FieldAccess::Kind::kUnused};
}

// Null unless `range` is a result of make_edge_condition.
inline const PlanExpression* find_edge_condition(const RangePredicate& range) {
  return range.kind == FieldAccess::Kind::kUnused ? &range.bound.operands[1] : nullptr;
}

inline const PlanExpression* find_edge_condition(const ExpandOperator& expand) {
  return expand.ranges.empty() ? nullptr : find_edge_condition(expand.ranges.back());
}

}  // namespace epochgraph
