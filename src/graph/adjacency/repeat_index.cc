#include "graph/adjacency/repeat_index.h"

#include <absl/container/flat_hash_set.h>

#include "graph/adjacency/list_index.h"

namespace epochgraph::graph_internal {
namespace {

constexpr TimestampMs kChangeRetentionMs = 5000;
// Bounds the cost of a read, which cannot be suspended.
constexpr std::size_t kMaxChangeCount = 1 << 17;

}  // namespace

RepeatIndex::RepeatIndex(EdgeTree tree, UndoPosition start) : start_(start) {
  absl::flat_hash_set<std::pair<std::int64_t, std::int64_t>> neighbors;
  neighbors.reserve(ListIndex::find_index(tree)->get_row_count() / 2);
  for (EdgeKey end = kMaxEdgeKey; end.has_time();) {
    const BlockSearchResult found = find_last_block(tree, kMinEdgeKey, end, {});
    prefetch_bytes(found.block, found.block->get_size());
    for (std::size_t index = found.block->get_row_count(); index-- > 0;) {
      const EdgeKey key = found.block->get_key(index);
      neighbors.prefetch({key.neighbor_low, key.neighbor_high});
    }
    for (std::size_t index = found.block->get_row_count(); index-- > 0;) {
      const EdgeKey key = found.block->get_key(index);
      if (key.has_time() && !neighbors.emplace(key.neighbor_low, key.neighbor_high).second)
        times_.add_value(key.time);
    }
    record_work(5 * static_cast<WorkBudget>(found.block->get_row_count()));
    end = *found.begin_key;
  }
}

void RepeatIndex::append_change(const Change& change) {
  if (change.old_time == change.new_time && change.death == kNever) return;
  changes_.push_back(change);
  trim_changes(change.timestamp);
}

void RepeatIndex::trim_changes(TimestampMs timestamp) {
  while (!changes_.empty() && (changes_.size() > kMaxChangeCount ||
                               changes_.front().timestamp < timestamp - kChangeRetentionMs)) {
    start_ = changes_.front().position;
    changes_.pop_front();
  }
}

}  // namespace epochgraph::graph_internal
