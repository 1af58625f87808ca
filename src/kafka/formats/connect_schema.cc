#include "kafka/formats/connect_schema.h"

#include <absl/strings/numbers.h>

#include <map>
#include <memory>

#include "kafka/formats/logical_types.h"

namespace epochgraph {
namespace {

using JsonResult = simdjson::simdjson_result<simdjson::dom::element>;

std::string_view get_text(JsonResult json) {
  std::string_view text;
  return json.get(text) == simdjson::SUCCESS ? text : "";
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
    if (const TemporalEncoding* encoding = find_temporal_encoding(name_))
      return convert_temporal(*encoding, value);
    // With decimal.format=NUMERIC, a decimal is a JSON number.
    if (name_ == kConnectDecimalName && value.is_float())
      return convert_json_decimal(value.get_float());
    if (name_ == kConnectDecimalName && !value.is_int())
      return convert_base64_decimal(get_text(json), scale_);
    if (name_ == kVariableScaleDecimalName) {
      const auto scale = json["scale"].get_int64();
      return convert_base64_decimal(
          get_text(json["value"]),
          scale.error() == simdjson::SUCCESS ? std::optional(scale.value_unsafe()) : std::nullopt);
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
