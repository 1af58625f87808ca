#include "graph/hubs/hub_table.h"

#include <algorithm>
#include <utility>

namespace epochgraph::graph_internal {

std::vector<NodeKey> HubTable::adopt_catalog(const Catalog* previous, const Catalog& next,
                                             PartitionId partition, UndoLog& log) {
  for (const SplitNode& node : next.split_nodes) {
    Hub& hub = hubs_[node.key];
    const bool needs_fragment = next.get_owner(node.key) != partition ||
                                node.cutover_epoch == Epoch() || next.merging_node == node.key;
    if (needs_fragment && !std::exchange(hub.has_fragment, true))
      unbuilt_fragments_[node.key] = node.prepare_epoch;
  }
  if (next.merging_node) merge_ends_[*next.merging_node] = kNever;
  if (previous == nullptr) return {};

  std::erase_if(merge_ends_, [&](const auto& entry) { return entry.second < log.get_start(); });
  std::erase_if(retired_fragments_,
                [&](const auto& entry) { return entry.second.retired_position < log.get_start(); });
  if (previous->merging_node && previous->merging_node != next.merging_node)
    merge_ends_[*previous->merging_node] = log.advance_clock();
  std::vector<NodeKey> removed_nodes;
  for (const SplitNode& node : previous->split_nodes) {
    if (next.find_split_node(node.key) != nullptr) continue;
    retired_fragments_.insert({node.key, {hubs_.at(node.key).built_position, log.advance_clock()}});
    hubs_.erase(node.key);
    unbuilt_fragments_.erase(node.key);
    removed_nodes.push_back(node.key);
  }
  return removed_nodes;
}

bool HubTable::is_fragment_built(const NodeKey& key, UndoPosition end) const {
  const auto hub = hubs_.find(key);
  if (hub != hubs_.end() && hub->second.built_position < end) return true;
  const auto [first, last] = retired_fragments_.equal_range(key);
  return std::any_of(first, last, [&](const auto& entry) {
    return entry.second.built_position < end && end <= entry.second.retired_position;
  });
}

void HubTable::mark_fragment_built(const NodeKey& key, UndoPosition position) {
  hubs_.at(key).built_position = position;
  unbuilt_fragments_.erase(key);
}

std::optional<double> HubTable::take_update_rate(const NodeKey& key, TimestampMs now) {
  Hub& hub = hubs_.at(key);
  if (hub.count_start_time == now) return std::nullopt;
  const auto update_count = static_cast<double>(std::exchange(hub.update_count, 0));
  const std::optional<TimestampMs> start_time = std::exchange(hub.count_start_time, now);
  if (!start_time) return std::nullopt;
  return 1000 * update_count / static_cast<double>(now - *start_time);
}

}  // namespace epochgraph::graph_internal
