// Counts the distinct neighbors of some rows of one list.
#pragma once

#include <cstdint>
#include <vector>

#include "graph/adjacency/edge_block.h"

namespace epochgraph::graph_internal {

class NeighborCounter {
 public:
  void add_row(const EdgeKey& key);
  void add_rows(const EdgeBlock& block, const RowSelection& selection);
  std::size_t get_row_count() const { return lows_.size(); }
  // Requires fewer than 2^31 rows.
  std::uint64_t count_distinct(WorkBudget& budget) const;

 private:
  std::vector<std::uint64_t> lows_;
  std::vector<std::uint32_t> highs_;
};

}  // namespace epochgraph::graph_internal
