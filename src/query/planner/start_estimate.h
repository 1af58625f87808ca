// Estimates what an index or a list of keys costs as a start, against following the edges of a hub.
// Each stage of the estimate runs only if the cheaper ones have not decided.
#pragma once

#include <span>

#include "query/planner/match_progress.h"

namespace epochgraph {

struct HubTraversal {
  const Traversal& traversal;
  const PlanExpression& degree;
  std::span<const Clause> following;  // The clauses after the MATCH.
};

// The cost in edges of starting from `node`, which find_selective_start has returned. It is the
// greatest integer where `hub` is known to be cheap.
PlanExpression estimate_start_cost(PlanBuilder& builder, const MatchProgress& progress,
                                   const NodePattern& node, const HubTraversal& hub);

}  // namespace epochgraph
