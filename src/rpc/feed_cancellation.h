// Ends a gateway's feed subscription at a member. Members of all versions stay silent after it,
// because they never reach the epoch that it names.
#pragma once

#include <limits>

#include "rpc/gateway_messages.h"

namespace epochgraph {

inline constexpr FeedSubscribe kFeedCancellation{
    .after = Epoch(std::numeric_limits<std::uint64_t>::max())};

}  // namespace epochgraph
