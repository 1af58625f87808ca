// Narrows the labels and edge types of a pattern to those that the schema's endpoints allow.
#pragma once

#include <algorithm>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// `allowed_ids` is sorted; nullopt allows all.
template <typename Id>
void intersect_ids(std::vector<Id>& ids, const std::optional<std::vector<Id>>& allowed_ids) {
  if (!allowed_ids) return;
  std::erase_if(ids, [&](Id id) { return !std::ranges::binary_search(*allowed_ids, id); });
}

template <typename Id>
void narrow_ids(std::optional<std::vector<Id>>& ids, std::vector<Id> allowed_ids) {
  intersect_ids(allowed_ids, ids);
  ids = std::move(allowed_ids);
}

// Never removes a label or an edge type that some match has. Afterwards, node patterns of the same
// variable have the same labels.
void narrow_patterns(std::vector<PathPattern>& paths, const Schema& schema);

}  // namespace epochgraph
