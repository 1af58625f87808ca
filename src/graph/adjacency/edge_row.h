// One half of an edge as a row of cells: edge id, neighbor, insert epoch, the id's text if it is a
// string, and the properties. A row may have fewer columns than its type has now; the others are
// null.
#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <cstddef>
#include <span>
#include <vector>

#include "graph/memory/cell.h"
#include "graph/memory/text_coder.h"
#include "model/catalog.h"
#include "model/edge_isolation_cost.h"

namespace epochgraph::graph_internal {

inline constexpr std::size_t kEdgeIdColumn = 0;  // 0 without an id; the hash of a string id.
inline constexpr std::size_t kNeighborLowColumn = 1;
inline constexpr std::size_t kNeighborHighColumn = 2;
// The first epoch that sees the row, if that replaces the undo record of its insert; or null.
inline constexpr std::size_t kInsertEpochColumn = 3;
inline constexpr std::size_t kLeadingColumnCount = 4;  // Every edge type has these.
inline constexpr std::size_t kEdgeIdTextColumn = 4;
inline constexpr int kTimeColumnBits = 5;  // In the header of a block.

inline constexpr std::int64_t kNoTime = kMinCell;

// `cell` is the row's value of RowLayout::time_column.
inline std::int64_t get_key_time(std::int64_t id, const Cell& cell) {
  return !cell.is_null && is_wide_id(id) ? cell.value : kNoTime;
}

// Orders the rows of one list by (time, id, neighbor). The id and the neighbor identify an edge, so
// an update of its time removes one row and inserts another.
struct EdgeKey {
  std::int64_t id = 0;
  std::int64_t neighbor_low = 0;
  std::int64_t neighbor_high = 0;
  std::int64_t time = kNoTime;  // See get_key_time.

  static EdgeKey make_key(std::int64_t id, const NodeKey& neighbor) {
    return {id, static_cast<std::int64_t>(neighbor.low), neighbor.high};
  }
  NodeKey get_neighbor(LabelId label) const {
    return {static_cast<std::uint64_t>(neighbor_low), static_cast<std::uint32_t>(neighbor_high),
            label};
  }
  bool has_time() const { return time != kNoTime; }
  EdgeKey get_successor() const { return {id, neighbor_low, neighbor_high + 1, time}; }
  bool operator==(const EdgeKey&) const = default;
  std::strong_ordering operator<=>(const EdgeKey& other) const {
    if (time != other.time) return time <=> other.time;
    if (id != other.id) return id <=> other.id;
    if (neighbor_low != other.neighbor_low) return neighbor_low <=> other.neighbor_low;
    return neighbor_high <=> other.neighbor_high;
  }
};

// Below every key that has `time`.
constexpr EdgeKey make_first_key(std::int64_t time) { return {kMinCell, kMinCell, kMinCell, time}; }

// Below and above the key of every row.
inline constexpr EdgeKey kMinEdgeKey = make_first_key(kNoTime);
inline constexpr EdgeKey kMaxEdgeKey{kMaxCell, kMaxCell, kMaxCell, kMaxCell};

using EdgeRow = absl::InlinedVector<Cell, 16>;
using RowSpan = std::span<const Cell>;

inline Cell get_row_cell(RowSpan row, std::size_t column) {
  return column < row.size() ? row[column] : Cell{};
}
// The key has no time if `time_column` is 0.
inline EdgeKey get_row_key(RowSpan row, std::size_t time_column) {
  return {row[0].value, row[1].value, row[2].value,
          time_column != 0 ? get_key_time(row[0].value, get_row_cell(row, time_column)) : kNoTime};
}
// Makes `row` an edge without properties.
inline void reset_row(const EdgeKey& key, std::size_t column_count, EdgeRow& row) {
  if (row.size() != column_count) row.resize(column_count);
  std::ranges::fill(row, Cell{});
  row[kEdgeIdColumn] = Cell::make_value(key.id);
  row[kNeighborLowColumn] = Cell::make_value(key.neighbor_low);
  row[kNeighborHighColumn] = Cell::make_value(key.neighbor_high);
}

// The value of kEdgeIdColumn. A 64-bit keyed hash suffices for a string, because only the parallel
// edges of one pair of nodes could collide.
inline std::int64_t encode_edge_id(const Scalar& id, const Catalog& catalog) {
  if (id.type != ScalarType::kString) return id.bits;
  return compute_key_id(id.text, catalog.id_hash_key);
}

struct CellFilter {
  std::size_t column = 0;
  CellRange range;
  bool accepts_null = false;

  bool accepts_cell(const Cell& cell) const {
    return cell.is_null ? accepts_null : range.contains(cell.value);
  }
};

inline CellRange intersect_ranges(const CellRange& left, const CellRange& right) {
  return {std::max(left.min, right.min), std::min(left.max, right.max)};
}

// The conjunction of those of `filters` that test `column`.
inline CellFilter combine_filters(std::span<const CellFilter> filters, std::size_t column) {
  CellFilter combined{column, {kMinCell, kMaxCell}, true};
  for (const CellFilter& filter : filters) {
    if (filter.column != column) continue;
    combined.range = intersect_ranges(combined.range, filter.range);
    combined.accepts_null &= filter.accepts_null;
  }
  return combined;
}

// Accepts the rows whose insert epoch does not hide them from a read at `epoch`.
inline CellFilter make_insert_filter(Epoch epoch) {
  return {kInsertEpochColumn, {kMinCell, static_cast<std::int64_t>(epoch.value)}, true};
}

// The columns of one edge type.
struct RowLayout {
  explicit RowLayout(const EdgeTypeDefinition& definition);

  std::size_t get_column_count() const { return column_types.size(); }
  std::size_t get_column(PropertyId property) const {
    return first_property_column + property.value;
  }
  // Accepts the rows that have not expired at `timestamp`. Requires `ttl`.
  CellFilter make_ttl_filter(TimestampMs timestamp) const {
    return {get_column(ttl->property), {timestamp - ttl->duration_ms + 1, kMaxCell}, true};
  }

  ScalarType id_type;
  std::optional<TtlDefinition> ttl;
  std::size_t first_property_column = 0;
  // Of EdgeTypeDefinition::find_time_property, or 0. It changes only from 0 to a column
  // that is added to the type, which changes no key.
  std::size_t time_column = 0;
  std::vector<ScalarType> column_types;
  std::vector<std::size_t> text_columns;
  TextCoder* text_coder = nullptr;  // Owned and set by the Store.
};

inline RowLayout::RowLayout(const EdgeTypeDefinition& definition)
    : id_type(definition.id_type),
      ttl(definition.ttl),
      column_types(kLeadingColumnCount, ScalarType::kInt) {
  if (id_type == ScalarType::kString) column_types.push_back(ScalarType::kString);
  first_property_column = column_types.size();
  for (const auto& property : definition.properties) column_types.push_back(property.type);
  for (std::size_t column = 0; column < column_types.size(); ++column) {
    if (column_types[column] == ScalarType::kString) text_columns.push_back(column);
  }
  if (const auto time = definition.find_time_property()) time_column = get_column(*time);
  if (time_column >> kTimeColumnBits != 0) time_column = 0;
}

}  // namespace epochgraph::graph_internal
