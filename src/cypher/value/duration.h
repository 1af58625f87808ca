// Construction, text, arithmetic and accessors of durations. Errors are thrown as by an operator.
#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "cypher/value/value.h"

namespace epochgraph {

inline constexpr std::int64_t kNanosPerSecond = 1'000'000'000;
inline constexpr std::int64_t kNanosPerMillisecond = 1'000'000;

// Normalizes `nanos` into seconds and nanoseconds, and checks every component's range.
DurationValue make_duration_value(__int128 months, __int128 days, __int128 nanos);
// The seconds and nanoseconds, without the months and days.
__int128 get_time_nanos(const DurationValue& duration);
// The length with a month of 30.436875 days, by which durations are ordered.
__int128 get_average_nanos(const DurationValue& duration);

// ISO 8601, such as P1Y2M3W4DT5H6M7.5S or P0001-02-04T05:06:07.5.
DurationValue parse_duration_value(std::string_view text);
// From a map such as {days: 1, hours: 2.5}.
DurationValue convert_map_to_duration(const Value& map);
std::string format_duration_value(const DurationValue& duration);

DurationValue add_durations(const DurationValue& left, const DurationValue& right);
// `factor` and `divisor` are numbers. Fractions of months and days carry into smaller units. A
// whole divisor truncates to nanoseconds. A fraction rounds, since it may be inexact, as 1.0 / 3
// is.
DurationValue multiply_duration(const DurationValue& duration, const Value& factor);
DurationValue divide_duration(const DurationValue& duration, const Value& divisor);
// From the totals of `count` durations.
DurationValue compute_mean_duration(__int128 months, __int128 days, __int128 nanos,
                                    std::int64_t count);
DurationValue negate_duration(const DurationValue& duration);

// Orders by length, with days of 24 hours. Throws if the order depends on whether the months by
// which the durations differ have 28 or 31 days.
std::strong_ordering compare_durations(const DurationValue& left, const DurationValue& right);

// Such as `.hours` or `.minutesOfHour`.
Value get_duration_field(const DurationValue& duration, std::string_view name);

}  // namespace epochgraph
