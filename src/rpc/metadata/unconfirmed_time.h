// The mark of an epoch time that may be wrong.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace epochgraph {

// The replicated metadata has this key while most sequencers' wall clocks differ from epoch time by
// a gap that no monotonic clock explains, so that either may be wrong. Its value is empty or, since
// cluster version 4, the *time offset* in decimal: the milliseconds that queries add to epoch time.
inline constexpr std::string_view kUnconfirmedTimeKey = "clock/unconfirmed";

inline constexpr std::string_view kTimeConfirmationAdvice =
    "correct the sequencers' clocks or, if they are right, confirm the time with POST /v1/clock";

// Returns 0 if `value` is absent or is not a positive number.
inline std::int64_t parse_time_offset(std::optional<std::string_view> value) {
  std::int64_t offset_ms = 0;
  if (value) std::from_chars(value->data(), value->data() + value->size(), offset_ms);
  return offset_ms > 0 ? offset_ms : 0;
}

}  // namespace epochgraph
