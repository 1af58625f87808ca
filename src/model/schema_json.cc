#include "model/schema_json.h"

#include <algorithm>
#include <utility>

#include "base/json_writer.h"
#include "model/json_fields.h"
#include "model/property_json.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidSchema;

ScalarType parse_id_type(std::string_view name, std::string_view owner) {
  if (name == "int") return ScalarType::kInt;
  if (name == "string") return ScalarType::kString;
  throw_error(kInvalid, R"("id" of {} must be "int" or "string", not {})", owner, quote_text(name));
}

// "props", "merge" and "hidden_props" are the fields from `first_index` on.
template <std::size_t FieldCount>
PropertyFields select_property_fields(const JsonFields<FieldCount>& fields,
                                      std::size_t first_index) {
  PropertyFields selected;
  if (fields.has_field(first_index)) selected.types = fields.get_object(first_index);
  if (fields.has_field(first_index + 1)) selected.rules = fields.get_object(first_index + 1);
  if (fields.has_field(first_index + 2)) selected.hidden = fields.get_array(first_index + 2);
  return selected;
}

LabelDefinition parse_label(std::string_view name, element json) {
  enum Field { kId, kIndex, kProps };
  static constexpr JsonFields<5>::Names kNames = {"id", "index", "props", "merge", "hidden_props"};
  const std::string owner = "label " + quote_text(name);
  const JsonFields<5> fields(json, kNames, owner, kInvalid);

  LabelDefinition label{std::string(name), parse_id_type(fields.get_string(kId), owner), {}};
  label.properties = parse_property_fields(select_property_fields(fields, kProps), owner);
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
  enum Field { kEndpoints, kId, kTtl, kProps };
  static constexpr JsonFields<6>::Names kNames = {"endpoints", "id",    "ttl",
                                                  "props",     "merge", "hidden_props"};
  const std::string owner = "edge type " + quote_text(name);
  const JsonFields<6> fields(json, kNames, owner, kInvalid);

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
  type.properties = parse_property_fields(select_property_fields(fields, kProps), owner);
  if (fields.has_field(kTtl)) type.ttl = parse_ttl(fields.get_field(kTtl), type, owner);
  return type;
}

void insert_dropped_types(simdjson::dom::array entries, std::vector<EdgeTypeDefinition>& types) {
  enum Field { kIndex, kFormerName, kId, kHiddenProps };
  static constexpr JsonFields<4>::Names kNames = {"index", "former_name", "id", "hidden_props"};
  const std::string owner = "an entry of \"dropped_edges\"";
  for (const element entry : entries) {
    const JsonFields<4> fields(entry, kNames, owner, kInvalid);
    const auto index = fields.get_typed_field<std::int64_t>(kIndex, "an integer");
    if (index < 0 || index > std::ssize(types) || types.size() == kMaxEdgeTypeCount) {
      throw_error(kInvalid, "\"dropped_edges\" must list unused edge type indexes below {}",
                  kMaxEdgeTypeCount);
    }
    EdgeTypeDefinition& type = *types.insert(types.begin() + index, {.is_dropped = true});
    if (fields.has_field(kFormerName))
      type.former_name = parse_former_name(fields.get_field(kFormerName));
    if (fields.has_field(kId)) type.id_type = parse_id_type(fields.get_string(kId), owner);
    if (fields.has_field(kHiddenProps))
      type.properties = parse_property_fields({.hidden = fields.get_array(kHiddenProps)}, owner);
  }
}

void write_id_and_properties(JsonWriter& writer, const EdgeTypeDefinition& type,
                             bool includes_layout) {
  if (type.id_type != ScalarType::kNull)
    writer.write_key("id").write_string(get_type_name(type.id_type));
  write_property_fields(writer, type.properties, includes_layout);
}

void write_dropped_types(JsonWriter& writer, const std::vector<EdgeTypeDefinition>& types) {
  if (std::ranges::none_of(types, &EdgeTypeDefinition::is_dropped)) return;
  writer.write_key("dropped_edges").begin_array();
  for (EdgeTypeId id; id.value < types.size(); ++id) {
    if (!types[id.value].is_dropped) continue;
    writer.begin_object().write_key("index").write_integer(id.value);
    write_former_name(writer, types[id.value].former_name);
    write_id_and_properties(writer, types[id.value], true);
    writer.end_object();
  }
  writer.end_array();
}

void write_edge_type(JsonWriter& writer, const EdgeTypeDefinition& type, const Schema& schema,
                     bool includes_layout) {
  writer.write_key(type.name).begin_object().write_key("endpoints").begin_array();
  for (const EndpointPair& pair : type.endpoints) {
    writer.begin_array().write_string(schema.get_label(pair.from).name);
    writer.write_string(schema.get_label(pair.to).name).end_array();
  }
  writer.end_array();
  write_id_and_properties(writer, type, includes_layout);
  if (type.ttl) {
    writer.write_key("ttl").begin_object();
    writer.write_key("property").write_string(type.properties[type.ttl->property.value].name);
    writer.write_key("duration").write_string(type.ttl->duration_text).end_object();
  }
  writer.end_object();
}

std::string format_schema(const Schema& schema, bool includes_layout) {
  std::string json;
  JsonWriter writer(json);
  writer.begin_object().write_key("nodes").begin_object();
  for (const LabelDefinition& label : schema.labels) {
    writer.write_key(label.name).begin_object();
    writer.write_key("id").write_string(get_type_name(label.id_type));
    write_property_fields(writer, label.properties, includes_layout);
    writer.end_object();
  }
  writer.end_object().write_key("edges").begin_object();
  for (const EdgeTypeDefinition& type : schema.edge_types) {
    if (!type.is_dropped) write_edge_type(writer, type, schema, includes_layout);
  }
  writer.end_object();
  if (includes_layout) write_dropped_types(writer, schema.edge_types);
  if (includes_layout && schema.destructive_change_count > 0)
    writer.write_key("destructive_change_count").write_unsigned(schema.destructive_change_count);
  writer.end_object();
  return json;
}

}  // namespace

Result<Schema> parse_schema_json(std::string_view json, std::size_t max_bytes) {
  return catch_error([&] {
    if (json.size() > max_bytes) {
      throw_error(ErrorCode::kRequestTooLarge, "the schema has {} bytes; the limit is {}",
                  json.size(), max_bytes);
    }
    simdjson::dom::parser parser;
    const element document = parse_json(parser, json, kInvalid);
    enum Field { kNodes, kEdges, kDroppedEdges, kChangeCount };
    static constexpr JsonFields<4>::Names kNames = {"nodes", "edges", "dropped_edges",
                                                    "destructive_change_count"};
    const JsonFields<4> fields(document, kNames, "the schema", kInvalid);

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
    if (fields.has_field(kDroppedEdges))
      insert_dropped_types(fields.get_array(kDroppedEdges), schema.edge_types);
    if (fields.has_field(kChangeCount)) {
      const auto count = fields.get_typed_field<std::int64_t>(kChangeCount, "an integer");
      if (!std::in_range<std::uint32_t>(count))
        throw_error(kInvalid, "\"destructive_change_count\" must be from 0 to 2^32 - 1");
      schema.destructive_change_count = static_cast<std::uint32_t>(count);
    }
    return schema;
  });
}

std::string format_schema_json(const Schema& schema) { return format_schema(schema, true); }

std::string format_declared_schema_json(const Schema& schema) {
  return format_schema(schema, false);
}

Status check_schema_size(const Schema& current, const Schema& changed) {
  const std::size_t byte_count = format_schema_json(changed).size();
  if (byte_count <= kMaxSchemaBytes || byte_count <= format_schema_json(current).size()) return {};
  return make_error(kInvalid,
                    "with its default fields and its dropped and hidden definitions, the schema "
                    "would exceed {} bytes",
                    kMaxSchemaBytes);
}

}  // namespace epochgraph
