#include "graph/replay/replay_shard.h"

#include "graph/checkpoint/scratch_store.h"

namespace epochgraph::graph_internal {
namespace {

// A shard is swept when it has grown by this part of its initial size, and by the minimum.
constexpr std::uint64_t kSweptGrowthDivisor = 8;
constexpr std::uint64_t kMinSweptGrowthBytes = 64 << 10;
constexpr std::int64_t kTombstoneBytes = 48;
// Each release may lock the shared replicated values.
constexpr std::size_t kMaxRetainedEpochCount = 8;

// Every epoch copies the pointer, so each shard needs its own reference count.
CatalogPtr make_private_pointer(const CatalogPtr& catalog) {
  return {std::make_shared<CatalogPtr>(catalog), catalog.get()};
}

std::shared_ptr<Store> create_shard_store(const Store& lender) {
  EpochState state = lender.epochs.back();
  state.catalog = make_private_pointer(state.catalog);
  auto store = std::make_shared<Store>(lender.id, state);
  // The lender's blocks and nodes have positions of its log.
  store->log.restart_after(lender.log.get_end());
  store->widening_allowance = lender.widening_allowance;
  for (EdgeTypeId type; type.value < lender.layouts.size(); ++type)
    store->record_edge_id(type, lender.edge_ids[type.value].get_latest_max_id());
  return store;
}

}  // namespace

ReplayShard::ReplayShard(Store& lender, NodeShard shard)
    : lender_(lender),
      shard_(shard),
      min_swept_growth_bytes_(kMinSweptGrowthBytes +
                              lender.arena.get_used_bytes() / shard.count / kSweptGrowthDivisor),
      store_(create_shard_store(lender)),
      applier_(*store_, shard) {
  append_record({Operation::kNoop}, noop_records_);
}

void ReplayShard::return_memory() {
  growth_bytes_ += static_cast<std::int64_t>(store_->arena.get_used_bytes());
  store_->arena.end_borrowing();
}

void ReplayShard::borrow_codes() {
  visit_dictionaries(*store_, [&](std::size_t type, std::size_t column, StringDictionary& own) {
    own.borrow_codes(lender_.text_coders[type].get_dictionary(column));
  });
}

void ReplayShard::return_codes() {
  visit_dictionaries(*store_, [&](std::size_t type, std::size_t column, StringDictionary& own) {
    own.return_codes(lender_.text_coders[type].get_dictionary(column));
  });
}

void ReplayShard::adopt_nodes(const NodeList& nodes) {
  constexpr std::size_t kPrefetchDistance = 8;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (index + kPrefetchDistance < nodes.size())
      prefetch_bytes(nodes[index + kPrefetchDistance].second, 3 * sizeof(NodeRecord));
    auto [role, record] = nodes[index];
    store_->get_table(role, record->key.label).insert_record(record);
    for (const AdjacencyList& list : record->get_lists()) store_->row_count += list.row_count;
    // The rows of a fragment mirror those of all shards, so it is built again after the replay.
    if (role == NodeRole::kFragment)
      store_->end_incarnation(role, record, store_->log.advance_clock());
  }
  release_versions();
}

void ReplayShard::adopt_list_index(std::list<ListIndex>::iterator index) {
  index->move_to_store(*store_);
  std::list<ListIndex>& indexes = store_->list_indexes.indexes;
  indexes.splice(indexes.end(), lender_.list_indexes.indexes, index);
}

void ReplayShard::begin_epoch(const ReplayedEpoch& epoch, CatalogPtr catalog,
                              std::string_view records) {
  // Empty replicated records would mean that they are among `records`.
  applier_.begin_epoch(epoch.epoch, epoch.timestamp, std::move(catalog), records, noop_records_);
}

void ReplayShard::apply_records(std::span<const RoutedRecords> parts) {
  const bool has_suppressions = lender_.catalog->has_suppressions;
  if (has_suppressions)
    store_->replicated.share_store(lender_.replicated, store_->epochs.back().epoch, false);
  const ReplayedEpoch* first_epoch = &parts.front().epochs.front();
  const ReplayedEpoch* last_epoch = &parts.back().epochs.back();
  for (const RoutedRecords& part : parts) {
    const RoutedRecords::Shard& routed = part.shards[shard_.index];
    for (std::size_t index = 0, offset = 0; index < part.epochs.size(); ++index) {
      const ReplayedEpoch& epoch = part.epochs[index];
      const auto records =
          std::string_view(routed.records).substr(offset, routed.end_offsets[index] - offset);
      offset += records.size();
      if (&epoch == first_epoch) {
        begin_epoch(epoch, make_private_pointer(lender_.catalog), records);
        borrow_codes();
        for (auto& [property, property_index] : store_->indexes) property_index.discard_entries();
      } else if (!records.empty() || has_suppressions || &epoch == last_epoch) {
        begin_epoch(epoch, nullptr, records);
      } else {
        continue;
      }
      while (!applier_.apply_step(kUnlimitedWork)) continue;
      if (store_->epochs.size() > kMaxRetainedEpochCount) release_versions();
    }
  }
  release_versions();
  is_swept_ = false;
  hub_candidates_ = applier_.take_hub_candidates();
  const std::int64_t growth_bytes =
      growth_bytes_ + static_cast<std::int64_t>(store_->arena.get_used_bytes()) +
      kTombstoneBytes * static_cast<std::int64_t>(store_->tombstones.get_size());
  if (std::cmp_greater(growth_bytes, min_swept_growth_bytes_)) sweep_nodes();
}

void ReplayShard::release_versions() {
  std::deque<EpochState>& epochs = store_->epochs;
  epochs.erase(epochs.begin(), epochs.end() - 1);
  epochs.back().end = store_->log.get_end();
  store_->log.advance_start(epochs.back().end);
  WorkBudget budget = kUnlimitedWork;
  store_->free_expired_versions(budget);
}

void ReplayShard::sweep_nodes() {
  store_->request_sweep();
  release_versions();
  while (sweeper_.has_work({})) {
    WorkBudget budget = kUnlimitedWork;
    sweeper_.run_step(budget, {});
  }
  release_versions();
  growth_bytes_ = -static_cast<std::int64_t>(store_->arena.get_used_bytes());
  GRAPH_CHECK(store_->tombstones.get_size() == 0 && store_->tombstones.ranges.is_empty() &&
                  store_->retired_texts.empty(),
              "shard {} has {} tombstones and {} retired strings after its sweep", shard_.index,
              store_->tombstones.get_size(), store_->retired_texts.size());
  is_swept_ = true;
}

std::vector<DetachedList> ReplayShard::detach_lists(std::span<const NodeKey> nodes) {
  for (const NodeKey& key : nodes) {
    NodeRecord* record = store_->find_live_node(NodeRole::kOwned, key);
    if (record == nullptr) continue;
    for (AdjacencyList& list : record->get_lists()) {
      if (ListIndex::find_index(list.tree) != nullptr)
        std::exchange(list.tree.get_branch()->list_index, nullptr)->mark_obsolete();
    }
  }
  // Tombstones and undo positions have no meaning in another shard.
  borrow_codes();
  sweep_nodes();
  std::vector<DetachedList> lists;
  for (const NodeKey& key : nodes) {
    NodeRecord* record = store_->find_live_node(NodeRole::kOwned, key);
    if (record == nullptr) continue;
    for (AdjacencyList& list : record->get_lists())
      lists.push_back(detach_list(*store_, key, list));
    if (shard_.contains_node(key)) continue;
    store_->get_table(NodeRole::kOwned, key.label).erase_incarnation(*record);
    NodeRecord::free_record(record, store_->arena);
  }
  return lists;
}

void ReplayShard::divide_lists(std::span<const NodeKey> nodes,
                               std::span<const DetachedList> lists) {
  for (const NodeKey& key : nodes) {
    if (!shard_.contains_node(key)) store_->create_node(NodeRole::kOwned, key, {});
  }
  for (const DetachedList& list : lists) copy_shard_rows(list, shard_, *store_);
  release_versions();
}

void ReplayShard::join_lists(std::span<const DetachedList> lists) {
  while (!lists.empty()) {
    std::vector<const DetachedList*> parts;
    const DetachedList& first = lists.front();
    for (; !lists.empty() && lists.front().node == first.node && lists.front().key == first.key;
         lists = lists.subspan(1)) {
      parts.push_back(&lists.front());
    }
    if (shard_.contains_node(first.node)) merge_lists(parts, *store_);
  }
  release_versions();
}

void ReplayShard::free_lists(std::span<const DetachedList> lists) {
  for (const DetachedList& list : lists) {
    if (!shard_.contains_node(list.node)) continue;
    for (EdgeBlock* block : list.blocks) EdgeBlock::free_block(block, store_->arena);
  }
}

void ReplayShard::detach_nodes() {
  borrow_codes();
  if (!is_swept_) sweep_nodes();
  WorkBudget budget = kUnlimitedWork;
  for (NodeWalker walker(*store_, kNodeRoles); const auto* item = walker.peek_item(budget);
       walker.pop_item()) {
    NodeRecord* record = store_->find_live_node(item->role, item->key);
    GRAPH_CHECK(record != nullptr && item->role == NodeRole::kOwned,
                "shard {} has a deleted node or a fragment after its sweep", shard_.index);
    loader_.add_node(item->role, record);
  }
  for (std::vector<NodeTable>& tables : store_->tables)
    std::ranges::for_each(tables, &NodeTable::free_segments);
}

void ReplayShard::move_to_store(Store& target, const CheckpointLoader::Options& options) {
  loader_.insert_nodes(target, options);
  merge_replay_store(store_, target);
}

void merge_replay_store(const std::shared_ptr<Store>& store, Store& target) {
  merge_scratch_store(store, target);
  // `target` keeps the store alive for its arena.
  store->log.restart_after(kBeforeAll);
  store->replicated.reset_store(store->catalog, Epoch());
  store->tombstones = {};
  store->list_indexes.purge_queue.clear();
}

}  // namespace epochgraph::graph_internal
