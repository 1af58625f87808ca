#include "graph/adjacency/edge_scanner.h"

#include <algorithm>

#include "graph/adjacency/edge_branch.h"
#include "graph/adjacency/edge_undo.h"

namespace epochgraph::graph_internal {
namespace {

// Sketches pay off if they serve this many blocks of a branch, and reject three rows in four.
constexpr std::size_t kMinSketchedBlockCount = 6;
constexpr double kMaxSketchedSelectivity = 0.25;
constexpr std::size_t kBlockHeaderBytes = 96;

// The share of `values` that `range` covers.
double estimate_selectivity(const CellRange& range, const CellRange& values) {
  const auto measure = [](std::int64_t min, std::int64_t max) {
    return static_cast<double>(static_cast<std::uint64_t>(max) - static_cast<std::uint64_t>(min)) +
           1;
  };
  if (!range.intersects(values)) return 0;
  return measure(std::max(range.min, values.min), std::min(range.max, values.max)) /
         measure(values.min, values.max);
}

// The filter that probably rejects most rows of a child, or null if none rejects enough.
const CellFilter* choose_sketched_filter(const EdgeBranch& branch, std::size_t index,
                                         std::span<const CellFilter> filters) {
  const CellFilter* best = nullptr;
  double best_selectivity = kMaxSketchedSelectivity;
  for (const CellFilter& filter : filters) {
    if (filter.column == kNeighborLowColumn) return &filter;
    if (filter.column < kLeadingColumnCount) continue;
    const CellRange values = branch.get_range(index, filter.column);
    const double selectivity = estimate_selectivity(filter.range, values);
    if (!values.is_empty() && selectivity <= best_selectivity) {
      best = &filter;
      best_selectivity = selectivity;
    }
  }
  return best;
}

std::size_t find_begin_index(const EdgeBlock& block, const EdgeKey& position) {
  const bool is_before_block =
      position == kMinEdgeKey || block.get_row_count() == 0 || position <= block.get_key(0);
  return is_before_block ? 0 : block.find_lower_bound(position);
}

}  // namespace

EdgeScanner::EdgeScanner(const Store& store, const EpochState& state, const NodeRecord& record,
                         const EdgeScan& scan)
    : store_(store),
      state_(state),
      scan_(scan),
      list_id_(record, scan.list),
      layout_(store.layouts[scan.list.edge_type.value]),
      is_split_(!state.catalog->split_nodes.empty() && state.catalog->is_split(scan.node)),
      has_tombstones_(store.tombstones.has_label(scan.list.neighbor_label)) {
  add_key_filters();
  const EdgeIdHistory& edge_ids = store.edge_ids[scan.list.edge_type.value];
  if (const std::int64_t max_id = edge_ids.find_max_id(state.end);
      max_id < edge_ids.get_latest_max_id()) {
    end_ = std::min(end_, EdgeKey{max_id, kMaxCell, kMaxCell});
  }
  for (const PropertyFilter& filter : scan.filters) {
    add_filter(layout_.get_column(filter.property), filter.range, filter.accepts_null);
  }
  if (layout_.ttl) filters_.push_back(layout_.make_ttl_filter(state.timestamp));
}

void EdgeScanner::add_filter(std::size_t column, const ValueRange& range, bool accepts_null) {
  if (layout_.column_types[column] == ScalarType::kString) {
    text_filters_.push_back({column, &range});
    return;
  }
  filters_.push_back({column, make_cell_range(range), accepts_null});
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
  if (has_id_filter) {
    begin_.id = ids.min;
    end_.id = ids.max;
  }
  if (!scan_.neighbor) return;
  const EdgeKey key = EdgeKey::make_key(ids.min, *scan_.neighbor);
  if (ids.min == ids.max) {
    begin_ = key;
    end_ = key.get_successor();
  } else {
    filters_.push_back({kNeighborLowColumn, {key.neighbor_low, key.neighbor_low}});
    filters_.push_back({kNeighborHighColumn, {key.neighbor_high, key.neighbor_high}});
  }
}

void EdgeScanner::scan_tree(EdgeTree tree, EdgeKey& position, WorkBudget& budget,
                            EdgeVisitor visitor) {
  position = std::max(position, begin_);
  const bool reads_rows = must_read_rows() || has_tombstones_;
  const EdgeBranch* unsketched_branch = nullptr;
  while (position < end_) {
    const BlockSearchResult found = find_block(tree, position, end_, filters_);
    if (found.block == nullptr) break;
    position = std::max(position, *found.begin_key);
    if (found.parent != unsketched_branch && !filters_.empty()) {
      if (SketchedBlocks blocks; match_sketches(found, blocks, budget)) {
        if (!scan_sketched_blocks(found, blocks, position, budget, visitor)) return;
        continue;
      }
      unsketched_branch = found.parent;
    }
    // Adjacent blocks have about the same size.
    if (!found.successor.is_null()) {
      prefetch_bytes(found.successor.get_address(), reads_rows ? found.block->get_size() : 1);
    }
    if (!scan_block(*found.block, found.end_key, position, budget, visitor)) return;
    position = found.end_key;
    if (budget <= 0 && position < end_) return;
  }
  position = kMaxEdgeKey;
}

bool EdgeScanner::match_sketches(const BlockSearchResult& first, SketchedBlocks& blocks,
                                 WorkBudget& budget) const {
  const EdgeBranch& branch = *first.parent;
  const auto& children = branch.children;
  std::array<std::uint8_t, kMaxChildCount> candidates;
  std::size_t candidate_count = 0;
  std::size_t index = first.child_index;
  do {
    candidates[candidate_count] = static_cast<std::uint8_t>(index);
    candidate_count += branch.can_match(index, filters_) ? 1 : 0;
  } while (++index < children.size() && !children[index].tree.is_branch() &&
           children[index].first_key < end_);
  if (candidate_count < kMinSketchedBlockCount) return false;
  const CellFilter* filter =
      choose_sketched_filter(branch, candidates[candidate_count / 2], filters_);
  if (filter == nullptr) return false;
  BranchSketch* sketches = store_.sketches.find_or_add_sketch(
      branch, filter->column, store_.epochs.back().timestamp, store_.row_count);
  if (sketches == nullptr) return false;

  for (const std::uint8_t child : std::span(candidates).first(candidate_count)) {
    const EdgeBlock& block = *children[child].tree.get_block();
    const BlockSketch& sketch = sketches->get_block_sketch(child, block, budget);
    const RowMask rows = sketch.match_rows(*filter);
    if (rows == 0 && sketch.get_undo_head() < state_.end) continue;
    prefetch_bytes(&block, kBlockHeaderBytes);
    blocks.matches[blocks.count++] = {rows, child};
  }
  blocks.end_index = index;
  return true;
}

bool EdgeScanner::scan_sketched_blocks(const BlockSearchResult& first, const SketchedBlocks& blocks,
                                       EdgeKey& position, WorkBudget& budget, EdgeVisitor visitor) {
  const auto& children = first.parent->children;
  const auto get_begin_key = [&](std::size_t index) -> const EdgeKey& {
    return index < children.size() ? children[index].first_key : first.parent_end_key;
  };
  const auto matches = std::span(blocks.matches).first(blocks.count);
  for (const SketchedBlocks::Match& match : matches) {
    const EdgeBlock& block = *children[match.child_index].tree.get_block();
    visit_set_bits(match.rows, [&](std::size_t index) { block.prefetch_row(index); });
  }
  for (const SketchedBlocks::Match& match : matches) {
    const EdgeBlock& block = *children[match.child_index].tree.get_block();
    const EdgeKey& end_key = get_begin_key(match.child_index + 1);
    const std::size_t begin =
        match.child_index == first.child_index ? find_begin_index(block, position) : 0;
    const std::size_t end = end_key <= end_ ? kMaxBlockRowCount : find_end_index(block);
    if (match.child_index != first.child_index) position = get_begin_key(match.child_index);
    RowSelection selection(0, 0);
    visit_set_bits(match.rows, [&](std::size_t index) {
      selection.indexes[selection.count] = static_cast<std::uint8_t>(index);
      selection.count += begin <= index && index < end ? 1 : 0;
    });
    if (!scan_rows(block, end_key, selection, position, budget, visitor)) return false;
    position = end_key;
    if (budget <= 0 && position < end_) return false;
  }
  position = get_begin_key(blocks.end_index);
  return budget > 0 || position >= end_;
}

bool EdgeScanner::scan_block(const EdgeBlock& block, const EdgeKey& end_key, EdgeKey& position,
                             WorkBudget& budget, EdgeVisitor visitor) {
  if (position >= end_) return true;
  if (must_read_rows()) prefetch_bytes(&block, block.get_size());
  RowSelection selection(find_begin_index(block, position), find_end_index(block));
  return scan_rows(block, end_key, selection, position, budget, visitor);
}

[[gnu::always_inline]] inline bool EdgeScanner::visit_rows(const EdgeBlock& block,
                                                           std::span<const std::uint8_t> indexes,
                                                           std::span<const EdgeChange> changes,
                                                           EdgeKey& position, WorkBudget& budget,
                                                           EdgeVisitor visitor) const {
  auto change = changes.begin();
  EdgeRowView row{&layout_, scan_.list.neighbor_label, &block};
  for (const std::uint8_t index : indexes) {
    charge_work(budget, 1);
    if (change != changes.end()) {
      const EdgeKey key = block.get_key(index);
      for (; change != changes.end() && change->key < key; ++change) {
        if (!visit_old_row(*change, position, budget, visitor)) return false;
      }
      if (change != changes.end() && change->key == key) continue;
    }
    row.index = index;
    if (!visit_row(row, position, budget, visitor)) return false;
  }
  return std::all_of(change, changes.end(), [&](const EdgeChange& remaining) {
    return visit_old_row(remaining, position, budget, visitor);
  });
}

bool EdgeScanner::scan_rows(const EdgeBlock& block, const EdgeKey& end_key, RowSelection& selection,
                            EdgeKey& position, WorkBudget& budget, EdgeVisitor visitor) {
  charge_work(budget, 5 + static_cast<WorkBudget>(selection.count) / 4);
  for (const CellFilter& filter : filters_) {
    if (selection.count > 0) block.filter_rows(filter, selection);
  }
  if (block.has_insert_epochs()) block.filter_rows(make_insert_filter(state_.epoch), selection);
  if (has_tombstones_) {
    // In a loop of its own, the reads of the tombstone filter overlap.
    selection.keep_rows([&](std::size_t index) { return !is_row_dead(block, index); });
  }
  const bool is_unchanged = block.undo.head < state_.end;
  if (is_unchanged && selection.count == 0) return true;
  for (const TextFilter& filter : text_filters_) {
    block.prefetch_text(filter.column, selection);
    charge_work(budget, 2 * static_cast<WorkBudget>(selection.count));
  }
  if (is_unchanged && scan_.batch != nullptr) {
    append_to_batch(block, selection, budget);
    return true;
  }
  return is_unchanged ? visit_rows(block, selection.get_indexes(), {}, position, budget, visitor)
                      : visit_changed_block(block, end_key, selection.get_indexes(), position,
                                            budget, visitor);
}

bool EdgeScanner::visit_changed_block(const EdgeBlock& block, const EdgeKey& end_key,
                                      std::span<const std::uint8_t> indexes, EdgeKey& position,
                                      WorkBudget& budget, EdgeVisitor visitor) const {
  const EdgeKey scan_end = std::min(end_key, end_);
  EdgeChanges changes;
  do {
    EdgeKeyRange range{position, scan_end};
    collect_changes(store_.log, store_.edge_undo_index, list_id_, block.undo, state_.end, range,
                    budget, changes);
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
  if (!layout_.text_columns.empty() || block.get_row_count() == 0 || block.get_key(0) < position)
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

bool EdgeScanner::visit_old_row(const EdgeChange& change, EdgeKey& position, WorkBudget& budget,
                                EdgeVisitor visitor) const {
  EdgeRow cells;
  UndoPosition death = kNever;
  if (!EdgeUndoReader(store_.log, change.position).read_old_row(cells, death)) return true;
  if (death < state_.end) return true;
  if (!make_insert_filter(state_.epoch).accepts_cell(cells[kInsertEpochColumn])) return true;
  for (const CellFilter& filter : filters_) {
    if (!filter.accepts_cell(get_row_cell(cells, filter.column))) return true;
  }
  return visit_row({&layout_, scan_.list.neighbor_label, nullptr, 0, cells}, position, budget,
                   visitor);
}

inline bool EdgeScanner::is_row_accepted(const EdgeRowView& row, WorkBudget& budget) const {
  for (const TextFilter& filter : text_filters_) {
    const Scalar value = row.get_value(filter.column);
    const ValueRange& range = *filter.range;
    charge_bytes(budget,
                 std::min(value.text.size(), range.lower.text.size() + range.upper.text.size()));
    if (!is_in_range(value, range)) return false;
  }
  return !is_split_ || store_.is_placed_here(*state_.catalog, scan_.node,
                                             row.get_key().get_neighbor(row.neighbor_label));
}

void EdgeScanner::append_to_batch(const EdgeBlock& block, RowSelection& selection,
                                  WorkBudget& budget) const {
  if (is_split_ || !text_filters_.empty()) {
    if (is_split_) charge_work(budget, static_cast<WorkBudget>(selection.count));
    EdgeRowView row{&layout_, scan_.list.neighbor_label, &block};
    selection.keep_rows([&](std::size_t index) {
      row.index = index;
      return is_row_accepted(row, budget);
    });
  }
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
  position = row.get_key().get_successor();
  return false;
}

}  // namespace epochgraph::graph_internal
