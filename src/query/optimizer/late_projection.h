// Finds the columns of a WITH or RETURN that are cheaper to evaluate behind its LIMIT.
#pragma once

#include <span>
#include <vector>

#include "query/planner/plan_builder.h"

namespace epochgraph {

// If the `following` clauses start with [ORDER BY] LIMIT, removes and returns the assignments that
// read a remote node or a subquery, and that no sort key needs. Both lists keep their order.
std::vector<Assignment> take_late_assignments(PlanBuilder& builder,
                                              std::vector<Assignment>& assignments,
                                              std::span<const Clause> following);

}  // namespace epochgraph
