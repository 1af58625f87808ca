// Plans a MATCH clause: where to start, in which order to follow its edges, and where to filter.
//
// The plan uses no statistics, since it is a pure function of the text and the catalog. Where the
// order matters most, between two bound nodes, it contains both orders, and each row chooses by the
// real degrees of its nodes.
#pragma once

#include <set>
#include <vector>

#include "query/planner/plan_builder.h"

namespace epochgraph {

struct MatchVariables {
  std::set<Slot> assigned;
  std::vector<Slot> imported;
};

MatchVariables list_match_variables(const MatchClause& match);

// Ignores match.is_optional. It may omit rows that cannot affect the `following` clauses.
// Among equally selective starts, `preferred_start` is chosen.
void plan_match(PlanBuilder& builder, const MatchClause& match,
                std::span<const Clause> following = {},
                std::optional<Slot> preferred_start = std::nullopt);

}  // namespace epochgraph
