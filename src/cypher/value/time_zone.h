// UTC offsets and the named zones of the system's time zone database. A zone's rules are read at
// its first use and kept for the life of the process. Errors are thrown as by an operator. Threads:
// any.
#pragma once

#include <limits>
#include <string>
#include <string_view>

#include "cypher/value/value.h"

namespace epochgraph {

inline constexpr std::int32_t kMaxOffsetSeconds = 18 * 3600;
// The offset of a named zone that has not been resolved at an instant.
inline constexpr std::int32_t kUnresolvedOffset = std::numeric_limits<std::int32_t>::min();

// Such as "Z", "+01:00" or "Europe/Paris". A named zone gets kUnresolvedOffset.
TimeZone parse_time_zone(std::string_view text);
// "Z", or such as "+01:00".
std::string format_offset(std::int32_t offset_seconds);
// The zone's name, or its offset if it has none.
std::string format_time_zone(TimeZone zone);

// `zone` with the offset that it has at `timestamp`.
TimeZone resolve_zone(TimeZone zone, TimestampMs timestamp);
// The offset that converts the local time `local_ms` to an instant. A repeated local time keeps
// zone.offset_seconds if that is one of its offsets, and is otherwise its first occurrence. A
// skipped local time moves later by the length of the gap.
std::int32_t find_local_offset(TimeZone zone, std::int64_t local_ms);

}  // namespace epochgraph
