#include "graph/hubs/fragment_load.h"

#include <algorithm>

#include "graph/store.h"

namespace epochgraph::graph_internal {

std::vector<FragmentLoad> FragmentLoadSampler::take_loads(Store& store, std::size_t max_count) {
  const SplitNodeSet& nodes = store.catalog->split_nodes;
  const EpochState& horizon = store.epochs.front();
  std::vector<FragmentLoad> loads;
  for (std::size_t count = std::min(max_count, nodes.size()); count > 0; --count) {
    next_index_ %= nodes.size();
    const SplitNode& node = nodes[next_index_++];
    const std::optional<double> rate =
        store.hubs.take_update_rate(node.key, store.epochs.back().timestamp);
    if (!rate || node.cutover_epoch == Epoch() || node.cutover_epoch > horizon.epoch ||
        store.hubs.has_merge_since(node.key, horizon.end)) {
      continue;
    }
    FragmentLoad& load = loads.emplace_back(FragmentLoad{node.key, 0, *rate});
    const NodeRecord* record = store.find_live_node(
        store.is_owner(node.key) ? NodeRole::kOwned : NodeRole::kFragment, node.key);
    if (record == nullptr) continue;
    for (const AdjacencyList& list : record->get_lists()) load.degree += list.row_count;
  }
  return loads;
}

}  // namespace epochgraph::graph_internal
