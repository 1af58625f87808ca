#include "graph/adjacency/window_totals.h"

#include <algorithm>

#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

// The sum cannot be suspended, so it fails if it needs more blocks and index lookups than this.
constexpr int kMaxStepCount = 512;
constexpr WorkBudget kStepCost = 50;

class WindowSum {
 public:
  WindowSum(const Store& store, const ListId& list_id, const ListIndex& index,
            const CellFilter& window, WorkBudget& budget)
      : store_(store),
        list_id_(list_id),
        index_(index),
        layout_(index.get_totals()->layout),
        window_(window),
        budget_(budget),
        words_(layout_.get_word_count()) {}

  std::span<std::int64_t> get_words() { return words_; }

  // Adds the current rows, dead or not. `key_times` covers the times in the keys of `tree`.
  bool add_tree(EdgeTree tree, const CellRange& key_times) {
    if (!charge_step()) return false;
    if (!tree.is_branch()) {
      tree.prefetch_root();
      add_rows(*tree.get_block(), select_rows(*tree.get_block()), 1);
      return true;
    }
    const EdgeBranch& branch = *tree.get_branch();
    const auto& children = branch.children;
    for (std::size_t index = 0; index < children.size(); ++index) {
      const CellRange child_key_times{
          index > 0 ? children[index].first_key.time : key_times.min,
          index + 1 < children.size() ? children[index + 1].first_key.time : key_times.max};
      CellRange times = branch.get_range(index, window_.column);
      const bool has_untimed_keys = child_key_times.min == kNoTime;
      if (!has_untimed_keys) times = intersect_ranges(times, child_key_times);
      const bool has_nulls = has_untimed_keys && layout_.has_null_times(branch.get_totals(index));
      if (!times.intersects(window_.range) && !(has_nulls && window_.accepts_null)) continue;
      if (times.min >= window_.range.min && times.max <= window_.range.max &&
          (!has_nulls || window_.accepts_null)) {
        add_totals(branch.get_totals(index), words_);
      } else if (!add_tree(children[index].tree, child_key_times)) {
        return false;
      }
    }
    return true;
  }

  // Subtracts the current rows that the tombstones before `epoch_end` deleted.
  bool subtract_dead_rows(EdgeTree tree, UndoPosition epoch_end) {
    const TombstoneSet& tombstones = store_.tombstones;
    for (const Tombstone* tombstone = tombstones.find_next(index_.get_totals()->purged_end);
         tombstone != nullptr && tombstone->position < epoch_end;
         tombstone = tombstones.find_next(tombstone->position + 1)) {
      if (!charge_step()) return false;
      if (tombstone->key.label != list_id_.key.neighbor_label) continue;
      for (EdgeKey position = index_.skip_to_neighbor(tombstone->key, kMinEdgeKey);
           position != kMaxEdgeKey;) {
        if (!charge_step()) return false;
        const BlockSearchResult found = find_block(tree, position);
        RowSelection selection = select_rows(*found.block);
        selection.keep_rows([&](std::size_t row) {
          return tombstones.find_death(list_id_, *found.block, row) == tombstone->position;
        });
        add_rows(*found.block, selection, -1);
        position = index_.skip_to_neighbor(tombstone->key, found.end_key);
      }
    }
    return true;
  }

 private:
  bool charge_step() {
    charge_work(budget_, kStepCost);
    return ++step_count_ <= kMaxStepCount;
  }
  RowSelection select_rows(const EdgeBlock& block) const {
    RowSelection selection(0, block.get_row_count());
    block.filter_rows(window_, selection);
    return selection;
  }
  void add_rows(const EdgeBlock& block, const RowSelection& selection, std::int64_t sign) {
    charge_work(budget_, static_cast<WorkBudget>(selection.count));
    layout_.add_rows(block, selection, sign, words_);
  }

  const Store& store_;
  const ListId& list_id_;
  const ListIndex& index_;
  const TotalsLayout& layout_;
  const CellFilter window_;
  WorkBudget& budget_;
  TotalWords words_;
  int step_count_ = 0;
};

bool add_to_batch(const RowLayout& row_layout, const TotalsLayout& layout,
                  std::span<const std::int64_t> words, EdgeBatch& batch) {
  absl::InlinedVector<ValueTotal, 4> addends;
  for (const EdgeBatch::Column& column : batch.columns) {
    std::optional<ValueTotal> addend =
        layout.read_total(row_layout.get_column(column.property), words);
    if (!addend) return false;
    addends.push_back(*std::move(addend));
  }
  for (std::size_t index = 0; index < addends.size(); ++index) {
    ValueTotal& total = batch.columns[index].total;
    total.count += addends[index].count;
    total.integer_sum += addends[index].integer_sum;
    std::ranges::copy(addends[index].float_terms, std::back_inserter(total.float_terms));
  }
  batch.edge_count += TotalsLayout::get_row_count(words);
  batch.summed_edge_count += TotalsLayout::get_row_count(words);
  return true;
}

}  // namespace

const ListTotals* find_placed_totals(const EpochState& state, const AdjacencyKey& list,
                                     EdgeTree tree) {
  const ListIndex* index = ListIndex::find_index(tree);
  const ListTotals* totals = index != nullptr ? index->get_totals() : nullptr;
  if (totals == nullptr) return nullptr;
  if (state.catalog->is_split(index->get_node())) {
    // An edge of a split node is stored with its neighbor, unless that is split too.
    if (totals->foreign_row_count > 0 || totals->last_foreign_change >= state.end ||
        state.catalog->split_nodes.has_label(list.neighbor_label)) {
      return nullptr;
    }
  }
  return totals;
}

bool add_window_totals(const Store& store, const EpochState& state, const ListId& list_id,
                       EdgeTree tree, std::span<const CellFilter> filters, EdgeBatch& batch,
                       WorkBudget& budget) {
  const ListTotals* totals = find_placed_totals(state, list_id.key, tree);
  if (totals == nullptr || !totals->log.covers_epoch(state.end)) return false;
  const AdjacencyKey& list = list_id.key;
  if (store.tombstones.ranges.may_cover_rows(list.edge_type, filters)) return false;
  const TotalsLayout& layout = totals->layout;
  const RowLayout& row_layout = store.layouts[list.edge_type.value];
  for (const EdgeBatch::Column& column : batch.columns) {
    if (!layout.has_column(row_layout.get_column(column.property))) return false;
  }
  const CellFilter window = combine_filters(filters, layout.get_time_column());
  for (const CellFilter& filter : filters) {
    if (filter.column != window.column && !layout.is_flag_column(filter.column)) return false;
  }

  WindowSum sum(store, list_id, *ListIndex::find_index(tree), window, budget);
  if (window.range.is_empty() || !sum.add_tree(tree, {kNoTime, kMaxCell}) ||
      !sum.subtract_dead_rows(tree, state.end)) {
    return false;
  }
  totals->log.revert_changes(state.end, window, layout, sum.get_words(), budget);
  for (const CellFilter& filter : filters) {
    if (filter.column != window.column && !layout.apply_flag_filter(filter, sum.get_words()))
      return false;
  }
  return add_to_batch(row_layout, layout, sum.get_words(), batch);
}

}  // namespace epochgraph::graph_internal
