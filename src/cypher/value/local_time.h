// The calendar fields of a temporal value. Internal to this module.
#pragma once

#include <absl/time/civil_time.h>

#include "cypher/value/datetime.h"

namespace epochgraph {

inline constexpr absl::CivilDay kUnixEpochDay(1970, 1, 1);

// A temporal value as a calendar and a clock in its zone show it.
struct LocalTime {
  absl::CivilDay date = kUnixEpochDay;
  std::int64_t millis_of_day = 0;
  TimeZone zone;

  static LocalTime from_timestamp(TimestampMs timestamp, TimeZone zone) {
    return from_value(
        Value::make_temporal(ValueType::kDateTime, timestamp, resolve_zone(zone, timestamp)));
  }
  static LocalTime from_value(const Value& temporal) {
    const std::int64_t local_ms = get_local_millis(temporal);
    const std::int64_t day_count = divide_rounding_down(local_ms, kMillisPerDay);
    return {kUnixEpochDay + day_count, local_ms - day_count * kMillisPerDay,
            temporal.get_time_zone()};
  }
  // Drops the fields that `type` lacks.
  Value to_value(ValueType type) const {
    return make_local_temporal(
        type, static_cast<__int128>(date - kUnixEpochDay) * kMillisPerDay + millis_of_day, zone);
  }

  int get_day_of_week() const { return static_cast<int>(absl::GetWeekday(date)) + 1; }
  // An ISO week belongs to the year of its Thursday.
  absl::CivilDay get_thursday() const { return date + (4 - get_day_of_week()); }
  int get_week() const { return (absl::GetYearDay(get_thursday()) - 1) / 7 + 1; }
  int get_quarter() const { return (date.month() - 1) / 3 + 1; }
  absl::CivilDay get_quarter_start() const {
    return absl::CivilDay(date.year(), get_quarter() * 3 - 2, 1);
  }
  std::int64_t get_day_of_quarter() const { return date - get_quarter_start() + 1; }
};

}  // namespace epochgraph
