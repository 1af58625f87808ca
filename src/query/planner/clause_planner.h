// Plans the clauses of a query or a subquery, in their written order.
#pragma once

#include "query/planner/plan_builder.h"

namespace epochgraph {

// Plans each branch of `query` into the subplan of `scope`.
void plan_union(PlanBuilder& builder, const SubplanScope& scope, const UnionQuery& query);

// Plans EXISTS {}, COUNT {} or COLLECT {}, and returns the expression that yields its result.
PlanExpression plan_subquery(PlanBuilder& builder, const Expression& expression);

}  // namespace epochgraph
