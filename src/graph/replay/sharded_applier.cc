#include "graph/replay/sharded_applier.h"

#include <algorithm>

#include "base/parallel_for.h"
#include "graph/checkpoint/scratch_store.h"
#include "graph/partition_components.h"
#include "graph/replay/record_router.h"
#include "graph/replay/replay_shard.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

constexpr std::size_t kPartsPerThread = 4;
// In the time of one update, a node's rows are divided and joined again, or a shard's are swept.
constexpr std::uint64_t kDividedRowsPerUpdate = 8;
constexpr std::uint64_t kSweptRowsPerUpdate = 64;
constexpr std::uint64_t kIndexBytesPerDividedRow = 64;

std::uint64_t count_record_bytes(std::span<const ReplayedEpoch> epochs) {
  std::uint64_t byte_count = 0;
  for (const ReplayedEpoch& epoch : epochs) byte_count += epoch.records.size();
  return byte_count;
}

// Returns non-empty parts of `epochs`, of which each but the last has at least `part_bytes`.
std::vector<RoutedRecords> divide_epochs(std::span<const ReplayedEpoch> epochs,
                                         std::uint64_t part_bytes) {
  std::vector<RoutedRecords> parts;
  while (!epochs.empty()) {
    std::size_t count = 0;
    for (std::uint64_t byte_count = 0; count < epochs.size() && byte_count <= part_bytes; ++count)
      byte_count += epochs[count].records.size();
    parts.push_back({epochs.first(count)});
    epochs = epochs.subspan(count);
  }
  return parts;
}

// Moves the memory and the dictionaries of `source`, which has no nodes, to the new store `target`.
void move_shared_state(const std::shared_ptr<Store>& source, Store& target) {
  std::vector<std::tuple<StringDictionary*, StringDictionary::Code, std::string>> texts;
  visit_dictionaries(*source, [&](std::size_t type, std::size_t column, StringDictionary& old) {
    for (StringDictionary::Code code = 1; code <= StringDictionary::kMaxCode; ++code) {
      if (!old.has_code(code)) continue;
      texts.emplace_back(&target.text_coders[type].get_dictionary(column), code,
                         old.get_text(code));
    }
  });
  target.replicated.share_store(source->replicated, source->epochs.back().epoch, true);
  target.widening_allowance = source->widening_allowance;
  merge_replay_store(source, target);
  // It refuses the codes that no row has.
  for (const auto& [dictionary, code, text] : texts) dictionary->load_text(code, text);
  GRAPH_CHECK(std::ranges::all_of(target.text_coders, &TextCoder::is_complete),
              "a dictionary code of partition {} has no string after the replay", target.id);
}

}  // namespace

ShardedApplier::ShardedApplier(Partition& partition, Options options)
    : partition_(partition), options_(std::move(options)) {
  Store& store = partition_.components_->store;
  GRAPH_CHECK(options_.shard_count >= 2 && options_.shard_count <= kMaxShardCount,
              "shard_count {} is not between 2 and {}", options_.shard_count, kMaxShardCount);
  GRAPH_CHECK(store.last_sweep_request == kBeforeAll && store.epochs.size() == 1,
              "partition {} has changed since it was loaded", store.id);
  for (std::uint32_t index = 0; index < options_.shard_count; ++index)
    shards_.push_back(std::make_unique<ReplayShard>(
        store, NodeShard{index, options_.shard_count, &divided_nodes_}));
  partition_.discard_indexes();
  move_nodes_to_shards();
}

ShardedApplier::~ShardedApplier() = default;

std::size_t ShardedApplier::count_threads(std::uint64_t byte_count) const {
  return std::clamp<std::size_t>(byte_count / options_.min_bytes_per_thread, 1, shards_.size());
}

void ShardedApplier::run_shards(std::size_t thread_count, const ShardTask& task,
                                const std::function<void()>& other_task) {
  run_parallel_for(shards_.size() + 1, thread_count == 1 ? 1 : thread_count + 1,
                   [&](std::size_t, std::size_t index) {
                     if (index == 0) return other_task ? other_task() : void();
                     ReplayShard& shard = *shards_[index - 1];
                     shard.borrow_memory();
                     task(shard);
                     shard.return_memory();
                   });
  for (const auto& shard : shards_) shard->return_codes();
}

void ShardedApplier::move_nodes_to_shards() {
  Store& store = partition_.components_->store;
  const std::size_t thread_count = count_threads(store.arena.get_used_bytes());
  const std::uint64_t range_size = UINT64_MAX / thread_count;
  // Indexed by the range of hashes, and by shard.
  std::vector nodes(thread_count, std::vector<ReplayShard::NodeList>(shards_.size()));
  run_parallel_for(thread_count, thread_count, [&](std::size_t, std::size_t index) {
    const NodeHashRange range{
        index * range_size, index + 1 == thread_count ? UINT64_MAX : (index + 1) * range_size - 1};
    NodeWalker walker(store, kNodeRoles, range);
    walker.select_labels(NodeWalker::LabelSet().set(), {});
    WorkBudget budget = kUnlimitedWork;
    for (; const auto* item = walker.peek_item(budget); walker.pop_item()) {
      nodes[index][NodeShard::compute_index(item->key, options_.shard_count)].emplace_back(
          item->role, store.find_live_node(item->role, item->key));
    }
  });
  const std::uint64_t row_count = std::exchange(store.row_count, 0);
  for (std::vector<NodeTable>& tables : store.tables)
    std::ranges::for_each(tables, &NodeTable::free_segments);
  store.list_indexes.purge_queue.clear();
  for (std::list<ListIndex>& indexes = store.list_indexes.indexes; !indexes.empty();) {
    shards_[NodeShard::compute_index(indexes.front().get_node(), options_.shard_count)]
        ->adopt_list_index(indexes.begin());
  }
  run_shards(thread_count, [&](ReplayShard& shard) {
    for (auto& range_nodes : nodes)
      shard.adopt_nodes(std::exchange(range_nodes[shard.get_index()], {}));
  });
  std::uint64_t adopted_row_count = 0;
  for (const auto& shard : shards_) adopted_row_count += shard->get_row_count();
  GRAPH_CHECK(adopted_row_count == row_count, "the shards have {} of {} rows", adopted_row_count,
              row_count);
}

void ShardedApplier::apply_epochs(std::span<const ReplayedEpoch> epochs) {
  while (!epochs.empty()) {
    const auto end = std::find_if(epochs.begin() + 1, epochs.end(), [](const ReplayedEpoch& epoch) {
      return epoch.catalog != nullptr;
    });
    apply_segment({epochs.begin(), end});
    epochs = {end, epochs.end()};
  }
}

void ShardedApplier::apply_shared_parts(std::span<const ReplayedEpoch> epochs) {
  for (const auto& [epoch, timestamp, catalog, records, replicated_records] : epochs) {
    partition_.begin_epoch(epoch, timestamp, catalog, {},
                           replicated_records.empty() ? records : replicated_records);
    while (!partition_.apply_step(kUnlimitedWork)) continue;
  }
}

void ShardedApplier::apply_segment(std::span<const ReplayedEpoch> epochs) {
  Store& store = partition_.components_->store;
  // A catalog may split or delete a node.
  if (epochs.front().catalog != nullptr) join_divided_nodes();
  apply_shared_parts(epochs.first(1));
  // Only suppressions make the shards depend on the replicated values.
  const bool has_suppressions = store.catalog->has_suppressions;
  const std::function<void()> apply_other_epochs = [&] { apply_shared_parts(epochs.subspan(1)); };

  const std::uint64_t byte_count = count_record_bytes(epochs);
  const std::size_t thread_count = count_threads(byte_count);
  std::vector<RoutedRecords> parts =
      divide_epochs(epochs, byte_count / thread_count / kPartsPerThread);
  const auto route_part = [&](std::size_t, std::size_t index) {
    parts[index] = route_records(store, parts[index].epochs, options_.shard_count, divided_nodes_);
  };
  run_parallel_for(parts.size() + 1, thread_count,
                   [&](std::size_t thread_index, std::size_t index) {
                     if (index == 0) return has_suppressions ? apply_other_epochs() : void();
                     route_part(thread_index, index - 1);
                   });
  // Afterwards, only one shard could know whether the node exists.
  if (std::ranges::any_of(parts, &RoutedRecords::deletes_divided_node)) {
    join_divided_nodes();
    run_parallel_for(parts.size(), thread_count, route_part);
  }
  assign_codes(parts, store);
  run_shards(
      thread_count, [&](ReplayShard& shard) { shard.apply_records(parts); },
      has_suppressions ? nullptr : apply_other_epochs);
  partition_.advance_horizon(epochs.back().epoch);
  partition_.release_expired_versions();
  divide_nodes(select_hot_nodes());
}

std::vector<NodeKey> ShardedApplier::select_hot_nodes() {
  const Store& store = partition_.components_->store;
  // Such a type's keys are in two orders.
  if (store.has_dropped_times) return {};
  std::uint64_t update_count = 0;
  std::uint64_t row_count = 0;
  for (const auto& shard : shards_) {
    row_count += shard->get_row_count();
    for (const HubCandidate& node : shard->get_hub_candidates()) update_count += node.update_count;
  }
  std::size_t column_count = 0;
  for (const RowLayout& layout : store.layouts)
    column_count = std::max(column_count, layout.get_column_count());
  std::vector<NodeKey> nodes;
  std::uint64_t gained_update_count = 0;
  std::uint64_t byte_count = 0;
  for (const auto& shard : shards_) {
    for (const HubCandidate& node : shard->get_hub_candidates()) {
      if (2 * node.update_count * shards_.size() < update_count ||
          divided_nodes_.contains(node.key))
        continue;
      const std::uint64_t count = hot_update_counts_[node.key] += node.update_count;
      if (count <= node.degree / kDividedRowsPerUpdate) continue;
      nodes.push_back(node.key);
      gained_update_count =
          std::max(gained_update_count, count - node.degree / kDividedRowsPerUpdate);
      byte_count += node.degree * (kIndexBytesPerDividedRow + column_count * sizeof(std::int64_t));
    }
  }
  if (gained_update_count <= row_count / shards_.size() / kSweptRowsPerUpdate ||
      (options_.may_divide_node && !options_.may_divide_node(byte_count))) {
    return {};
  }
  std::ranges::sort(nodes);  // The order of the candidates differs between processes.
  return nodes;
}

std::vector<DetachedList> ShardedApplier::detach_lists(std::span<const NodeKey> nodes) {
  std::vector<std::vector<DetachedList>> shard_lists(shards_.size());
  run_shards(count_threads(partition_.get_graph_used_bytes()), [&](ReplayShard& shard) {
    shard_lists[shard.get_index()] = shard.detach_lists(nodes);
  });
  std::vector<DetachedList> lists;
  for (std::vector<DetachedList>& part : shard_lists)
    std::ranges::move(part, std::back_inserter(lists));
  std::ranges::stable_sort(lists, {},
                           [](const DetachedList& list) { return std::tie(list.node, list.key); });
  return lists;
}

void ShardedApplier::divide_nodes(std::span<const NodeKey> nodes) {
  if (nodes.empty()) return;
  const std::vector<DetachedList> lists = detach_lists(nodes);
  run_shards(count_threads(partition_.get_graph_used_bytes()),
             [&](ReplayShard& shard) { shard.divide_lists(nodes, lists); });
  run_shards(1, [&](ReplayShard& shard) { shard.free_lists(lists); });
  for (const NodeKey& key : nodes) hot_update_counts_.erase(key);
  divided_nodes_.insert(nodes.begin(), nodes.end());
  division_count_ += nodes.size();
}

void ShardedApplier::join_divided_nodes() {
  if (divided_nodes_.empty()) return;
  std::vector<NodeKey> nodes(divided_nodes_.begin(), divided_nodes_.end());
  std::ranges::sort(nodes);
  divided_nodes_.clear();
  const std::vector<DetachedList> lists = detach_lists(nodes);
  run_shards(count_threads(partition_.get_graph_used_bytes()),
             [&](ReplayShard& shard) { shard.join_lists(lists); });
}

void ShardedApplier::finish_replay() {
  join_divided_nodes();
  run_shards(count_threads(partition_.get_graph_used_bytes()), &ReplayShard::detach_nodes);
  const std::shared_ptr<Partition::Components> source = std::move(partition_.components_);
  EpochState state = source->store.epochs.back();
  state.digest = {.version = RecordDigest::kMixedVersion, .ends_window = state.digest.ends_window};
  partition_.components_ = std::make_unique<Partition::Components>(source->store.id, state);
  Store& store = partition_.components_->store;
  for (const auto& shard : shards_) store.log.restart_after(shard->get_log_end());

  move_shared_state({source, &source->store}, store);
  for (const auto& shard : std::exchange(shards_, {}))
    shard->move_to_store(store, {.may_extend_indexes = options_.may_extend_indexes});
  // The epoch is still open, as during a load, so the rows of the fragments become part of it.
  while (!store.hubs.get_unbuilt_fragments().empty()) {
    WorkBudget budget = kUnlimitedWork;
    partition_.components_->builder.run_step(budget,
                                             {.spare_bytes = 0, .requires_fragments = true});
  }
  // The shards have compacted nothing.
  store.request_sweep();
  finish_loaded_store(store, options_.may_extend_indexes);
  store.log.advance_start(store.epochs.back().end);
}

}  // namespace epochgraph
