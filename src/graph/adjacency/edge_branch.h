// An inner node of an EdgeTree: its children, and a summary of the values below each.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory_resource>
#include <span>
#include <vector>

#include "graph/adjacency/edge_tree.h"

namespace epochgraph::graph_internal {

inline constexpr std::size_t kMaxChildCount = 32;

class ListIndex;

struct EdgeBranch {
  struct Child {
    EdgeKey first_key;  // Meaningless for the first child.
    EdgeTree tree;
    std::uint64_t row_count = 0;  // Dead rows included. Valid if the list has a NeighborState.
  };

  static constexpr std::size_t kNullTrackedColumnCount = 16;

  explicit EdgeBranch(Arena& arena) : children(&arena), ranges(&arena) {}

  std::size_t find_child(const EdgeKey& key) const {
    const std::size_t last_index = children.size() - 1;
    if (last_index == 0 || children[last_index].first_key <= key) return last_index;
    // The first field that differs between the children decides, except for ties. The search has
    // three dependent steps instead of the five of a binary one.
    const EdgeKey& last_key = children[last_index].first_key;
    const auto field = last_key.has_time() ? &EdgeKey::time
                       : last_key.id != children[1].first_key.id || last_key.id != key.id
                           ? &EdgeKey::id
                           : &EdgeKey::neighbor_low;
    const auto precedes = [&](std::size_t probe) -> std::size_t {
      return children[std::min(probe, last_index)].first_key.*field < key.*field ? 1 : 0;
    };
    static_assert(kMaxChildCount == 32);
    std::size_t index = 16 * precedes(16);
    index += 4 * (precedes(index + 4) + precedes(index + 8) + precedes(index + 12));
    index += precedes(index + 1) + precedes(index + 2) + precedes(index + 3);
    while (children[index + 1].first_key <= key) ++index;
    return index;
  }

  // The edge id and the columns from kLeadingColumnCount have ranges.
  static bool has_range(std::size_t column) {
    return column == kEdgeIdColumn || column >= kLeadingColumnCount;
  }
  static std::size_t get_range_offset(std::size_t column) {
    return column == kEdgeIdColumn ? 0 : column - kLeadingColumnCount + 1;
  }

  // The ranges of the non-null cells below one child.
  std::span<CellRange> get_ranges(std::size_t index) {
    return {ranges.data() + index * range_count, range_count};
  }

  bool can_match(std::size_t index, std::span<const CellFilter> filters) const {
    return std::ranges::all_of(filters, [&](const CellFilter& filter) {
      return !has_range(filter.column) || (filter.accepts_null && may_have_nulls(filter.column)) ||
             get_range(index, filter.column).intersects(filter.range);
    });
  }

  CellRange get_range(std::size_t index, std::size_t column) const {
    return get_range_at(index, get_range_offset(column));
  }
  CellRange get_range_at(std::size_t index, std::size_t offset) const {
    if (offset < range_count) return ranges[index * range_count + offset];
    return omits_ranges ? CellRange{kMinCell, kMaxCell} : CellRange{};
  }

  bool may_have_nulls(std::size_t column) const {
    const std::size_t offset = column - kLeadingColumnCount;
    return offset >= kNullTrackedColumnCount || (non_null_columns >> offset & 1) == 0;
  }
  // `has_nulls(column)` describes new rows of `column_count` columns.
  template <typename Predicate>
  void include_nulls(std::size_t column_count, Predicate has_nulls) {
    const std::size_t count = std::min(column_count - kLeadingColumnCount, kNullTrackedColumnCount);
    unsigned non_null_bits = 0;
    for (std::size_t offset = 0; offset < count; ++offset) {
      non_null_bits |= (has_nulls(kLeadingColumnCount + offset) ? 0U : 1U) << offset;
    }
    non_null_columns &= non_null_bits;
  }

  // Does nothing if `omits_ranges`.
  void reserve_ranges(std::size_t count) {
    if (count > range_count && !omits_ranges) resize_ranges(count);
  }
  // Sets `range_count`. A lower one sets `omits_ranges`.
  void resize_ranges(std::size_t count);

  void include_row(std::size_t index, RowSpan row) {
    reserve_ranges(get_range_offset(row.size()));
    const std::span<CellRange> child_ranges = get_ranges(index);
    child_ranges[0].include_cell(row[kEdgeIdColumn]);
    const RowSpan cells = row.subspan(kLeadingColumnCount);
    const std::size_t count = std::min(child_ranges.size() - 1, cells.size());
    bool has_nulls = count < cells.size();
    for (std::size_t offset = 0; offset < count; ++offset) {
      has_nulls |= cells[offset].is_null;
      child_ranges[offset + 1].include_cell(cells[offset]);
    }
    if (has_nulls || static_cast<std::size_t>(std::bit_width(non_null_columns)) > cells.size())
      include_nulls(row.size(), [&](std::size_t column) { return row[column].is_null; });
  }

  // Includes the ranges of child `other_index` of `other`.
  void include_ranges(std::size_t index, const EdgeBranch& other, std::size_t other_index);

  // Sets Child::row_count from the child's block, or from the counts of its children.
  void compute_row_count(std::size_t index);

  void insert_child(std::size_t index, const Child& child) {
    // Children are added rarely, so the vectors grow without spare capacity.
    children.reserve(children.size() + 1);
    ranges.reserve(ranges.size() + range_count);
    children.insert(children.begin() + static_cast<std::ptrdiff_t>(index), child);
    ranges.insert(ranges.begin() + static_cast<std::ptrdiff_t>(index * range_count), range_count,
                  CellRange{});
  }

  void erase_children(std::size_t begin, std::size_t end) {
    children.erase(children.begin() + static_cast<std::ptrdiff_t>(begin),
                   children.begin() + static_cast<std::ptrdiff_t>(end));
    ranges.erase(ranges.begin() + static_cast<std::ptrdiff_t>(begin * range_count),
                 ranges.begin() + static_cast<std::ptrdiff_t>(end * range_count));
  }

  std::pmr::vector<Child> children;  // At least two.
  std::pmr::vector<CellRange> ranges;
  std::uint16_t range_count = 0;  // Per child.
  // One bit per column from kLeadingColumnCount: set only if no row below, old or current, is null.
  std::uint16_t non_null_columns = 0xffff;
  // The columns beyond `range_count` may have any value. Otherwise they are null in every row.
  bool omits_ranges = false;
  ListIndex* list_index = nullptr;  // Only in a root.
};
static_assert(sizeof(EdgeBranch) <= EdgeTree::kBranchBytes);

}  // namespace epochgraph::graph_internal
