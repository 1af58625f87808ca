// For tests: catalogs and records from short descriptions, and a reference graph that implements
// the event semantics of the public interface directly, with none of the store's code.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "graph/checkpoint/checkpoint.h"
#include "graph/maintenance/graph_hasher.h"
#include "graph/partition.h"
#include "model/record.h"
#include "model/schema_json.h"

namespace epochgraph::graph_test {

inline Catalog make_catalog(std::string_view schema_json, std::uint32_t partition_count) {
  Catalog catalog;
  catalog.topology.partitions.resize(partition_count);
  return *apply_schema(catalog, *parse_schema_json(schema_json));
}

inline void finish_maintenance(Partition& partition) {
  while (partition.has_maintenance_work()) partition.run_maintenance_step(1000);
}

inline std::vector<std::string> write_checkpoint(const Partition& partition, Epoch epoch) {
  std::vector<std::string> chunks;
  for (CheckpointWriter writer(partition, epoch); !writer.is_done();) {
    chunks.push_back(writer.write_chunk(10'000));
  }
  return chunks;
}

inline Result<std::unique_ptr<Partition>> load_checkpoint(const std::vector<std::string>& chunks) {
  CheckpointLoader loader;
  for (const std::string& chunk : chunks) RETURN_IF_ERROR(loader.load_chunk(chunk));
  return loader.finish_loading();
}

inline std::uint64_t finish_hash(GraphHasher&& hasher) {
  WorkBudget budget = kUnlimitedWork;
  hasher.run_step(budget);
  return hasher.get_hash();
}

inline std::string format_scalar(const Scalar& value) {
  return fmt::format("{}:{}:{}", get_type_name(value.type), value.bits, value.text);
}

inline std::string format_key(const NodeKey& key) {
  return fmt::format("{}/{:x}/{:x}", key.label, key.low, key.high);
}

inline std::partial_ordering compare_scalars(const Scalar& left, const Scalar& right) {
  if (left.type == ScalarType::kString) return left.text.compare(right.text) <=> 0;
  if (left.type == ScalarType::kFloat) return left.get_float() <=> right.get_float();
  return left.bits <=> right.bits;
}

inline bool matches_range(const Scalar& value, const ValueRange& range) {
  if (value.is_null()) return false;
  if (!range.lower.is_null()) {
    const std::partial_ordering order = compare_scalars(value, range.lower);
    if (!(range.includes_lower ? order >= 0 : order > 0)) return false;
  }
  if (range.upper.is_null()) return true;
  const std::partial_ordering order = compare_scalars(value, range.upper);
  return range.includes_upper ? order <= 0 : order < 0;
}

// Orders the values of one type as merge rules do. NaN, which no event can carry, is greatest.
using ValueRank = std::tuple<bool, double, std::int64_t, std::string_view>;

inline ValueRank rank_value(const Scalar& value) {
  if (value.type != ScalarType::kFloat) return {!value.is_null(), 0, value.bits, value.text};
  if (std::isnan(value.get_float())) return {true, HUGE_VAL, 2, ""};
  return {true, value.get_float(), std::signbit(value.get_float()) ? 0 : 1, ""};
}

// A missing version equals the lowest value of its type.
inline ValueRank rank_version(const Scalar& version) {
  const std::array lowest_values{Scalar::make_int(INT64_MIN), Scalar::make_float(-HUGE_VAL),
                                 Scalar::make_bool(false), Scalar::make_string("")};
  return rank_value(std::ranges::count(lowest_values, version) > 0 ? Scalar() : version);
}

inline Scalar combine_values(MergeRule rule, Scalar stored, const Scalar& value) {
  if (rule == MergeRule::kNone || stored.is_null()) return value;
  if (value.is_null()) return stored;
  if (rule != MergeRule::kSum)
    return (rank_value(value) < rank_value(stored)) == (rule == MergeRule::kMin) ? value : stored;
  __builtin_add_overflow(stored.bits, value.bits, &stored.bits);
  return stored;
}

// Ownership: the strings of the applied records outlive the graph.
struct ReferenceGraph {
  struct Element {
    Scalar get_property(PropertyId property) const {
      const auto found = properties.find(property);
      return found == properties.end() ? Scalar{} : found->second;
    }
    void merge_properties(const Record& record, const Schema& schema) {
      const auto& definitions = get_property_definitions(record, schema);
      for (const auto& [property, value] : record.properties) {
        const PropertyDefinition& definition = definitions[property.value];
        if (definition.is_dropped) continue;
        Scalar& stored = properties[property];
        if (definition.merge_rule != MergeRule::kLatestBy) {
          stored = combine_values(definition.merge_rule, stored, value);
          continue;
        }
        const Scalar* order = find_update(record.properties, definition.order_property);
        const ValueRank version = rank_version(order != nullptr ? *order : Scalar());
        if (versions.contains(property) && std::pair(version, rank_value(value)) <
                                               std::pair(versions[property], rank_value(stored))) {
          continue;
        }
        stored = value;
        versions[property] = version;
      }
    }
    void adopt_definitions(const std::vector<PropertyDefinition>& definitions) {
      for (const auto& [property, value] : properties) {
        const PropertyDefinition& definition = definitions[property.value];
        if (definition.merge_rule == MergeRule::kLatestBy && !value.is_null())
          versions.try_emplace(property, rank_version(get_property(definition.order_property)));
      }
    }

    Scalar id;
    std::map<PropertyId, Scalar> properties;
    std::map<PropertyId, ValueRank> versions;  // Of latest_by properties.
  };
  struct EdgeIdentity {
    EdgeTypeId type;
    NodeKey from;
    NodeKey to;
    std::int64_t id_bits;
    std::string_view id_text;
    auto operator<=>(const EdgeIdentity&) const = default;
  };

  void expire_edges(const Catalog& catalog, TimestampMs timestamp) {
    std::erase_if(edges, [&](const auto& entry) {
      const auto& ttl = catalog.schema.get_edge_type(entry.first.type).ttl;
      const Scalar value = ttl ? entry.second.get_property(ttl->property) : Scalar{};
      return !value.is_null() && timestamp >= value.bits + ttl->duration_ms;
    });
  }

  void change_catalog(const Catalog& previous, const Catalog& next, TimestampMs timestamp) {
    expire_edges(previous, timestamp);
    const Schema& schema = next.schema;
    std::erase_if(edges, [&](const auto& entry) {
      return schema.get_edge_type(entry.first.type).is_dropped;
    });
    for (auto& [key, node] : nodes) node.adopt_definitions(schema.get_label(key.label).properties);
    for (auto& [identity, edge] : edges)
      edge.adopt_definitions(schema.get_edge_type(identity.type).properties);
  }

  void apply_record(const Record& record, const Catalog& catalog, TimestampMs timestamp) {
    const NodeKey key = catalog.make_key(record.node.label, record.node.id);
    const auto is_suppressed = [&](const NodeKey& node) {
      return deadlines.contains(node) && timestamp < deadlines[node];
    };
    if (record.operation == Operation::kUpsertNode) {
      suppressed_count += is_suppressed(key) ? 1 : 0;
      if (is_suppressed(key) || (record.is_conditional && !nodes.contains(key))) return;
      nodes[key].id = record.node.id;
      nodes[key].merge_properties(record, catalog.schema);
    } else if (record.operation == Operation::kDeleteNode) {
      nodes.erase(key);
      for (const PropertyUpdate& duration : record.properties)
        deadlines[key] = std::max(deadlines[key], timestamp + duration.value.bits);
      std::erase_if(edges, [&](const auto& entry) {
        return entry.first.from == key || entry.first.to == key;
      });
    } else {
      const NodeKey to = catalog.make_key(record.target.label, record.target.id);
      const EdgeIdentity identity{record.edge_type, key, to, record.edge_id.bits,
                                  record.edge_id.text};
      if (record.operation == Operation::kDeleteEdge) {
        edges.erase(identity);
        return;
      }
      const bool is_edge_suppressed = is_suppressed(key) || is_suppressed(to);
      suppressed_count += is_edge_suppressed ? 1 : 0;
      if (record.is_conditional && !edges.contains(identity)) return;
      if (!is_suppressed(key)) nodes[key].id = record.node.id;
      if (!is_suppressed(to)) nodes[to].id = record.target.id;
      if (is_edge_suppressed) return;
      if (catalog.schema.get_edge_type(record.edge_type).is_dropped) return;
      Element& edge = edges[identity];
      edge.id = record.edge_id;
      edge.merge_properties(record, catalog.schema);
      const auto& ttl = catalog.schema.get_edge_type(record.edge_type).ttl;
      const Scalar value = ttl ? edge.get_property(ttl->property) : Scalar{};
      if (!value.is_null() && timestamp >= value.bits + ttl->duration_ms) edges.erase(identity);
    }
  }

  std::map<NodeKey, Element> nodes;
  std::map<EdgeIdentity, Element> edges;
  std::map<NodeKey, TimestampMs> deadlines;  // Of suppress_for.
  std::uint64_t suppressed_count = 0;
};

}  // namespace epochgraph::graph_test
