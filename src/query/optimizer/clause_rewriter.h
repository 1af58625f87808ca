// Rewrites a query's clauses so that equivalent spellings get the same, cheapest plan.
#pragma once

#include <vector>

#include "cypher/binder/bound_query.h"
#include "query/optimizer/planner_rules.h"

namespace epochgraph {

// - `a.x = 1 OR a.x = 2` becomes `a.x IN [1, 2]`.
// - A comparison of a property with a constant moves to the MATCH that binds the variable.
// - A constant filter is also tested before the earlier patterns.
// - A MATCH without a key or a bound node absorbs the next MATCH, which may offer a better start.
// - `count(DISTINCT a.id)` and `WITH DISTINCT a RETURN count(*)` become `count(DISTINCT a)`.
// The rows are the same, but an error may be raised for fewer or for other rows.
std::vector<Clause> rewrite_clauses(const PlannerRuleSet& disabled_rules, const Schema& schema,
                                    std::vector<Clause> clauses);

// True if rewrite_clauses makes `conjunct`, which follows `guard_count` such conjuncts, part of the
// later constants of its clause.
bool is_inlined_guard(const Expression& conjunct, std::size_t guard_count);

}  // namespace epochgraph
