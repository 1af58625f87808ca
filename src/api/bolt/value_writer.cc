#include "api/bolt/value_writer.h"

#include <xxhash.h>

#include "api/bolt/temporal_structures.h"
#include "cypher/functions/functions.h"
#include "cypher/value/value_json.h"

namespace epochgraph::bolt {
namespace {

struct ValueWriter {
  PackStreamWriter& writer;
  const Schema& schema;
  ValueFormat format;

  // The numeric id that Bolt 5 deprecates. It has 53 bits, so that JavaScript keeps it exact.
  void write_legacy_id(const std::string& element_id) {
    writer.write_integer(
        static_cast<std::int64_t>(XXH3_64bits(element_id.data(), element_id.size()) >> 11));
  }

  void write_properties(const Value& id, const std::vector<Value>& properties,
                        const std::vector<PropertyDefinition>& definitions) {
    auto named_values = list_properties(properties, definitions);
    if (!id.is_null()) named_values.emplace_back("id", &id);
    writer.begin_map(named_values.size());
    for (const auto& [name, value] : named_values) {
      writer.write_string(name);
      write_value(*value);
    }
  }

  void write_node(const Value& node) {
    const NodeData* data = node.find_node_data();
    GRAPH_CHECK(data != nullptr, "a result contains a node that is not loaded");
    const LabelDefinition& label = schema.get_label(data->key.label);
    const std::string element_id = format_element_id(node);
    writer.begin_structure(Tag::kNode, format.has_element_ids ? 4 : 3);
    write_legacy_id(element_id);
    writer.begin_list(1).write_string(label.name);
    write_properties(data->id, data->properties, label.properties);
    if (format.has_element_ids) writer.write_string(element_id);
  }

  // An edge inside a path is written without its endpoints.
  void write_edge(const Value& value, bool has_endpoints) {
    const EdgeData& edge = value.get_edge();
    const EdgeTypeDefinition& type = schema.get_edge_type(edge.type);
    std::vector<std::string> element_ids = {format_element_id(value)};
    if (has_endpoints) {
      element_ids.insert(element_ids.end(),
                         {format_element_id(edge.from), format_element_id(edge.to)});
    }
    writer.begin_structure(has_endpoints ? Tag::kRelationship : Tag::kUnboundRelationship,
                           2 + element_ids.size() * (format.has_element_ids ? 2 : 1));
    for (const std::string& element_id : element_ids) write_legacy_id(element_id);
    writer.write_string(type.name);
    write_properties(edge.id, edge.properties, type.properties);
    if (!format.has_element_ids) return;
    for (const std::string& element_id : element_ids) writer.write_string(element_id);
  }

  void write_path(std::span<const Value> elements) {
    const std::size_t edge_count = elements.size() / 2;
    writer.begin_structure(Tag::kPath, 3).begin_list(edge_count + 1);
    for (std::size_t index = 0; index < elements.size(); index += 2) write_node(elements[index]);
    writer.begin_list(edge_count);
    for (std::size_t index = 1; index < elements.size(); index += 2)
      write_edge(elements[index], false);
    // Per step: the edge's number, negative against its direction, and the next node's index.
    writer.begin_list(2 * edge_count);
    for (std::size_t index = 1; index < elements.size(); index += 2) {
      const auto step = static_cast<std::int64_t>(index / 2 + 1);
      const bool is_forward =
          elements[index].get_edge().from.get_node_key() == elements[index - 1].get_node_key();
      writer.write_integer(is_forward ? step : -step).write_integer(step);
    }
  }

  void write_value(const Value& value) {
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
      case ValueType::kLocalDateTime:
      case ValueType::kDate:
      case ValueType::kTime:
      case ValueType::kLocalTime:
      case ValueType::kDuration:
        write_temporal_structure(writer, value, format.has_utc_datetimes);
        break;
      case ValueType::kNode:
        write_node(value);
        break;
      case ValueType::kEdge:
        write_edge(value, true);
        break;
      case ValueType::kPath:
        write_path(value.get_elements());
        break;
      case ValueType::kList:
        writer.begin_list(value.get_elements().size());
        for (const Value& element : value.get_elements()) write_value(element);
        break;
      case ValueType::kMap:
        writer.begin_map(value.get_entries().size());
        for (const MapEntry& entry : value.get_entries()) {
          writer.write_string(entry.key);
          write_value(entry.value);
        }
        break;
    }
  }
};

}  // namespace

void write_value(PackStreamWriter& writer, const Value& value, const Schema& schema,
                 ValueFormat format) {
  ValueWriter{writer, schema, format}.write_value(value);
}

}  // namespace epochgraph::bolt
