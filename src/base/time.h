// Time types, and the ISO 8601 text forms of the public interface.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace epochgraph {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one node's monotonic clock. Readings of different nodes are not comparable.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Milliseconds since 1970-01-01T00:00:00Z.
using TimestampMs = std::int64_t;

// Years 0001 to 9999.
inline constexpr TimestampMs kMinTimestampMs = -62'135'596'800'000;
inline constexpr TimestampMs kMaxTimestampMs = 253'402'300'799'999;

// Parses ISO 8601 text with an offset. Digits below one millisecond are truncated.
Result<TimestampMs> parse_timestamp(std::string_view text);
// Refuses a value out of range, or from 10^8 to 10^10, which is almost certainly in seconds.
Result<TimestampMs> validate_timestamp_ms(std::int64_t value);
// Formats as UTC with milliseconds: 2027-01-06T09:30:00.120Z.
std::string format_timestamp(TimestampMs timestamp);
// Parses an ISO 8601 duration without years or months, such as P30D or PT1.5S.
Result<std::int64_t> parse_duration_ms(std::string_view text);

}  // namespace epochgraph
