#include "query/planner/field_resolution.h"

#include <algorithm>

#include "base/compilation_memory.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

FieldAccess resolve_property(const std::vector<PropertyDefinition>& properties,
                             const std::string& name) {
  const std::optional<PropertyId> property = find_property(properties, name);
  if (!property) return {};
  return {Kind::kProperty, *property, properties[property->value].type};
}

FieldAccess resolve_edge_field(const EdgeTypeDefinition& type, const FieldLoad& load) {
  if (load.kind != Kind::kProperty) return {load.kind};
  if (load.name != "id") return resolve_property(type.properties, load.name);
  return {type.id_type == ScalarType::kNull ? Kind::kAbsent : Kind::kId, {}, type.id_type};
}

}  // namespace

FieldAccess resolve_node_field(const Catalog& catalog, LabelId label, const FieldLoad& load) {
  if (load.kind != Kind::kProperty) return {load.kind};
  const LabelDefinition& definition = catalog.schema.get_label(label);
  if (load.name == "id") {
    return {definition.id_type == ScalarType::kInt ? Kind::kIdFromKey : Kind::kId};
  }
  FieldAccess field = resolve_property(definition.properties, load.name);
  if (field.kind == Kind::kProperty && catalog.is_replicated(label, field.property)) {
    field.kind = Kind::kReplicatedProperty;
  }
  return field;
}

DataLocation get_location(const FieldAccess& node_field) {
  if (node_field.kind == Kind::kAbsent || node_field.kind == Kind::kIdFromKey) {
    return DataLocation::kNowhere;
  }
  return node_field.kind == Kind::kReplicatedProperty ? DataLocation::kAnyPartition
                                                      : DataLocation::kOwner;
}

void resolve_fields(const Catalog& catalog, LoadNodeOperator& load) {
  check_compilation_memory(load.labels.size() * load.loads.size() * sizeof(FieldAccess));
  if (!load.labels.empty()) {  // See NodeView::get_property.
    std::ranges::stable_sort(load.loads, {}, [&](const FieldLoad& field) {
      return resolve_node_field(catalog, load.labels[0].label, field).property;
    });
  }
  for (LoadNodeOperator::LabelAccess& access : load.labels) {
    access.location = load.verifies_existence ? DataLocation::kOwner : DataLocation::kNowhere;
    access.fields.reserve(load.loads.size());
    for (const FieldLoad& field : load.loads) {
      access.fields.push_back(resolve_node_field(catalog, access.label, field));
      access.location = std::max(access.location, get_location(access.fields.back()));
    }
  }
}

void resolve_fields(const Catalog& catalog, ExpandOperator& expand) {
  check_compilation_memory(expand.lists.size() * (expand.loads.size() + expand.ranges.size()) *
                           sizeof(FieldAccess));
  for (AdjacencyAccess& list : expand.lists) {
    const EdgeTypeDefinition& type = catalog.schema.get_edge_type(list.key.edge_type);
    list.load_fields.clear();
    list.range_fields.clear();
    list.load_fields.reserve(expand.loads.size());
    list.range_fields.reserve(expand.ranges.size());
    for (const FieldLoad& load : expand.loads) {
      list.load_fields.push_back(resolve_edge_field(type, load));
    }
    for (const RangePredicate& range : expand.ranges) {
      list.range_fields.push_back(
          resolve_edge_field(type, {.kind = range.kind, .name = range.name}));
    }
  }
}

}  // namespace epochgraph
