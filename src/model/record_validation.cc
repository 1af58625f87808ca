#include "model/record_validation.h"

#include <algorithm>

#include "base/text.h"
#include "base/time.h"
#include "model/export_format.h"
#include "model/suppression.h"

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

bool has_declared_ids(const Record& record, const Schema& schema) {
  if (record.is_edge_operation() ? record.edge_type.value >= schema.edge_types.size()
                                 : record.node.label.value >= schema.labels.size()) {
    return false;
  }
  return record.properties.empty() ||
         record.properties.back().property.value < get_property_definitions(record, schema).size();
}

bool is_valid_suppression(const Record& record) {
  const Scalar& id = record.node.id;
  return record.properties.size() == 1 && is_suppression(record) &&
         record.properties[0].value.type == ScalarType::kTimestamp &&
         (id.type == ScalarType::kInt || id.text.size() == sizeof(IdHashBytes));
}

}  // namespace

bool is_valid_upsert(const Record& record, const Schema& schema) {
  if (record.is_conditional || !is_valid_node(record.node, schema)) return false;
  if (record.operation == Operation::kSuppressNode) return is_valid_suppression(record);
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

void check_new_ids(const Record& record, const Schema& schema) {
  if (!is_upsert(record.operation) || record.is_conditional) return;
  const auto check_id = [](const Scalar& id, std::string_view owner) {
    if (id.type != ScalarType::kString || !id.text.empty()) return;
    throw_error(ErrorCode::kInvalidEvent,
                "\"id\" of {} is the empty string, which would merge all elements whose id is "
                "missing; give an id or omit the upsert",
                quote_text(owner));
  };
  check_id(record.node.id, schema.get_label(record.node.label).name);
  if (!record.is_edge_operation()) return;
  check_id(record.target.id, schema.get_label(record.target.label).name);
  check_id(record.edge_id, schema.get_edge_type(record.edge_type).name);
}

void check_required_properties(const Record& record, const Schema& schema, bool keeps_ttl) {
  const std::vector<PropertyDefinition>& definitions = get_property_definitions(record, schema);
  if (record.is_edge_operation() && !record.is_conditional && !keeps_ttl) {
    const EdgeTypeDefinition& type = schema.get_edge_type(record.edge_type);
    if (type.ttl && find_update(record.properties, type.ttl->property) == nullptr) {
      throw_error(ErrorCode::kInvalidEvent, "upsert_edge of {} must carry its ttl property {}",
                  quote_text(type.name), quote_text(definitions[type.ttl->property.value].name));
    }
  }
  for (const PropertyUpdate& update : record.properties) {
    const PropertyDefinition& definition = definitions[update.property.value];
    if (definition.merge_rule != MergeRule::kLatestBy) continue;
    // The null of add_missing_ttl_property has its own version, which no event can name.
    if (update.value.is_null() &&
        find_update(record.properties, definition.version_property) != nullptr) {
      continue;
    }
    const Scalar* version = find_update(record.properties, definition.order_property);
    if (version != nullptr && !version->is_null()) continue;
    throw_error(ErrorCode::kInvalidEvent,
                "an upsert of {} must carry a non-null value of its latest_by property {}",
                quote_text(definition.name),
                quote_text(definitions[definition.order_property.value].name));
  }
}

void add_missing_ttl_property(const Schema& schema, Record& record) {
  if (!record.is_edge_operation() || record.edge_type.value >= schema.edge_types.size()) return;
  const EdgeTypeDefinition& type = schema.get_edge_type(record.edge_type);
  const auto add_null_if_absent = [&](PropertyId property) {
    const auto position =
        std::ranges::lower_bound(record.properties, property, {}, &PropertyUpdate::property);
    if (position != record.properties.end() && position->property == property) return false;
    record.properties.insert(position, {property, Scalar()});
    return true;
  };
  if (!type.ttl || !add_null_if_absent(type.ttl->property)) return;
  // A null that was never written must not take the order property as its version. With a null
  // version, it loses to every later upsert, as an unset property does.
  const PropertyDefinition& definition = type.properties[type.ttl->property.value];
  if (definition.merge_rule == MergeRule::kLatestBy)
    add_null_if_absent(definition.version_property);
}

bool is_record_still_valid(const Record& record, const Schema& schema) {
  if (record.is_edge_operation() && schema.get_edge_type(record.edge_type).is_dropped) return false;
  if (!is_upsert(record.operation)) return true;
  const auto is_dropped = [&](const PropertyUpdate& update) {
    return get_property_definitions(record, schema)[update.property.value].is_dropped;
  };
  return std::ranges::none_of(record.properties, is_dropped) &&
         catch_error([&] { check_required_properties(record, schema); }).is_ok();
}

bool are_records_still_valid(std::string_view records, const Schema& schema) {
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    // A schema change neither makes a record malformed nor removes an id.
    if (!decode_record(reader.read_string(), record) || !has_declared_ids(record, schema)) continue;
    if (!is_record_still_valid(record, schema)) return false;
  }
  return true;
}

Status check_records_fit_version(std::string_view records, ClusterVersion version) {
  if (version >= kFourthClusterVersion) return {};
  const char* feature = has_suppression(records) ? "the suppression of a deleted node" : nullptr;
  for (ByteReader reader(records); feature == nullptr && !reader.is_at_end();) {
    if (is_conditional_record(reader.read_string())) feature = "if_exists";
  }
  if (feature == nullptr) return {};
  return make_error(ErrorCode::kUnavailable,
                    "{} needs cluster_version {}, which the cluster reaches once all its nodes run "
                    "this release",
                    feature, kFourthClusterVersion);
}

}  // namespace epochgraph
