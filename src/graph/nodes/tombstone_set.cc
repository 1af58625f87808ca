#include "graph/nodes/tombstone_set.h"

#include <algorithm>
#include <span>

#include "base/work_budget.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kInsertBatchSize = 32;
constexpr std::size_t kMinFilterWordCount = 8;
constexpr std::size_t kMaxKeysPerFilterWord = 4;
// A rebuild then takes about 2 ms, and its filter admits 10% of the keys with 6 million tombstones.
constexpr std::size_t kMaxRebuiltKeyCount = 1 << 19;

}  // namespace

UndoPosition TombstoneSet::Generation::find_tombstone(const NodeKey& key,
                                                      UndoPosition begin) const {
  const auto found = by_key.lower_bound({key, begin});
  if (found != by_key.end() && found->key == key) return found->position;
  for (const Tombstone& tombstone : std::span(sequence).subspan(by_key.size())) {
    if (tombstone.key == key && tombstone.position >= begin) return tombstone.position;
  }
  return kNever;
}

void TombstoneSet::add_to_filter(const NodeKey& key) {
  const std::uint64_t hash = compute_hash(key.low);
  filter_[scale_hash(hash, filter_.size())] |= make_filter_mask(hash);
  labels_[key.label.value] = true;
}

void TombstoneSet::rebuild_filter() {
  if (get_size() > kMaxRebuiltKeyCount) return;
  record_work(static_cast<WorkBudget>(get_size() / 2));
  filter_ = std::vector<std::uint64_t>(std::max(get_size(), kMinFilterWordCount));
  labels_.reset();
  for (const Generation* generation : {&swept_, &pending_}) {
    for (const Tombstone& tombstone : generation->sequence) add_to_filter(tombstone.key);
  }
}

void TombstoneSet::add_tombstone(const NodeKey& key, UndoPosition position) {
  std::vector<Tombstone>& sequence = pending_.sequence;
  sequence.push_back({key, position});
  if (sequence.size() % kInsertBatchSize == 0)
    pending_.by_key.insert(sequence.end() - kInsertBatchSize, sequence.end());
  add_to_filter(key);
  if (get_size() > kMaxKeysPerFilterWord * filter_.size() || get_size() == kMaxRebuiltKeyCount)
    rebuild_filter();
}

const Tombstone* TombstoneSet::find_next(UndoPosition begin) const {
  for (const Generation* generation : {&swept_, &pending_}) {
    const std::vector<Tombstone>& sequence = generation->sequence;
    if (!sequence.empty() && sequence.back().position >= begin)
      return &*std::ranges::lower_bound(sequence, begin, {}, &Tombstone::position);
  }
  return nullptr;
}

void TombstoneSet::record_write(const ListId& list, const EdgeKey& key, UndoPosition position) {
  const NodeKey neighbor = key.get_neighbor(list.key.neighbor_label);
  if (!has_label(neighbor.label) || !may_contain_key(neighbor.low)) return;
  for (Generation* generation : {&pending_, &swept_}) {
    if (generation->find_tombstone(neighbor, kBeforeAll) == kNever) continue;
    generation->writes[{list, key}] = position;
    return;
  }
}

void TombstoneSet::begin_sweep() { swept_ = std::exchange(pending_, {}); }

void TombstoneSet::finish_sweep() {
  swept_ = {};
  rebuild_filter();
}

UndoPosition TombstoneSet::find_tombstone(const NodeKey& key, UndoPosition begin) const {
  const UndoPosition position = swept_.find_tombstone(key, begin);
  return position != kNever ? position : pending_.find_tombstone(key, begin);
}

UndoPosition TombstoneSet::search_death(const ListId& list, const EdgeKey& key) const {
  const NodeKey neighbor = key.get_neighbor(list.key.neighbor_label);
  const UndoPosition first_tombstone = find_tombstone(neighbor, kBeforeAll);
  if (first_tombstone == kNever) return kNever;
  for (const Generation* generation : {&pending_, &swept_}) {
    const auto write = generation->writes.find({list, key});
    if (write != generation->writes.end()) return find_tombstone(neighbor, write->second);
  }
  return first_tombstone;
}

}  // namespace epochgraph::graph_internal
