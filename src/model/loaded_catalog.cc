#include "model/loaded_catalog.h"

#include "model/schema_json.h"

namespace epochgraph {

Status set_replacement_schema(const std::string& schema_json, Catalog& catalog) {
  // Every node parses it at the commit, and those of 0.3.0 have the lower limit.
  const Result<Schema> schema = parse_schema_json(
      schema_json,
      catalog.cluster_version < kFifthClusterVersion ? kMaxSchemaBytes : kMaxStoredSchemaBytes);
  RETURN_IF_ERROR(schema);
  if (*schema == catalog.schema) return {};
  Result<Catalog> first_catalog = apply_schema(Catalog(), *schema);
  RETURN_IF_ERROR(first_catalog);
  catalog.load->replacement = {schema_json};
  set_loaded_replicated_properties(std::move(first_catalog->replicated_properties), catalog);
  return {};
}

void set_loaded_replicated_properties(std::vector<ReplicatedProperty> properties,
                                      Catalog& catalog) {
  std::optional<format::StoredReplacementSchema>& replacement = catalog.load->replacement;
  if (!replacement) {
    catalog.replicated_properties = std::move(properties);
    return;
  }
  replacement->replicated_properties.clear();
  for (const auto& [label, property] : properties)
    replacement->replicated_properties.emplace_back(label.value, property.value);
}

Catalog make_loaded_catalog(Catalog catalog) {
  const auto replacement = std::exchange(catalog.load->replacement, std::nullopt);
  if (!replacement) return catalog;
  Result<Schema> schema = parse_schema_json(replacement->schema_json);
  GRAPH_CHECK(schema, "the schema of the bulk load is invalid: {}", schema.get_error().message);
  catalog.schema = *std::move(schema);
  catalog.replicated_properties.clear();
  for (const auto& [label, property] : replacement->replicated_properties)
    catalog.replicated_properties.push_back({LabelId(label), PropertyId(property)});
  catalog.load->has_replaced_schema = true;
  return catalog;
}

}  // namespace epochgraph
