// Separates the distinct counts of a stage from aggregates for which there is no pass:
//
//   Copy to 1; Expand by distinct neighbor; Jump to the sink; 1: Expand for the other aggregates
//
// Each branch sets the arguments of the other's aggregates to null.
#pragma once

#include "query/optimizer/planner_rules.h"
#include "query/plan/plan.h"

namespace epochgraph {

// Follows plan_aggregate_passes. Does nothing unless that succeeds for the distinct counts alone.
void plan_distinct_branch(QueryPlan& plan, Stage& stage, const PlannerRuleSet& disabled_rules);

}  // namespace epochgraph
