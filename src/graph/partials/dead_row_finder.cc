#include "graph/partials/dead_row_finder.h"

#include <algorithm>

#include "graph/store.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxBatchSize = 1024;
constexpr int kSegmentBlockCount = 32;
constexpr std::size_t kKeysPerFilterWord = 3;
constexpr WorkBudget kLookupCost = 30;

std::uint64_t hash_neighbor(std::uint64_t key_low) { return mix_bits(key_low); }

void add_to_filter(std::vector<std::uint64_t>& filter, std::uint64_t hash) {
  filter[scale_hash(hash, filter.size())] |= make_filter_mask(hash);
}

}  // namespace

struct DeadRowFinder::Search {
  const Store& store;
  const ListId& list_id;
  EdgeTree tree;
  RowChangeLog& log;
  WorkBudget& budget;
};

bool DeadRowFinder::find_dead_rows(const Store& store, const ListId& list_id, EdgeTree tree,
                                   UndoPosition end, RowChangeLog& log, WorkBudget& budget) {
  const ListIndex* index = ListIndex::find_index(tree);
  const NeighborState* neighbors = index != nullptr ? index->get_neighbor_state() : nullptr;
  searched_end_ =
      std::max({searched_end_, log.get_start(), neighbors != nullptr ? neighbors->purged_end : 0});
  const Search search{store, list_id, tree, log, budget};
  while (searched_end_ < end) {
    if (budget <= 0) return false;
    if (!batch_.empty()) {
      neighbors != nullptr ? search_index(search) : search_segments(search);
      if (position_ != kMaxEdgeKey) continue;
      searched_end_ = std::max(searched_end_, batch_.back().position + 1);
      batch_ = {};
      position_ = kMinEdgeKey;
    }
    UndoPosition next_position = searched_end_;
    for (std::size_t count = neighbors != nullptr ? 1 : kMaxBatchSize; count > 0; --count) {
      const Tombstone* tombstone = store.tombstones.find_next(next_position);
      if (tombstone == nullptr || tombstone->position >= end) {
        next_position = std::max(next_position, end);
        break;
      }
      charge_work(budget, 3);
      next_position = tombstone->position + 1;
      if (tombstone->key.label == list_id.key.neighbor_label) batch_.push_back(*tombstone);
    }
    if (batch_.empty()) searched_end_ = next_position;
  }
  return true;
}

bool DeadRowFinder::build_filters(const Store& store, const ListId& list_id, EdgeTree tree,
                                  RowChangeLog& log, WorkBudget& budget) {
  const ListIndex* index = ListIndex::find_index(tree);
  // The search for a batch builds the filters too.
  if (!batch_.empty() || (index != nullptr && index->get_neighbor_state() != nullptr)) return true;
  while (filtered_end_ != kMaxEdgeKey && budget > 0) {
    position_ = filtered_end_;
    search_segments({store, list_id, tree, log, budget});
    filtered_end_ = std::exchange(position_, kMinEdgeKey);
  }
  return filtered_end_ == kMaxEdgeKey;
}

const EdgeBlock& DeadRowFinder::search_block(const Search& search) {
  const BlockSearchResult found = find_block(search.tree, position_, kMaxEdgeKey);
  if (!found.successor.is_null()) found.successor.prefetch_root();
  position_ = found.end_key;
  const EdgeBlock& block = *found.block;
  charge_work(search.budget, kLookupCost + static_cast<WorkBudget>(block.get_row_count()) / 2);
  const TombstoneSet& tombstones = search.store.tombstones;
  const RowLayout& layout = search.store.layouts[search.list_id.key.edge_type.value];
  const RowSelection selection = tombstones.select_possibly_dead_rows(block);
  for (const std::uint8_t index : selection.get_indexes()) {
    const UndoPosition death = tombstones.find_death(search.list_id, block, index);
    if (death == kNever || death < searched_end_) continue;
    EdgeRow row(layout.get_column_count());
    block.decode_row(index, row);
    search.log.add_death(RowChange::make_change(death, true, row, layout));
  }
  return block;
}

void DeadRowFinder::search_index(const Search& search) {
  segments_.clear();
  word_count_ = 0;
  const ListIndex& index = *ListIndex::find_index(search.tree);
  EdgeKey next_key = kMaxEdgeKey;
  for (const Tombstone& tombstone : batch_) {
    charge_work(search.budget, kLookupCost);
    next_key = std::min(next_key, index.skip_to_neighbor(tombstone.key, position_));
  }
  position_ = next_key;
  if (position_ != kMaxEdgeKey) search_block(search);
}

void DeadRowFinder::search_segments(const Search& search) {
  if (segments_.empty()) segments_.try_emplace(kMaxEdgeKey);
  const auto may_have_dead_rows = [&](const Segment& segment) {
    return segment.filter.empty() || segment.spare_key_count < 0 ||
           std::ranges::any_of(
               batch_,
               [&](const Tombstone& tombstone) {
                 const std::uint64_t hash = hash_neighbor(tombstone.key.low);
                 return has_filter_bits(segment.filter[scale_hash(hash, segment.filter.size())],
                                        hash);
               });
  };
  auto entry = segments_.upper_bound(position_);
  for (; !may_have_dead_rows(entry->second); ++entry) {
    charge_work(search.budget, 4 + std::ssize(batch_));
    position_ = entry->first;
    if (position_ == kMaxEdgeKey || search.budget <= 0) return;
  }
  // The new filter needs all rows of the segment, also those of a predecessor that has joined it.
  position_ = entry == segments_.begin() ? kMinEdgeKey : std::prev(entry)->first;
  const EdgeKey end_key = entry->first;
  word_count_ -= std::exchange(entry->second, {}).filter.size();
  std::vector<std::uint64_t> hashes;
  for (int count = 0; count < kSegmentBlockCount && position_ < end_key; ++count) {
    const EdgeBlock& block = search_block(search);
    for (std::size_t index = 0; index < block.get_row_count(); ++index)
      hashes.push_back(hash_neighbor(block.get_neighbor_low(index)));
  }
  // A segment that has lost most of its rows joins the next one.
  if (position_ > end_key && hashes.size() <= kMaxBlockRowCount) {
    segments_.erase(end_key);
    Segment& next = segments_.upper_bound(end_key)->second;
    for (const std::uint64_t hash : hashes) {
      if (!next.filter.empty()) add_to_filter(next.filter, hash);
    }
    next.spare_key_count -= std::ssize(hashes);
    position_ = end_key;
    return;
  }
  position_ = std::min(position_, end_key);
  Segment segment{std::vector<std::uint64_t>(hashes.size() / kKeysPerFilterWord + 1),
                  std::ssize(hashes) / 2};
  for (const std::uint64_t hash : hashes) add_to_filter(segment.filter, hash);
  word_count_ += segment.filter.size();
  segments_[position_] = std::move(segment);
}

void DeadRowFinder::record_insert(const EdgeKey& key) {
  if (segments_.empty()) return;
  Segment& segment = segments_.upper_bound(key)->second;
  if (segment.filter.empty()) return;
  add_to_filter(segment.filter, hash_neighbor(static_cast<std::uint64_t>(key.neighbor_low)));
  --segment.spare_key_count;
}

}  // namespace epochgraph::graph_internal
