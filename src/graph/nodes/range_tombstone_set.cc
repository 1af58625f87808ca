#include "graph/nodes/range_tombstone_set.h"

#include <algorithm>

#include "graph/nodes/tombstone_set.h"

namespace epochgraph::graph_internal {

bool RangeTombstoneSet::RangeTombstone::applies_to(const ListId& list) const {
  return edge_type == list.key.edge_type && list.incarnation < position;
}

void RangeTombstoneSet::record_write(const ListId& list, const EdgeKey& key, RowSpan row,
                                     UndoPosition position) {
  const auto covers_row = [&](const RangeTombstone& tombstone) {
    const CellFilter& filter = tombstone.live_filter;
    return tombstone.applies_to(list) && !filter.accepts_cell(get_row_cell(row, filter.column));
  };
  if (std::ranges::any_of(tombstones_, covers_row))
    writes_[{list.incarnation, list.key, key}] = position;
}

void RangeTombstoneSet::finish_sweep() {
  const std::size_t erased_count = std::erase_if(tombstones_, [&](const RangeTombstone& tombstone) {
    return tombstone.position < swept_end_;
  });
  if (is_empty()) return writes_.clear();
  if (erased_count == 0) return;
  absl::erase_if(writes_, [&](const auto& write) { return write.second <= get_first_position(); });
}

bool RangeTombstoneSet::has_tombstone(EdgeTypeId edge_type, UndoPosition begin) const {
  return std::ranges::any_of(tombstones_, [&](const RangeTombstone& tombstone) {
    return tombstone.edge_type == edge_type && tombstone.position >= begin;
  });
}

bool RangeTombstoneSet::may_cover_rows(EdgeTypeId edge_type,
                                       std::span<const CellFilter> filters) const {
  return std::ranges::any_of(tombstones_, [&](const RangeTombstone& tombstone) {
    const CellFilter& live = tombstone.live_filter;
    return tombstone.edge_type == edge_type &&
           (live.range.is_empty() ||
            combine_filters(filters, live.column).range.min < live.range.min);
  });
}

UndoPosition RangeTombstoneSet::find_death(const ListId& list, const EdgeBlock& block,
                                           std::size_t index) const {
  for (const RangeTombstone& tombstone : tombstones_) {
    const CellFilter& filter = tombstone.live_filter;
    if (!tombstone.applies_to(list) || filter.accepts_cell(block.get_cell(index, filter.column)))
      continue;
    const auto write = writes_.find({list.incarnation, list.key, block.get_key(index)});
    if (write == writes_.end() || write->second <= tombstone.position) return tombstone.position;
  }
  return kNever;
}

}  // namespace epochgraph::graph_internal
