// Lets the operators that read a partition use what the stage's sink needs from them.
#pragma once

#include "query/optimizer/planner_rules.h"
#include "query/plan/plan.h"

namespace epochgraph {

// Sets ExpandOperator::counts_edges, the `sort_key` of scans and expansions, and
// Stage::local_next_stage. Requires analyze_liveness.
void push_down_sinks(QueryPlan& plan, const PlannerRuleSet& disabled_rules);

}  // namespace epochgraph
