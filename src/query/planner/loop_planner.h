// Plans an edge pattern of variable length as a loop within a stage.
#pragma once

#include <optional>

#include "query/coordinator/traversal.h"

namespace epochgraph {

// Binds the list of edges and the target. The lengths are literals or slots.
void plan_loop(PlanBuilder& builder, const Traversal& traversal, const PlanExpression& min_length,
               const std::optional<PlanExpression>& max_length);

// A subquery that tests whether the traversal can return to its source.
PlanExpression plan_cycle_subquery(PlanBuilder& builder, const Traversal& traversal,
                                   const PlanExpression& min_length,
                                   const std::optional<PlanExpression>& max_length);

}  // namespace epochgraph
