// Enumerates the paths between two bound nodes. A row is a path with a gap in it, and narrows the
// gap from the side with the lower degree, so that a path through a hub does not expand the hub.
// The choice is made once per row, so each path is found once, whatever the degrees are.
#pragma once

#include <optional>

#include "query/planner/traversal.h"

namespace epochgraph {

// As plan_loop. The traversal has a bound target and no window predicates.
void plan_two_ended_loop(PlanBuilder& builder, const Traversal& traversal,
                         const PlanExpression& min_length,
                         const std::optional<PlanExpression>& max_length);

}  // namespace epochgraph
