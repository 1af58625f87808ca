#include "kafka/formats/logical_types.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "cypher/value/datetime.h"

namespace epochgraph {

struct TemporalEncoding {
  std::string_view name;
  ValueType type;
  // Milliseconds are the integer times `multiplier`, divided by `divisor`.
  std::int64_t multiplier = 1;
  std::int64_t divisor = 1;
};

namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;

constexpr auto kTemporalEncodings = std::to_array<TemporalEncoding>({
    {"org.apache.kafka.connect.data.Date", ValueType::kDateTime, kMillisPerDay},
    {"org.apache.kafka.connect.data.Timestamp", ValueType::kDateTime},
    {"org.apache.kafka.connect.data.Time", ValueType::kLocalTime},
    {"io.debezium.time.Date", ValueType::kDateTime, kMillisPerDay},
    {"io.debezium.time.Timestamp", ValueType::kDateTime},
    {"io.debezium.time.MicroTimestamp", ValueType::kDateTime, 1, 1000},
    {"io.debezium.time.NanoTimestamp", ValueType::kDateTime, 1, 1'000'000},
    {"io.debezium.time.Time", ValueType::kLocalTime},
    {"io.debezium.time.MicroTime", ValueType::kLocalTime, 1, 1000},
    {"io.debezium.time.NanoTime", ValueType::kLocalTime, 1, 1'000'000},
    {"date", ValueType::kDateTime, kMillisPerDay},
    {"time-millis", ValueType::kLocalTime},
    {"time-micros", ValueType::kLocalTime, 1, 1000},
    {"timestamp-millis", ValueType::kDateTime},
    {"timestamp-micros", ValueType::kDateTime, 1, 1000},
    {"timestamp-nanos", ValueType::kDateTime, 1, 1'000'000},
    {"local-timestamp-millis", ValueType::kLocalDateTime},
    {"local-timestamp-micros", ValueType::kLocalDateTime, 1, 1000},
    {"local-timestamp-nanos", ValueType::kLocalDateTime, 1, 1'000'000},
});

}  // namespace

const TemporalEncoding* find_temporal_encoding(std::string_view name) {
  const auto encoding = std::ranges::find(kTemporalEncodings, name, &TemporalEncoding::name);
  return encoding == kTemporalEncodings.end() ? nullptr : &*encoding;
}

Value convert_temporal(const TemporalEncoding& encoding, const Value& value) {
  if (!value.is_int()) throw_error(kInvalid, "a value of {} must be an integer", encoding.name);
  const __int128 milliseconds =
      __int128{divide_rounding_down(value.get_int(), encoding.divisor)} * encoding.multiplier;
  if (encoding.type == ValueType::kDateTime) return make_checked_datetime(milliseconds);
  if (encoding.type == ValueType::kLocalTime && (milliseconds < 0 || milliseconds >= kMillisPerDay))
    throw_error(kInvalid, "a value of {} must be a time of day", encoding.name);
  return make_local_temporal(encoding.type, milliseconds);
}

Value convert_decimal(std::string_view bytes, std::optional<std::int64_t> scale) {
  // A fixed size may extend the sign.
  while (bytes.size() > sizeof(__int128) && bytes[0] == ((bytes[1] & 0x80) != 0 ? '\xff' : '\0'))
    bytes.remove_prefix(1);
  if (!scale || !std::in_range<std::int32_t>(*scale) || bytes.empty() ||
      bytes.size() > sizeof(__int128))
    throw_error(kInvalid, "a decimal must have a scale, and 1 to 16 bytes");
  unsigned __int128 bits = (bytes[0] & 0x80) != 0 ? ~static_cast<unsigned __int128>(0) : 0;
  for (const char byte : bytes) bits = bits << 8 | static_cast<unsigned char>(byte);
  const auto unscaled = static_cast<__int128>(bits);
  if (*scale == 0) {
    const auto integer = static_cast<std::int64_t>(unscaled);
    if (integer != unscaled) throw_error(kInvalid, "a decimal of scale 0 exceeds 64 bits");
    return Value::make_int(integer);
  }
  double number = 0;
  if (!absl::SimpleAtod(fmt::format("{}e{}", unscaled, -*scale), &number) || std::isinf(number))
    throw_error(kInvalid, "a decimal of scale {} exceeds the range of a float", *scale);
  return Value::make_float(number);
}

Value convert_single_precision(float number) {
  double converted = 0;
  return Value::make_float(absl::SimpleAtod(fmt::format("{}", number), &converted) ? converted
                                                                                   : number);
}

Value convert_bytes(std::string_view bytes) {
  return Value::make_string(absl::Base64Escape({bytes.data(), bytes.size()}));
}

Value convert_text(std::string_view text) {
  if (!simdjson::validate_utf8(text)) throw_error(kInvalid, "a string is not UTF-8");
  return Value::make_string(text);
}

bool is_unchanged_value_placeholder(const Value& value) {
  if (value.is_list() && value.get_elements().size() == 1 && value.get_elements()[0].is_string())
    return is_unchanged_value_placeholder(value.get_elements()[0]);
  // The second is the first in base64, for a column of bytes.
  return value.is_string() && (value.get_string() == "__debezium_unavailable_value" ||
                               value.get_string() == "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==");
}

}  // namespace epochgraph
