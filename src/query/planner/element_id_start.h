// Binds nodes by the keys that an element id contains. The predicate stays, and decides whether the
// text is the id of a matched element.
#pragma once

#include <vector>

#include "query/planner/match_progress.h"

namespace epochgraph {

// By `elementId(node) = value`. Returns true if `node` is now bound.
bool try_bind_element_id(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node);

// By `elementId(node) IN list` for one of `candidates`, or by the element id of a pending edge.
// Returns true if it has bound a node.
bool try_bind_element_id_list(PlanBuilder& builder, MatchProgress& progress,
                              const std::vector<const NodePattern*>& candidates);

}  // namespace epochgraph
