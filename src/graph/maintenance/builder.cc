#include "graph/maintenance/builder.h"

#include <algorithm>
#include <array>

namespace epochgraph::graph_internal {
namespace {

constexpr std::array kSourceRoles{NodeRole::kOwned};
constexpr int kFilterBits = 17;
constexpr WorkBudget kColumnsPerWorkUnit = 32;  // Bounds the memory of one step.

bool may_fit(const PropertyIndex& index, const MaintenanceLimits& limits) {
  return limits.spare_bytes > index.get_discarded_bytes() + index.get_discarded_bytes() / 4;
}

bool may_build_fragments(const MaintenanceLimits& limits) {
  return limits.spare_bytes > 0 || limits.requires_fragments;
}

std::size_t get_filter_index(std::uint64_t key_low) {
  return key_low * kGoldenRatioBits >> (64 - kFilterBits);
}

NodeWalker::LabelSet find_neighbor_labels(const Schema& schema,
                                          const NodeWalker::LabelSet& labels) {
  NodeWalker::LabelSet neighbor_labels;
  for (const EdgeTypeDefinition& type : schema.edge_types) {
    for (const auto& [from, to] : type.endpoints) {
      if (labels[from.value]) neighbor_labels[to.value] = true;
      if (labels[to.value]) neighbor_labels[from.value] = true;
    }
  }
  return neighbor_labels;
}

}  // namespace

bool Builder::can_build_index(const MaintenanceLimits& limits) const {
  return std::ranges::any_of(store_.unbuilt_indexes, [&](const auto& target) {
    return may_fit(store_.indexes.at(target), limits);
  });
}

bool Builder::has_work(const MaintenanceLimits& limits) const {
  if (walker_) return !indexes_.empty() || may_build_fragments(limits);
  return can_build_index(limits) ||
         (!store_.hubs.get_unbuilt_fragments().empty() && may_build_fragments(limits));
}

DeferredMaintenance Builder::get_deferred_work(const MaintenanceLimits& limits) const {
  return {.has_indexes = !store_.unbuilt_indexes.empty() && !can_build_index(limits),
          .has_fragments =
              !store_.hubs.get_unbuilt_fragments().empty() && !may_build_fragments(limits)};
}

void Builder::begin_pass(const MaintenanceLimits& limits) {
  walker_.emplace(store_, kSourceRoles);
  incarnation_ = kNever;
  indexes_.clear();
  std::optional<std::pair<LabelId, PropertyId>> discarded_target;
  for (const auto& target : store_.unbuilt_indexes) {
    const PropertyIndex& index = store_.indexes.at(target);
    if (!may_fit(index, limits)) continue;
    if (!index.is_suspended()) {
      indexes_.push_back(target);
    } else if (!discarded_target) {
      discarded_target = target;
    }
  }
  if (indexes_.empty() && discarded_target) {
    store_.indexes.at(*discarded_target).resume_updates();
    indexes_.push_back(*discarded_target);
  }
  const std::map<NodeKey, Epoch>& unbuilt = store_.hubs.get_unbuilt_fragments();
  hubs_ = {unbuilt.begin(), unbuilt.end()};
  hub_labels_.reset();
  hub_filter_.assign(hubs_.empty() ? 0 : std::size_t{1} << kFilterBits, false);
  for (const auto& [key, prepare_epoch] : hubs_) {
    hub_labels_[key.label.value] = true;
    hub_filter_[get_filter_index(key.low)] = true;
  }
  NodeWalker::LabelSet labels = find_neighbor_labels(store_.catalog->schema, hub_labels_);
  for (const auto& [label, property] : indexes_) labels[label.value] = true;
  walker_->select_labels(labels, hub_labels_);
}

void Builder::finish_pass() {
  walker_.reset();
  const UndoPosition position = store_.log.advance_clock();
  for (const auto& target : indexes_) {
    store_.indexes.at(target).ready_position = position;
    store_.unbuilt_indexes.erase(target);
  }
  for (const auto& [key, prepare_epoch] : hubs_) store_.hubs.mark_fragment_built(key, position);
}

// True if a split of the pass was abandoned, even if it has been prepared again since.
bool Builder::is_pass_obsolete() const {
  return std::ranges::any_of(hubs_, [&](const auto& hub) {
    const SplitNode* current = store_.catalog->find_split_node(hub.first);
    return current == nullptr || current->prepare_epoch != hub.second;
  });
}

void Builder::run_step(WorkBudget& budget, const MaintenanceLimits& limits) {
  if (walker_ && limits.spare_bytes == 0) {
    for (const auto& target : std::exchange(indexes_, {}))
      store_.indexes.at(target).discard_entries();
    if (hubs_.empty()) walker_.reset();
    if (!has_work(limits)) return;
  }
  const bool has_new_catalog = std::exchange(catalog_, store_.catalog) != store_.catalog;
  if (!walker_ || (has_new_catalog && is_pass_obsolete())) begin_pass(limits);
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
    BlockSearchResult found;
    if (hub_labels_[list.get_key().neighbor_label.value])
      found = find_block(list.tree, position_.key, kMaxEdgeKey);
    if (found.block != nullptr) copy_block(record, list.get_key(), *found.block, budget);
    position_.advance_to(found.end_key);
    if (budget <= 0) return false;
  }
  return true;
}

void Builder::copy_block(const NodeRecord& record, const AdjacencyKey& list, const EdgeBlock& block,
                         WorkBudget& budget) {
  charge_work(budget, 10 + static_cast<WorkBudget>(block.get_row_count()) / 4);
  RowSelection selection(0, block.get_row_count());
  selection.keep_rows([&](std::size_t index) -> bool {
    return hub_filter_[get_filter_index(block.get_neighbor_low(index))];
  });
  if (selection.count == 0) return;
  EdgeRow row(store_.layouts[list.edge_type.value].get_column_count());
  for (const std::uint8_t index : selection.get_indexes()) {
    const NodeKey neighbor = block.get_key(index).get_neighbor(list.neighbor_label);
    if (!hubs_.contains(neighbor) || !store_.is_maintained_here(record.key, neighbor) ||
        store_.tombstones.find_death({record, list}, block, index) != kNever) {
      continue;
    }
    block.decode_row(index, row);
    edge_writer_.mirror_row(record.key, list, row);
    charge_work(budget, 50 + std::ssize(row) / kColumnsPerWorkUnit);
  }
}

}  // namespace epochgraph::graph_internal
