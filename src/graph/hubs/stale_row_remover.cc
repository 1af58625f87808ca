#include "graph/hubs/stale_row_remover.h"

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kDeleteCost = 50;

}  // namespace

StaleRowRemover::StaleRowRemover(Store& store, const NodeKey& hub)
    : store_(store), edge_writer_(store), hub_(hub) {
  for (const SplitNode& node : store.catalog->split_nodes) {
    if (!store.is_placed_here(*store.catalog, hub, node.key)) remaining_nodes_.push_back(node.key);
  }
  remaining_nodes_.push_back(hub);
}

bool StaleRowRemover::run_step(WorkBudget& budget) {
  do {
    charge_work(budget, 5);
    const NodeKey& key = remaining_nodes_.back();
    NodeRecord* record =
        store_.find_live_node(key == hub_ ? NodeRole::kOwned : NodeRole::kFragment, key);
    if (record == nullptr || position_.list_index >= record->get_lists().size()) {
      remaining_nodes_.pop_back();
      position_ = {};
      continue;
    }
    AdjacencyList& list = record->get_lists()[position_.list_index];
    if (key == hub_ || list.get_key().neighbor_label == hub_.label) {
      remove_rows(*record, list, budget);
    } else {
      position_.advance_to(kMaxEdgeKey);
    }
  } while (budget > 0 && !remaining_nodes_.empty());
  return remaining_nodes_.empty();
}

void StaleRowRemover::remove_rows(const NodeRecord& record, AdjacencyList& list,
                                  WorkBudget& budget) {
  const BlockSearchResult found = find_block(list.tree, position_.key, kMaxEdgeKey);
  position_.advance_to(found.end_key);
  if (found.block == nullptr) return;
  std::vector<EdgeKey> stale_keys;
  for (std::size_t index = 0; index < found.block->get_row_count(); ++index) {
    const EdgeKey key = found.block->get_key(index);
    const NodeKey neighbor = key.get_neighbor(list.get_key().neighbor_label);
    const bool is_stale = record.key == hub_
                              ? !store_.is_placed_here(*store_.catalog, hub_, neighbor)
                              : neighbor == hub_;
    if (is_stale) stale_keys.push_back(key);
  }
  charge_work(budget, static_cast<WorkBudget>(found.block->get_row_count()) +
                          kDeleteCost * std::ssize(stale_keys));
  for (const EdgeKey& key : stale_keys) edge_writer_.delete_row(record, list, key, 0);
}

}  // namespace epochgraph::graph_internal
