#include "graph/adjacency/repeat_index.h"

#include <absl/container/flat_hash_set.h>

#include "graph/adjacency/index_passes.h"
#include "graph/adjacency/list_index.h"

namespace epochgraph::graph_internal {
namespace {

constexpr TimestampMs kChangeRetentionMs = 5000;
// Bounds the cost of a read, which cannot be suspended.
constexpr std::size_t kMaxChangeCount = 1 << 17;

}  // namespace

RepeatIndex::RepeatIndex(EdgeTree tree, UndoPosition start) : start_(start) {
  const std::size_t pass_count = count_index_passes(ListIndex::find_index(tree)->get_row_count());
  for (std::size_t pass = 0; pass < pass_count; ++pass) add_repeats(tree, pass, pass_count);
}

void RepeatIndex::add_repeats(EdgeTree tree, std::size_t pass, std::size_t pass_count) {
  const auto is_in_pass = [&](const EdgeKey& key) {
    return (mix_bits(static_cast<std::uint64_t>(key.neighbor_low)) & (pass_count - 1)) == pass;
  };
  absl::flat_hash_set<std::pair<std::int64_t, std::int64_t>> neighbors;
  const std::uint64_t row_count = ListIndex::find_index(tree)->get_row_count();
  // A set that grows holds both of its tables.
  neighbors.reserve(pass_count == 1 ? row_count / 2 : row_count / pass_count);
  for (EdgeKey end = kMaxEdgeKey; end.has_time();) {
    const BlockSearchResult found = find_last_block(tree, kMinEdgeKey, end, {});
    prefetch_bytes(found.block, found.block->get_size());
    for (std::size_t index = found.block->get_row_count(); index-- > 0;) {
      const EdgeKey key = found.block->get_key(index);
      if (is_in_pass(key)) neighbors.prefetch({key.neighbor_low, key.neighbor_high});
    }
    for (std::size_t index = found.block->get_row_count(); index-- > 0;) {
      const EdgeKey key = found.block->get_key(index);
      if (key.has_time() && is_in_pass(key) &&
          !neighbors.emplace(key.neighbor_low, key.neighbor_high).second)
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
