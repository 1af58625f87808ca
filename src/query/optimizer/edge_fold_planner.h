// Finds the stages that can use the stored aggregates of long lists.
#pragma once

#include "query/plan/plan.h"

namespace epochgraph {

// Sets QueryPlan::edge_folds. The stages are final.
void plan_edge_folds(QueryPlan& plan);

// True if `value` is a map or contains one. A temporal constructor may read the clock for a map.
bool contains_map(const Value& value);

}  // namespace epochgraph
