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

void EdgeBranch::add_to_totals(std::size_t index, std::span<const std::int64_t> addend) {
  if (addend.size() > total_count) {
    std::pmr::vector<std::int64_t> widened(children.size() * addend.size(), totals.get_allocator());
    for (std::size_t child = 0; child < children.size(); ++child) {
      std::ranges::copy(get_totals(child), widened.data() + child * addend.size());
    }
    totals = std::move(widened);
    total_count = static_cast<std::uint16_t>(addend.size());
  }
  add_totals(addend, std::span(totals).subspan(index * total_count));
}

void EdgeBranch::compute_totals(std::size_t index, const TotalsLayout& layout) {
  TotalWords words(layout.get_word_count());
  if (const EdgeTree tree = children[index].tree; tree.is_branch()) {
    for (std::size_t child = 0; child < tree.get_branch()->children.size(); ++child)
      add_totals(tree.get_branch()->get_totals(child), words);
  } else {
    layout.add_rows(*tree.get_block(), {0, tree.get_block()->get_row_count()}, 1, words);
  }
  std::fill_n(totals.data() + index * total_count, total_count, 0);
  add_to_totals(index, words);
}

}  // namespace epochgraph::graph_internal
