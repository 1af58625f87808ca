#include "graph/nodes/tombstone_set.h"

#include <algorithm>

#include "base/work_budget.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMinFilterWordCount = 8;
constexpr std::size_t kMaxKeysPerFilterWord = 4;
// A rebuild then takes about 2 ms, and its filter admits 10% of the keys with 6 million tombstones.
constexpr std::size_t kMaxRebuiltKeyCount = 1 << 19;
constexpr std::size_t kMaxKeysPerChain = 3;  // On average.
constexpr std::uint32_t kLinkIndexMask = 2 * kMaxRebuiltKeyCount - 1;
// The element of `links` for a tombstone in `overflow`. No link has this index.
constexpr std::uint32_t kUnlinked = kLinkIndexMask;

std::uint32_t get_link_tag(std::uint64_t hash) {
  return static_cast<std::uint32_t>(hash) & ~kLinkIndexMask;
}

}  // namespace

UndoPosition TombstoneSet::Generation::find_tombstone(const NodeKey& key,
                                                      UndoPosition begin) const {
  const std::uint64_t hash = compute_hash(key.low);
  for (std::uint32_t link = heads[scale_hash(hash, heads.size())]; link != 0;) {
    const std::size_t index = (link & kLinkIndexMask) - 1;
    if (get_link_tag(link) == get_link_tag(hash)) {
      const Tombstone& first = sequence[index];
      if (first.key == key && first.position >= begin) return first.position;
    }
    link = links[index];
  }
  const auto found = overflow.lower_bound({key, begin});
  return found != overflow.end() && found->key == key ? found->position : kNever;
}

inline std::uint32_t TombstoneSet::Generation::replace_head(std::uint64_t key_low,
                                                            std::size_t sequence_index) {
  const std::uint64_t hash = compute_hash(key_low);
  return std::exchange(heads[scale_hash(hash, heads.size())],
                       get_link_tag(hash) | static_cast<std::uint32_t>(sequence_index + 1));
}

void TombstoneSet::Generation::grow_table() {
  record_work(std::ssize(links) / 2);
  heads.assign(4 * heads.size(), 0);
  auto tombstone = sequence.begin();
  std::size_t index = 0;
  for (std::uint32_t& link : links) {
    if (link != kUnlinked) link = replace_head(tombstone->key.low, index);
    ++tombstone;
    ++index;
  }
}

inline void TombstoneSet::add_to_filter(const NodeKey& key) {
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
  const std::size_t index = pending_.size++;
  pending_.sequence.push_back({key, position});
  const bool overflows = index >= kMaxRebuiltKeyCount || may_contain_key(key.low);
  if (overflows) pending_.overflow.insert({key, position});
  if (index < kMaxRebuiltKeyCount) {
    if (index > kMaxKeysPerChain * pending_.heads.size()) pending_.grow_table();
    pending_.links.push_back(overflows ? kUnlinked : pending_.replace_head(key.low, index));
  }
  add_to_filter(key);
  if (get_size() > kMaxKeysPerFilterWord * filter_.size() || get_size() == kMaxRebuiltKeyCount)
    rebuild_filter();
}

const Tombstone* TombstoneSet::find_next(UndoPosition begin) const {
  const Tombstone* next = nullptr;
  visit_next(begin, 1, [&](const Tombstone& tombstone) { next = &tombstone; });
  return next;
}

void TombstoneSet::visit_next(UndoPosition begin, std::ptrdiff_t max_count,
                              absl::FunctionRef<void(const Tombstone&)> visitor) const {
  for (const Generation* generation : {&swept_, &pending_}) {
    const std::deque<Tombstone>& sequence = generation->sequence;
    if (sequence.empty() || sequence.back().position < begin) continue;
    const auto first = std::ranges::lower_bound(sequence, begin, {}, &Tombstone::position);
    std::for_each_n(first, std::min(max_count, sequence.end() - first), visitor);
    return;
  }
}

RowSelection TombstoneSet::select_possibly_dead_rows(const EdgeBlock& block,
                                                     RowSelection selection) const {
  if (!ranges.is_empty()) return selection;
  std::array<std::int64_t, kMaxBlockRowCount> key_lows;
  std::array<bool, kMaxBlockRowCount> null_flags;
  block.read_cells(kNeighborLowColumn, selection, key_lows.data(), null_flags.data());
  const std::span filter(filter_);
  const std::size_t row_count = selection.count;
  std::size_t count = 0;
  for (std::size_t index = 0; index < row_count; ++index) {
    const std::uint64_t hash = compute_hash(static_cast<std::uint64_t>(key_lows[index]));
    if (has_filter_bits(filter[scale_hash(hash, filter.size())], hash)) [[unlikely]]
      selection.indexes[count++] = selection.indexes[index];
  }
  selection.count = count;
  return selection;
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

void TombstoneSet::begin_sweep() {
  if (swept_.sequence.empty()) swept_ = std::exchange(pending_, {});
}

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
