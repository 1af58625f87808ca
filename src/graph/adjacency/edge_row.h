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

namespace epochgraph::graph_internal {

inline constexpr std::size_t kEdgeIdColumn = 0;  // 0 without an id; the hash of a string id.
inline constexpr std::size_t kNeighborLowColumn = 1;
inline constexpr std::size_t kNeighborHighColumn = 2;
// The first epoch that sees the row, if that replaces the undo record of its insert; or null.
inline constexpr std::size_t kInsertEpochColumn = 3;
inline constexpr std::size_t kLeadingColumnCount = 4;  // Every edge type has these.
inline constexpr std::size_t kEdgeIdTextColumn = 4;

// Identifies and orders the rows of one list.
struct EdgeKey {
  std::int64_t id = 0;
  std::int64_t neighbor_low = 0;
  std::int64_t neighbor_high = 0;

  static EdgeKey make_key(std::int64_t id, const NodeKey& neighbor) {
    return {id, static_cast<std::int64_t>(neighbor.low), neighbor.high};
  }
  NodeKey get_neighbor(LabelId label) const {
    return {static_cast<std::uint64_t>(neighbor_low), static_cast<std::uint32_t>(neighbor_high),
            label};
  }
  EdgeKey get_successor() const { return {id, neighbor_low, neighbor_high + 1}; }
  auto operator<=>(const EdgeKey&) const = default;
};

// Below and above the key of every row.
inline constexpr EdgeKey kMinEdgeKey{kMinCell, kMinCell, kMinCell};
inline constexpr EdgeKey kMaxEdgeKey{kMaxCell, kMaxCell, kMaxCell};

// The number of `count` sorted keys whose (id, neighbor_low), as returned by `get_prefix(index)`,
// is below that of `key`. It has no unpredictable branch. Requires `count` > 0.
template <typename PrefixGetter>
std::size_t count_preceding_keys(std::size_t count, const EdgeKey& key, PrefixGetter get_prefix) {
  const auto is_preceding = [&](std::size_t index) -> std::size_t {
    const auto [id, neighbor_low] = get_prefix(index);
    return static_cast<std::size_t>(id < key.id) |
           (static_cast<std::size_t>(id == key.id) &
            static_cast<std::size_t>(neighbor_low < key.neighbor_low));
  };
  std::size_t begin = 0;
  for (; count > 1; count -= count / 2) begin += count / 2 * is_preceding(begin + count / 2);
  return begin + is_preceding(begin);
}

using EdgeRow = absl::InlinedVector<Cell, 12>;
using RowSpan = std::span<const Cell>;

inline EdgeKey get_row_key(RowSpan row) { return {row[0].value, row[1].value, row[2].value}; }
inline Cell get_row_cell(RowSpan row, std::size_t column) {
  return column < row.size() ? row[column] : Cell{};
}
// Makes `row` an edge without properties.
inline void reset_row(const EdgeKey& key, std::size_t column_count, EdgeRow& row) {
  row.assign(column_count, Cell{});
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
}

}  // namespace epochgraph::graph_internal
