// The functions of ListIndex that find the rows of one neighbor.
#include <algorithm>

#include "graph/adjacency/list_index.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kSeekCost = 50;
// A search for a neighbor passes the rows of others with its time, and of others with its hash.
// Only the former can be many in every search.
constexpr int kMaxSearchedBlocksPerTime = 16;
constexpr int kMaxSearchedBlockCount = 16'384;

std::int64_t hash_neighbor(const NodeKey& neighbor) {
  return ListIndex::make_neighbor_entry(EdgeKey::make_key(0, neighbor)).code;
}

}  // namespace

EdgeKey ListIndex::skip_to_neighbor(const NodeKey& neighbor, const EdgeKey& position) const {
  const std::int64_t hash = hash_neighbor(neighbor);
  EdgeKey key = kMaxEdgeKey;
  by_neighbor_.visit_values({hash, position.time}, [&](std::int64_t time) {
    key = std::max(position, make_first_key(time));
    return false;
  });
  return key;
}

std::optional<std::int64_t> ListIndex::find_newest_time(
    EdgeTree tree, const NodeKey& neighbor, std::optional<std::int64_t> excluded_id) const {
  std::optional<std::int64_t> newest_time = kNoTime;
  int block_count = 0;
  // Only a row can confirm that an entry is not of another neighbor with the same hash.
  const auto search_rows = [&](std::int64_t time) {
    if (time == kNoTime) return false;
    const int max_block_count =
        std::min(block_count + kMaxSearchedBlocksPerTime, kMaxSearchedBlockCount);
    for (EdgeKey position = make_first_key(time);
         position.time == time && position != kMaxEdgeKey;) {
      record_work(kSeekCost);
      if (++block_count > max_block_count) {
        newest_time.reset();
        return false;
      }
      const BlockSearchResult found = find_block(tree, position);
      const EdgeBlock& block = *found.block;
      prefetch_bytes(&block, block.get_size());
      for (std::size_t index = block.find_lower_bound(position); index < block.get_row_count();
           ++index) {
        const EdgeKey key = block.get_key(index);
        if (key.time != time) return true;
        if (key.get_neighbor(neighbor.label) != neighbor || key.id == excluded_id) continue;
        newest_time = time;
        return false;
      }
      position = found.end_key;
    }
    return true;
  };
  const std::int64_t hash = hash_neighbor(neighbor);
  by_neighbor_.visit_values_descending(hash, search_rows);
  return newest_time;
}

void ListIndex::update_repeats(EdgeTree tree, const EdgeKey& key, RowChange change,
                               UndoPosition death) {
  if (!neighbor_state_ || !neighbor_state_->repeats || !key.has_time()) return;
  if (change == RowChange::kOverwrite && death == kNever) return;
  const NodeKey neighbor = key.get_neighbor(list_key_.neighbor_label);
  const std::optional<std::int64_t> other_time = find_newest_time(tree, neighbor, key.id);
  if (!other_time) return neighbor_state_->repeats.reset();
  RepeatIndex& repeats = *neighbor_state_->repeats;
  const auto [older_time, newer_time] = std::minmax(key.time, *other_time);
  if (older_time != kNoTime) {
    if (change == RowChange::kInsert) repeats.get_times().add_value(older_time);
    if (change == RowChange::kRemoval) repeats.get_times().remove_value(older_time);
  }
  repeats.append_change({store_->log.advance_clock(), store_->epochs.back().timestamp, death,
                         neighbor, change == RowChange::kInsert ? *other_time : newer_time,
                         change == RowChange::kRemoval ? *other_time : newer_time});
}

}  // namespace epochgraph::graph_internal
