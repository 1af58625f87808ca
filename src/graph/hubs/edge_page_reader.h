// Reads one partition's edges of a node that is being merged.
#pragma once

#include <optional>

#include "graph/snapshot.h"
#include "model/edge_copy.h"

namespace epochgraph {

// A hub stays split while it has an edge whose string properties exceed this size.
inline constexpr std::size_t kMaxCopiedEdgeBytes = std::size_t{8} << 20;

// Returns a page of about `budget` work. Null if `snapshot` cannot answer, if `query` is malformed,
// or if the page has an edge above kMaxCopiedEdgeBytes.
std::optional<EdgePage> read_edge_page(const Snapshot& snapshot, const EdgePageQuery& query,
                                       WorkBudget budget);

}  // namespace epochgraph
