// How many targets of a shortest path the clauses after its MATCH need.
#pragma once

#include <span>

#include "query/planner/traversal.h"

namespace epochgraph {

// Returns operands[1] of Opcode::kNearestPaths: a list of counts if `following` takes only
// min(length(p)), or sorts by length(p) with a LIMIT; otherwise null. `link` is part of `match`.
PlanExpression plan_target_counts(PlanBuilder& builder, const Link& link, const MatchClause& match,
                                  std::span<const Clause> following);

}  // namespace epochgraph
