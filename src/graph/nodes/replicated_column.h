// The values of one node property for the nodes of all partitions, at all retained epochs. A hash
// table in kShardCount shards holds the newest version of each node. A shard is rebuilt by itself,
// together with its part of the Bloom filter.
// Threads: one writes. Others read earlier epochs at the same time, under the shared latch. The
// writer takes that latch only to replace memory: a shard, or a chunk of the old versions.
// Ownership: a returned string stays valid until the horizon passes the epoch of the read.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/shared_latch.h"
#include "base/work_budget.h"
#include "graph/nodes/version_log.h"
#include "model/catalog.h"

namespace epochgraph::graph_internal {

class ReplicatedColumn {
 public:
  static constexpr int kShardBits = 9;
  static constexpr std::size_t kShardCount = 1 << kShardBits;

  struct Entry {
    NodeKey key;
    Scalar value;
  };

  // Ownership: `latch` outlives the column.
  ReplicatedColumn(const Catalog& catalog, const ReplicatedProperty& property, SharedLatch& latch);
  ~ReplicatedColumn();
  ReplicatedColumn(const ReplicatedColumn&) = delete;
  ReplicatedColumn& operator=(const ReplicatedColumn&) = delete;

  // The average memory of one node's `value`, if the node's id has `id_type`.
  static std::uint64_t estimate_value_bytes(ScalarType id_type, const Scalar& value);

  ScalarType get_type() const { return type_; }
  // True until the first value.
  bool is_unused() const { return shards_.empty(); }
  Scalar get_value(const NodeKey& key, Epoch epoch) const;
  // See Snapshot::read_replicated_property.
  void read_values(std::span<const NodeKey> keys, Epoch epoch,
                   absl::FunctionRef<void(std::size_t, const Scalar&)> visitor) const;
  // Prefetches what get_value reads for the keys with these NodeKey::low.
  void prefetch_values(std::span<const std::uint64_t> key_lows) const;
  // Appends the non-null values of one shard, in no specified order. With `verifies_lookups`, it
  // omits those that a damaged Bloom filter or probe sequence hides from get_value.
  void read_shard(std::size_t shard_index, Epoch epoch, bool verifies_lookups,
                  std::vector<Entry>& entries) const;
  // `epoch` is at least that of all earlier calls.
  void set_value(const NodeKey& key, const Scalar& value, Epoch epoch, WorkBudget& budget);

  bool has_expired_version(Epoch horizon) const {
    const VersionLog::Entry* oldest = old_versions_.find_first_entry();
    return oldest != nullptr && oldest->epoch <= horizon;
  }
  // Requires has_expired_version.
  void free_oldest_version(WorkBudget& budget);

  // Includes old versions.
  std::uint64_t get_memory_bytes() const;
  // An upper estimate of the values' size in a checkpoint.
  std::uint64_t estimate_checkpoint_bytes() const;

 private:
  using Word = std::atomic<std::uint64_t>;
  struct Slot;
  // `words` has `capacity` slots with linear probing.
  struct Shard {
    std::unique_ptr<Word[]> words;
    std::uint32_t capacity = 0;
    std::uint32_t used_count = 0;
    std::uint32_t expired_count = 0;
  };

  std::uint64_t compute_hash(std::uint64_t key_low) const { return mix_bits(key_low ^ seed_); }
  bool passes_filter(std::uint64_t hash) const;
  Slot get_slot(const Shard& shard, std::size_t index) const;
  NodeKey get_key(const Slot& slot) const;
  // The slot of `key`, or the empty slot that ends its probe sequence. Requires a capacity.
  Slot find_slot(const Shard& shard, const NodeKey& key, std::uint64_t hash) const;
  // `key` is not in `shard`, which has room for it.
  Slot insert_slot(Shard& shard, const NodeKey& key, std::uint64_t hash);
  // Drops the expired slots, and leaves room for a quarter more slots.
  void rebuild_shard(Shard& shard, WorkBudget& budget);
  // Doubles or halves the filter if `total_capacity_` requires that.
  void resize_filter();
  void update_log_chunks();
  // `slot` is null at all retained epochs, and has no old version.
  void expire_slot(Shard& shard, const Slot& slot, WorkBudget& budget);
  Version find_version(const Slot& slot, Epoch epoch) const;
  // Returns Version::bits, for which it copies a string.
  std::int64_t store_value(const Scalar& value);
  void free_version(const Version& version);
  Scalar decode_version(const Version& version) const;

  SharedLatch& latch_;
  const LabelId label_;
  const ScalarType id_type_;
  const ScalarType type_;
  const std::uint64_t seed_;
  std::vector<Shard> shards_;  // Empty until the first value.
  // One allocation, so that the lookup of an absent key reads a single word.
  std::vector<Word> filter_ = std::vector<Word>(1);
  std::size_t total_capacity_ = 0;
  VersionLog old_versions_;
  std::uint64_t allocated_bytes_ = 0;  // Of shards and strings.
  std::uint64_t key_count_ = 0;        // Slots that are neither empty nor expired.
  std::uint64_t text_bytes_ = 0;       // Of the strings of all versions.
  std::uint64_t max_text_bytes_ = 0;   // Of the longest string so far.
};

}  // namespace epochgraph::graph_internal
