#include "graph/adjacency/edge_scanner.h"

#include <algorithm>

#include "graph/adjacency/edge_branch.h"
#include "graph/adjacency/edge_rows.h"
#include "graph/adjacency/edge_undo.h"

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kSeekCost = 20;
constexpr std::size_t kChecksumBytesPerWorkUnit = 256;

std::size_t find_begin_index(const EdgeBlock& block, const EdgeKey& position) {
  const bool is_before_block =
      position == kMinEdgeKey || block.get_row_count() == 0 || position <= block.get_key(0);
  return is_before_block ? 0 : block.find_lower_bound(position);
}

// As find_begin_index. If all keys of `block` have a time, it also skips those that are too early
// for `filters`.
std::size_t find_window_begin(const EdgeBlock& block, const EdgeKey& position,
                              std::span<const CellFilter> filters) {
  constexpr std::size_t kMinRowCount = 8;  // Fewer are filtered faster.
  const std::size_t time_column = block.get_time_column();
  const std::size_t row_count = block.get_row_count();
  if (time_column == 0 || row_count < kMinRowCount) return find_begin_index(block, position);
  const std::int64_t min_time = combine_filters(filters, time_column).range.min;
  const std::int64_t first_time = block.get_key(0).time;
  if (first_time == kNoTime || min_time <= std::max(first_time, position.time))
    return find_begin_index(block, position);
  if (block.get_cell(row_count - 1, time_column).value < min_time) return row_count;
  return block.find_lower_bound(make_first_key(min_time));
}

bool has_text_addresses(const EdgeBlock& block, const RowLayout& layout) {
  if (!layout.text_coder->may_have_addresses()) return false;
  return std::ranges::any_of(layout.text_columns, [&](std::size_t column) {
    bool has_address = false;
    block.visit_values(column, block.get_row_count(), [&](std::size_t, std::int64_t value) {
      has_address |= is_text_address(value);
    });
    return has_address;
  });
}

// True if `row`, which is listed under the split node of `scan`, belongs to this partition.
bool has_split_row(const Store& store, const Catalog& catalog, const EdgeScan& scan,
                   const EdgeRowView& row) {
  const NodeKey neighbor = row.get_key().get_neighbor(row.neighbor_label);
  const std::optional<NodeKey>& hub = catalog.merging_node;
  return store.is_placed_here(catalog, scan.node, neighbor) ||
         (scan.includes_merge_copies && (scan.node == hub || neighbor == hub) &&
          store.is_owner(*hub));
}

}  // namespace

EdgeScanner::EdgeScanner(const Store& store, const EpochState& state, const NodeRecord& record,
                         const EdgeScan& scan, BlockVisitor* block_visitor)
    : store_(store),
      state_(state),
      scan_(scan),
      list_id_(record, scan.list),
      layout_(store.layouts[scan.list.edge_type.value]),
      is_split_(!state.catalog->split_nodes.empty() && state.catalog->is_split(scan.node)),
      has_tombstones_(store.tombstones.has_label(scan.list.neighbor_label)),
      block_visitor_(block_visitor) {
  add_key_filters();
  const EdgeIdHistory& edge_ids = store.edge_ids[scan.list.edge_type.value];
  if (const std::int64_t max_id = edge_ids.find_max_id(state.end);
      max_id < edge_ids.get_latest_max_id()) {
    end_ = std::min(end_, EdgeKey{max_id, kMaxCell, kMaxCell});
  }
  for (const PropertyFilter& filter : scan.filters) {
    const std::size_t column = layout_.get_column(filter.property);
    if (!filter.values.empty()) text_filters_.emplace_back(column, filter, *layout_.text_coder);
    if (filter.values.empty() || !filter.range.lower.is_null() || !filter.range.upper.is_null())
      add_filter(column, filter.range, filter.accepts_null);
  }
  if (auto ttl = store.make_ttl_filter(scan.list.edge_type, state)) {
    ttl->range.min += scan.time_offset_ms;
    filters_.push_back(*ttl);
  }
}

void EdgeScanner::add_filter(std::size_t column, const ValueRange& range, bool accepts_null) {
  std::optional<CellRange> cells;
  if (layout_.column_types[column] != ScalarType::kString) {
    cells = make_cell_range(range);
  } else if (column >= layout_.first_property_column) {
    cells = layout_.text_coder->find_code_range(column, range);
  }
  if (!cells) {
    text_filters_.emplace_back(column, range);
    return;
  }
  filters_.push_back({column, *cells, accepts_null});
  if (filters_.back().range.is_empty()) end_ = kMinEdgeKey;
}

void EdgeScanner::add_key_filters() {
  CellRange ids{kMinCell, kMaxCell};
  const ValueRange& id_range = scan_.edge_id;
  const bool has_id_filter = !id_range.lower.is_null() || !id_range.upper.is_null();
  if (layout_.id_type == ScalarType::kNull) {
    ids = has_id_filter ? CellRange{} : CellRange{0, 0};
  } else if (has_id_filter && layout_.id_type == ScalarType::kInt) {
    ids = make_cell_range(id_range);
  } else if (has_id_filter) {
    add_filter(kEdgeIdTextColumn, id_range);
    if (id_range.lower == id_range.upper)
      ids.min = ids.max = encode_edge_id(id_range.lower, *state_.catalog);
  }
  if (ids.is_empty() || (scan_.neighbor && scan_.neighbor->label != scan_.list.neighbor_label)) {
    end_ = kMinEdgeKey;
    return;
  }
  may_match_timed_keys_ = (is_wide_id(ids.min) || is_wide_id(ids.max)) &&
                          layout_.time_column != 0 &&
                          store_.edge_ids[scan_.list.edge_type.value].may_have_timed_keys();
  if (has_id_filter && may_match_timed_keys_) {
    filters_.push_back({kEdgeIdColumn, ids});
    if (ids.min == ids.max) exact_id_ = ids.min;
  } else if (has_id_filter) {
    begin_.id = ids.min;
    end_ = {ids.max, kMaxCell, kMaxCell};
  }
  if (!scan_.neighbor) return;
  const EdgeKey key = EdgeKey::make_key(ids.min, *scan_.neighbor);
  if (ids.min == ids.max && !may_match_timed_keys_) {
    begin_ = key;
    end_ = key.get_successor();
  } else {
    filters_.push_back({kNeighborLowColumn, {key.neighbor_low, key.neighbor_low}});
    filters_.push_back({kNeighborHighColumn, {key.neighbor_high, key.neighbor_high}});
  }
}

std::optional<CellFilter> EdgeScanner::find_sole_time_filter() const {
  const auto tests_time = [&](const CellFilter& filter) {
    return filter.column == layout_.time_column;
  };
  if (begin_ != kMinEdgeKey || end_ != kMaxEdgeKey || !text_filters_.empty() ||
      !std::ranges::all_of(filters_, tests_time)) {
    return std::nullopt;
  }
  return combine_filters(filters_, layout_.time_column);
}

CellFilter EdgeScanner::get_time_filter() const {
  return layout_.time_column != 0 ? combine_filters(filters_, layout_.time_column)
                                  : combine_filters({}, 0);
}

void EdgeScanner::replace_time_filter(const CellFilter& filter) {
  if (layout_.time_column == 0) return;
  filters_.erase(std::ranges::remove(filters_, layout_.time_column, &CellFilter::column).begin(),
                 filters_.end());
  filters_.insert(filters_.begin(), filter);
}

void EdgeScanner::remove_bounds(std::size_t column) {
  for (CellFilter& filter : filters_) {
    if (filter.column == column) filter.range = {kMinCell, kMaxCell};
  }
}

bool EdgeScanner::scan_tree(EdgeTree tree, EdgeKey& position, WorkBudget& budget,
                            EdgeVisitor visitor) {
  const ListIndex* index = ListIndex::find_index(tree);
  if (index == nullptr || begin_ >= end_) return scan_range(tree, position, budget, visitor);
  KeyRanges ranges = find_key_ranges(*index, budget);
  if (scan_.is_descending) std::ranges::reverse(ranges);
  for (const EdgeKeyRange& range : ranges) {
    if (scan_.is_descending ? position <= range.begin : position >= range.end) continue;
    charge_work(budget, kSeekCost);
    begin_ = range.begin;
    end_ = range.end;
    if (!scan_range(tree, position, budget, visitor)) return false;
    position = scan_.is_descending ? begin_ : end_;
    if (budget <= 0 && &range != &ranges.back()) return false;
  }
  return true;
}

EdgeScanner::KeyRanges EdgeScanner::find_key_ranges(const ListIndex& index,
                                                    WorkBudget& budget) const {
  const CellFilter filter = combine_filters(filters_, layout_.time_column);
  KeyRanges ranges;
  // Any other `end_` has no time.
  if (!may_match_timed_keys_ || end_ != kMaxEdgeKey) {
    add_untimed_ranges(index, filter, {begin_, end_}, ranges);
    return ranges;
  }
  // The bounds of the matching keys of any one time.
  EdgeKeyRange bounds{kMinEdgeKey, kMaxEdgeKey};
  if (exact_id_) bounds.begin.id = bounds.end.id = *exact_id_;
  if (exact_id_ && scan_.neighbor) {
    bounds.begin = EdgeKey::make_key(*exact_id_, *scan_.neighbor);
    bounds.end = bounds.begin.get_successor();
  }
  const auto make_range = [&](std::int64_t first_time, std::int64_t last_time) {
    bounds.begin.time = first_time;
    bounds.end.time = last_time;
    return bounds;
  };
  const CellRange window = intersect_ranges(filter.range, {kNoTime + 1, kMaxCell});
  if (const auto times = index.find_times(exact_id_, scan_.neighbor, state_.end, budget)) {
    for (const std::int64_t time : *times) {
      if (time == kNoTime || window.contains(time)) ranges.push_back(make_range(time, time));
    }
    return ranges;
  }
  add_untimed_ranges(index, filter, make_range(kNoTime, kNoTime), ranges);
  if (!window.is_empty()) ranges.push_back(make_range(window.min, window.max));
  return ranges;
}

void EdgeScanner::add_untimed_ranges(const ListIndex& index, const CellFilter& window,
                                     const EdgeKeyRange& bounds, KeyRanges& ranges) const {
  // A seek costs as much as the scan of a block, and every resumption repeats the lookup.
  constexpr std::size_t kMaxSeekCount = 2048;
  const auto field = WindowIndex::get_leading_field(layout_);
  std::optional<std::vector<std::int64_t>> values;
  if (index.get_window_index() != nullptr && !window.accepts_null &&
      bounds.begin.*field != bounds.end.*field) {
    const std::size_t block_count =
        index.get_row_count() / get_max_row_count(layout_.get_column_count());
    values = index.get_window_index()->find_fields(window.range, state_.end,
                                                   std::min(block_count, kMaxSeekCount));
  }
  if (!values) return ranges.push_back(bounds);
  EdgeKeyRange range{{0, kMinCell, kMinCell}, {0, kMaxCell, kMaxCell}};
  for (const std::int64_t value : *values) {
    range.begin.*field = range.end.*field = value;
    const EdgeKeyRange bounded{std::max(range.begin, bounds.begin),
                               std::min(range.end, bounds.end)};
    if (bounded.begin < bounded.end) ranges.push_back(bounded);
  }
}

bool EdgeScanner::scan_ascending(EdgeTree tree, EdgeKey& position, WorkBudget& budget,
                                 EdgeVisitor visitor) {
  position = std::max(position, begin_);
  if (key_limit_) end_ = std::min(end_, *key_limit_);
  const bool reads_rows = must_read_rows() || has_tombstones_;
  while (position < end_) {
    const BlockSearchResult found = find_block(tree, position, end_, filters_);
    if (found.block == nullptr) break;
    position = std::max(position, *found.begin_key);
    if (!found.successor.is_null()) found.successor.prefetch_root(reads_rows ? SIZE_MAX : 1);
    if (!scan_block(*found.block, found.end_key, position, budget, visitor)) return false;
    position = found.end_key;
    if (budget <= 0 && position < end_) return false;
  }
  return true;
}

[[gnu::always_inline]] inline bool EdgeScanner::visit_rows(const EdgeBlock& block,
                                                           std::span<const std::uint8_t> indexes,
                                                           std::span<const EdgeChange> changes,
                                                           EdgeKey& position, WorkBudget& budget,
                                                           EdgeVisitor visitor) const {
  auto change = changes.begin();
  EdgeRowView row{&layout_, scan_.list.neighbor_label, &block};
  for (const std::uint8_t& index : indexes) {
    charge_work(budget, 1);
    if (change != changes.end()) {
      const EdgeKey key = block.get_key(index);
      for (;
           change != changes.end() && (scan_.is_descending ? change->key > key : change->key < key);
           ++change) {
        if (!visit_old_row(*change, position, budget, visitor)) return false;
      }
      if (change != changes.end() && change->key == key) continue;
    }
    row.index = index;
    row.next_indexes = {&index, indexes.data() + indexes.size()};
    if (!visit_row(row, position, budget, visitor)) return false;
  }
  return std::all_of(change, changes.end(), [&](const EdgeChange& remaining) {
    return visit_old_row(remaining, position, budget, visitor);
  });
}

inline void EdgeScanner::filter_rows(const EdgeBlock& block, RowSelection& selection,
                                     WorkBudget& budget) const {
  charge_work(budget, 5 + static_cast<WorkBudget>(selection.count) / 4);
  charge_work(budget, static_cast<WorkBudget>(block.get_size() / kChecksumBytesPerWorkUnit));
  for (const CellFilter& filter : filters_) {
    if (selection.count > 0) block.filter_rows(filter, selection);
  }
  if (block.has_insert_epochs()) block.filter_rows(make_insert_filter(state_.epoch), selection);
  if (!has_tombstones_ || selection.count == 0) return;
  RowSelection dead_rows = store_.tombstones.select_possibly_dead_rows(block, selection);
  dead_rows.keep_rows([&](std::size_t index) { return is_row_dead(block, index); });
  if (dead_rows.count == 0) return;
  selection.keep_rows([&, dead_count = std::size_t{0}](std::size_t index) mutable {
    const bool is_dead = dead_count < dead_rows.count && dead_rows.indexes[dead_count] == index;
    dead_count += is_dead ? 1 : 0;
    return !is_dead;
  });
}

bool EdgeScanner::scan_descending(EdgeTree tree, EdgeKey& position, WorkBudget& budget,
                                  EdgeVisitor visitor) {
  position = std::min(position, end_);
  EdgeChanges changes;
  while (position > begin_) {
    const BlockSearchResult found = find_last_block(tree, begin_, position, filters_);
    if (found.block == nullptr) break;
    const EdgeBlock& block = *found.block;
    EdgeKeyRange range{std::max(begin_, *found.begin_key), std::min(position, found.end_key)};
    collect_changes(store_.log, store_.edge_undo_index, list_id_, block.undo, state_.end, range,
                    true, budget, changes);
    RowSelection selection(
        range.begin == *found.begin_key ? 0 : find_begin_index(block, range.begin),
        range.end == found.end_key ? block.get_row_count() : block.find_lower_bound(range.end));
    filter_rows(block, selection, budget);
    std::ranges::reverse(std::span(selection.indexes).first(selection.count));
    std::ranges::reverse(changes);
    if (!visit_rows(block, selection.get_indexes(), changes, position, budget, visitor))
      return false;
    position = range.begin;
    if (budget <= 0 && position > begin_) return false;
  }
  return true;
}

bool EdgeScanner::scan_block(const EdgeBlock& block, const EdgeKey& end_key, EdgeKey& position,
                             WorkBudget& budget, EdgeVisitor visitor) {
  if (position >= end_) return true;
  if (!(experiment_flags & 4) && must_read_rows()) prefetch_bytes(&block, block.get_size());
  const std::size_t end_index = find_end_index(block);
  RowSelection selection(std::min(find_window_begin(block, position, filters_), end_index),
                         end_index);
  filter_rows(block, selection, budget);
  const bool is_unchanged = block.undo.head < state_.end;
  if (is_unchanged && selection.count == 0) return true;
  for (const TextFilter& filter : text_filters_) {
    if (layout_.text_coder->may_have_addresses())
      block.prefetch_text(filter.get_column(), selection);
    charge_work(budget, 2 * static_cast<WorkBudget>(selection.count));
  }
  if (is_unchanged && scan_.batch != nullptr) {
    append_to_batch(block, selection, budget);
    return true;
  }
  if (block_visitor_ != nullptr && selection.count >= block_visitor_->min_row_count &&
      try_visit_block(block, {position, std::min(end_key, end_)}, selection, budget)) {
    return true;
  }
  return is_unchanged ? visit_rows(block, selection.get_indexes(), {}, position, budget, visitor)
                      : visit_changed_block(block, end_key, selection.get_indexes(), position,
                                            budget, visitor);
}

bool EdgeScanner::try_visit_block(const EdgeBlock& block, const EdgeKeyRange& range,
                                  const RowSelection& selection, WorkBudget& budget) const {
  EdgeRows rows(layout_, scan_.list.neighbor_label, block, selection);
  if (block.undo.head >= state_.end) {
    EdgeChanges changes;
    EdgeKeyRange collected = range;
    collect_changes(store_.log, store_.edge_undo_index, list_id_, block.undo, state_.end, collected,
                    false, budget, changes);
    if (collected.end != range.end) return false;
    std::array<bool, kMaxBlockRowCount> is_changed{};
    for (const EdgeChange& change : changes) {
      charge_work(budget, kUndoRecordCost);
      const std::size_t index = block.find_lower_bound(change.key);
      if (block.has_key_at(index, change.key)) is_changed[index] = true;
      EdgeRow cells;
      if (!read_old_row(change, cells) ||
          !is_row_accepted({&layout_, rows.neighbor_label, nullptr, 0, cells}, budget)) {
        continue;
      }
      if (rows.old_rows.size() == EdgeRows::kMaxOldRowCount) return false;
      rows.old_rows.push_back(std::move(cells));
    }
    rows.selection.keep_rows([&](std::size_t index) { return !is_changed[index]; });
  }
  keep_accepted_rows(block, rows.selection, budget);
  return rows.get_row_count() == 0 || block_visitor_->try_add_rows(rows, budget);
}

bool EdgeScanner::visit_changed_block(const EdgeBlock& block, const EdgeKey& end_key,
                                      std::span<const std::uint8_t> indexes, EdgeKey& position,
                                      WorkBudget& budget, EdgeVisitor visitor) const {
  const EdgeKey scan_end = std::min(end_key, end_);
  EdgeChanges changes;
  do {
    EdgeKeyRange range{position, scan_end};
    collect_changes(store_.log, store_.edge_undo_index, list_id_, block.undo, state_.end, range,
                    false, budget, changes);
    const std::size_t count =
        range.end == scan_end
            ? indexes.size()
            : std::ranges::lower_bound(indexes, block.find_lower_bound(range.end)) -
                  indexes.begin();
    if (!visit_rows(block, indexes.first(count), changes, position, budget, visitor)) return false;
    if (range.end == scan_end) return true;
    indexes = indexes.subspan(count);
    position = range.end;
  } while (budget > 0);
  return false;
}

std::size_t EdgeScanner::find_end_index(const EdgeBlock& block) const {
  const std::size_t row_count = block.get_row_count();
  const bool is_below_end =
      end_ == kMaxEdgeKey || row_count == 0 || block.get_key(row_count - 1) < end_;
  return is_below_end ? row_count : block.find_lower_bound(end_);
}

bool EdgeScanner::can_read_whole_block(const EdgeBlock& block, const EdgeKey& position) const {
  if (block.get_row_count() == 0 || block.get_key(0) < position ||
      has_text_addresses(block, layout_))
    return false;
  if (is_split_ || block.undo.head >= state_.end || block.has_insert_epochs()) return false;
  for (std::size_t index = 0; has_tombstones_ && index < block.get_row_count(); ++index) {
    if (is_row_dead(block, index)) return false;
  }
  return true;
}

inline bool EdgeScanner::is_row_dead(const EdgeBlock& block, std::size_t index) const {
  return has_tombstones_ && store_.tombstones.find_death(list_id_, block, index) < state_.end;
}

bool EdgeScanner::read_old_row(const EdgeChange& change, EdgeRow& cells) const {
  UndoPosition death = kNever;
  return EdgeUndoReader(store_.log, change.position).read_old_row(cells, death) &&
         death >= state_.end &&
         make_insert_filter(state_.epoch).accepts_cell(cells[kInsertEpochColumn]) &&
         std::ranges::all_of(filters_, [&](const CellFilter& filter) {
           return filter.accepts_cell(get_row_cell(cells, filter.column));
         });
}

bool EdgeScanner::visit_old_row(const EdgeChange& change, EdgeKey& position, WorkBudget& budget,
                                EdgeVisitor visitor) const {
  EdgeRow cells;
  return !read_old_row(change, cells) ||
         visit_row({&layout_, scan_.list.neighbor_label, nullptr, 0, cells}, position, budget,
                   visitor);
}

inline bool EdgeScanner::is_row_accepted(const EdgeRowView& row, WorkBudget& budget) const {
  for (const TextFilter& filter : text_filters_) {
    const std::size_t column = filter.get_column();
    if (!filter.accepts_cell(row.get_cell(column), budget, [&] { return row.get_value(column); }))
      return false;
  }
  return !is_split_ || has_split_row(store_, *state_.catalog, scan_, row);
}

bool EdgeScanner::matches_row(const EdgeRowView& row, WorkBudget& budget) const {
  const auto accepts_row = [&](const CellFilter& filter) {
    return filter.accepts_cell(row.get_cell(filter.column));
  };
  return std::ranges::all_of(filters_, accepts_row) && is_row_accepted(row, budget);
}

void EdgeScanner::keep_accepted_rows(const EdgeBlock& block, RowSelection& selection,
                                     WorkBudget& budget) const {
  if (is_split_ || !text_filters_.empty()) {
    if (is_split_) charge_work(budget, static_cast<WorkBudget>(selection.count));
    EdgeRowView row{&layout_, scan_.list.neighbor_label, &block};
    selection.keep_rows([&](std::size_t index) {
      row.index = index;
      return is_row_accepted(row, budget);
    });
  }
}

void EdgeScanner::append_to_batch(const EdgeBlock& block, RowSelection& selection,
                                  WorkBudget& budget) const {
  keep_accepted_rows(block, selection, budget);
  scan_.batch->edge_count += selection.count;
  for (EdgeBatch::Column& column : scan_.batch->columns) {
    charge_work(budget, static_cast<WorkBudget>(selection.count) / 2);
    std::array<std::int64_t, kMaxBlockRowCount> buffer;
    const std::span values(
        buffer.data(), block.read_values(layout_.get_column(column.property), selection, buffer));
    if (column.type == ScalarType::kFloat)
      std::ranges::transform(values, values.begin(), reorder_float_bits);
    column.values.insert(column.values.end(), values.begin(), values.end());
  }
}

inline bool EdgeScanner::visit_row(const EdgeRowView& row, EdgeKey& position, WorkBudget& budget,
                                   EdgeVisitor visitor) const {
  if (!is_row_accepted(row, budget) || visitor(EdgeView(row))) return true;
  position = scan_.is_descending ? row.get_key() : row.get_key().get_successor();
  return false;
}

}  // namespace epochgraph::graph_internal
