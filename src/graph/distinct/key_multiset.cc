#include "graph/distinct/key_multiset.h"

#include <bit>

#include "base/hash.h"

namespace epochgraph::graph_internal {
namespace {

constexpr int kShardBits = 8;
constexpr std::size_t kPrefetchDistance = 16;
constexpr std::size_t kMaxPendingCount = 1 << 15;
constexpr WorkBudget kHashedKeysPerWorkUnit = 2;

std::uint64_t hash_key(const DistinctKey& key) {
  return mix_bits(key.low + key.high * kGoldenRatioBits);
}

std::size_t get_shard_index(const DistinctKey& key) { return hash_key(key) >> (64 - kShardBits); }

}  // namespace

std::int64_t KeyMultiset::get_count(const DistinctKey& key) const {
  if (shards_.empty()) return 0;
  const Shard& shard = shards_[get_shard_index(key)];
  const auto entry = shard.find(key);
  return entry != shard.end() ? entry->second : 0;
}

void KeyMultiset::change_count(const DistinctKey& key, std::int64_t difference) {
  if (shards_.empty()) shards_.resize(1 << kShardBits);
  Shard& shard = shards_[get_shard_index(key)];
  const auto [entry, is_new] = shard.try_emplace(key, 0);
  const std::int64_t count = entry->second + difference;
  GRAPH_CHECK(std::in_range<std::uint32_t>(count), "a distinct key has {} rows", count);
  entry->second = static_cast<std::uint32_t>(count);
  if (is_new) slot_count_ = std::max(slot_count_, std::bit_ceil(++distinct_count_ * 8 / 7));
  if (count > 0) return;
  shard.erase(entry);
  --distinct_count_;
}

void KeyMultiset::change_counts(std::span<const DistinctKey> keys, std::int64_t difference) {
  if (keys.empty()) return;
  shards_.resize(1 << kShardBits);
  for (std::size_t index = 0; index < keys.size() + kPrefetchDistance; ++index) {
    if (index < keys.size()) shards_[get_shard_index(keys[index])].prefetch(keys[index]);
    if (index >= kPrefetchDistance) change_count(keys[index - kPrefetchDistance], difference);
  }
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
  slots_.resize(std::bit_ceil(8 * pending_.size()));
  const std::size_t step_count =
      kHashedKeysPerWorkUnit * std::clamp<WorkBudget>(budget, 1, kMaxPendingCount);
  const std::size_t end = std::min(pending_.size(), hashed_count_ + step_count);
  charge_work(budget, 1 + static_cast<WorkBudget>(end - hashed_count_) / kHashedKeysPerWorkUnit);
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t index = std::exchange(hashed_count_, end); index < end; ++index) {
    std::size_t slot = hash_key(pending_[index]) & mask;
    for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
      if (pending_[slots_[slot] - 1] != pending_[index]) continue;
      ++repeat_count_;
      break;
    }
    slots_[slot] = static_cast<std::uint16_t>(index + 1);
  }
  return end == pending_.size() ? std::optional(end - repeat_count_) : std::nullopt;
}

}  // namespace epochgraph::graph_internal
