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

// Ownership: the strings of the applied records outlive the graph.
struct ReferenceGraph {
  struct Element {
    Scalar get_property(PropertyId property) const {
      const auto found = properties.find(property);
      return found == properties.end() ? Scalar{} : found->second;
    }
    void merge_properties(const Record& record) {
      for (const PropertyUpdate& update : record.properties)
        properties[update.property] = update.value;
    }

    Scalar id;
    std::map<PropertyId, Scalar> properties;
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

  void apply_record(const Record& record, const Catalog& catalog, TimestampMs timestamp) {
    const NodeKey key = catalog.make_key(record.node.label, record.node.id);
    if (record.operation == Operation::kUpsertNode) {
      nodes[key].id = record.node.id;
      nodes[key].merge_properties(record);
    } else if (record.operation == Operation::kDeleteNode) {
      nodes.erase(key);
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
      nodes[key].id = record.node.id;
      nodes[to].id = record.target.id;
      Element& edge = edges[identity];
      edge.id = record.edge_id;
      edge.merge_properties(record);
      const auto& ttl = catalog.schema.get_edge_type(record.edge_type).ttl;
      const Scalar value = ttl ? edge.get_property(ttl->property) : Scalar{};
      if (!value.is_null() && timestamp >= value.bits + ttl->duration_ms) edges.erase(identity);
    }
  }

  std::map<NodeKey, Element> nodes;
  std::map<EdgeIdentity, Element> edges;
};

}  // namespace epochgraph::graph_test
