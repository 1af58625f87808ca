#include "model/record_validation.h"

#include <algorithm>

#include "base/time.h"

namespace epochgraph {
namespace {

bool is_valid_node(const NodeReference& node, const Schema& schema) {
  return node.label.value < schema.labels.size() &&
         node.id.type == schema.get_label(node.label).id_type;
}

bool has_valid_properties(const Record& record,
                          const std::vector<PropertyDefinition>& definitions) {
  std::size_t min_index = 0;
  for (const auto& [property, value] : record.properties) {
    if (property.value < min_index || property.value >= definitions.size()) return false;
    if (!value.is_null() && value.type != definitions[property.value].type) return false;
    if (value.type == ScalarType::kTimestamp &&
        (value.bits < kMinTimestampMs || value.bits > kMaxTimestampMs)) {
      return false;
    }
    min_index = property.value + std::size_t{1};
  }
  return true;
}

}  // namespace

bool is_valid_upsert(const Record& record, const Schema& schema) {
  if (!is_valid_node(record.node, schema)) return false;
  if (record.operation == Operation::kUpsertNode) {
    return has_valid_properties(record, schema.get_label(record.node.label).properties);
  }
  if (record.operation != Operation::kUpsertEdge || !is_valid_node(record.target, schema) ||
      record.edge_type.value >= schema.edge_types.size()) {
    return false;
  }
  const EdgeTypeDefinition& type = schema.get_edge_type(record.edge_type);
  const EndpointPair endpoints{record.node.label, record.target.label};
  return record.edge_id.type == type.id_type && std::ranges::count(type.endpoints, endpoints) > 0 &&
         has_valid_properties(record, type.properties) &&
         (!type.ttl ||
          std::ranges::count(record.properties, type.ttl->property, &PropertyUpdate::property) > 0);
}

}  // namespace epochgraph
