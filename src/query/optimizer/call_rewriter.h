// Lets consecutive CALL subqueries that do not depend on each other run in the same rounds.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// Moves such subqueries into one ProjectClause, whose subqueries start together. A subquery moves
// only ahead of clauses that drop no row, so it runs for the same arguments as before. One that
// returns exactly one row loses its UNWIND, and with it the sort that restores the order.
std::vector<Clause> group_independent_calls(std::vector<Clause> clauses,
                                            absl::FunctionRef<VariableId()> add_variable);

}  // namespace epochgraph
