#include "model/schema_json.h"

#include <algorithm>

#include "base/json_writer.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidSchema;

// Checks that `name` may be appended to `definitions`.
template <typename Definition>
void check_new_name(const std::vector<Definition>& definitions, std::string_view name,
                    std::string_view kind, std::size_t max_count) {
  if (name.empty() || name.size() > kMaxNameBytes) {
    throw_error(kInvalid, "{} name {} must have 1 to {} bytes", kind, quote_text(name),
                kMaxNameBytes);
  }
  if (std::ranges::count(definitions, name, &Definition::name) > 0) {
    throw_error(kInvalid, "{} {} is declared twice", kind, quote_text(name));
  }
  if (definitions.size() == max_count) {
    throw_error(kInvalid, "{} {} exceeds the limit of {}", kind, quote_text(name), max_count);
  }
}

ScalarType parse_id_type(std::string_view name, std::string_view owner) {
  if (name == "int") return ScalarType::kInt;
  if (name == "string") return ScalarType::kString;
  throw_error(kInvalid, R"("id" of {} must be "int" or "string", not {})", owner, quote_text(name));
}

std::vector<PropertyDefinition> parse_properties(simdjson::dom::object object,
                                                 std::string_view owner) {
  std::vector<PropertyDefinition> properties;
  for (const auto [name, value] : object) {
    check_new_name(properties, name, "property", kMaxPropertyCount);
    if (name == "id" || name == "from" || name == "to") {
      throw_error(kInvalid, "{} declares the reserved property name \"{}\"", owner, name);
    }
    PropertyDefinition property{.name = std::string(name)};
    for (const ScalarType type : {ScalarType::kInt, ScalarType::kFloat, ScalarType::kBool,
                                  ScalarType::kString, ScalarType::kTimestamp}) {
      if (value.is_string() && value.get_string().value_unsafe() == get_type_name(type)) {
        property.type = type;
      }
    }
    if (property.type == ScalarType::kNull) {
      throw_error(kInvalid,
                  "the type of property {} of {} must be int, float, bool, string or timestamp",
                  quote_text(name), owner);
    }
    properties.push_back(std::move(property));
  }
  return properties;
}

PropertyId resolve_property(const std::vector<PropertyDefinition>& properties, element name,
                            std::string_view user) {
  if (!name.is_string()) throw_error(kInvalid, "{} must name properties as strings", user);
  const std::string_view text = name.get_string().value_unsafe();
  const std::optional<PropertyId> property = find_property(properties, text);
  if (!property) {
    throw_error(kInvalid, "{} names the undeclared property {}{}", user, quote_text(text),
                text == "id" ? "; the id is the key, not a property" : "");
  }
  return *property;
}

LabelDefinition parse_label(std::string_view name, element json) {
  enum Field { kId, kProps, kIndex };
  static constexpr JsonFields<3>::Names kNames = {"id", "props", "index"};
  const std::string owner = "label " + quote_text(name);
  const JsonFields<3> fields(json, kNames, owner, kInvalid);

  LabelDefinition label{std::string(name), parse_id_type(fields.get_string(kId), owner), {}};
  if (fields.has_field(kProps))
    label.properties = parse_properties(fields.get_object(kProps), owner);
  if (fields.has_field(kIndex)) {
    for (const element entry : fields.get_array(kIndex)) {
      const PropertyId property =
          resolve_property(label.properties, entry, "the index of " + owner);
      label.properties[property.value].is_indexed = true;
    }
  }
  return label;
}

EndpointPair parse_endpoint_pair(element json, const Schema& schema, std::string_view owner) {
  std::string_view from;
  std::string_view to;
  if (!json.is_array() || json.get_array().value_unsafe().size() != 2 ||
      json.at(0).get(from) != simdjson::SUCCESS || json.at(1).get(to) != simdjson::SUCCESS) {
    throw_error(kInvalid, "each endpoint pair of {} must be an array of two labels", owner);
  }
  const auto resolve_label = [&](std::string_view name) {
    const std::optional<LabelId> label = schema.find_label(name);
    if (!label) throw_error(kInvalid, "{} names the undeclared label {}", owner, quote_text(name));
    return *label;
  };
  return {resolve_label(from), resolve_label(to)};
}

TtlDefinition parse_ttl(element json, const EdgeTypeDefinition& type, const std::string& owner) {
  enum Field { kProperty, kDuration };
  static constexpr JsonFields<2>::Names kNames = {"property", "duration"};
  const std::string description = "the ttl of " + owner;
  const JsonFields<2> fields(json, kNames, description, kInvalid);

  const PropertyId property =
      resolve_property(type.properties, fields.get_field(kProperty), description);
  if (type.properties[property.value].type != ScalarType::kTimestamp) {
    throw_error(kInvalid, "{} must name a timestamp property", description);
  }
  const Result<std::int64_t> duration_ms = parse_duration_ms(fields.get_string(kDuration));
  if (!duration_ms) throw_error(kInvalid, "{}: {}", description, duration_ms.get_error().message);
  return {property, *duration_ms, std::string(fields.get_string(kDuration))};
}

EdgeTypeDefinition parse_edge_type(std::string_view name, element json, const Schema& schema) {
  enum Field { kEndpoints, kId, kProps, kTtl };
  static constexpr JsonFields<4>::Names kNames = {"endpoints", "id", "props", "ttl"};
  const std::string owner = "edge type " + quote_text(name);
  const JsonFields<4> fields(json, kNames, owner, kInvalid);

  EdgeTypeDefinition type{.name = std::string(name)};
  const simdjson::dom::array endpoints = fields.get_array(kEndpoints);
  if (endpoints.size() == 0 || endpoints.size() > kMaxEndpointPairCount) {
    throw_error(kInvalid, "{} must have 1 to {} endpoint pairs", owner, kMaxEndpointPairCount);
  }
  for (const element entry : endpoints) {
    const EndpointPair pair = parse_endpoint_pair(entry, schema, owner);
    if (std::ranges::count(type.endpoints, pair) == 0) type.endpoints.push_back(pair);
  }
  if (fields.has_field(kId)) type.id_type = parse_id_type(fields.get_string(kId), owner);
  if (fields.has_field(kProps))
    type.properties = parse_properties(fields.get_object(kProps), owner);
  if (fields.has_field(kTtl)) type.ttl = parse_ttl(fields.get_field(kTtl), type, owner);
  return type;
}

void write_element_fields(JsonWriter& writer, ScalarType id_type,
                          const std::vector<PropertyDefinition>& properties) {
  if (id_type != ScalarType::kNull) writer.write_key("id").write_string(get_type_name(id_type));
  if (properties.empty()) return;
  writer.write_key("props").begin_object();
  for (const PropertyDefinition& property : properties) {
    writer.write_key(property.name).write_string(get_type_name(property.type));
  }
  writer.end_object();
  if (std::ranges::none_of(properties, &PropertyDefinition::is_indexed)) return;
  writer.write_key("index").begin_array();
  for (const PropertyDefinition& property : properties) {
    if (property.is_indexed) writer.write_string(property.name);
  }
  writer.end_array();
}

}  // namespace

Result<Schema> parse_schema_json(std::string_view json) {
  return catch_error([&] {
    if (json.size() > kMaxSchemaBytes) {
      throw_error(ErrorCode::kRequestTooLarge, "the schema has {} bytes; the limit is {}",
                  json.size(), kMaxSchemaBytes);
    }
    simdjson::dom::parser parser;
    const element document = parse_json(parser, json, kInvalid);
    enum Field { kNodes, kEdges };
    static constexpr JsonFields<2>::Names kNames = {"nodes", "edges"};
    const JsonFields<2> fields(document, kNames, "the schema", kInvalid);

    Schema schema;
    if (fields.has_field(kNodes)) {
      for (const auto [name, value] : fields.get_object(kNodes)) {
        check_new_name(schema.labels, name, "label", kMaxLabelCount);
        schema.labels.push_back(parse_label(name, value));
      }
    }
    if (fields.has_field(kEdges)) {
      for (const auto [name, value] : fields.get_object(kEdges)) {
        check_new_name(schema.edge_types, name, "edge type", kMaxEdgeTypeCount);
        schema.edge_types.push_back(parse_edge_type(name, value, schema));
      }
    }
    return schema;
  });
}

std::string format_schema_json(const Schema& schema) {
  std::string json;
  JsonWriter writer(json);
  writer.begin_object().write_key("nodes").begin_object();
  for (const LabelDefinition& label : schema.labels) {
    writer.write_key(label.name).begin_object();
    write_element_fields(writer, label.id_type, label.properties);
    writer.end_object();
  }
  writer.end_object().write_key("edges").begin_object();
  for (const EdgeTypeDefinition& type : schema.edge_types) {
    writer.write_key(type.name).begin_object().write_key("endpoints").begin_array();
    for (const EndpointPair& pair : type.endpoints) {
      writer.begin_array().write_string(schema.get_label(pair.from).name);
      writer.write_string(schema.get_label(pair.to).name).end_array();
    }
    writer.end_array();
    write_element_fields(writer, type.id_type, type.properties);
    if (type.ttl) {
      writer.write_key("ttl").begin_object();
      writer.write_key("property").write_string(type.properties[type.ttl->property.value].name);
      writer.write_key("duration").write_string(type.ttl->duration_text).end_object();
    }
    writer.end_object();
  }
  writer.end_object().end_object();
  return json;
}

}  // namespace epochgraph
