#include "graph/bulk/list_part_merger.h"

#include <algorithm>
#include <functional>

#include "base/check.h"

namespace epochgraph::graph_internal {

void ListPartMerger::add_part(std::deque<EdgeBlock*> blocks) {
  for (const EdgeBlock* block : blocks) row_count_ += block->get_row_count();
  parts_.push_back(std::move(blocks));
  push_cursor(parts_.size() - 1, 0);
}

void ListPartMerger::push_cursor(std::size_t part_index, std::size_t row_index) {
  const std::deque<EdgeBlock*>& blocks = parts_[part_index];
  if (blocks.empty()) return;
  heap_.push_back({blocks.front()->get_key(row_index), part_index, row_index});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

void ListPartMerger::take_row(std::span<Cell> row) {
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  auto [key, part_index, row_index] = heap_.back();
  heap_.pop_back();
  GRAPH_CHECK(heap_.empty() || heap_.front().key > key, "two parts have the edge {}", key.id);
  std::deque<EdgeBlock*>& blocks = parts_[part_index];
  blocks.front()->decode_row(row_index, row);
  if (++row_index == blocks.front()->get_row_count()) {
    EdgeBlock::free_block(blocks.front(), arena_);
    blocks.pop_front();
    row_index = 0;
  }
  push_cursor(part_index, row_index);
  if (--row_count_ == 0) parts_.clear();
}

}  // namespace epochgraph::graph_internal
