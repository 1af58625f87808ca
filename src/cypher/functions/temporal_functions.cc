// Functions of dates, times and durations. The current time is always the epoch's timestamp.
#include "cypher/functions/function_tables.h"
#include "cypher/functions/temporal_construction.h"
#include "cypher/value/duration.h"
#include "cypher/value/local_time.h"

namespace epochgraph {
namespace {

using enum ValueType;

// The optional argument is a time zone.
template <ValueType kType>
Value get_current_temporal(FunctionArguments arguments, const FunctionContext& context) {
  if (kType == kDateTime && arguments.empty()) return Value::make_datetime(context.epoch_time);
  const TimeZone zone = arguments.empty() ? TimeZone() : parse_time_zone(arguments[0].get_string());
  return LocalTime::from_timestamp(context.epoch_time, zone).to_value(kType);
}

template <ValueType kType>
Value make_temporal(FunctionArguments arguments, const FunctionContext& context) {
  if (arguments.empty()) return get_current_temporal<kType>(arguments, context);
  const Value& source = arguments[0];
  if (source.is_string()) return parse_temporal(kType, source.get_string(), context.epoch_time);
  if (source.is_map()) return convert_map_to_temporal(kType, source, context.epoch_time);
  return source.get_type() == kType ? source : LocalTime::from_value(source).to_value(kType);
}

template <ValueType kType>
Value truncate_to_unit(FunctionArguments arguments, const FunctionContext& context) {
  return truncate_temporal(
      kType, arguments[0].get_string(),
      arguments.size() > 1 ? arguments[1] : Value::make_datetime(context.epoch_time),
      arguments.size() > 2 ? arguments[2] : Value(), context.epoch_time);
}

Value get_timestamp(FunctionArguments, const FunctionContext& context) {
  return Value::make_int(context.epoch_time);
}

Value convert_epoch_millis(FunctionArguments arguments, const FunctionContext&) {
  return make_checked_datetime(arguments[0].get_int());
}

Value convert_epoch_seconds(FunctionArguments arguments, const FunctionContext&) {
  return convert_map_to_temporal(
      kDateTime, Value::make_map({{"epochSeconds", arguments[0]}, {"nanosecond", arguments[1]}}),
      0);
}

Value make_duration(FunctionArguments arguments, const FunctionContext&) {
  const Value& source = arguments[0];
  if (source.is_duration()) return source;
  return Value::make_duration(source.is_map() ? convert_map_to_duration(source)
                                              : parse_duration_value(source.get_string()));
}

template <DurationUnits kUnits>
FunctionDefinition define_measurement(std::string_view name) {
  return {name,
          {kTemporalType, kTemporalType},
          kDuration,
          [](FunctionArguments arguments, const FunctionContext&) {
            return Value::make_duration(measure_duration(arguments[0], arguments[1], kUnits));
          }};
}

struct TemporalNames {
  std::string_view constructor;
  std::string_view statement;
  std::string_view transaction;
  std::string_view truncate;
};

template <ValueType kType>
void add_temporal_functions(std::vector<FunctionDefinition>& functions,
                            const TemporalNames& names) {
  const TypeSet sources = kTypesWithDate.intersects(kType) ? kTypesWithDate : kTypesWithTime;
  functions.push_back(
      {names.constructor, {sources | kString | kMap}, kType, make_temporal<kType>, 1});
  functions.push_back({names.statement, {kString}, kType, get_current_temporal<kType>, 1});
  functions.push_back({names.transaction, {kString}, kType, get_current_temporal<kType>, 1});
  functions.push_back(
      {names.truncate, {kString, sources, kMap}, kType, truncate_to_unit<kType>, 2});
}

}  // namespace

std::vector<FunctionDefinition> list_temporal_functions() {
  std::vector<FunctionDefinition> functions = {
      {"datetime.fromEpochMillis", {kInt}, kDateTime, convert_epoch_millis},
      {"datetime.fromEpoch", {kInt, kInt}, kDateTime, convert_epoch_seconds},
      {"timestamp", {}, kInt, get_timestamp},
      {"duration", {kString | kMap | kDuration}, kDuration, make_duration},
      define_measurement<DurationUnits::kAll>("duration.between"),
      define_measurement<DurationUnits::kMonths>("duration.inMonths"),
      define_measurement<DurationUnits::kDays>("duration.inDays"),
      define_measurement<DurationUnits::kSeconds>("duration.inSeconds"),
  };
  add_temporal_functions<kDateTime>(
      functions, {"datetime", "datetime.statement", "datetime.transaction", "datetime.truncate"});
  add_temporal_functions<kLocalDateTime>(
      functions, {"localdatetime", "localdatetime.statement", "localdatetime.transaction",
                  "localdatetime.truncate"});
  add_temporal_functions<kDate>(functions,
                                {"date", "date.statement", "date.transaction", "date.truncate"});
  add_temporal_functions<kTime>(functions,
                                {"time", "time.statement", "time.transaction", "time.truncate"});
  add_temporal_functions<kLocalTime>(functions, {"localtime", "localtime.statement",
                                                 "localtime.transaction", "localtime.truncate"});
  return functions;
}

}  // namespace epochgraph
