#include "cypher/functions/temporal_construction.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/text.h"
#include "cypher/functions/conversion.h"
#include "cypher/value/duration.h"
#include "cypher/value/local_time.h"

namespace epochgraph {
namespace {

using enum ValueType;

absl::CivilDay get_week_year_start(std::int64_t year) {
  return absl::PrevWeekday(absl::CivilDay(year, 1, 5), absl::Weekday::monday);
}

// The integer fields given to a constructor, by lower-case name. Each is removed when it is used.
class FieldSet {
 public:
  void set_field(std::string name, std::int64_t value) { fields_[std::move(name)] = value; }
  bool has_field(const std::string& name) const { return fields_.contains(name); }
  bool is_empty() const { return fields_.empty(); }

  std::int64_t take_field(const std::string& name, std::int64_t default_value,
                          std::int64_t min_value, std::int64_t max_value) {
    const auto field = fields_.extract(name);
    if (!field) return std::clamp(default_value, min_value, max_value);
    if (field.mapped() < min_value || field.mapped() > max_value) {
      throw_error(ErrorCode::kEvaluationError, "the temporal field {} is {}, outside {} to {}",
                  name, field.mapped(), min_value, max_value);
    }
    return field.mapped();
  }

  void check_all_used() const {
    if (fields_.empty()) return;
    throw_error(ErrorCode::kEvaluationError,
                "the temporal field {} is unknown or conflicts with another field",
                quote_text(fields_.begin()->first));
  }

 private:
  std::map<std::string, std::int64_t> fields_;
};

// Keeps the day of the month, as far as `month` has it.
absl::CivilDay move_to_month(absl::CivilDay date, absl::CivilMonth month) {
  return std::min(absl::CivilDay(month) + (date.day() - 1), absl::CivilDay(month + 1) - 1);
}

// True if the local time of `local` occurs twice in its zone, and its offset selects the second.
bool is_second_occurrence(const LocalTime& local) {
  const std::int64_t local_ms = (local.date - kUnixEpochDay) * kMillisPerDay + local.millis_of_day;
  return local.zone.zone_id != 0 && find_local_offset({kUnresolvedOffset, local.zone.zone_id},
                                                      local_ms) != local.zone.offset_seconds;
}

// Without a base, a missing field is the first of its range.
absl::CivilDay take_date(FieldSet& fields, const std::optional<LocalTime>& base) {
  LocalTime defaults = base.value_or(LocalTime{absl::CivilDay(2001, 1, 1)});  // A Monday.
  if (base && !fields.has_field("week")) {
    // These apply first, and keep the month of the quarter and the day of the month.
    const std::int64_t year = fields.take_field("year", base->date.year(), 1, 9999);
    defaults.date = move_to_month(defaults.date, absl::CivilMonth(year, base->date.month()));
    if (!fields.has_field("month") && !fields.has_field("day") && !fields.has_field("ordinalday")) {
      const std::int64_t quarter = fields.take_field("quarter", base->get_quarter(), 1, 4);
      defaults.date = move_to_month(
          defaults.date, absl::CivilMonth(defaults.date) + 3 * (quarter - base->get_quarter()));
    }
  }
  if (fields.has_field("week") || fields.has_field("dayofweek")) {
    const std::int64_t year = fields.take_field("year", defaults.get_thursday().year(), 1, 9999);
    const absl::CivilDay start = get_week_year_start(year);
    const std::int64_t week_count = (get_week_year_start(year + 1) - start) / 7;
    return start + (fields.take_field("week", defaults.get_week(), 1, week_count) - 1) * 7 +
           (fields.take_field("dayofweek", defaults.get_day_of_week(), 1, 7) - 1);
  }
  const std::int64_t year = fields.take_field("year", defaults.date.year(), 1, 9999);
  const auto take_day = [&](const std::string& name, std::int64_t default_day, std::int64_t month,
                            int month_count) {
    const absl::CivilDay start(year, month, 1);
    const std::int64_t day_count = absl::CivilDay(year, month + month_count, 1) - start;
    return start + (fields.take_field(name, default_day, 1, day_count) - 1);
  };
  if (fields.has_field("ordinalday")) return take_day("ordinalday", 1, 1, 12);
  if (fields.has_field("quarter") || fields.has_field("dayofquarter")) {
    const std::int64_t quarter = fields.take_field("quarter", defaults.get_quarter(), 1, 4);
    return take_day("dayofquarter", defaults.get_day_of_quarter(), quarter * 3 - 2, 3);
  }
  return take_day("day", defaults.date.day(),
                  fields.take_field("month", defaults.date.month(), 1, 12), 1);
}

std::int64_t take_fraction_ms(FieldSet& fields, std::int64_t default_ms) {
  if (!fields.has_field("microsecond") && !fields.has_field("nanosecond")) {
    return fields.take_field("millisecond", default_ms, 0, 999);
  }
  const std::int64_t nanos = fields.take_field("millisecond", 0, 0, 999) * kNanosPerMillisecond +
                             fields.take_field("microsecond", 0, 0, 999'999) * 1000 +
                             fields.take_field("nanosecond", 0, 0, kNanosPerSecond - 1);
  if (nanos >= kNanosPerSecond) {
    throw_error(ErrorCode::kEvaluationError,
                "millisecond, microsecond and nanosecond add up to a second or more");
  }
  if (nanos % kNanosPerMillisecond != 0) {
    throw_error(ErrorCode::kInvalidQuery, "a precision below 1 ms is unsupported");
  }
  return nanos / kNanosPerMillisecond;
}

std::int64_t take_millis_of_day(FieldSet& fields, std::int64_t default_ms) {
  return fields.take_field("hour", default_ms / 3'600'000, 0, 23) * 3'600'000 +
         fields.take_field("minute", default_ms / 60'000 % 60, 0, 59) * 60'000 +
         fields.take_field("second", default_ms / 1000 % 60, 0, 59) * 1000 +
         take_fraction_ms(fields, default_ms % 1000);
}

// The entries of the map that is passed to a constructor or a truncation.
struct TemporalArguments {
  FieldSet fields;
  std::optional<LocalTime> date;
  std::optional<std::int64_t> millis_of_day;
  std::optional<TimeZone> field_zone;  // The zone in which the fields are read, if not `zone`.
  std::optional<TimeZone> zone;
  std::optional<LocalTime> time_source;  // The value from which `millis_of_day` derives.

  void add_entry(const MapEntry& entry) {
    const Value value = convert_whole_float(entry.value);
    const auto require_type = [&](TypeSet expected_types) {
      if (expected_types.intersects(value.get_type())) return;
      throw_error(ErrorCode::kEvaluationError, "the temporal field {} must be {}, but is {}",
                  quote_text(entry.key), expected_types.format_names(),
                  get_type_name(entry.value.get_type()));
    };
    std::string name = absl::AsciiStrToLower(entry.key);
    if (name == "date" || name == "datetime") {
      require_type(kTypesWithDate);
      date = LocalTime::from_value(value);
    }
    if (name == "time" || name == "datetime") {
      require_type(kTypesWithTime);
      time_source = LocalTime::from_value(value);
      millis_of_day = time_source->millis_of_day;
      if (kTypesWithZone.intersects(value.get_type())) field_zone = value.get_time_zone();
    } else if (name == "timezone") {
      require_type(kString);
      zone = parse_time_zone(value.get_string());
    } else if (name != "date") {
      require_type(kInt);
      fields.set_field(std::move(name), value.get_int());
    }
  }

  Value build_temporal(ValueType type, TimestampMs now) {
    if (zone && !kTypesWithZone.intersects(type)) {
      throw_error(ErrorCode::kEvaluationError, "a {} has no time zone", get_type_name(type));
    }
    if (zone && type == kTime) zone = resolve_zone(*zone, now);
    LocalTime local{.zone = field_zone.value_or(zone.value_or(TimeZone()))};
    if (kTypesWithDate.intersects(type)) local.date = take_date(fields, date);
    if (kTypesWithTime.intersects(type))
      local.millis_of_day = take_millis_of_day(fields, millis_of_day.value_or(0));
    fields.check_all_used();
    // The source's offset selects the second occurrence only within its own repeated interval.
    if (type == kDateTime && local.zone.zone_id != 0 &&
        !(time_source && time_source->date == local.date && is_second_occurrence(*time_source))) {
      local.zone.offset_seconds = kUnresolvedOffset;
    }
    Value temporal = local.to_value(type);
    if (!zone || !field_zone) return temporal;
    if (type == kDateTime) return make_checked_datetime(temporal.get_datetime(), *zone);
    return LocalTime::from_timestamp(temporal.get_datetime(), {zone->offset_seconds})
        .to_value(type);
  }
};

std::optional<TimestampMs> take_epoch_time(FieldSet& fields) {
  if (fields.has_field("epochmillis")) {
    return fields.take_field("epochmillis", 0, kMinTimestampMs, kMaxTimestampMs);
  }
  if (!fields.has_field("epochseconds")) return std::nullopt;
  return fields.take_field("epochseconds", 0, kMinTimestampMs / 1000, kMaxTimestampMs / 1000) *
             1000 +
         take_fraction_ms(fields, 0);
}

// Sets one field per non-empty group of `format`. Returns false if `text` does not match.
template <std::size_t kCount>
bool parse_fields(std::string_view text, const RE2& format,
                  const std::array<const char*, kCount>& names, FieldSet& fields) {
  std::array<std::string, kCount> digits;
  const auto match_text = [&](auto&... group) { return RE2::FullMatch(text, format, &group...); };
  if (!std::apply(match_text, digits)) return false;
  for (std::size_t index = 0; index < kCount; ++index) {
    if (digits[index].empty()) continue;
    if (names[index] == std::string_view("millisecond")) digits[index].resize(3, '0');
    fields.set_field(names[index], std::stoi(digits[index]));
  }
  return true;
}

bool parse_date_fields(std::string_view text, FieldSet& fields) {
  static const RE2 kExpandedYearFormat(R"([-+]\d{5,9}-\d\d-\d\d)");
  static const RE2 kFormat(
      R"((\d{4})(?:-?(\d\d)(?:-?(\d\d))?|-?W(\d\d)(?:-?(\d))?|-?Q(\d)(?:-?(\d\d))?|-?(\d{3}))?)");
  static constexpr auto kNames = std::to_array(
      {"year", "month", "day", "week", "dayofweek", "quarter", "dayofquarter", "ordinalday"});
  if (parse_fields(text, kFormat, kNames, fields)) return true;
  if (!RE2::FullMatch(text, kExpandedYearFormat)) return false;
  throw_error(ErrorCode::kInvalidQuery, "a year outside 1 to 9999 is unsupported");
}

bool parse_time_fields(std::string_view text, FieldSet& fields) {
  static const RE2 kFormat(R"((\d\d)(?::?(\d\d)(?::?(\d\d)(?:[.,](\d{1,3})\d*)?)?)?)");
  static constexpr auto kNames = std::to_array({"hour", "minute", "second", "millisecond"});
  return parse_fields(text, kFormat, kNames, fields);
}

[[noreturn]] void throw_unit_error(ValueType type, std::string_view unit) {
  throw_error(ErrorCode::kEvaluationError, "a {} cannot be truncated to the unit {}",
              get_type_name(type), quote_text(unit));
}

LocalTime truncate_local_time(ValueType type, std::string_view unit, LocalTime local) {
  static const std::map<std::string_view, std::int64_t> kTimeUnits = {
      {"day", kMillisPerDay}, {"hour", 3'600'000}, {"minute", 60'000},
      {"second", 1000},       {"millisecond", 1},  {"microsecond", 1}};
  static const std::map<std::string_view, std::int64_t> kYearUnits = {
      {"millennium", 1000}, {"century", 100}, {"decade", 10}, {"year", 1}};
  if (const auto time_unit = kTimeUnits.find(unit); time_unit != kTimeUnits.end()) {
    if (type == kDate && unit != "day") throw_unit_error(type, unit);
    local.millis_of_day -= local.millis_of_day % time_unit->second;
    return local;
  }
  if (!kTypesWithDate.intersects(type)) throw_unit_error(type, unit);
  local.millis_of_day = 0;
  if (const auto year_unit = kYearUnits.find(unit); year_unit != kYearUnits.end()) {
    local.date = absl::CivilDay(local.date.year() - local.date.year() % year_unit->second, 1, 1);
  } else if (unit == "weekyear") {
    local.date = get_week_year_start(local.get_thursday().year());
  } else if (unit == "quarter") {
    local.date = local.get_quarter_start();
  } else if (unit == "month") {
    local.date -= local.date.day() - 1;
  } else if (unit == "week") {
    local.date -= local.get_day_of_week() - 1;
  } else {
    throw_unit_error(type, unit);
  }
  local.to_value(kDate);  // The year 0 is out of range.
  return local;
}

}  // namespace

Value parse_temporal(ValueType type, std::string_view text, TimestampMs now) {
  if (type == kDateTime && text.ends_with('Z')) {
    if (const auto timestamp = parse_timestamp(text)) return Value::make_datetime(*timestamp);
  }
  static const RE2 kPartsWithDate(
      R"(([-+\dWQ]+)(?:[Tt ]([\d:.,]+)([Zz]|[-+][\d:]+)?)?(?:\[(.+)\])?)");
  static const RE2 kPartsWithoutDate(R"(()[Tt]?([\d:.,]+)([Zz]|[-+][\d:]+)?(?:\[(.+)\])?)");
  const bool has_date = kTypesWithDate.intersects(type);
  std::string date, time, offset, zone_name;
  TemporalArguments arguments;
  if (!RE2::FullMatch(text, has_date ? kPartsWithDate : kPartsWithoutDate, &date, &time, &offset,
                      &zone_name) ||
      (has_date && !parse_date_fields(date, arguments.fields)) ||
      (!time.empty() && (type == kDate || !parse_time_fields(time, arguments.fields)))) {
    const LocalTime example{absl::CivilDay(2027, 1, 6), 34'215'000};
    throw_error(ErrorCode::kEvaluationError, "{} is not an ISO 8601 {}, such as '{}'",
                quote_text(text), absl::AsciiStrToLower(std::string(get_type_name(type))),
                format_temporal(example.to_value(type)));
  }
  if (!zone_name.empty()) arguments.zone = parse_time_zone(zone_name);
  if (offset.empty()) return arguments.build_temporal(type, now);

  const std::int32_t offset_seconds = parse_time_zone(offset).offset_seconds;
  arguments.field_zone = TimeZone{offset_seconds};
  if (!arguments.zone) arguments.zone = arguments.field_zone;
  Value temporal = arguments.build_temporal(type, now);
  if (temporal.get_time_zone().offset_seconds != offset_seconds) {
    throw_error(ErrorCode::kEvaluationError,
                "the offset of {} contradicts its time zone, which then has the offset {}",
                quote_text(text), format_offset(temporal.get_time_zone().offset_seconds));
  }
  return temporal;
}

Value convert_map_to_temporal(ValueType type, const Value& map, TimestampMs now) {
  TemporalArguments arguments;
  for (const MapEntry& entry : map.get_entries()) arguments.add_entry(entry);
  if (arguments.zone && map.get_entries().size() == 1) {
    return LocalTime::from_timestamp(now, *arguments.zone).to_value(type);
  }
  FieldSet& fields = arguments.fields;
  if (type == kDateTime && !arguments.date && !arguments.millis_of_day) {
    if (const std::optional<TimestampMs> timestamp = take_epoch_time(fields)) {
      fields.check_all_used();
      return make_checked_datetime(*timestamp, arguments.zone.value_or(TimeZone()));
    }
  }
  const bool has_date = kTypesWithDate.intersects(type);
  if (has_date ? !arguments.date && !fields.has_field("year")
               : !arguments.millis_of_day && !fields.has_field("hour")) {
    throw_error(ErrorCode::kEvaluationError, "a {} needs one of the keys {}, datetime{}",
                get_type_name(type), has_date ? "year, date" : "hour, time",
                type == kDateTime ? ", epochMillis, epochSeconds" : "");
  }
  return arguments.build_temporal(type, now);
}

Value truncate_temporal(ValueType type, std::string_view unit, const Value& temporal,
                        const Value& overrides, TimestampMs now) {
  TemporalArguments arguments;
  if (overrides.is_map()) {
    for (const MapEntry& entry : overrides.get_entries()) arguments.add_entry(entry);
  }
  if (arguments.date || arguments.millis_of_day) {
    throw_error(ErrorCode::kEvaluationError,
                "truncate() does not accept the keys date, time and datetime");
  }
  const std::string unit_name = absl::AsciiStrToLower(std::string(unit));
  const LocalTime source = LocalTime::from_value(temporal);
  const LocalTime local = truncate_local_time(type, unit_name, source);
  const bool is_subsecond_unit = unit_name == "millisecond" || unit_name == "microsecond";
  if (is_subsecond_unit || unit_name == "second" || unit_name == "minute" || unit_name == "hour") {
    arguments.time_source = source;
  }
  if (is_subsecond_unit && !arguments.fields.has_field("millisecond")) {
    arguments.fields.set_field("millisecond", local.millis_of_day % 1000);
  }
  arguments.date = local;
  arguments.millis_of_day = local.millis_of_day;
  if (!arguments.zone) arguments.field_zone = local.zone;
  return arguments.build_temporal(type, now);
}

}  // namespace epochgraph
