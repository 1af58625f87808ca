// One partition's share of a split node.
#pragma once

#include <cstdint>
#include <vector>

#include "model/node_key.h"

namespace epochgraph {

struct FragmentLoad {
  NodeKey key;
  std::uint64_t degree = 0;  // Includes rows that await their purge.
  double updates_per_second = 0;
};

namespace graph_internal {

struct Store;

// Measures the split nodes in rotation, so that a call's cost does not grow with their number.
class FragmentLoadSampler {
 public:
  // Visits the next `max_count` split nodes. It omits those whose stale rows cannot be purged yet.
  std::vector<FragmentLoad> take_loads(Store& store, std::size_t max_count);

 private:
  std::size_t next_index_ = 0;
};

}  // namespace graph_internal
}  // namespace epochgraph
