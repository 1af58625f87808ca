// The planner places the conjuncts of a clause separately, and evaluates their constants before it
// reads a row. If a constant fails although an earlier conjunct may reject every row, the query
// runs with a second plan, the guarded plan, which evaluates such conjuncts in their written order.
// It keeps an OR as the start of a pattern. If a constant fails there too, a third plan follows.
#pragma once

#include <string_view>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// Servers identify a plan by its text. That of a guarded plan ends with this comment, once for each
// GuardLevel.
inline constexpr std::string_view kGuardedPlanSuffix = "\n// epochgraph: guarded plan";

// What guards a constant in a plan.
enum class GuardLevel : std::uint8_t {
  kInlined,  // The conjuncts that rewrite_clauses makes part of the constant.
  kRows,     // Also the earlier conjuncts that read the row.
  kAll,      // All earlier conjuncts, and the earlier alternatives of an OR.
};

// Removes the comments of a guarded plan from `text`, and returns the level that they select.
GuardLevel remove_guard_suffixes(std::string_view& text);
// True if `query` has a constant that may fail, and that only a level above `level` guards.
bool has_further_guards(BoundQuery& query, GuardLevel level);
// Makes the constants conditional that `level` guards. The result is the same wherever no constant
// fails.
void apply_guards(BoundQuery& query, GuardLevel level);

}  // namespace epochgraph
