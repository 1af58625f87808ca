// Decides before its execution whether a statement reads the current time.
#pragma once

#include <string_view>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// `text` is that of `query`, and `parameters` a map or null.
bool reads_current_time(const BoundQuery& query, std::string_view text, const Value& parameters);

}  // namespace epochgraph
