// The last pass of planning. It finds the slots that a row must carry at each operator, and from
// those the arguments of subplans, the columns of sinks and the loads and assignments to remove.
#pragma once

#include "query/plan/plan.h"

namespace epochgraph {

void analyze_liveness(QueryPlan& plan);

}  // namespace epochgraph
