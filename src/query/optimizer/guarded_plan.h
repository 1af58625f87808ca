// The planner places the conjuncts of a clause separately, and evaluates their constants before it
// reads a row. If a constant fails although an earlier conjunct may reject every row, the query
// runs with a second plan, the guarded plan, which evaluates such conjuncts in their written order.
#pragma once

#include <string_view>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// Servers identify a plan by its text. That of a guarded plan ends with this comment.
inline constexpr std::string_view kGuardedPlanSuffix = "\n// epochgraph: guarded plan";

// True if `query` has a constant that may fail after a conjunct that reads the row.
bool has_row_guards(BoundQuery& query);
// Makes those constants conditional. The result is the same wherever no constant fails.
void apply_row_guards(BoundQuery& query);

}  // namespace epochgraph
