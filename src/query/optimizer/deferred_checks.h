// An AlternativesCheck runs before any row, so it fails even if stored data keeps all rows from its
// comparison. If only deferrable checks fail, the query runs with a second plan, in which their
// comparisons check the operand of each row that reaches them. If no row does, the result does not
// depend on the operand. A check whose guards the gateway fails to evaluate is deferred as well.
//
// Servers identify a plan by its text. That of the second plan lists the indexes of those checks in
// a comment, before any kGuardedPlanSuffix. A server that does not know the comment compiles
// another plan and declines it, so every cluster version allows it.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// `check_indexes` index BoundQuery::alternatives_checks.
std::string add_deferred_suffix(std::string_view text, const std::set<std::size_t>& check_indexes);
// Removes the comment from the end of `text`, and returns its indexes. Empty without one.
std::set<std::size_t> remove_deferred_suffix(std::string_view& text);
// Replaces the checks at `check_indexes` by checks in each row. Unless `check_indexes` is empty,
// the remaining checks can then not be deferred.
void defer_checks(BoundQuery& query, const std::set<std::size_t>& check_indexes);

}  // namespace epochgraph
