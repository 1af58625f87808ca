#include "api/bolt/temporal_structures.h"

#include "cypher/value/datetime.h"
#include "cypher/value/duration.h"

namespace epochgraph::bolt {
namespace {

struct FieldReader {
  std::span<const Value> fields;

  [[noreturn]] static void reject_field(std::size_t index) {
    throw_error(ErrorCode::kInvalidRequest, "field {} of a temporal parameter is invalid",
                index + 1);
  }
  const Value& get_field(std::size_t index, ValueType type) const {
    if (index >= fields.size() || fields[index].get_type() != type) reject_field(index);
    return fields[index];
  }
  __int128 get_integer(std::size_t index, std::int64_t min_value = INT64_MIN,
                       std::int64_t max_value = INT64_MAX) const {
    const std::int64_t value = get_field(index, ValueType::kInt).get_int();
    if (value < min_value || value > max_value) reject_field(index);
    return value;
  }
  // From the first two fields, seconds and nanoseconds.
  __int128 get_milliseconds() const {
    return get_integer(0) * 1000 + get_integer(1, 0, kNanosPerSecond - 1) / kNanosPerMillisecond;
  }
  __int128 get_millis_of_day() const {
    return get_integer(0, 0, kMillisPerDay * kNanosPerMillisecond - 1) / kNanosPerMillisecond;
  }
  TimeZone get_offset(std::size_t index) const {
    return {static_cast<std::int32_t>(get_integer(index, -kMaxOffsetSeconds, kMaxOffsetSeconds))};
  }
  TimeZone get_named_zone(std::size_t index) const {
    return parse_time_zone(get_field(index, ValueType::kString).get_string());
  }
};

void write_seconds_and_nanos(PackStreamWriter& writer, std::int64_t milliseconds) {
  const std::int64_t seconds = divide_rounding_down(milliseconds, 1000);
  writer.write_integer(seconds).write_integer((milliseconds - seconds * 1000) *
                                              kNanosPerMillisecond);
}

void write_datetime(PackStreamWriter& writer, const Value& datetime, bool is_utc) {
  const TimeZone zone = datetime.get_time_zone();
  const Tag offset_tag = is_utc ? Tag::kDateTime : Tag::kLocalSecondsDateTime;
  const Tag named_tag = is_utc ? Tag::kZonedDateTime : Tag::kLocalSecondsZonedDateTime;
  writer.begin_structure(zone.zone_id == 0 ? offset_tag : named_tag, 3);
  write_seconds_and_nanos(writer, is_utc ? datetime.get_datetime() : get_local_millis(datetime));
  if (zone.zone_id == 0) {
    writer.write_integer(zone.offset_seconds);
  } else {
    writer.write_string(format_time_zone(zone));
  }
}

}  // namespace

Value read_temporal_structure(Tag tag, std::span<const Value> fields) {
  using enum ValueType;
  const FieldReader reader{fields};
  switch (tag) {
    case Tag::kDateTime:
      return make_checked_datetime(reader.get_milliseconds(), reader.get_offset(2));
    case Tag::kZonedDateTime:
      return make_checked_datetime(reader.get_milliseconds(), reader.get_named_zone(2));
    case Tag::kLocalSecondsDateTime:
      return make_local_temporal(kDateTime, reader.get_milliseconds(), reader.get_offset(2));
    case Tag::kLocalSecondsZonedDateTime:
      return make_local_temporal(kDateTime, reader.get_milliseconds(), reader.get_named_zone(2));
    case Tag::kLocalDateTime:
      return make_local_temporal(kLocalDateTime, reader.get_milliseconds());
    case Tag::kDate:
      return make_local_temporal(kDate, reader.get_integer(0) * kMillisPerDay);
    case Tag::kTime:
      return make_local_temporal(kTime, reader.get_millis_of_day(), reader.get_offset(1));
    case Tag::kLocalTime:
      return make_local_temporal(kLocalTime, reader.get_millis_of_day());
    case Tag::kDuration:
      return Value::make_duration(
          make_duration_value(reader.get_integer(0), reader.get_integer(1),
                              reader.get_integer(2) * kNanosPerSecond + reader.get_integer(3)));
    default:
      throw_error(ErrorCode::kInvalidRequest,
                  "a parameter has the unsupported structure type {:#04x}; the supported ones are "
                  "dates, times and durations",
                  static_cast<int>(tag));
  }
}

void write_temporal_structure(PackStreamWriter& writer, const Value& value,
                              bool has_utc_datetimes) {
  const ValueType type = value.get_type();
  if (type == ValueType::kDateTime) {
    write_datetime(writer, value, has_utc_datetimes);
  } else if (type == ValueType::kLocalDateTime) {
    write_seconds_and_nanos(writer.begin_structure(Tag::kLocalDateTime, 2),
                            get_local_millis(value));
  } else if (type == ValueType::kDate) {
    writer.begin_structure(Tag::kDate, 1).write_integer(get_local_millis(value) / kMillisPerDay);
  } else if (type == ValueType::kDuration) {
    const DurationValue& duration = value.get_duration();
    writer.begin_structure(Tag::kDuration, 4).write_integer(duration.months);
    writer.write_integer(duration.days).write_integer(duration.seconds);
    writer.write_integer(duration.nanoseconds);
  } else {
    const bool has_offset = type == ValueType::kTime;
    writer.begin_structure(has_offset ? Tag::kTime : Tag::kLocalTime, has_offset ? 2 : 1);
    writer.write_integer(get_local_millis(value) * kNanosPerMillisecond);
    if (has_offset) writer.write_integer(value.get_time_zone().offset_seconds);
  }
}

}  // namespace epochgraph::bolt
