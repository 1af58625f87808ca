// A binary search for short arrays, whose comparisons no branch predictor can learn.
#pragma once

#include <cstddef>

namespace epochgraph::graph_internal {

// The number of the indexes below `count` for which `is_match` is true. They precede the others.
template <typename Predicate>
[[gnu::always_inline]] inline std::size_t count_leading_matches(std::size_t count,
                                                                Predicate is_match) {
  if (count == 0) return 0;
  std::size_t begin = 0;
  for (; count > 1; count -= count / 2)
    begin += count / 2 & -static_cast<std::size_t>(is_match(begin + count / 2));
  return begin + static_cast<std::size_t>(is_match(begin));
}

}  // namespace epochgraph::graph_internal
