#include "graph/adjacency/neighbor_counter.h"

#include <bit>
#include <numeric>

#include "base/hash.h"

namespace epochgraph::graph_internal {

void NeighborCounter::add_row(const EdgeKey& key) {
  lows_.push_back(static_cast<std::uint64_t>(key.neighbor_low));
  highs_.push_back(static_cast<std::uint32_t>(key.neighbor_high));
}

void NeighborCounter::add_rows(const EdgeBlock& block, const RowSelection& selection) {
  std::array<std::int64_t, kMaxBlockRowCount> values;
  lows_.insert(lows_.end(), values.begin(),
               values.begin() + block.read_values(kNeighborLowColumn, selection, values));
  highs_.insert(highs_.end(), values.begin(),
                values.begin() + block.read_values(kNeighborHighColumn, selection, values));
}

// In each round all rows write their index to the slot of their neighbor's hash. The last writer
// counts for its neighbor, and the rows of other neighbors in that slot go to the next round.
// Unlike probing, this has no unpredictable branch, so the cache misses overlap.
std::uint64_t NeighborCounter::count_distinct(WorkBudget& budget) const {
  charge_work(budget, std::ssize(lows_) / 2);
  std::vector<std::uint32_t> rows(lows_.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::vector<std::uint32_t> slots(std::size_t{1} << std::bit_width(rows.size()));
  std::uint64_t distinct_count = 0;
  for (std::uint64_t seed = kGoldenRatioBits; !rows.empty(); seed = mix_bits(seed) | 1) {
    const int shift = 64 - static_cast<int>(std::bit_width(rows.size()));
    const auto get_slot = [&](std::uint32_t row) {
      return (lows_[row] + highs_[row]) * seed >> shift;
    };
    for (const std::uint32_t row : rows) slots[get_slot(row)] = row;
    std::size_t remaining_count = 0;
    for (const std::uint32_t row : rows) {
      const std::uint32_t last = slots[get_slot(row)];
      distinct_count += last == row ? 1 : 0;
      rows[remaining_count] = row;
      remaining_count += ((lows_[last] ^ lows_[row]) | (highs_[last] ^ highs_[row])) != 0 ? 1 : 0;
    }
    rows.resize(remaining_count);
  }
  return distinct_count;
}

}  // namespace epochgraph::graph_internal
