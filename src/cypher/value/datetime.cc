#include "cypher/value/datetime.h"

#include <algorithm>

#include "base/text.h"
#include "cypher/value/duration.h"
#include "cypher/value/local_time.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

using enum ValueType;

TimestampMs check_range(__int128 milliseconds, std::int64_t margin_ms = 0) {
  if (milliseconds < kMinTimestampMs - margin_ms || milliseconds > kMaxTimestampMs + margin_ms) {
    throw_error(ErrorCode::kEvaluationError, "datetime overflow: outside the years 1 to 9999");
  }
  return static_cast<TimestampMs>(milliseconds);
}

int count_days_in_month(absl::CivilMonth month) { return (absl::CivilDay(month + 1) - 1).day(); }

std::optional<std::int64_t> find_date_field(const LocalTime& local, const auto& is_field) {
  if (is_field("year")) return local.date.year();
  if (is_field("month")) return local.date.month();
  if (is_field("day")) return local.date.day();
  if (is_field("quarter")) return local.get_quarter();
  if (is_field("week")) return local.get_week();
  if (is_field("weekYear")) return local.get_thursday().year();
  if (is_field("ordinalDay")) return absl::GetYearDay(local.date);
  if (is_field("dayOfWeek") || is_field("weekDay")) return local.get_day_of_week();
  if (is_field("dayOfQuarter") || is_field("quarterDay")) return local.get_day_of_quarter();
  return std::nullopt;
}

std::optional<std::int64_t> find_time_field(std::int64_t millis, std::int64_t extra_nanoseconds,
                                            const auto& is_field) {
  if (is_field("hour")) return millis / 3'600'000;
  if (is_field("minute")) return millis / 60'000 % 60;
  if (is_field("second")) return millis / 1000 % 60;
  if (is_field("millisecond")) return millis % 1000;
  if (is_field("microsecond")) return millis % 1000 * 1000 + extra_nanoseconds / 1000;
  if (is_field("nanosecond")) return millis % 1000 * kNanosPerMillisecond + extra_nanoseconds;
  return std::nullopt;
}

Value add_months(const Value& temporal, std::int64_t month_count) {
  if (month_count == 0) return temporal;
  constexpr std::int64_t kMonthLimit = 12 * 10'000;  // Any larger shift leaves the range.
  LocalTime local = LocalTime::from_value(temporal);
  const absl::CivilMonth month =
      absl::CivilMonth(local.date) + std::clamp(month_count, -kMonthLimit, kMonthLimit);
  local.date = absl::CivilDay(month) + (std::min(local.date.day(), count_days_in_month(month)) - 1);
  return local.to_value(temporal.get_type());
}

Value add_local_millis(const Value& temporal, __int128 milliseconds) {
  if (milliseconds == 0) return temporal;
  return make_local_temporal(temporal.get_type(), get_local_millis(temporal) + milliseconds,
                             temporal.get_time_zone());
}

// `temporal` as a datetime, with the date and the zone of `other` where it has none.
Value complete_datetime(const Value& temporal, const Value& other) {
  if (temporal.is_datetime()) return temporal;
  LocalTime local = LocalTime::from_value(temporal);
  if (!kTypesWithDate.intersects(temporal.get_type()))
    local.date = LocalTime::from_value(other).date;
  if (!kTypesWithZone.intersects(temporal.get_type())) local.zone = other.get_time_zone();
  return local.to_value(kDateTime);
}

// The date of the datetime `start`, and the date that the whole days from it toward `end` reach.
std::pair<absl::CivilDay, absl::CivilDay> get_whole_day_range(const Value& start,
                                                              const Value& end) {
  const Value zoned_end = make_checked_datetime(end.get_datetime(), start.get_time_zone());
  const absl::CivilDay first_day = LocalTime::from_value(start).date;
  return {first_day,
          first_day + (get_local_millis(zoned_end) - get_local_millis(start)) / kMillisPerDay};
}

}  // namespace

Value make_checked_datetime(__int128 timestamp_ms, TimeZone zone) {
  const TimestampMs timestamp = check_range(timestamp_ms);
  return Value::make_temporal(kDateTime, timestamp, resolve_zone(zone, timestamp));
}

Value make_local_temporal(ValueType type, __int128 local_ms, TimeZone zone) {
  if (type == kDateTime) {
    const std::int64_t offset_seconds =
        find_local_offset(zone, check_range(local_ms, kMillisPerDay));
    return make_checked_datetime(local_ms - offset_seconds * 1000, zone);
  }
  const auto millis_of_day =
      static_cast<std::int64_t>((local_ms % kMillisPerDay + kMillisPerDay) % kMillisPerDay);
  if (type == kLocalTime) return Value::make_temporal(type, millis_of_day, {});
  if (type == kTime) {
    GRAPH_CHECK(zone.offset_seconds != kUnresolvedOffset, "the zone of a time has no offset");
    return Value::make_temporal(type, millis_of_day - std::int64_t{zone.offset_seconds} * 1000,
                                {zone.offset_seconds});
  }
  return Value::make_temporal(type,
                              check_range(type == kDate ? local_ms - millis_of_day : local_ms), {});
}

std::string format_temporal(const Value& temporal) {
  const LocalTime local = LocalTime::from_value(temporal);
  const std::int64_t millis = local.millis_of_day;
  std::string text;
  if (kTypesWithDate.intersects(temporal.get_type())) {
    text =
        fmt::format("{:04}-{:02}-{:02}", local.date.year(), local.date.month(), local.date.day());
    if (temporal.get_type() == kDate) return text;
    text += 'T';
  }
  text += fmt::format("{:02}:{:02}", millis / 3'600'000, millis / 60'000 % 60);
  const std::uint32_t nanos = temporal.get_extra_nanoseconds();
  if (millis % 60'000 != 0 || nanos != 0) text += fmt::format(":{:02}", millis / 1000 % 60);
  if (millis % 1000 != 0 || nanos != 0) text += fmt::format(".{:03}", millis % 1000);
  if (nanos != 0) text += fmt::format("{:03}", nanos / 1000);
  if (nanos % 1000 != 0) text += fmt::format("{:03}", nanos % 1000);
  if (kTypesWithZone.intersects(temporal.get_type()))
    text += format_offset(local.zone.offset_seconds);
  if (local.zone.zone_id != 0) text += fmt::format("[{}]", format_time_zone(local.zone));
  return text;
}

Value get_temporal_field(const Value& temporal, std::string_view name) {
  const auto is_field = [&](std::string_view field) {
    return are_equal_ignoring_case(name, field);
  };
  const ValueType type = temporal.get_type();
  if (type == kDateTime && is_field("epochMillis")) return Value::make_int(temporal.get_datetime());
  if (type == kDateTime && is_field("epochSeconds")) {
    return Value::make_int(divide_rounding_down(temporal.get_datetime(), 1000));
  }
  const LocalTime local = LocalTime::from_value(temporal);
  if (kTypesWithTime.intersects(type)) {
    if (const auto field =
            find_time_field(local.millis_of_day, temporal.get_extra_nanoseconds(), is_field))
      return Value::make_int(*field);
  }
  if (kTypesWithDate.intersects(type)) {
    if (const auto field = find_date_field(local, is_field)) return Value::make_int(*field);
  }
  if (kTypesWithZone.intersects(type)) {
    if (is_field("timezone")) return Value::make_string(format_time_zone(local.zone));
    if (is_field("offset")) return Value::make_string(format_offset(local.zone.offset_seconds));
    if (is_field("offsetMinutes")) return Value::make_int(local.zone.offset_seconds / 60);
    if (is_field("offsetSeconds")) return Value::make_int(local.zone.offset_seconds);
  }
  throw_error(ErrorCode::kEvaluationError, "a {} has no field {}", get_type_name(type),
              quote_text(name));
}

Value add_duration_to_temporal(const Value& temporal, const DurationValue& duration) {
  const __int128 elapsed_ms =
      static_cast<__int128>(duration.seconds) * 1000 + duration.nanoseconds / kNanosPerMillisecond;
  if (!kTypesWithDate.intersects(temporal.get_type()))
    return add_local_millis(temporal, elapsed_ms);
  const Value shifted = add_local_millis(add_months(temporal, duration.months),
                                         static_cast<__int128>(duration.days) * kMillisPerDay);
  if (shifted.is_datetime()) {
    return make_checked_datetime(shifted.get_datetime() + elapsed_ms, shifted.get_time_zone());
  }
  return add_local_millis(
      shifted, shifted.get_type() == kDate ? elapsed_ms - elapsed_ms % kMillisPerDay : elapsed_ms);
}

DurationValue measure_duration(const Value& start, const Value& end, DurationUnits units) {
  using enum DurationUnits;
  Value position = complete_datetime(start, end);
  const Value target = complete_datetime(end, start);
  DurationValue duration;
  // Two times of day are never a day apart, although their offsets can make it over 24 hours.
  if (!kTypesWithDate.intersects(start.get_type()) && !kTypesWithDate.intersects(end.get_type())) {
    if (units == kMonths || units == kDays) return duration;
    units = kSeconds;
  }
  if (units == kAll || units == kMonths) {
    const auto [first_day, last_day] = get_whole_day_range(position, target);
    constexpr int kDayRadix = 32;
    duration.months = ((absl::CivilMonth(last_day) - absl::CivilMonth(first_day)) * kDayRadix +
                       last_day.day() - first_day.day()) /
                      kDayRadix;
    if (units == kMonths) return duration;
    position = add_months(position, duration.months);
  }
  if (units != kSeconds) {
    const auto [first_day, last_day] = get_whole_day_range(position, target);
    duration.days = last_day - first_day;
    if (units == kDays) return duration;
    position = add_local_millis(position, static_cast<__int128>(duration.days) * kMillisPerDay);
  }
  const __int128 elapsed_ms = target.get_datetime() - position.get_datetime();
  return make_duration_value(duration.months, duration.days, elapsed_ms * kNanosPerMillisecond);
}

}  // namespace epochgraph
