// Binds a node by `a.x = 1 OR a.y = 2`, if a key or an index serves each alternative. The row is
// copied to one start per alternative, which keeps the nodes that satisfy no earlier one.
#pragma once

#include "query/planner/match_progress.h"

namespace epochgraph {

// Returns true if `node` is now bound.
bool try_bind_union(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node);

}  // namespace epochgraph
