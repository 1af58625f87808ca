// The memory of a plan, for the limit of a PlanCache.
#pragma once

#include <cstddef>

#include "query/plan/plan.h"

namespace epochgraph {

// Excludes the catalog, which plans share.
std::size_t measure_plan_bytes(const QueryPlan& plan);

}  // namespace epochgraph
