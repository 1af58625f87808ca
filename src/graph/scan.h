// The parameters of a scan: which list, which values, and where to resume.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/codec.h"
#include "base/work_budget.h"
#include "model/node_key.h"
#include "model/scalar.h"
#include "model/schema.h"

namespace epochgraph {

class EdgeFolder;

enum class EdgeDirection : std::uint8_t { kOutgoing, kIncoming };

// Selects one adjacency list of a node. A self-loop is in both the outgoing and the incoming list.
struct AdjacencyKey {
  EdgeTypeId edge_type;
  EdgeDirection direction = EdgeDirection::kOutgoing;
  LabelId neighbor_label;
  auto operator<=>(const AdjacencyKey&) const = default;
};

// An interval of values. A null bound is unbounded; any other has the type of the tested value.
// Null never matches, and NaN matches only if both bounds are null. -0.0 equals 0.0, false is less
// than true, and strings compare bytewise.
struct ValueRange {
  Scalar lower;
  Scalar upper;
  bool includes_lower = true;
  bool includes_upper = true;

  static ValueRange make_equal(const Scalar& value) { return {value, value, true, true}; }
};

struct PropertyFilter {
  PropertyId property;
  ValueRange range;
  bool accepts_null = false;  // Not for a string, and not in an index scan.
  // Unless empty, a match is also one of these few values, or none of them if `excludes_values`.
  // Only for a string property in an EdgeScan, and for a string or an int in a NodePrefilter.
  std::span<const Scalar> values;
  bool excludes_values = false;
};

// Some edges of one list, as their number and the non-null values of some properties.
struct EdgeBatch {
  struct Column {
    PropertyId property;
    ScalarType type = ScalarType::kNull;  // Not kString.
    std::vector<std::int64_t> values;     // As Scalar::bits.
  };
  std::uint64_t edge_count = 0;
  std::vector<Column> columns;
};

// The edges whose `property` equals `value`, which is no string, are needed only if they have an
// int id in `edge_id`.
struct TieFilter {
  PropertyId property;
  Scalar value;
  ValueRange edge_id;
};

// An estimate of how the values of one property are spread over a list.
struct ValueDistribution {
  bool may_increase = true;           // Along the list.
  std::uint64_t edges_per_value = 0;  // Of an int or a timestamp, if its range has no gaps.
};

// A list begins with the edges that have no id, a small int id or no time, by (id, neighbor). The
// others follow by (time, id, neighbor); see EdgeKey. An edge id equality is a seek, and so is
// `neighbor` if the type declares no id. Otherwise `neighbor` may filter the whole list: prefer the
// endpoint with the lower degree.
struct EdgeScan {
  NodeKey node;
  AdjacencyKey list;
  std::optional<NodeKey> neighbor;
  ValueRange edge_id;                       // Ignored if both bounds are null.
  std::span<const PropertyFilter> filters;  // A conjunction, evaluated exactly.
  // If set, the scan may add the matching edges of a whole block to it, instead of visiting them.
  EdgeBatch* batch = nullptr;
  // Visits the edges from the last to the first. The filters may be narrowed between calls.
  bool is_descending = false;
  // Also visits the rows that the owner of Catalog::merging_node has collected so far.
  bool includes_merge_copies = false;
  // Also skips the edges that expire up to this long after the epoch's timestamp. Not negative.
  std::int64_t time_offset_ms = 0;
  // If set, the scan may report the matching edges of a key range to it, instead of visiting them.
  // It excludes `is_descending` and `includes_merge_copies`.
  EdgeFolder* folder = nullptr;
  // If set, the scan may skip the edges that it rejects.
  const TieFilter* tie_filter = nullptr;
};

// Nodes that a label scan may skip: it can still visit some of them.
struct NodePrefilter {
  struct List {
    AdjacencyKey key;
    ValueRange edge_id;  // As in EdgeScan.
    std::vector<PropertyFilter> filters;
    std::vector<PropertyId> text_properties;  // These strings of matching edges are prefetched.
  };
  // A node that fails one of these. None has `excludes_values`.
  std::vector<PropertyFilter> properties;
  std::vector<List> lists;  // If there are any, a node that has a matching edge in none of them.
};

enum class IndexOrder : std::uint8_t { kAny, kAscending, kDescending };

// The position of a scan, as a key. It stays exact while later epochs are applied and maintenance
// runs. A default cursor is at the start; resume with the same epoch and parameters. It is valid on
// every replica of the partition, subject to Snapshot::can_scan_index and can_resume_edge_scan.
struct ScanCursor {
  enum class State : std::uint8_t { kStart, kInTable, kInIndex, kDone };

  State state = State::kStart;
  std::array<std::uint64_t, 4> position{};
  std::uint64_t edge_order = 0;  // See EdgeOrderHistory.
  // Up to three bits in which the caller records how it chose the parameters. No scan changes them.
  std::uint8_t caller_flags = 0;

  bool is_done() const { return state == State::kDone; }
  // After a visitor has suspended scan_nodes or scan_edges, these make the scan resume with the
  // same element.
  void revisit_node() { --position[1]; }
  void revisit_edge() { --position[2]; }

  // `edge_order` and `caller_flags` are encoded only if they are set, which requires cluster
  // version 4.
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

}  // namespace epochgraph
