// A part of a run has a row for each node upsert and each owned half of an edge upsert. The rows
// are divided into buckets by their node, and keep their order within a bucket. The piece of such a
// bucket is a RunSegment, and that of kHeaderBucket is the RunHeader.
//
// A row is a sequence of integer fields. Each belongs to a column of the header, and is stored as
// its distance from the column's base, so a field that is constant in a run takes no space:
//   the index of the row's shape, in kShapeColumn;
//   the node's id;
//   of an edge: the neighbor's key, and the edge's id, which for a string begins with kIsUuid;
//   the updates, as a linked list: a tag, then the value unless it is null, then the next tag.
// A string is its length, with its bytes in RunSegment::texts, or ~index into RunHeader::texts.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/trailing_field.h"
#include "graph/bulk/bulk_build.h"

namespace epochgraph::graph_internal {

inline constexpr std::size_t kRowBucketCount = kLoadBucketCount - 1;
inline constexpr std::size_t kHeaderBucket = kRowBucketCount;

inline std::uint8_t get_row_bucket(const NodeKey& key) {
  return static_cast<std::uint32_t>(key.get_hash()) % kRowBucketCount;
}

inline constexpr std::size_t kShapeColumn = 0;

// Offsets from RunShape::first_column.
enum RunColumnOffset : std::uint8_t {
  kNodeIdOffset,
  kNeighborLowOffset,
  kNeighborHighOffset,
  kEdgeIdOffset,
  kIsUuidOffset,
  kUuidHighOffset,
  kUuidLowOffset,
  kFirstTagOffset,
};

// The tag that follows the property's update is in the next column.
constexpr std::size_t get_value_offset(PropertyId property) {
  return kFirstTagOffset + 1 + std::size_t{2} * property.value;
}

// Any other tag is twice the property, plus 1 for null.
inline constexpr std::int64_t kEndTag = -1;

struct RunShape {
  const std::vector<PropertyDefinition>& get_definitions(const Schema& schema) const {
    return list ? schema.get_edge_type(list->edge_type).properties
                : schema.get_label(label).properties;
  }

  LabelId label;
  std::optional<AdjacencyKey> list;  // Absent for a node upsert.
  std::uint32_t first_column = 0;
};

struct RunColumn {
  std::int64_t base = 0;
  std::uint8_t bit_count = 0;
};

struct RunHeader {
  std::uint64_t row_count = 0;
  std::vector<RunShape> shapes;
  std::vector<RunColumn> columns;
  std::vector<std::string_view> texts;  // Short property values that occur repeatedly.
  // From cluster version 5 on. See LoadRun::unique_edge_types.
  TrailingField<std::vector<EdgeTypeId>> unique_edge_types;
};

struct RunSegment {
  std::uint32_t row_count = 0;
  std::string_view fields;
  std::string_view texts;
};

}  // namespace epochgraph::graph_internal
