// The margin that a gateway leaves between its own deadline and the client's.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace epochgraph {

// The time at which a request times out, so that the reply reaches its recipient within `timeout`.
inline MonotonicTime compute_reply_deadline(MonotonicTime start_time, Duration timeout) {
  return start_time + timeout - std::min<Duration>(timeout / 8, 100ms);
}

inline std::int64_t convert_to_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

// Converts a client's count of milliseconds, capped at one year so that deadlines cannot overflow.
inline Duration convert_client_milliseconds(std::uint64_t milliseconds) {
  constexpr std::uint64_t kYearMs = std::uint64_t{365} * 24 * 3600 * 1000;
  return std::chrono::milliseconds(std::min(milliseconds, kYearMs));
}

}  // namespace epochgraph
