// Conditional aggregates and counts of distinct neighbors, as further passes over a list:
//
//   count(*), sum(CASE WHEN e.declined THEN e.amount ELSE 0 END), count(DISTINCT neighbor)
//
// counts the edges, then sums the amounts of those with the range `declined = true`, and then
// counts the neighbors. Each pass is a copy of the expansion's lists, in which the loads of the
// other passes are null and their ranges are unused.
#pragma once

#include "query/optimizer/planner_rules.h"
#include "query/plan/plan.h"

namespace epochgraph {

// Does nothing unless the stage's last expansion can then fold the edges for all aggregates.
void plan_aggregate_passes(QueryPlan& plan, Stage& stage, const PlannerRuleSet& disabled_rules);

}  // namespace epochgraph
