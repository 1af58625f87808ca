// A copy of a KeyMultiset, its base, that changes independently and stores only the differences.
// All calls pass the same base.
#pragma once

#include "graph/distinct/key_multiset.h"

namespace epochgraph::graph_internal {

class KeyMultisetFork {
 public:
  // Of one update, which has up to three cache misses.
  static constexpr WorkBudget kUpdateCost = 3 * KeyMultiset::kUpdateCost;

  explicit KeyMultisetFork(const KeyMultiset& base) : distinct_count_(base.get_distinct_count()) {}

  std::size_t get_distinct_count() const { return distinct_count_; }
  // As KeyMultiset::change_counts. `difference` is 1 or -1.
  void change_counts(const KeyMultiset& base, std::span<const DistinctKey> keys,
                     std::int64_t difference);
  // Called with the arguments of each change_counts of the base. The fork keeps its counts.
  void record_base_change(std::span<const DistinctKey> keys, std::int64_t difference);
  std::size_t get_byte_count() const { return added_.get_byte_count() + removed_.get_byte_count(); }

 private:
  void change_difference(const DistinctKey& key, std::int64_t difference);

  // A key's count is that of the base, plus that of `added_`, minus that of `removed_`. No key is
  // in both.
  KeyMultiset added_;
  KeyMultiset removed_;
  std::size_t distinct_count_;
};

}  // namespace epochgraph::graph_internal
