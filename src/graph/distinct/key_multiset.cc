#include "graph/distinct/key_multiset.h"

#include <bit>

#include "base/hash.h"

namespace epochgraph::graph_internal {
namespace {

constexpr int kShardBits = 8;
constexpr std::size_t kMaxUnshardedKeyCount = 20'000;
constexpr std::size_t kPrefetchDistance = 16;
constexpr std::size_t kMaxPendingCount = 1 << 15;
constexpr WorkBudget kHashedKeysPerWorkUnit = 2;

std::uint64_t hash_key(const DistinctKey& key) {
  return mix_bits(key.low + key.high * kGoldenRatioBits);
}

// Left by the thread's last DistinctCounter. New ones would be copied as they grow, and fault in
// their pages.
thread_local DistinctKeys spare_keys;
thread_local std::vector<std::uint16_t> spare_slots;

}  // namespace

inline std::size_t KeyMultiset::Shard::find_slot(const DistinctKey& key, std::uint64_t hash) const {
  const std::size_t mask = slots.size() - 1;
  std::size_t index = hash & mask;
  while (slots[index].count != 0 && slots[index].key != key) index = (index + 1) & mask;
  return index;
}

// Moves later keys of the same run back, so that deletes leave no markers.
void KeyMultiset::Shard::free_slot(std::size_t index) {
  const std::size_t mask = slots.size() - 1;
  for (std::size_t next = (index + 1) & mask; slots[next].count != 0; next = (next + 1) & mask) {
    if (((next - hash_key(slots[next].key)) & mask) < ((next - index) & mask)) continue;
    slots[index] = slots[next];
    index = next;
  }
  slots[index].count = 0;
  --key_count;
}

void KeyMultiset::Shard::double_slots() {
  for (const Slot& slot : std::exchange(slots, std::vector<Slot>(2 * slots.size()))) {
    if (slot.count != 0) slots[find_slot(slot.key, hash_key(slot.key))] = slot;
  }
}

inline std::size_t KeyMultiset::get_shard_index(std::uint64_t hash) const {
  return shards_.size() == 1 ? 0 : hash >> (64 - kShardBits);
}

void KeyMultiset::ensure_shards(std::size_t key_count) {
  const bool is_large = distinct_count_ + key_count > kMaxUnshardedKeyCount;
  if (shards_.size() > (is_large ? 1 : 0)) return;
  const std::vector<Shard> old_shards =
      std::exchange(shards_, std::vector<Shard>(is_large ? 1 << kShardBits : 1));
  slot_count_ = shards_.size() * shards_[0].slots.size();
  distinct_count_ = 0;
  for (const Shard& shard : old_shards) {
    for (const Slot& slot : shard.slots) change_count(slot.key, slot.count);
  }
}

std::int64_t KeyMultiset::get_count(const DistinctKey& key) const {
  if (shards_.empty()) return 0;
  const std::uint64_t hash = hash_key(key);
  const Shard& shard = shards_[get_shard_index(hash)];
  return shard.slots[shard.find_slot(key, hash)].count;
}

void KeyMultiset::change_count(const DistinctKey& key, std::int64_t difference) {
  if (difference == 0) return;
  if (shards_.size() <= 1) ensure_shards(0);
  const std::uint64_t hash = hash_key(key);
  Shard& shard = shards_[get_shard_index(hash)];
  const std::size_t index = shard.find_slot(key, hash);
  const std::int64_t count = shard.slots[index].count + difference;
  GRAPH_CHECK(std::in_range<std::uint32_t>(count), "a distinct key has {} rows", count);
  shard.slots[index] = {key, static_cast<std::uint32_t>(count)};
  if (count == 0) {
    shard.free_slot(index);
    --distinct_count_;
  } else if (count == difference) {
    ++distinct_count_;
    if (4 * ++shard.key_count <= 3 * shard.slots.size()) return;
    slot_count_ += shard.slots.size();
    shard.double_slots();
  }
}

void KeyMultiset::change_counts(std::span<const DistinctKey> keys, std::int64_t difference) {
  if (keys.empty()) return;
  ensure_shards(difference > 0 ? keys.size() : 0);
  for (std::size_t index = 0; index < keys.size() + kPrefetchDistance; ++index) {
    if (index < keys.size()) {
      const std::uint64_t hash = hash_key(keys[index]);
      const std::vector<Slot>& slots = shards_[get_shard_index(hash)].slots;
      prefetch_bytes(&slots[hash & (slots.size() - 1)], 1);
      prefetch_bytes(&slots[(hash + 3) & (slots.size() - 1)], 1);
    }
    if (index >= kPrefetchDistance) change_count(keys[index - kPrefetchDistance], difference);
  }
}

DistinctCounter::DistinctCounter()
    : pending_(std::move(spare_keys)), slots_(std::move(spare_slots)) {
  pending_.clear();
  slots_.clear();
}

DistinctCounter::~DistinctCounter() {
  if (pending_.capacity() > spare_keys.capacity()) spare_keys = std::move(pending_);
  if (slots_.capacity() > spare_slots.capacity()) spare_slots = std::move(slots_);
}

void DistinctCounter::commit_keys(WorkBudget& budget) {
  if (multiset_.get_distinct_count() == 0 && pending_.size() <= kMaxPendingCount) return;
  charge_work(budget, KeyMultiset::kUpdateCost * std::ssize(pending_));
  multiset_.change_counts(pending_, 1);
  pending_.clear();
}

void DistinctCounter::remove_key(const DistinctKey& key) {
  const auto found = std::ranges::find(pending_, key);
  if (found == pending_.end()) return multiset_.change_count(key, -1);
  *found = pending_.back();
  pending_.pop_back();
}

std::optional<std::uint64_t> DistinctCounter::count_distinct(WorkBudget& budget) {
  if (pending_.empty()) return multiset_.get_distinct_count();
  // A low load makes the probe's branch predictable.
  slots_.resize(std::bit_ceil(6 * pending_.size()));
  const std::size_t step_count =
      kHashedKeysPerWorkUnit * std::clamp<WorkBudget>(budget, 1, kMaxPendingCount);
  const std::size_t end = std::min(pending_.size(), hashed_count_ + step_count);
  charge_work(budget, 1 + static_cast<WorkBudget>(end - hashed_count_) / kHashedKeysPerWorkUnit);
  const std::size_t mask = slots_.size() - 1;
  const DistinctKey* const keys = pending_.data();
  std::uint16_t* const slots = slots_.data();
  for (std::size_t index = std::exchange(hashed_count_, end); index < end; ++index) {
    std::size_t slot = hash_key(keys[index]) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (keys[slots[slot] - 1] != keys[index]) continue;
      ++repeat_count_;
      break;
    }
    slots[slot] = static_cast<std::uint16_t>(index + 1);
  }
  return end == pending_.size() ? std::optional(end - repeat_count_) : std::nullopt;
}

}  // namespace epochgraph::graph_internal
