#include "model/schema.h"

#include <algorithm>

#include "base/text.h"

namespace epochgraph {
namespace {

template <typename Id, typename Definition>
std::optional<Id> find_by_name(const std::vector<Definition>& definitions, std::string_view name) {
  for (std::size_t index = 0; index < definitions.size(); ++index) {
    if (definitions[index].name == name) return Id(static_cast<std::uint16_t>(index));
  }
  return std::nullopt;
}

[[noreturn]] void refuse_change(std::string_view change, std::string_view owner_name) {
  throw_error(ErrorCode::kInvalidSchema, "a schema can only grow, but this one {} {}", change,
              quote_text(owner_name));
}

// Calls `merge(existing, requested)` for each of `requested`, after appending the new names to
// `definitions`. `existing` is null for a new name; `merge` returns the resulting definition.
template <typename Definition, typename Merge>
void merge_by_name(std::vector<Definition>& definitions, const std::vector<Definition>& requested,
                   std::string_view removal, Merge merge) {
  for (const Definition& definition : definitions) {
    if (!find_by_name<PropertyId>(requested, definition.name)) {
      refuse_change(removal, definition.name);
    }
  }
  for (const Definition& definition : requested) {
    if (const auto index = find_by_name<PropertyId>(definitions, definition.name)) {
      definitions[index->value] = merge(&definitions[index->value], definition);
    } else {
      definitions.push_back(merge(nullptr, definition));
    }
  }
}

// Checks the id type, and numbers the properties of `requested` as those of `existing`.
template <typename Definition>
Definition merge_element(const Definition* existing, const Definition& requested) {
  if (existing == nullptr) return requested;
  if (existing->id_type != requested.id_type) refuse_change("changes the id of", requested.name);
  Definition merged = *existing;
  const std::string owner = quote_text(requested.name);
  merge_by_name(merged.properties, requested.properties,
                fmt::format("removes from {} the property", owner),
                [&](const PropertyDefinition* before, const PropertyDefinition& after) {
                  if (before != nullptr && before->type != after.type) {
                    refuse_change(fmt::format("changes in {} the type of", owner), after.name);
                  }
                  if (before != nullptr && before->is_indexed && !after.is_indexed) {
                    refuse_change(fmt::format("removes from {} the index on", owner), after.name);
                  }
                  return after;
                });
  return merged;
}

std::optional<std::pair<std::string, std::int64_t>> describe_ttl(const EdgeTypeDefinition& type) {
  if (!type.ttl) return std::nullopt;
  return std::pair(type.properties[type.ttl->property.value].name, type.ttl->duration_ms);
}

}  // namespace

std::string_view get_type_name(ScalarType type) {
  switch (type) {
    case ScalarType::kInt:
      return "int";
    case ScalarType::kFloat:
      return "float";
    case ScalarType::kBool:
      return "bool";
    case ScalarType::kString:
      return "string";
    case ScalarType::kTimestamp:
      return "timestamp";
    case ScalarType::kNull:
      break;
  }
  return "null";
}

std::optional<LabelId> Schema::find_label(std::string_view name) const {
  return find_by_name<LabelId>(labels, name);
}

std::optional<EdgeTypeId> Schema::find_edge_type(std::string_view name) const {
  return find_by_name<EdgeTypeId>(edge_types, name);
}

std::optional<PropertyId> find_property(const std::vector<PropertyDefinition>& properties,
                                        std::string_view name) {
  return find_by_name<PropertyId>(properties, name);
}

Result<Schema> extend_schema(const Schema& current, const Schema& requested) {
  return catch_error([&] {
    Schema schema = current;
    merge_by_name(schema.labels, requested.labels, "removes the label",
                  merge_element<LabelDefinition>);
    const auto renumber_label = [&](LabelId label) {
      return schema.find_label(requested.get_label(label).name).value();
    };
    merge_by_name(schema.edge_types, requested.edge_types, "removes the edge type",
                  [&](const EdgeTypeDefinition* existing, EdgeTypeDefinition addition) {
                    for (EndpointPair& pair : addition.endpoints) {
                      pair = {renumber_label(pair.from), renumber_label(pair.to)};
                    }
                    EdgeTypeDefinition merged = merge_element(existing, addition);
                    if (describe_ttl(merged) != describe_ttl(addition)) {
                      refuse_change("changes the ttl of", merged.name);
                    }
                    for (const EndpointPair& pair : addition.endpoints) {
                      if (std::ranges::count(merged.endpoints, pair) == 0) {
                        merged.endpoints.push_back(pair);
                      }
                    }
                    if (merged.endpoints.size() != addition.endpoints.size()) {
                      refuse_change("removes endpoints of", merged.name);
                    }
                    return merged;
                  });
    return schema;
  });
}

}  // namespace epochgraph
