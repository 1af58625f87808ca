// Finds the stages that can use the stored aggregates of long lists.
#pragma once

#include <set>

#include "query/plan/plan.h"

namespace epochgraph {

// False if no EdgeFold can end with `expand`, whatever follows it.
bool can_fold_expansion(const ExpandOperator& expand);
// True if the value depends only on the slots that `expression` reads.
bool is_deterministic(const PlanExpression& expression);
// Adds the slots that `expression` reads and does not bind itself.
void collect_slots(const PlanExpression& expression, std::set<Slot>& slots);

// Sets QueryPlan::edge_folds. The stages are final.
void plan_edge_folds(QueryPlan& plan);

// True if `value` is a map or contains one. A temporal constructor may read the clock for a map.
bool contains_map(const Value& value);

}  // namespace epochgraph
