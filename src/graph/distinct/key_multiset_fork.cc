#include "graph/distinct/key_multiset_fork.h"

namespace epochgraph::graph_internal {

void KeyMultisetFork::change_counts(const KeyMultiset& base, std::span<const DistinctKey> keys,
                                    std::int64_t difference) {
  for (const DistinctKey& key : keys) {
    const std::int64_t count =
        base.get_count(key) + added_.get_count(key) - removed_.get_count(key);
    GRAPH_CHECK(count + difference >= 0, "a distinct key has {} rows", count + difference);
    if (count == 0) ++distinct_count_;
    if (count + difference == 0) --distinct_count_;
    change_difference(key, difference);
  }
}

void KeyMultisetFork::record_base_change(std::span<const DistinctKey> keys,
                                         std::int64_t difference) {
  for (const DistinctKey& key : keys) change_difference(key, -difference);
}

void KeyMultisetFork::change_difference(const DistinctKey& key, std::int64_t difference) {
  GRAPH_CHECK(difference == 1 || difference == -1, "difference {} is not 1 or -1", difference);
  KeyMultiset& opposite = difference > 0 ? removed_ : added_;
  if (opposite.get_count(key) > 0) return opposite.change_count(key, -1);
  (difference > 0 ? added_ : removed_).change_count(key, 1);
}

}  // namespace epochgraph::graph_internal
