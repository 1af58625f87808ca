// Merges the parts of one list, which were encoded separately and have no key in common.
// Ownership: it frees each block after its last row. The rows keep their text cells.
#pragma once

#include <deque>
#include <vector>

#include "graph/adjacency/edge_block.h"

namespace epochgraph::graph_internal {

class ListPartMerger {
 public:
  explicit ListPartMerger(Arena& arena) : arena_(arena) {}

  // `blocks` are in key order.
  void add_part(std::deque<EdgeBlock*> blocks);
  std::size_t get_row_count() const { return row_count_; }
  // Removes the row with the least key. `row` has a cell for each column.
  void take_row(std::span<Cell> row);

 private:
  struct Cursor {
    bool operator>(const Cursor& other) const { return key > other.key; }

    EdgeKey key;
    std::size_t part_index = 0;
    std::size_t row_index = 0;  // In the part's first block.
  };

  void push_cursor(std::size_t part_index, std::size_t row_index);

  Arena& arena_;
  std::vector<std::deque<EdgeBlock*>> parts_;
  std::vector<Cursor> heap_;
  std::size_t row_count_ = 0;
};

}  // namespace epochgraph::graph_internal
