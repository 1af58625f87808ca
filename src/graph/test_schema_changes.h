// For tests: one random change of a merge rule, an index, a TTL, a property or an edge type.
#pragma once

#include <random>

#include "graph/test_support.h"

namespace epochgraph::graph_test {

inline void change_random_property(std::mt19937_64& random, bool is_of_label,
                                   std::vector<PropertyDefinition>& properties) {
  const auto choose_id = [&] {
    return PropertyId(random() % std::min<std::size_t>(properties.size(), 6));
  };
  PropertyDefinition& property = properties[choose_id().value];
  const std::uint64_t choice = random() % 10;
  if (choice == 0 || property.is_hidden()) {
    const ScalarType type = property.type;
    if (choice == 0) property = {};
    properties.push_back({fmt::format("p{}", random() % 2), type, is_of_label});
  } else if (choice <= 2) {
    property.is_indexed = is_of_label && !property.is_indexed;
  } else {
    constexpr std::array kRules{MergeRule::kMin, MergeRule::kMax, MergeRule::kSum, MergeRule::kSum};
    property.merge_rule = choice <= 5 ? MergeRule::kLatestBy : kRules[random() % kRules.size()];
    property.order_property = choose_id();
  }
}

inline void change_random_ttl(std::mt19937_64& random, EdgeTypeDefinition& type) {
  type.ttl.reset();
  for (PropertyId id; id.value < std::min<std::size_t>(type.properties.size(), 6); ++id) {
    if (type.properties[id.value].type != ScalarType::kTimestamp || random() % 4 == 0) continue;
    type.ttl = TtlDefinition{id, 0, fmt::format("PT0.{:03}S", random() % 120)};
  }
}

// Returns `catalog` itself if the drawn change is invalid.
inline Catalog change_schema_randomly(std::mt19937_64& random, const Catalog& catalog) {
  Schema requested = catalog.schema;
  EdgeTypeDefinition& type = requested.edge_types[random() % requested.edge_types.size()];
  const std::uint64_t choice = random() % 20;
  if (choice < 7) {
    change_random_property(random, true,
                           requested.labels[random() % requested.labels.size()].properties);
  } else if (choice < 12) {
    change_random_property(random, false, type.properties);
  } else if (const auto time_property = type.find_time_property(); choice == 12 && time_property) {
    type.ttl.reset();
    type.properties[time_property->value].name = fmt::format("t{}", type.properties.size());
  } else if (choice < 19) {
    change_random_ttl(random, type);
  } else {
    type.name = fmt::format("T{}", random() % 3);  // Drops the type and adds an equal one.
  }
  const Result<Schema> parsed = parse_schema_json(format_declared_schema_json(requested));
  if (!parsed) return catalog;
  const Result<Catalog> changed = apply_schema(catalog, *parsed, SchemaConsent::kDataLoss);
  return changed ? *changed : catalog;
}

}  // namespace epochgraph::graph_test
