// The user's labels, edge types and properties. An id never changes and is never reused: a
// dropped definition keeps its id, and its name becomes a FormerName.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/strong_integer.h"
#include "model/scalar.h"

namespace epochgraph {

// Indexes into Schema::labels, Schema::edge_types, and one label's or edge type's `properties`.
using LabelId = StrongInteger<struct LabelIdTag, std::uint16_t>;
using EdgeTypeId = StrongInteger<struct EdgeTypeIdTag, std::uint16_t>;
using PropertyId = StrongInteger<struct PropertyIdTag, std::uint16_t>;

inline constexpr std::size_t kMaxLabelCount = 1024;
inline constexpr std::size_t kMaxEdgeTypeCount = 1024;
inline constexpr std::size_t kMaxPropertyCount = 1024;      // Of one label or edge type.
inline constexpr std::size_t kMaxEndpointPairCount = 4096;  // Of one edge type.
inline constexpr std::size_t kMaxNameBytes = 255;
inline constexpr std::size_t kMaxSchemaBytes = std::size_t{1} << 20;  // As JSON.

// How an upsert combines a property with its stored value. The numeric values are stored.
enum class MergeRule : std::uint8_t {
  kNone,  // The last upsert wins.
  kMin,
  kMax,
  kSum,
  kLatestBy,
  kImpliedMax,  // Of the order_property of a kLatestBy property, unless it declares kMax.
};

// The name of a dropped definition. Only a replay of accepted events can use it.
struct FormerName {
  std::string name;
  std::uint32_t drop_number = 0;  // Of the schema changes that dropped anything, from 1.
  bool operator==(const FormerName&) const = default;
};

struct PropertyDefinition {
  // Users cannot name or see it: it is dropped, or is the version_property of another.
  bool is_hidden() const { return name.empty(); }
  bool has_declared_rule() const {
    return merge_rule != MergeRule::kNone && merge_rule != MergeRule::kImpliedMax;
  }

  std::string name;
  ScalarType type = ScalarType::kNull;
  bool is_indexed = false;  // Node properties only.
  bool is_dropped = false;
  MergeRule merge_rule = MergeRule::kNone;
  // With kLatestBy: the property whose value in an upsert is its version, and the hidden property
  // that stores the winning version.
  PropertyId order_property;
  PropertyId version_property;
  FormerName former_name;
  bool operator==(const PropertyDefinition&) const = default;
};

struct LabelDefinition {
  std::string name;
  ScalarType id_type = ScalarType::kInt;  // kInt or kString.
  std::vector<PropertyDefinition> properties;
  bool operator==(const LabelDefinition&) const = default;
};

struct EndpointPair {
  LabelId from;
  LabelId to;
  bool operator==(const EndpointPair&) const = default;
};

struct TtlDefinition {
  PropertyId property;
  std::int64_t duration_ms = 0;
  std::string duration_text;  // As the user wrote it.
  bool operator==(const TtlDefinition&) const = default;
};

struct EdgeTypeDefinition {
  // The property by which lists are ordered: initially that of the TTL, or else the first
  // timestamp. Once a type has one, it never changes.
  std::optional<PropertyId> find_time_property() const;

  std::string name;
  ScalarType id_type = ScalarType::kNull;  // kNull if the type has no parallel edges.
  std::vector<EndpointPair> endpoints;
  std::vector<PropertyDefinition> properties;
  std::optional<TtlDefinition> ttl;
  bool is_dropped = false;                        // It then has no name, endpoints or TTL.
  std::optional<PropertyId> fixed_time_property;  // Set if a schema change would have changed it.
  FormerName former_name;
  bool operator==(const EdgeTypeDefinition&) const = default;
};

struct Schema {
  std::vector<LabelDefinition> labels;
  std::vector<EdgeTypeDefinition> edge_types;
  // The changes that dropped a definition or changed a TTL. After one, the same events can give
  // another graph.
  std::uint32_t destructive_change_count = 0;

  std::optional<LabelId> find_label(std::string_view name) const;
  std::optional<EdgeTypeId> find_edge_type(std::string_view name) const;
  const LabelDefinition& get_label(LabelId id) const { return labels[id.value]; }
  const EdgeTypeDefinition& get_edge_type(EdgeTypeId id) const { return edge_types[id.value]; }
  bool operator==(const Schema&) const = default;

  // For messages. Only a schema that needs cluster version 4 has its fields, and a version prefix.
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

std::optional<PropertyId> find_property(const std::vector<PropertyDefinition>& properties,
                                        std::string_view name);

// Sets the rule of `property`. Appends its version_property, unless one is given.
void add_latest_by_rule(std::vector<PropertyDefinition>& properties, PropertyId property,
                        PropertyId order_property, std::optional<PropertyId> version_property = {});
// Throws kInvalidSchema above kMaxPropertyCount. `owner` names the label or edge type.
void check_property_count(const std::vector<PropertyDefinition>& properties,
                          std::string_view owner);

}  // namespace epochgraph
