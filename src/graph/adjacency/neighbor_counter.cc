#include "graph/adjacency/neighbor_counter.h"

#include <bit>

#include "base/hash.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxPendingCount = 4096;
constexpr int kBucketBits = 6;

}  // namespace

void NeighborCounter::add_row(const EdgeKey& key) {
  pending_.push_back({static_cast<std::uint64_t>(key.neighbor_low),
                      static_cast<std::uint32_t>(key.neighbor_high)});
  if (pending_.size() >= kMaxPendingCount) distribute_pending();
}

void NeighborCounter::add_rows(const EdgeBlock& block, const RowSelection& selection) {
  pending_.resize(pending_.size() + selection.count);
  Neighbor* neighbor = pending_.data() + pending_.size() - selection.count;
  for (const std::uint8_t index : selection.get_indexes())
    *neighbor++ = {block.get_neighbor_low(index), block.get_neighbor_high(index)};
  if (pending_.size() >= kMaxPendingCount) distribute_pending();
}

void NeighborCounter::distribute_pending() {
  buckets_.resize(1 << kBucketBits);
  for (const Neighbor& neighbor : pending_)
    buckets_[mix_bits(neighbor.low) >> (64 - kBucketBits)].push_back(neighbor);
  bucketed_count_ += pending_.size();
  pending_.clear();
}

std::uint64_t NeighborCounter::count_bucket(const Neighbors& neighbors,
                                            std::vector<std::uint32_t>& slots) {
  // A slot holds 0, or one more than an index into `neighbors`.
  slots.assign(std::bit_ceil(4 * neighbors.size()), 0);
  const std::size_t mask = slots.size() - 1;
  std::uint64_t count = 0;
  std::uint32_t number = 0;
  for (const Neighbor& neighbor : neighbors) {
    std::size_t slot = mix_bits(neighbor.low) & mask;
    while (slots[slot] != 0 && neighbors[slots[slot] - 1] != neighbor) slot = (slot + 1) & mask;
    count += std::exchange(slots[slot], ++number) == 0 ? 1 : 0;
  }
  return count;
}

std::optional<std::uint64_t> NeighborCounter::count_distinct(WorkBudget& budget) {
  std::vector<std::uint32_t> slots;
  if (buckets_.empty()) {
    charge_work(budget, std::ssize(pending_));
    return count_bucket(pending_, slots);
  }
  if (!pending_.empty()) distribute_pending();
  do {
    charge_work(budget, std::ssize(buckets_.back()));
    distinct_count_ += count_bucket(buckets_.back(), slots);
    buckets_.pop_back();
  } while (!buckets_.empty() && budget > 0);
  return buckets_.empty() ? std::optional(distinct_count_) : std::nullopt;
}

}  // namespace epochgraph::graph_internal
