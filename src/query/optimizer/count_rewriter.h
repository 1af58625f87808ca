// Rewrites the spellings of a count to count(), which an adjacency scan can compute.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <vector>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// Returns how often the whole query reads a variable.
using ReferenceCounter = absl::FunctionRef<std::uint32_t(VariableId)>;

// - `size(collect(DISTINCT x))` becomes `count(DISTINCT x)`.
// - `WITH DISTINCT a.x AS x RETURN count(x)` becomes `count(DISTINCT a.x)`, and so does `count(*)`
//   if x is the id of a matched node.
std::vector<Clause> rewrite_counts(std::vector<Clause> clauses, ReferenceCounter count_references);

// If `query` ends with `RETURN DISTINCT x`, returns it with the count of its rows as the only
// result, in the variable that `add_variable` returns.
std::optional<UnionQuery> append_distinct_row_count(const UnionQuery& query,
                                                    absl::FunctionRef<VariableId()> add_variable);

// By the variable of a list of which the query reads only the first elements, as in `list[..10]`,
// the number of those.
std::map<VariableId, std::int64_t> find_prefix_lengths(std::vector<Clause>& clauses,
                                                       ReferenceCounter count_references);

}  // namespace epochgraph
