// Counts the distinct neighbors of some rows of one list.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "graph/adjacency/edge_block.h"

namespace epochgraph::graph_internal {

class NeighborCounter {
 public:
  void add_row(const EdgeKey& key);
  void add_rows(const EdgeBlock& block, const RowSelection& selection);
  std::size_t get_row_count() const { return bucketed_count_ + pending_.size(); }
  // Requires fewer than 2^32 rows. Nullopt if `budget` runs out; a later call continues.
  std::optional<std::uint64_t> count_distinct(WorkBudget& budget);

 private:
  struct [[gnu::packed]] Neighbor {
    std::uint64_t low;
    std::uint32_t high;
    bool operator==(const Neighbor&) const = default;
  };
  using Neighbors = std::vector<Neighbor>;

  static std::uint64_t count_bucket(const Neighbors& neighbors, std::vector<std::uint32_t>& slots);
  void distribute_pending();

  Neighbors pending_;
  // Many neighbors are divided by their hash, so that the hash table of each part fits in the
  // cache.
  std::vector<Neighbors> buckets_;
  std::size_t bucketed_count_ = 0;
  std::uint64_t distinct_count_ = 0;  // Of the buckets that count_distinct has removed.
};

}  // namespace epochgraph::graph_internal
