#include "cypher/value/value_json.h"

#include <simdjson.h>

#include "base/query_isolation.h"
#include "cypher/value/datetime.h"
#include "cypher/value/duration.h"

namespace epochgraph {
namespace {

void write_node_identity(JsonWriter& writer, const Value& node, const Schema& schema) {
  GRAPH_CHECK(node.find_node_data() != nullptr, "a result contains a node that is not loaded");
  const NodeData& data = get_node_data(node);
  writer.write_key("label").write_string(schema.get_label(data.key.label).name);
  write_value_json(writer.write_key("id"), data.id, schema);
}

void write_properties(JsonWriter& writer, const std::vector<Value>& properties,
                      const std::vector<PropertyDefinition>& definitions, const Schema& schema) {
  writer.write_key("props").begin_object();
  for (const auto& [name, value] : list_properties(properties, definitions)) {
    write_value_json(writer.write_key(name), *value, schema);
  }
  writer.end_object();
}

void write_node(JsonWriter& writer, const Value& node, const Schema& schema) {
  write_node_identity(writer.begin_object(), node, schema);
  const NodeData& data = get_node_data(node);
  write_properties(writer, data.properties, schema.get_label(data.key.label).properties, schema);
  writer.end_object();
}

void write_edge(JsonWriter& writer, const EdgeData& edge, const Schema& schema) {
  const EdgeTypeDefinition& type = schema.get_edge_type(edge.type);
  writer.begin_object().write_key("type").write_string(type.name);
  write_node_identity(writer.write_key("from").begin_object(), edge.from, schema);
  write_node_identity(writer.end_object().write_key("to").begin_object(), edge.to, schema);
  write_value_json(writer.end_object().write_key("id"), edge.id, schema);
  write_properties(writer, edge.properties, type.properties, schema);
  writer.end_object();
}

Value convert_element(const simdjson::dom::element& json, std::size_t depth) {
  using Type = simdjson::dom::element_type;
  if (depth > kMaxValueDepth) {
    throw_error(ErrorCode::kLimitExceeded,
                "a parameter is nested deeper than the limit of {} levels", kMaxValueDepth);
  }
  std::size_t byte_size = 0;
  const auto convert_child = [&](const simdjson::dom::element& child_json) {
    Value child = convert_element(child_json, depth + 1);
    check_value_size(byte_size += child.get_byte_size());
    return child;
  };
  switch (json.type()) {
    case Type::ARRAY: {
      const simdjson::dom::array array = json.get_array().value_unsafe();
      constexpr std::size_t kSaturatedSize = 0xFFFFFF;  // Of array.size().
      constexpr std::size_t kMinCheckedElementCount = 1 << 20;
      std::size_t element_count = array.size();
      if (element_count == kSaturatedSize) {
        element_count = 0;
        for (auto element = array.begin(); element != array.end(); ++element) ++element_count;
      }
      check_value_size(element_count * sizeof(Value));
      if (element_count >= kMinCheckedElementCount) {
        require_spare_memory(element_count * sizeof(Value));
      }
      std::vector<Value> elements;
      elements.reserve(element_count);
      for (const simdjson::dom::element element : array) elements.push_back(convert_child(element));
      return Value::make_list(std::move(elements));
    }
    case Type::OBJECT: {
      const simdjson::dom::object object = json.get_object().value_unsafe();
      std::vector<MapEntry> entries;
      entries.reserve(object.size());
      for (const simdjson::dom::key_value_pair field : object) {
        entries.push_back({std::string(field.key), convert_child(field.value)});
      }
      return Value::make_map(std::move(entries));
    }
    case Type::INT64:
      return Value::make_int(json.get_int64().value_unsafe());
    case Type::UINT64:
      throw_error(ErrorCode::kInvalidRequest,
                  "the parameter value {} exceeds a 64-bit signed int; send it as text, or with a "
                  "decimal point if it is a float",
                  json.get_uint64().value_unsafe());
    case Type::DOUBLE:
      return Value::make_float(json.get_double().value_unsafe());
    case Type::STRING:
      return Value::make_string(json.get_string().value_unsafe());
    case Type::BOOL:
      return Value::make_bool(json.get_bool().value_unsafe());
    default:
      return {};
  }
}

}  // namespace

std::vector<std::pair<std::string_view, const Value*>> list_properties(
    const std::vector<Value>& properties, const std::vector<PropertyDefinition>& definitions) {
  std::vector<std::pair<std::string_view, const Value*>> named_values;
  for (std::size_t index = 0; index < std::min(properties.size(), definitions.size()); ++index) {
    if (properties[index].is_null()) continue;
    named_values.emplace_back(definitions[index].name, &properties[index]);
  }
  return named_values;
}

void write_value_json(JsonWriter& writer, const Value& value, const Schema& schema) {
  switch (value.get_type()) {
    case ValueType::kNull:
      writer.write_null();
      break;
    case ValueType::kBool:
      writer.write_bool(value.get_bool());
      break;
    case ValueType::kInt:
      writer.write_integer(value.get_int());
      break;
    case ValueType::kFloat:
      writer.write_float(value.get_float());
      break;
    case ValueType::kString:
      writer.write_string(value.get_string());
      break;
    case ValueType::kDateTime:
      writer.write_string(format_timestamp(value.get_datetime()));
      break;
    case ValueType::kLocalDateTime:
    case ValueType::kDate:
    case ValueType::kTime:
    case ValueType::kLocalTime:
      writer.write_string(format_temporal(value));
      break;
    case ValueType::kDuration:
      writer.write_string(format_duration_value(value.get_duration()));
      break;
    case ValueType::kNode:
      write_node(writer, value, schema);
      break;
    case ValueType::kEdge:
      write_edge(writer, value.get_edge(), schema);
      break;
    case ValueType::kList:
    case ValueType::kPath:
      writer.begin_array();
      for (const Value& element : value.get_elements()) write_value_json(writer, element, schema);
      writer.end_array();
      break;
    case ValueType::kMap:
      writer.begin_object();
      for (const MapEntry& entry : value.get_entries()) {
        write_value_json(writer.write_key(entry.key), entry.value, schema);
      }
      writer.end_object();
      break;
  }
}

Result<Value> convert_json_to_value(const simdjson::dom::element& json) {
  return catch_error([&] { return convert_element(json, 0); });
}

}  // namespace epochgraph
