#include "graph/maintenance/tombstone_purger.h"

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kLookupCost = 50;
// The index cannot locate a row among very many of the same time. Such a list is left to the sweep.
constexpr int kMaxUnchangedBlockCount = 128;

// Prefetches the index entries of the next few tombstones. Returns the position after those.
UndoPosition prefetch_lookups(const Store& store, const ListIndex& index, UndoPosition begin) {
  constexpr std::ptrdiff_t kBatchSize = 16;
  absl::InlinedVector<std::int64_t, kBatchSize> codes;
  UndoPosition end = begin;
  store.tombstones.visit_next(begin, kBatchSize, [&](const Tombstone& tombstone) {
    end = tombstone.position + 1;
    if (tombstone.key.label == index.get_list_key().neighbor_label)
      codes.push_back(ListIndex::make_neighbor_entry(EdgeKey::make_key(0, tombstone.key)).code);
  });
  index.get_neighbor_index().prefetch_slots(codes);
  return end;
}

// Returns false if the budget ran out first.
bool purge_list(Store& store, const ListIndex& index, NodeRecord& record, WorkBudget& budget,
                BlockPurger purge_block) {
  NeighborState& state = *index.get_neighbor_state();
  AdjacencyList& list = *record.find_list(index.get_list_key());
  UndoPosition prefetched_end = kBeforeAll;
  while (const Tombstone* tombstone = store.tombstones.find_next(state.purged_end)) {
    if (budget <= 0) return false;
    if (tombstone->position >= prefetched_end)
      prefetched_end = prefetch_lookups(store, index, tombstone->position);
    // A sweep may have dropped the tombstone to which `purge_position` belongs.
    if (std::exchange(state.purged_end, tombstone->position) != tombstone->position)
      state.purge_position = kMinEdgeKey;
    const bool has_label = tombstone->key.label == list.get_key().neighbor_label;
    charge_work(budget, has_label ? kLookupCost : 2);
    const EdgeKey key =
        has_label ? index.skip_to_neighbor(tombstone->key, state.purge_position) : kMaxEdgeKey;
    if (key == kMaxEdgeKey) {
      state.purged_end = tombstone->position + 1;
      state.purge_position = kMinEdgeKey;
      state.unchanged_block_count = 0;
      continue;
    }
    EdgeTreeEditor editor(list.tree, key, store.arena, store.log);
    state.purge_position = editor.get_end_key();
    charge_work(budget, kLookupCost);
    const std::uint64_t row_count = list.row_count;
    purge_block(record, list, editor);
    if (list.row_count < row_count) state.unchanged_block_count = 0;
    if (++state.unchanged_block_count > kMaxUnchangedBlockCount) {
      state.unchanged_block_count = 0;
      state.is_purge_queued = false;
      break;
    }
  }
  return true;
}

// Null unless the list of `index` belongs to a live node.
NodeRecord* find_indexed_node(const Store& store, const ListIndex& index) {
  for (const NodeRole role : kNodeRoles) {
    NodeRecord* record = store.find_live_node(role, index.get_node());
    const AdjacencyList* list =
        record != nullptr ? record->find_list(index.get_list_key()) : nullptr;
    if (list != nullptr && ListIndex::find_index(list->tree) == &index) return record;
  }
  return nullptr;
}

}  // namespace

bool has_unpurged_tombstones(const Store& store) {
  const auto& queue = store.list_indexes.purge_queue;
  return !queue.empty() &&
         store.tombstones.find_next(queue.front()->get_neighbor_state()->purged_end) != nullptr;
}

void purge_tombstones(Store& store, WorkBudget& budget, BlockPurger purge_block) {
  auto& queue = store.list_indexes.purge_queue;
  while (budget > 0 && has_unpurged_tombstones(store)) {
    ListIndex& index = *queue.front();
    NodeRecord* record = find_indexed_node(store, index);
    bool& is_queued = index.get_neighbor_state()->is_purge_queued;
    is_queued = record != nullptr;
    if (is_queued && !purge_list(store, index, *record, budget, purge_block)) return;
    if (is_queued) queue.push_back(&index);
    queue.pop_front();
    charge_work(budget, 10);
  }
}

}  // namespace epochgraph::graph_internal
