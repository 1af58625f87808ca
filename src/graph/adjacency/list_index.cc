#include "graph/adjacency/list_index.h"

#include <algorithm>

#include "graph/adjacency/edge_branch.h"
#include "graph/adjacency/index_passes.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {
namespace {

constexpr int kHashBits = HashedPairSet::kCodeBits;
constexpr int kMaxTimesPerIdHash = 4;
constexpr std::size_t kMaxTimeCount = 4096;
constexpr WorkBudget kLookupCost = 50;

std::uint32_t hash_field(std::int64_t value) {
  return mix_bits(static_cast<std::uint64_t>(value)) >> (64 - kHashBits);
}

PairSet::Entry make_shared_id_entry(const EdgeKey& key) {
  return {std::int64_t{hash_field(key.id)} << kHashBits | hash_field(key.neighbor_low), key.time};
}

bool visit_times(const HashedPairSet& index, std::int64_t hash,
                 absl::FunctionRef<bool(std::int64_t)> visitor) {
  return index.visit_values({hash, kNoTime}, visitor);
}

bool has_many_times(const HashedPairSet& index, std::int64_t hash) {
  int count = 0;
  return !visit_times(index, hash, [&](std::int64_t) { return ++count <= kMaxTimesPerIdHash; });
}

// Removes the entries of the frequent codes from `entries`, which are sorted, and returns those
// codes. They are a part of `total_count` entries.
std::vector<std::int64_t> remove_frequent_codes(std::vector<PairSet::Entry>& entries,
                                                std::uint64_t total_count) {
  // Hash collisions alone should not cause a second pass over the list.
  const std::size_t distance = kMaxTimesPerIdHash * (3 + (total_count >> kHashBits));
  std::vector<std::int64_t> codes;
  for (std::size_t index = distance; index < entries.size(); ++index) {
    const std::int64_t code = entries[index].code;
    if (code == entries[index - distance].code && (codes.empty() || codes.back() != code))
      codes.push_back(code);
  }
  std::erase_if(entries, [&](const PairSet::Entry& entry) {
    return std::ranges::binary_search(codes, entry.code);
  });
  return codes;
}

// Every node delete costs a lookup in each list with a neighbor index. Below this length, a scan
// takes under 0.1 ms.
std::uint64_t get_long_list_length(const RowLayout& layout) {
  const std::size_t block_row_count = get_max_row_count(layout.get_column_count());
  return block_row_count * block_row_count;
}

// A read of a split node covers one list in every partition, so those count as long much earlier.
std::uint64_t get_min_indexed_length(const Store& store, const NodeKey& node,
                                     const RowLayout& layout) {
  constexpr std::uint64_t kLongFragmentBlockCount = 3;
  return store.hubs.has_fragment(node)
             ? kLongFragmentBlockCount * get_max_row_count(layout.get_column_count())
             : get_long_list_length(layout);
}

bool is_unordered(const AdjacencyList& list, const RowLayout& layout) {
  return layout.time_column != 0 &&
         has_overlapping_times(*list.tree.get_branch(), layout.time_column);
}

template <typename Visitor>
void visit_rows(EdgeTree tree, Visitor visitor) {
  for (EdgeKey position = kMinEdgeKey; position != kMaxEdgeKey;) {
    const BlockSearchResult found = find_block(tree, position, kMaxEdgeKey);
    if (!found.successor.is_null()) found.successor.prefetch_root();
    for (std::size_t index = 0; index < found.block->get_row_count(); ++index)
      visitor(*found.block, index);
    record_work(5 * static_cast<WorkBudget>(found.block->get_row_count()));
    position = found.end_key;
  }
}

template <typename Visitor>
void visit_keys(EdgeTree tree, Visitor visitor) {
  visit_rows(tree,
             [&](const EdgeBlock& block, std::size_t index) { visitor(block.get_key(index)); });
}

void compute_row_counts(EdgeBranch& branch) {
  for (std::size_t index = 0; index < branch.children.size(); ++index) {
    const EdgeTree child = branch.children[index].tree;
    if (child.is_branch()) compute_row_counts(*child.get_branch());
    branch.compute_row_count(index);
  }
}

}  // namespace

ListIndex& ListIndex::add_index(Store& store, const NodeRecord& node, const AdjacencyList& list) {
  ListIndex& index = store.list_indexes.indexes.emplace_back(store, node, list.get_key());
  list.tree.get_branch()->list_index = &index;
  index.row_count_ = list.row_count;
  return index;
}

void ListIndex::index_list(Store& store, const NodeRecord& node, const AdjacencyList& list) {
  if (!list.tree.is_branch() || find_index(list.tree) != nullptr) return;
  const EdgeTypeId type = list.get_key().edge_type;
  const RowLayout& layout = store.layouts[type.value];
  std::uint64_t timed_count = 0;
  if (store.edge_ids[type.value].may_have_timed_keys())
    visit_keys(list.tree, [&](const EdgeKey& key) { timed_count += key.has_time() ? 1 : 0; });
  const bool is_long = list.row_count >= get_min_indexed_length(store, node.key, layout);
  const bool is_in_time_order = 2 * timed_count >= list.row_count;
  const bool needs_window_index = is_long && !is_in_time_order && is_unordered(list, layout);
  if (timed_count == 0 && !needs_window_index) return;
  ListIndex& index = add_index(store, node, list);
  index.timed_row_count_ = timed_count;
  index.has_untimed_rows_ = timed_count < list.row_count;
  index.by_id_.create_slots(timed_count);
  std::vector<std::int64_t> shared_hashes;
  const auto visit_ids = [&](IndexPasses::EntryVisitor visitor) {
    if (timed_count == 0) return;
    visit_keys(list.tree, [&](const EdgeKey& key) {
      if (key.has_time()) visitor(make_id_entry(key));
    });
  };
  IndexPasses(timed_count, kHashBits)
      .sort_codes(visit_ids, [&](std::vector<PairSet::Entry>& entries) {
        // A further chunk of a frequent code, which may be too short to count as frequent itself.
        if (!shared_hashes.empty() && entries.front().code == shared_hashes.back()) return;
        std::ranges::copy(remove_frequent_codes(entries, timed_count),
                          std::back_inserter(shared_hashes));
        index.by_id_.load_entries(entries);
      });
  if (!shared_hashes.empty()) {
    visit_keys(list.tree, [&](const EdgeKey& key) {
      if (key.has_time() &&
          std::ranges::binary_search(shared_hashes, std::int64_t{hash_field(key.id)}))
        index.by_shared_id_.add_entry(make_shared_id_entry(key));
    });
  }
  if (is_long && is_in_time_order) index.start_neighbor_index(list);
  if (needs_window_index) index.start_window_index(list);
}

// Indexing a list of any greater length would stall the epoch.
void ListIndex::update_length(Store& store, const NodeRecord& node, const AdjacencyList& list) {
  ListIndex* index = find_index(list.tree);
  if (index != nullptr) index->row_count_ = list.row_count;
  const RowLayout& layout = store.layouts[list.get_key().edge_type.value];
  if (list.row_count != get_long_list_length(layout) &&
      list.row_count != get_min_indexed_length(store, node.key, layout)) {
    return;
  }
  if (index != nullptr && 2 * index->timed_row_count_ >= list.row_count) {
    if (!index->neighbor_state_) index->start_neighbor_index(list);
  } else if ((index == nullptr || !index->by_time_) && is_unordered(list, layout)) {
    (index != nullptr ? *index : add_index(store, node, list)).start_window_index(list);
  }
}

ListIndex::ListIndex(Store& store, const NodeRecord& node, const AdjacencyKey& list)
    : store_(&store),
      by_id_(store.arena, store.log),
      by_shared_id_(store.arena, store.log),
      by_neighbor_(store.arena, store.log),
      removals_(store.log.advance_clock()),
      node_(node.key),
      list_key_(list) {}

void ListIndex::move_to_store(Store& target) {
  store_ = &target;
  by_id_.set_arena(target.arena, target.log);
  by_shared_id_ = PairSet(by_shared_id_.get_tree(), target.arena, target.log);
  by_neighbor_.set_arena(target.arena, target.log);
  removals_ = RemovalLog<RemovedKey>(kBeforeAll);
  if (by_time_) {
    *by_time_ = {PairSet(by_time_->entries.get_tree(), target.arena, target.log),
                 RemovalLog<PairSet::Entry>(kBeforeAll)};
  }
  if (!neighbor_state_) return;
  if (neighbor_state_->repeats) neighbor_state_->repeats->reset_start();
  queue_purge();
}

void ListIndex::queue_purge() {
  neighbor_state_->is_purge_queued = true;
  store_->list_indexes.purge_queue.push_front(this);
}

PairSet::Entry ListIndex::make_id_entry(const EdgeKey& key) {
  return {hash_field(key.id), key.time};
}

PairSet::Entry ListIndex::make_neighbor_entry(const EdgeKey& key) {
  return {hash_field(key.neighbor_low), key.time};
}

const RowLayout& ListIndex::get_row_layout() const {
  return store_->layouts[list_key_.edge_type.value];
}

// A read at an epoch that the removals do not cover scans the list, which is cheap for a short one.
std::size_t ListIndex::get_max_removal_count() const {
  // The fragments of split nodes have a NeighborState, and change far more often than others.
  const std::size_t min_count = neighbor_state_ ? 16 : 2;
  constexpr std::size_t kRowsPerRemoval = 128;
  return row_count_ < get_long_list_length(get_row_layout())
             ? min_count + row_count_ / kRowsPerRemoval
             : RemovalLog<RemovedKey>::kMaxKeptCount;
}

bool ListIndex::is_foreign(const EdgeKey& key) const {
  return !store_->is_owner(key.get_neighbor(list_key_.neighbor_label));
}

bool ListIndex::find_row(EdgeKey key, absl::FunctionRef<bool(const EdgeKey&)> has_row) const {
  const auto lacks_row = [&](std::int64_t time) {
    key.time = time;
    return !has_row(key);
  };
  if (has_untimed_rows_ && !lacks_row(kNoTime)) return true;
  if (!visit_times(by_id_, hash_field(key.id), lacks_row)) return true;
  if (by_shared_id_.is_empty()) return false;
  const std::int64_t shared_code = make_shared_id_entry(key).code;
  return !by_shared_id_.visit_values({shared_code, kNoTime}, shared_code, lacks_row);
}

std::optional<ListIndex::Times> ListIndex::find_times(std::optional<std::int64_t> id,
                                                      const std::optional<NodeKey>& neighbor,
                                                      UndoPosition epoch_end,
                                                      WorkBudget& budget) const {
  if (!removals_.covers_epoch(epoch_end) || !(id || (neighbor && neighbor_state_)))
    return std::nullopt;
  const EdgeKey key = EdgeKey::make_key(id.value_or(0), neighbor.value_or(NodeKey{}));
  Times times;
  const auto add_time = [&](std::int64_t time) {
    times.push_back(time);
    return times.size() < kMaxTimeCount;
  };
  if (id && has_untimed_rows_) times.push_back(kNoTime);
  const std::uint32_t id_hash = hash_field(key.id);
  const std::uint32_t neighbor_hash = hash_field(key.neighbor_low);
  const std::int64_t shared_code = make_shared_id_entry(key).code;
  const std::int64_t unknown_bits = neighbor ? 0 : (1 << kHashBits) - 1;
  bool is_complete = id ? visit_times(by_id_, id_hash, add_time) &&
                              by_shared_id_.visit_values({shared_code & ~unknown_bits, kNoTime},
                                                         shared_code | unknown_bits, add_time)
                        : visit_times(by_neighbor_, neighbor_hash, add_time);
  for (const auto& [position, removed] : removals_.find_removals(epoch_end)) {
    if ((!id || removed.id_hash == id_hash) &&
        (!neighbor || removed.neighbor_hash == neighbor_hash))
      is_complete = is_complete && add_time(removed.time);
  }
  // A resumed scan repeats this work, so it must leave budget for the scan to advance.
  charge_work(budget, kLookupCost);
  record_work(std::ssize(times));
  if (!is_complete) return std::nullopt;
  std::ranges::sort(times);
  times.erase(std::ranges::unique(times).begin(), times.end());
  return times;
}

void ListIndex::write_row(EdgeTreeEditor& editor, const EdgeKey& key, RowSpan old_row,
                          UndoPosition death, RowSpan row) {
  update_repeats(editor.get_root(), key,
                 old_row.empty() ? RowChange::kInsert : RowChange::kOverwrite, death);
  if (old_row.empty()) {
    add_key(key);
    count_row(editor, key, 1);
  }
  const std::size_t column = get_row_layout().time_column;
  if (by_time_) replace_time(key, get_row_cell(old_row, column), row[column]);
}

void ListIndex::replace_time(const EdgeKey& key, const Cell& old_time, const Cell& time) {
  const auto old_entry = WindowIndex::make_entry(get_row_layout(), key, old_time);
  const auto entry = WindowIndex::make_entry(get_row_layout(), key, time);
  if (entry == old_entry) return;
  if (entry) by_time_->entries.add_entry(*entry);
  if (!old_entry) return;
  by_time_->entries.remove_entry(*old_entry);
  by_time_->removals.append_entry(*old_entry, store_->log);
}

void ListIndex::add_key(const EdgeKey& key) {
  if (key.has_time()) {
    if (has_many_times(by_id_, hash_field(key.id))) {
      by_shared_id_.add_entry(make_shared_id_entry(key));
    } else {
      by_id_.add_entry(make_id_entry(key));
    }
    ++timed_row_count_;
  } else if (is_wide_id(key.id)) {
    has_untimed_rows_ = true;
  }
  if (neighbor_state_) by_neighbor_.add_entry(make_neighbor_entry(key));
}

// If this takes the equal entry of another row from `by_shared_id_`, the entry of `key` stays in
// `by_id_` and finds that row.
void ListIndex::remove_id_entry(const EdgeKey& key) {
  const PairSet::Entry entry = make_shared_id_entry(key);
  !by_shared_id_.is_empty() && by_shared_id_.has_entry(entry)
      ? by_shared_id_.remove_entry(entry)
      : by_id_.remove_entry(make_id_entry(key));
}

bool ListIndex::has_id_entry(const EdgeKey& key) const {
  return by_id_.has_entry(make_id_entry(key)) || by_shared_id_.has_entry(make_shared_id_entry(key));
}

void ListIndex::remove_row(const ListId& list, EdgeTreeEditor& editor, std::size_t index) {
  const EdgeBlock& block = *editor.get_block();
  const EdgeKey key = block.get_key(index);
  if (key.has_time()) {
    remove_id_entry(key);
    --timed_row_count_;
  }
  if (by_time_) replace_time(key, block.get_cell(index, get_row_layout().time_column), {});
  if (neighbor_state_) {
    by_neighbor_.remove_entry(make_neighbor_entry(key));
    const bool may_be_dead = store_->tombstones.has_label(list_key_.neighbor_label);
    const UndoPosition death =
        may_be_dead ? store_->tombstones.find_death(list, block, index) : kNever;
    count_row(editor, key, -1);
    update_repeats(editor.get_root(), key, RowChange::kRemoval, death);
  }
  removals_.append_entry({key.time, hash_field(key.id), hash_field(key.neighbor_low)}, store_->log,
                         get_max_removal_count());
}

void ListIndex::count_row(EdgeTreeEditor& editor, const EdgeKey& key, int difference) {
  if (!neighbor_state_) return;
  editor.add_to_row_counts(difference);
  if (!is_foreign(key)) return;
  neighbor_state_->foreign_row_count += difference;
  neighbor_state_->last_foreign_change = store_->log.advance_clock();
}

void ListIndex::start_window_index(const AdjacencyList& list) {
  const RowLayout& layout = get_row_layout();
  const auto visit_times = [&](IndexPasses::EntryVisitor visitor) {
    visit_rows(list.tree, [&](const EdgeBlock& block, std::size_t index) {
      const Cell time = block.get_cell(index, layout.time_column);
      if (const auto entry = WindowIndex::make_entry(layout, block.get_key(index), time))
        visitor(*entry);
    });
  };
  by_time_ = std::make_unique<WindowIndex>(WindowIndex{
      {store_->arena, store_->log}, RemovalLog<PairSet::Entry>(store_->log.advance_clock())});
  IndexPasses(list.row_count, WindowIndex::kTimeBits)
      .sort_codes(visit_times,
                  [&](const auto& entries) { by_time_->entries.load_entries(entries); });
}

void ListIndex::start_neighbor_index(const AdjacencyList& list) {
  neighbor_state_ = std::make_unique<NeighborState>();
  visit_keys(list.tree, [&](const EdgeKey& key) {
    neighbor_state_->foreign_row_count += is_foreign(key) ? 1 : 0;
  });
  const auto visit_neighbors = [&](IndexPasses::EntryVisitor visitor) {
    visit_keys(list.tree, [&](const EdgeKey& key) { visitor(make_neighbor_entry(key)); });
  };
  by_neighbor_.create_slots(list.row_count);
  IndexPasses(list.row_count, kHashBits).sort_codes(visit_neighbors, [&](const auto& entries) {
    by_neighbor_.load_entries(entries);
  });
  compute_row_counts(*list.tree.get_branch());
  neighbor_state_->repeats.emplace(list.tree, store_->log.advance_clock());
  queue_purge();
}

bool ListIndex::sweep_index(ListPosition& position, WorkBudget& budget) {
  const std::array hashed_sets{&by_id_, &by_neighbor_};
  const std::array ordered_sets{&by_shared_id_, by_time_ ? &by_time_->entries : nullptr};
  while (position.list_index < hashed_sets.size() + (by_time_ ? 2 : 1)) {
    if (budget <= 0) return false;
    charge_work(budget, 20);
    const std::size_t index = position.list_index;
    position.advance_to(
        index < hashed_sets.size()
            ? hashed_sets[index]->sweep_block(position.key, is_obsolete_)
            : ordered_sets[index - hashed_sets.size()]->sweep_block(position.key, is_obsolete_));
  }
  removals_.trim_entries(store_->log, get_max_removal_count());
  if (by_time_) by_time_->removals.trim_entries(store_->log);
  if (neighbor_state_ && neighbor_state_->repeats)
    neighbor_state_->repeats->trim_changes(store_->epochs.back().timestamp);
  if (neighbor_state_ && !neighbor_state_->is_purge_queued) queue_purge();
  return true;
}

}  // namespace epochgraph::graph_internal
