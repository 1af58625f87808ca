// Lets an expansion fold its edges for the stage's aggregates, instead of yielding a row for each.
#pragma once

#include "query/optimizer/planner_rules.h"
#include "query/plan/plan.h"

namespace epochgraph {

// Sets ExpandOperator::counts_edges. It may add slots to `plan`, which no message carries.
void push_down_aggregates(QueryPlan& plan, Stage& stage, const PlannerRuleSet& disabled_rules);

}  // namespace epochgraph
