// Predicates on neighbouring edges of a path, such as increasing times:
//   all(i IN range(0, size(edges) - 2) WHERE edges[i].at < edges[i + 1].at)
// If a part of a path fails one, so does the path. It can therefore prune every step.
#pragma once

#include <optional>

#include "query/planner/traversal.h"

namespace epochgraph {

// If `predicate` is of this form for the edges of the variable-length `link`, returns it in terms
// of the link's variable.
std::optional<Expression> match_window_predicate(const Expression& predicate, const Link& link);

}  // namespace epochgraph
