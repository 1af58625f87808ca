#include "graph/maintenance/builder.h"

#include <algorithm>
#include <array>

namespace epochgraph::graph_internal {
namespace {

constexpr std::array kSourceRoles{NodeRole::kOwned};

}  // namespace

bool Builder::has_work() const {
  return walker_ ||
         std::ranges::any_of(
             store_.indexes,
             [](const auto& entry) { return entry.second.ready_position == kNever; }) ||
         std::ranges::any_of(store_.fragment_ready_positions,
                             [](const auto& entry) { return entry.second == kNever; });
}

void Builder::begin_pass() {
  walker_.emplace(store_, kSourceRoles);
  incarnation_ = kNever;
  indexes_.clear();
  for (const auto& [target, index] : store_.indexes) {
    if (index.ready_position == kNever) indexes_.push_back(target);
  }
  hubs_.clear();
  for (const auto& [key, ready_position] : store_.fragment_ready_positions) {
    if (ready_position == kNever) hubs_.push_back(*store_.catalog->find_split_node(key));
  }
}

void Builder::finish_pass() {
  walker_.reset();
  const UndoPosition position = store_.log.advance_clock();
  for (const auto& target : indexes_) store_.indexes.at(target).ready_position = position;
  for (const SplitNode& hub : hubs_) store_.fragment_ready_positions.at(hub.key) = position;
}

// True if a split of the pass was abandoned, even if it has been prepared again since.
bool Builder::is_pass_obsolete() const {
  return std::ranges::any_of(hubs_, [&](const SplitNode& hub) {
    const SplitNode* current = store_.catalog->find_split_node(hub.key);
    return current == nullptr || current->prepare_epoch != hub.prepare_epoch;
  });
}

void Builder::run_step(WorkBudget& budget) {
  if (!walker_ || is_pass_obsolete()) begin_pass();
  while (budget > 0) {
    const NodeWalker::Item* item = walker_->peek_item(budget);
    if (item == nullptr) return finish_pass();
    const NodeRecord* record = store_.find_live_node(item->role, item->key);
    if (record == nullptr || copy_node(*record, budget)) {
      walker_->pop_item();
      incarnation_ = kNever;
    }
  }
}

bool Builder::copy_node(const NodeRecord& record, WorkBudget& budget) {
  charge_work(budget, 5);
  if (std::exchange(incarnation_, record.created_position) != record.created_position) {
    position_ = {};
    for (const auto& target : indexes_) {
      if (target.first != record.key.label) continue;
      const Scalar value = record.get_latest_property(target.second);
      store_.indexes.at(target).add_value(value, record.key);
      charge_work(budget, 30 + compute_byte_cost(value.text.size()));
    }
  }
  while (position_.list_index < record.get_lists().size()) {
    const AdjacencyList& list = record.get_lists()[position_.list_index];
    const auto is_in_list = [&](const SplitNode& hub) {
      return hub.key.label == list.get_key().neighbor_label;
    };
    BlockSearchResult found;
    if (std::ranges::any_of(hubs_, is_in_list))
      found = find_block(list.tree, position_.key, kMaxEdgeKey);
    for (const SplitNode& hub : hubs_) {
      if (found.block != nullptr && is_in_list(hub))
        copy_block(record, list.get_key(), *found.block, hub.key, budget);
    }
    position_.advance_to(found.end_key);
    if (budget <= 0) return false;
  }
  return true;
}

void Builder::copy_block(const NodeRecord& record, const AdjacencyKey& list, const EdgeBlock& block,
                         const NodeKey& hub, WorkBudget& budget) {
  charge_work(budget, 10 + static_cast<WorkBudget>(block.get_row_count()) / 4);
  const EdgeKey key = EdgeKey::make_key(0, hub);
  RowSelection selection(0, block.get_row_count());
  block.filter_rows({kNeighborLowColumn, {key.neighbor_low, key.neighbor_low}}, selection);
  block.filter_rows({kNeighborHighColumn, {key.neighbor_high, key.neighbor_high}}, selection);
  if (selection.count == 0 || !store_.is_placed_here(*store_.catalog, record.key, hub)) return;
  const bool has_tombstones = store_.tombstones.has_label(hub.label);
  EdgeRow row(store_.layouts[list.edge_type.value].get_column_count());
  for (const std::uint8_t index : selection.get_indexes()) {
    if (has_tombstones && store_.tombstones.find_death({record, list}, block, index) != kNever)
      continue;
    block.decode_row(index, row);
    edge_writer_.mirror_row(record.key, list, row);
    charge_work(budget, 50);
  }
}

}  // namespace epochgraph::graph_internal
