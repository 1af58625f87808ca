#include "sequencer/hubs/merge_selector.h"

#include <limits>
#include <numeric>

namespace epochgraph {
namespace {

// Well below 1, so that a node near a split threshold does not alternate.
constexpr float kMaxThresholdRatio = 0.5;

}  // namespace

void MergeSelector::record_load(const SplitNodeLoad& load, const Catalog& catalog,
                                MonotonicTime now) {
  if (!catalog.is_split(load.key) || load.partition.value >= catalog.get_partition_count()) return;
  auto& [ratios, start_time] = nodes_[load.key];
  ratios.resize(catalog.get_partition_count(), std::numeric_limits<float>::infinity());
  ratios[load.partition.value] = static_cast<float>(load.threshold_ratio);
  if (std::reduce(ratios.begin(), ratios.end()) >= kMaxThresholdRatio) {
    start_time.reset();
  } else if (!start_time) {
    start_time = now;
  }
}

std::optional<NodeKey> MergeSelector::take_candidate(const Catalog& catalog, Duration min_duration,
                                                     MonotonicTime now) {
  std::erase_if(nodes_, [&](const auto& entry) { return !catalog.is_split(entry.first); });
  std::optional<NodeKey> candidate;
  MonotonicTime max_start_time = now - min_duration;
  for (const auto& [key, loads] : nodes_) {
    if (!loads.low_load_start_time || *loads.low_load_start_time > max_start_time) continue;
    candidate = key;
    max_start_time = *loads.low_load_start_time;
  }
  if (candidate) nodes_.erase(*candidate);
  return candidate;
}

}  // namespace epochgraph
