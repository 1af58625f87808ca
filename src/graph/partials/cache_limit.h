// The size to which the memory budget lets one cache of a partition grow. Long lists have a limit
// of their own, because their queries time out without the cache. Threads: any.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "graph/partials/long_lists.h"

namespace epochgraph::graph_internal {

class CacheLimit {
 public:
  void limit_growth(std::uint64_t used_bytes, std::uint64_t growth_bytes,
                    std::uint64_t long_list_growth_bytes) {
    const auto add_growth = [&](std::uint64_t byte_count) {
      return byte_count == 0 ? 0 : used_bytes + std::min<std::uint64_t>(byte_count, INT64_MAX);
    };
    max_bytes_.store(add_growth(growth_bytes), std::memory_order_relaxed);
    max_long_list_bytes_.store(add_growth(std::max(growth_bytes, long_list_growth_bytes)),
                               std::memory_order_relaxed);
  }
  std::uint64_t get_max_bytes(const Store& store, const AdjacencyList& list) const {
    return (is_long_list(store, list) ? max_long_list_bytes_ : max_bytes_)
        .load(std::memory_order_relaxed);
  }

 private:
  std::atomic<std::uint64_t> max_bytes_ = UINT64_MAX;
  std::atomic<std::uint64_t> max_long_list_bytes_ = UINT64_MAX;
};

}  // namespace epochgraph::graph_internal
