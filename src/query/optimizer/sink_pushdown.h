// Lets the operators that read a partition use what the stage's sink needs from them.
#pragma once

#include <set>

#include "query/optimizer/planner_rules.h"
#include "query/plan/plan.h"

namespace epochgraph {

// True if the expression needs no other server, and gives the same value whenever it is evaluated
// with the same slots other than `excluded`.
bool is_independent(const PlanExpression& expression, const std::set<Slot>& excluded);
// True if the operators from `begin` only filter and compute values, as is_independent describes.
bool are_operators_independent(const Stage& stage, std::size_t begin,
                               const std::set<Slot>& excluded);

// Sets ExpandOperator::counts_edges, the `sort_key` of scans and expansions, and
// Stage::local_next_stage. Requires analyze_liveness.
void push_down_sinks(QueryPlan& plan, const PlannerRuleSet& disabled_rules);

}  // namespace epochgraph
