// The metadata keys of query sets, from cluster version 4 on.
#pragma once

#include <string_view>

namespace epochgraph {

// Followed by the set's name. The value is described in gateway/scorer/query_set.h.
inline constexpr std::string_view kQuerySetPrefix = "query-set/";

}  // namespace epochgraph
