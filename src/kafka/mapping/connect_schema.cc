#include "kafka/mapping/connect_schema.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <memory>

#include "cypher/value/datetime.h"

namespace epochgraph {
namespace {

using JsonResult = simdjson::simdjson_result<simdjson::dom::element>;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;

struct TemporalEncoding {
  std::string_view name;
  ValueType type;
  // Milliseconds are the integer times `multiplier`, divided by `divisor`.
  std::int64_t multiplier = 1;
  std::int64_t divisor = 1;
};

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
});

std::string_view get_text(JsonResult json) {
  std::string_view text;
  return json.get(text) == simdjson::SUCCESS ? text : "";
}

Value convert_temporal(const TemporalEncoding& encoding, const Value& value) {
  if (!value.is_int()) throw_error(kInvalid, "a value of {} must be an integer", encoding.name);
  const __int128 milliseconds =
      __int128{divide_rounding_down(value.get_int(), encoding.divisor)} * encoding.multiplier;
  if (encoding.type == ValueType::kDateTime) return make_checked_datetime(milliseconds);
  if (milliseconds < 0 || milliseconds >= kMillisPerDay)
    throw_error(kInvalid, "a value of {} must be a time of day", encoding.name);
  return make_local_temporal(encoding.type, milliseconds);
}

// `base64` encodes the unscaled integer in big-endian two's complement.
Value convert_decimal(std::string_view base64, std::optional<std::int64_t> scale) {
  std::string bytes;
  if (!scale || *scale != static_cast<std::int32_t>(*scale) ||
      !absl::Base64Unescape(std::string(base64), &bytes) || bytes.empty() ||
      bytes.size() > sizeof(__int128)) {
    throw_error(kInvalid, "a decimal must have a scale, and 1 to 16 bytes in base64");
  }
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

// One schema of the document. It is indexed when a value first needs it, so that neither an unread
// field nor each further element of a list costs a pass over its schema.
class LogicalType {
 public:
  LogicalType() = default;
  explicit LogicalType(JsonResult schema) : schema_(schema) {}

  void add_field(std::string_view name, JsonResult schema) {
    fields_[name] = std::make_unique<LogicalType>(schema);
  }

  // `value` has some fields of `json`.
  Value convert_value(JsonResult json, const Value& value) {
    if (value.is_null()) return value;
    if (schema_.is_object()) index_schema(std::exchange(schema_, {}));
    const auto encoding = std::ranges::find(kTemporalEncodings, name_, &TemporalEncoding::name);
    if (encoding != kTemporalEncodings.end()) return convert_temporal(*encoding, value);
    // With decimal.format=NUMERIC, a decimal is a JSON number.
    if (name_ == "org.apache.kafka.connect.data.Decimal" && !value.is_number())
      return convert_decimal(get_text(json), scale_);
    if (name_ == "io.debezium.data.VariableScaleDecimal") {
      const auto scale = json["scale"].get_int64();
      return convert_decimal(get_text(json["value"]), scale.error() == simdjson::SUCCESS
                                                          ? std::optional(scale.value_unsafe())
                                                          : std::nullopt);
    }
    if (value.is_map()) return convert_fields(json.get_object().value(), value);
    if (!value.is_list() || !member_type_) return value;
    std::vector<Value> elements;
    for (simdjson::dom::element element : json.get_array()) {
      elements.push_back(member_type_->convert_value(simdjson::dom::element(element),
                                                     value.get_elements()[elements.size()]));
    }
    return Value::make_list(std::move(elements));
  }

 private:
  void index_schema(JsonResult schema) {
    name_ = get_text(schema["name"]);
    std::int64_t scale = 0;
    if (absl::SimpleAtoi(std::string(get_text(schema["parameters"]["scale"])), &scale))
      scale_ = scale;
    if (simdjson::dom::array fields; schema["fields"].get(fields) == simdjson::SUCCESS) {
      for (simdjson::dom::element field : fields)
        add_field(get_text(field["field"]), simdjson::dom::element(field));
    }
    for (const char* key : {"items", "values"}) {
      if (schema[key].is_object()) member_type_ = std::make_unique<LogicalType>(schema[key]);
    }
  }

  Value convert_fields(simdjson::dom::object object, const Value& map) {
    // Of repeated names, the last counts.
    std::map<std::string_view, simdjson::dom::element> json_fields;
    for (const auto [name, field] : object) {
      if (map.find_entry(name) != nullptr) json_fields[name] = field;
    }
    std::vector<MapEntry> entries(map.get_entries().begin(), map.get_entries().end());
    for (auto& [name, value] : entries) {
      const auto field = fields_.find(name);
      if (LogicalType* type = field == fields_.end() ? member_type_.get() : field->second.get())
        value = type->convert_value(simdjson::dom::element(json_fields.at(name)), value);
    }
    return Value::make_map(std::move(entries));
  }

  JsonResult schema_;  // Until it is indexed.
  std::string_view name_;
  std::optional<std::int64_t> scale_;
  std::map<std::string_view, std::unique_ptr<LogicalType>> fields_;  // Of a struct.
  std::unique_ptr<LogicalType> member_type_;                         // Of an array or a map.
};

}  // namespace

Value apply_connect_schema(simdjson::dom::element document, const Value& value) {
  simdjson::dom::object envelope;
  if (document.get(envelope) != simdjson::SUCCESS || envelope.size() != 2 ||
      !envelope["schema"].is_object()) {
    return value;
  }
  LogicalType type;
  type.add_field("payload", envelope["schema"]);
  return type.convert_value(simdjson::dom::element(document), value);
}

}  // namespace epochgraph
