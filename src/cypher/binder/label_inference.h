// Narrows the labels and edge types of a pattern to those that the schema's endpoints allow.
#pragma once

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// Never removes a label or an edge type that some match has. Afterwards, node patterns of the same
// variable have the same labels.
void narrow_patterns(std::vector<PathPattern>& paths, const Schema& schema);

}  // namespace epochgraph
