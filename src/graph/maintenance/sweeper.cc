#include "graph/maintenance/sweeper.h"

#include <algorithm>

#include "base/defect.h"
#include "graph/maintenance/tombstone_purger.h"

namespace epochgraph::graph_internal {

namespace {

constexpr TimestampMs kMaxSweepDurationMs = 30'000;
constexpr TimestampMs kEvacuationSpeedup = 4;
constexpr WorkBudget kIndexedRowCost = 80;
constexpr std::size_t kColumnsPerWorkUnit = 32;  // Bounds the undo records of one step.
constexpr std::uint64_t kRowsPerNode = 64;       // The cost of a node and its block headers.

}  // namespace

bool Sweeper::has_work(const MaintenanceLimits& limits) const {
  return (limits.may_purge_early && has_unpurged_tombstones(store_)) || is_sweep_due();
}

bool Sweeper::is_sweep_due() const {
  if (is_urgent_) return true;
  if (walker_) return !is_ahead_of_schedule();
  if (is_releasing_slabs_) return true;
  const EpochState& horizon = store_.epochs.front();
  if (store_.first_sweep_request < horizon.end) return true;
  return store_.earliest_expiry <= horizon.timestamp &&
         (!start_epoch_ || horizon.epoch > *start_epoch_);
}

bool Sweeper::is_ahead_of_schedule() const {
  const TimestampMs elapsed_ms = store_.epochs.back().timestamp - start_timestamp_;
  return elapsed_ms < planned_duration_ms_ && store_.epochs.front().epoch < *start_epoch_ &&
         finished_work_ * static_cast<std::uint64_t>(planned_duration_ms_) >
             planned_work_ * static_cast<std::uint64_t>(elapsed_ms);
}

void Sweeper::begin_sweep() {
  start_timestamp_ = store_.epochs.back().timestamp;
  const TimestampMs half_retention_ms =
      start_timestamp_ - store_.epochs[store_.epochs.size() / 2].timestamp;
  planned_duration_ms_ = std::min(half_retention_ms / 2, kMaxSweepDurationMs);
  planned_work_ = store_.row_count + kRowsPerNode * store_.count_nodes(kNodeRoles);
  finished_work_ = 0;
  walker_.emplace(store_, kNodeRoles);
  start_epoch_ = store_.epochs.back().epoch;
  // Changes that the horizon has not passed need another sweep.
  const bool is_retained = store_.last_sweep_request >= store_.log.get_start();
  store_.first_sweep_request = is_retained ? store_.last_sweep_request : kNever;
  store_.earliest_expiry = kMaxCell;
  store_.tombstones.begin_sweep();
  store_.tombstones.ranges.begin_sweep(store_.epochs.front().end);
  is_repeated_ = std::exchange(has_kept_dead_rows_, false);
}

void Sweeper::run_step(WorkBudget& budget, const MaintenanceLimits& limits) {
  may_purge_early_ = limits.may_purge_early;
  // Many deletes must not starve the sweep.
  WorkBudget purge_budget = budget - budget / 2;
  budget -= purge_budget;
  if (may_purge_early_) {
    purge_tombstones(store_, purge_budget,
                     [&](const NodeRecord& record, AdjacencyList& list, EdgeTreeEditor& editor) {
                       purge_rows(record, list, editor, purge_budget);
                     });
  }
  budget = std::max<WorkBudget>(budget + purge_budget, 1);
  if (!is_sweep_due()) return;
  if (!walker_ && !is_releasing_slabs_) begin_sweep();
  while (walker_ && budget > 0) {
    const NodeWalker::Item* item = walker_->peek_item(budget);
    if (item == nullptr) {
      if (sweep_list_indexes(budget)) finish_sweep();
    } else if (sweep_node(item->role, item->key, budget)) {
      walker_->pop_item();
      finished_work_ += kRowsPerNode;
      incarnation_ = unswept_end_ = kNever;
    }
  }
  if (!is_releasing_slabs_) return;
  is_releasing_slabs_ = !store_.arena.release_empty_slabs(get_reserve_bytes(), budget);
}

void Sweeper::finish_sweep() {
  walker_.reset();
  store_.tombstones.ranges.finish_sweep();
  is_urgent_ = false;
  if (!has_kept_dead_rows_) {
    store_.tombstones.finish_sweep();
    // A repeated sweep has not taken the tombstones that were pending at its start.
    if (const Tombstone* first = store_.tombstones.find_next(kBeforeAll); first && is_repeated_)
      store_.first_sweep_request = std::min(store_.first_sweep_request, first->position);
  }
  if (store_.arena.is_evacuating()) {
    store_.arena.end_evacuation();
  } else if (store_.arena.begin_evacuation(get_reserve_bytes())) {
    begin_sweep();
    planned_duration_ms_ /= kEvacuationSpeedup;
    return;
  }
  is_releasing_slabs_ = true;
}

// A partition that is being written would soon need its empty slabs again.
std::size_t Sweeper::get_reserve_bytes() const {
  const bool is_idle = store_.first_sweep_request == kNever;
  return store_.arena.get_used_bytes() / (is_idle ? 1024 : 64);
}

bool Sweeper::sweep_node(NodeRole role, const NodeKey& key, WorkBudget& budget) {
  NodeTable& table = store_.get_table(role, key.label);
  if (store_.arena.is_evacuating()) table.compact_segment(key);
  NodeRecord* newest = table.find_record(key);
  for (NodeRecord* record = table.find_created_before(*newest, unswept_end_); record != nullptr;) {
    charge_work(budget, 5);
    if (std::exchange(incarnation_, record->created_position) != record->created_position) {
      unswept_end_ = incarnation_ + 1;
      is_incarnation_expired_ = is_expired(*record);
      position_ = {};
    }
    if (!sweep_lists(*record, budget)) return false;
    unswept_end_ = incarnation_;
    NodeRecord* older = table.find_superseded_record(key, unswept_end_);
    if (is_incarnation_expired_) {
      table.erase_incarnation(*record);
      NodeRecord::free_record(record, store_.arena);
    }
    record = older;
    if (record != nullptr && budget <= 0) return false;
  }
  if (NodeRecord* record = store_.find_live_node(role, key)) {
    table.replace_record(record, NodeRecord::compact_record(record, store_.arena));
  }
  return true;
}

bool Sweeper::sweep_lists(NodeRecord& record, WorkBudget& budget) {
  const std::span<AdjacencyList> lists = record.get_lists();
  while (position_.list_index < lists.size()) {
    sweep_block(record, lists[position_.list_index], budget);
    if (budget <= 0) return false;
  }
  return true;
}

bool Sweeper::sweep_list_indexes(WorkBudget& budget) {
  auto& [indexes, purge_queue] = store_.list_indexes;
  if (!list_index_) list_index_ = indexes.begin();
  for (auto& index = *list_index_; index != indexes.end(); list_index_position_ = {}) {
    if (!index->sweep_index(list_index_position_, budget)) return false;
    if (!index->is_obsolete()) {
      ++index;
    } else {
      if (index->get_neighbor_state() != nullptr) std::erase(purge_queue, &*index);
      index = indexes.erase(index);
    }
  }
  list_index_.reset();
  return true;
}

void Sweeper::sweep_block(const NodeRecord& record, AdjacencyList& list, WorkBudget& budget) {
  if (list.tree.is_null()) return position_.advance_to(kMaxEdgeKey);
  if (store_.arena.is_evacuating()) evacuate_branches(list.tree, position_.key, store_.arena);
  EdgeTreeEditor editor(list.tree, position_.key, store_.arena, store_.log);
  editor.prefetch_next_block();
  position_.advance_to(editor.get_end_key());
  finished_work_ += editor.get_block()->get_row_count();
  charge_work(budget, 15 + static_cast<WorkBudget>(editor.get_block()->get_row_count()) / 3);
  if (is_incarnation_expired_) {
    if (ListIndex::find_index(list.tree) != nullptr)
      std::exchange(list.tree.get_branch()->list_index, nullptr)->mark_obsolete();
    edge_writer_.erase_rows(record, list, editor,
                            RowSelection(0, editor.get_block()->get_row_count()).get_indexes());
    return editor.remove_block();
  }
  purge_rows(record, list, editor, budget);
  if (is_defect_injected(Defect::kSweepLiveEdge) && editor.get_block()->get_row_count() > 0) {
    edge_writer_.erase_rows(record, list, editor, RowSelection(0, 1).get_indexes());
  }
  EdgeBlock* block = editor.get_block();
  if (block->get_row_count() == 0 && block->undo.head < store_.log.get_start()) {
    return editor.remove_block();
  }
  if (block->has_insert_epochs()) block = purge_insert_epochs(block, budget);
  editor.replace_block(EdgeBlock::compact_block(block, store_.arena));
  editor.merge_block(get_scratch_rows(), store_.widening_allowance.get());
}

void Sweeper::purge_rows(const NodeRecord& record, AdjacencyList& list, EdgeTreeEditor& editor,
                         WorkBudget& budget) {
  const EpochState& horizon = store_.epochs.front();
  const ListId list_id(record, list.get_key());
  const LabelId label = list_id.key.neighbor_label;
  const RowLayout& layout = store_.layouts[list.get_key().edge_type.value];
  const bool has_tombstones = store_.tombstones.has_label(label);
  const bool is_fragment = !store_.is_owner(record.key);
  const bool is_split = is_fragment || horizon.catalog->is_split(record.key);
  if (!has_tombstones && !is_split && !layout.ttl) return;

  EdgeBlock& block = *editor.get_block();
  // After the horizon's TTL was lengthened, it rejects rows that later epochs can see.
  const EdgeTypeId edge_type = list_id.key.edge_type;
  const std::optional<CellFilter> ttl_filter =
      store_.tombstones.ranges.has_tombstone(edge_type, horizon.end)
          ? std::nullopt
          : store_.make_ttl_filter(edge_type, horizon);
  const auto is_garbage = [&](std::size_t index) {
    if (ttl_filter) {
      const Cell cell = block.get_cell(index, ttl_filter->column);
      if (!ttl_filter->accepts_cell(cell)) return true;
      if (!cell.is_null) store_.record_expiry(layout, cell.value);
    }
    if (is_split) {
      // A fragment's row belongs here as long as the other half of its edge does.
      const NodeKey neighbor = block.get_key(index).get_neighbor(label);
      const auto [owned, other] =
          is_fragment ? std::pair(neighbor, record.key) : std::pair(record.key, neighbor);
      // After an undone split the row may have the new placement. If not, a tombstone covers it.
      if (!store_.is_placed_here(*horizon.catalog, owned, other) &&
          !store_.is_split_undone(owned) && !store_.is_split_undone(other) &&
          !store_.hubs.has_merge_since(owned, horizon.end)) {
        return true;
      }
    }
    const UndoPosition death =
        has_tombstones ? store_.tombstones.find_death(list_id, block, index) : kNever;
    if (death != kNever && death >= horizon.end) {
      if (store_.tombstones.find_neighbor_death(list_id, block, index) == kNever) return false;
      if (!may_purge_early_) {
        has_kept_dead_rows_ |= store_.tombstones.is_swept(death);
        return false;
      }
      charge_work(budget, static_cast<WorkBudget>(layout.get_column_count() / kColumnsPerWorkUnit));
      EdgeRow row(layout.get_column_count());
      block.decode_row(index, row);
      block.undo = edge_writer_.append_undo(block.undo, list_id, block.get_key(index), row, death);
      store_.request_sweep();
    }
    return death != kNever;
  };
  RowSelection garbage = ttl_filter || is_split
                             ? RowSelection(0, block.get_row_count())
                             : store_.tombstones.select_possibly_dead_rows(block);
  garbage.keep_rows(is_garbage);
  if (ListIndex::find_index(list.tree) != nullptr)
    charge_work(budget, kIndexedRowCost * static_cast<WorkBudget>(garbage.count));
  if (garbage.count > 0) edge_writer_.erase_rows(record, list, editor, garbage.get_indexes());
}

// Returns a block without the column if every retained epoch sees all rows; otherwise `block`.
EdgeBlock* Sweeper::purge_insert_epochs(EdgeBlock* block, WorkBudget& budget) {
  const std::size_t row_count = block->get_row_count();
  const CellRange visible = make_insert_filter(store_.epochs.front().epoch).range;
  if (row_count == 0 || block->compute_range(kInsertEpochColumn).max > visible.max) return block;
  charge_work(budget, 15 + static_cast<WorkBudget>(row_count * block->get_column_count()) / 4);
  RowBuffer& rows = get_scratch_rows();
  rows.reset_rows(block->get_column_count());
  block->append_rows_to(rows);
  rows.get_column(kInsertEpochColumn).null_flags.fill(true);
  const UndoChain undo = block->undo;
  EdgeBlock::free_block(block, store_.arena);
  block = EdgeBlock::create_block(rows, 0, row_count, store_.arena);
  block->undo = undo;
  return block;
}

}  // namespace epochgraph::graph_internal
