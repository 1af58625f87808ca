// The mark of an epoch time that may be wrong.
#pragma once

#include <string_view>

namespace epochgraph {

// The replicated metadata has this key while most sequencers' wall clocks are ahead of epoch time
// by a gap that may be a wrong clock, or real time that no monotonic clock has measured.
inline constexpr std::string_view kUnconfirmedTimeKey = "clock/unconfirmed";

inline constexpr std::string_view kTimeConfirmationAdvice =
    "correct the sequencers' clocks or, if they are right, confirm the time with POST /v1/clock";

}  // namespace epochgraph
