// Text, arithmetic and accessors of the temporal types: datetime, local datetime, date, time and
// local time. They have millisecond precision and lie in the years 1 to 9999. Errors are thrown as
// by an operator.
#pragma once

#include <string>
#include <string_view>

#include "cypher/binder/type_set.h"
#include "cypher/value/time_zone.h"
#include "cypher/value/value.h"

namespace epochgraph {

inline constexpr std::int64_t kMillisPerDay = 86'400'000;

inline std::int64_t divide_rounding_down(std::int64_t dividend, std::int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

// The local date and time, in milliseconds since 1970-01-01T00:00.
inline std::int64_t get_local_millis(const Value& temporal) {
  return temporal.get_datetime() + std::int64_t{temporal.get_time_zone().offset_seconds} * 1000;
}

// The instant `timestamp_ms` in `zone`. Checks the range.
Value make_checked_datetime(__int128 timestamp_ms, TimeZone zone = {});
// The inverse of get_local_millis. Drops the date, time or zone that `type` lacks, and checks the
// range. For kTime, the offset of `zone` must be resolved.
Value make_local_temporal(ValueType type, __int128 local_ms, TimeZone zone = {});

// As toString() does: 2027-01-06, 09:30Z, 2027-01-06T09:30:00.120+01:00[Europe/Paris].
std::string format_temporal(const Value& temporal);
// Such as `.year` or `.epochMillis`.
Value get_temporal_field(const Value& temporal, std::string_view name);

// Adds the months and the days on the local calendar, then the rest as elapsed time.
Value add_duration_to_temporal(const Value& temporal, const DurationValue& duration);

// kAll is whole months, then whole days, then the rest.
enum class DurationUnits : std::uint8_t { kAll, kMonths, kDays, kSeconds };
// Months and days are those of the calendar in the zone of `start`. An operand without a date or a
// zone takes that of the other.
DurationValue measure_duration(const Value& start, const Value& end, DurationUnits units);

}  // namespace epochgraph
