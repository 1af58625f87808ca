#include "kafka/formats/logical_types.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "cypher/value/datetime.h"
#include "cypher/value/decimal.h"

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
constexpr std::int64_t kNanosPerMilli = 1'000'000;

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
  if (encoding.type == ValueType::kLocalTime && (milliseconds < 0 || milliseconds >= kMillisPerDay))
    throw_error(kInvalid, "a value of {} must be a time of day", encoding.name);
  return add_extra_nanoseconds(
      encoding.type == ValueType::kDateTime ? make_checked_datetime(milliseconds)
                                            : make_local_temporal(encoding.type, milliseconds),
      value.get_int() % encoding.divisor * (kNanosPerMilli / encoding.divisor));
}

Value add_extra_nanoseconds(const Value& temporal, std::int64_t nanoseconds) {
  const std::int64_t extra =
      nanoseconds - divide_rounding_down(nanoseconds, kNanosPerMilli) * kNanosPerMilli;
  if (extra == 0 || !has_exact_precision()) return temporal;
  return Value::make_precise_temporal(temporal, static_cast<std::uint32_t>(extra));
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
  if (*scale == 0 && unscaled == static_cast<std::int64_t>(unscaled))
    return Value::make_int(static_cast<std::int64_t>(unscaled));
  std::optional<Value> value = make_decimal({unscaled, static_cast<std::int32_t>(*scale)});
  if (!value) throw_error(kInvalid, "a decimal of scale {} exceeds the range of a float", *scale);
  return *std::move(value);
}

Value convert_base64_decimal(std::string_view base64, std::optional<std::int64_t> scale) {
  std::string bytes;
  if (!absl::Base64Unescape(std::string(base64), &bytes))
    throw_error(kInvalid, "a decimal must have a scale, and 1 to 16 bytes in base64");
  return convert_decimal(bytes, scale);
}

Value convert_json_decimal(double number) {
  // A float identifies every decimal of up to 15 digits. The text is d.dddddddddddddde+xx.
  constexpr int kFractionDigitCount = 14;
  constexpr double kMaxMagnitude = 1e15;
  std::string text = fmt::format("{:.{}e}", number, kFractionDigitCount);
  double parsed = 0;
  if (std::abs(number) >= kMaxMagnitude || !absl::SimpleAtod(text, &parsed) || parsed != number)
    return make_rounded_decimal(number);
  std::erase(text, '.');
  const int exponent = std::stoi(text.substr(text.find('e') + 1));
  return make_decimal({std::stoll(text), kFractionDigitCount - exponent})
      .value_or(make_rounded_decimal(number));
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

}  // namespace epochgraph
