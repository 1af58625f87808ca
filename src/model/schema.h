// The user's labels, edge types and properties. A schema only grows, so an id never changes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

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

struct PropertyDefinition {
  std::string name;
  ScalarType type = ScalarType::kNull;
  bool is_indexed = false;  // Node properties only.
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
  std::string name;
  ScalarType id_type = ScalarType::kNull;  // kNull if the type has no parallel edges.
  std::vector<EndpointPair> endpoints;
  std::vector<PropertyDefinition> properties;
  std::optional<TtlDefinition> ttl;
  bool operator==(const EdgeTypeDefinition&) const = default;
};

struct Schema {
  std::vector<LabelDefinition> labels;
  std::vector<EdgeTypeDefinition> edge_types;

  std::optional<LabelId> find_label(std::string_view name) const;
  std::optional<EdgeTypeId> find_edge_type(std::string_view name) const;
  const LabelDefinition& get_label(LabelId id) const { return labels[id.value]; }
  const EdgeTypeDefinition& get_edge_type(EdgeTypeId id) const { return edge_types[id.value]; }
  bool operator==(const Schema&) const = default;
};

std::optional<PropertyId> find_property(const std::vector<PropertyDefinition>& properties,
                                        std::string_view name);

// Returns `current` with the additions of `requested`, keeping the ids of `current`. Fails with
// kInvalidSchema if `requested` removes or changes anything.
Result<Schema> extend_schema(const Schema& current, const Schema& requested);

}  // namespace epochgraph
