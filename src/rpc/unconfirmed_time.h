// The mark of an epoch time that may be wrong.
#pragma once

#include <string_view>

namespace epochgraph {

// The replicated metadata has this key while most sequencers' wall clocks differ from epoch time by
// a gap that no monotonic clock explains, so that either may be wrong.
inline constexpr std::string_view kUnconfirmedTimeKey = "clock/unconfirmed";

inline constexpr std::string_view kTimeConfirmationAdvice =
    "correct the sequencers' clocks or, if they are right, confirm the time with POST /v1/clock";

}  // namespace epochgraph
