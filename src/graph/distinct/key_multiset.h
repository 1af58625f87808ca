// The number of rows of each DistinctKey. A large one has many hash tables, so that no rehash
// takes long.
#pragma once

#include <span>
#include <vector>

#include "graph/distinct/key_collector.h"

namespace epochgraph::graph_internal {

class KeyMultiset {
 public:
  // Of one update of a multiset that does not fit in the cache.
  static constexpr WorkBudget kUpdateCost = 3;
  // Just after a table has doubled.
  static constexpr std::size_t kMaxBytesPerKey = 43;

  std::size_t get_distinct_count() const { return distinct_count_; }
  std::int64_t get_count(const DistinctKey& key) const;
  // No count may become negative.
  void change_count(const DistinctKey& key, std::int64_t difference);
  // As change_count for each of `keys`, with overlapping cache misses.
  void change_counts(std::span<const DistinctKey> keys, std::int64_t difference);
  std::size_t get_byte_count() const { return slot_count_ * sizeof(Slot); }

 private:
  struct Slot {
    DistinctKey key;
    std::uint32_t count;  // 0 if the slot is free.
  };
  // Linear probing needs one cache line per update, whose address the hash alone determines.
  struct Shard {
    // The index of the slot with `key`, or of the free one for it.
    std::size_t find_slot(const DistinctKey& key, std::uint64_t hash) const;
    void free_slot(std::size_t index);
    void double_slots();

    std::vector<Slot> slots = std::vector<Slot>(4);
    std::size_t key_count = 0;
  };

  std::size_t get_shard_index(std::uint64_t hash) const;
  // Creates or divides the only shard, if it is unfit for `key_count` further keys.
  void ensure_shards(std::size_t key_count);

  std::vector<Shard> shards_;  // None before the first update, and one while the keys are few.
  std::size_t distinct_count_ = 0;
  std::size_t slot_count_ = 0;
};

// Counts the distinct keys of one scan. Few keys stay in an array, which is faster than a
// KeyMultiset.
class DistinctCounter {
 public:
  DistinctCounter();
  DistinctCounter(DistinctCounter&&) = default;
  DistinctCounter& operator=(DistinctCounter&&) = default;
  ~DistinctCounter();

  // The caller appends keys, and then calls commit_keys.
  DistinctKeys& get_pending_keys() { return pending_; }
  void commit_keys(WorkBudget& budget);
  // Requires that `key` was added, and that count_distinct has not been called.
  void remove_key(const DistinctKey& key);
  std::size_t get_stored_count() const { return pending_.size() + multiset_.get_distinct_count(); }
  bool is_large() const { return multiset_.get_distinct_count() > 0; }
  // Nullopt if `budget` runs out; a later call continues.
  std::optional<std::uint64_t> count_distinct(WorkBudget& budget);

 private:
  DistinctKeys pending_;  // Empty after commit_keys, unless `multiset_` is.
  KeyMultiset multiset_;
  // A hash table of the first `hashed_count_` pending keys. A slot is 0, or 1 + an index.
  std::vector<std::uint16_t> slots_;
  std::size_t hashed_count_ = 0;
  std::size_t repeat_count_ = 0;
};

}  // namespace epochgraph::graph_internal
