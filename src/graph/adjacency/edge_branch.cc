#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {

void EdgeBranch::resize_ranges(std::size_t count) {
  std::pmr::vector<CellRange> resized(children.size() * count, ranges.get_allocator());
  for (std::size_t index = 0; index < children.size(); ++index) {
    for (std::size_t offset = 0; offset < count; ++offset)
      resized[index * count + offset] = get_range_at(index, offset);
  }
  ranges = std::move(resized);
  omits_ranges |= count < range_count;
  range_count = static_cast<std::uint16_t>(count);
}

void EdgeBranch::include_ranges(std::size_t index, const EdgeBranch& other,
                                std::size_t other_index) {
  reserve_ranges(other.range_count);
  omits_ranges |= other.omits_ranges;
  for (std::size_t offset = 0; offset < range_count; ++offset)
    get_ranges(index)[offset].include_range(other.get_range_at(other_index, offset));
}

void EdgeBranch::compute_row_count(std::size_t index) {
  Child& child = children[index];
  if (!child.tree.is_branch()) {
    child.row_count = child.tree.get_unverified_block()->get_row_count();
    return;
  }
  child.row_count = 0;
  for (const Child& grandchild : child.tree.get_branch()->children)
    child.row_count += grandchild.row_count;
}

}  // namespace epochgraph::graph_internal
