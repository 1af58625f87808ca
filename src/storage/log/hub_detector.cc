#include "storage/log/hub_detector.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

constexpr std::size_t kMaxHubCount = 1024;
// A short burst must not cause a split. At n times the threshold, 1/n of this time suffices.
constexpr double kMinBusySeconds = 0.5;
// Of its partition's updates.
constexpr double kMinUpdateShare = 1.0 / 6;
// A merge must copy edges much faster than they change.
constexpr double kMergeRateWeight = 4;

}  // namespace

std::vector<NodeKey> HubDetector::select_hubs(std::span<const HubCandidate> candidates,
                                              Duration elapsed_time) {
  const auto min_rate = static_cast<double>(settings_.hub_split_updates_per_second);
  const double min_update_count = min_rate * std::chrono::duration<double>(elapsed_time).count();
  std::map<NodeKey, double> previous_counts = std::exchange(update_counts_, {});
  std::vector<HubCandidate> hubs;
  for (const HubCandidate& candidate : candidates) {
    // Growth counts toward hub_split_degree instead, since its rate during an import means nothing.
    const double update_count =
        static_cast<double>(candidate.update_count) - static_cast<double>(candidate.degree_growth);
    bool is_hub = std::cmp_greater_equal(candidate.degree, settings_.hub_split_degree);
    if (update_count >= min_update_count && candidate.update_share >= kMinUpdateShare) {
      update_counts_[candidate.key] = previous_counts[candidate.key] + update_count;
      is_hub = is_hub || update_counts_[candidate.key] >= min_rate * kMinBusySeconds;
    }
    if (is_hub) hubs.push_back(candidate);
  }
  std::ranges::sort(hubs, [](const HubCandidate& left, const HubCandidate& right) {
    return std::tie(right.update_count, left.key) < std::tie(left.update_count, right.key);
  });
  hubs.resize(std::min(hubs.size(), kMaxHubCount));
  std::vector<NodeKey> keys;
  for (const HubCandidate& hub : hubs) keys.push_back(hub.key);
  return keys;
}

double HubDetector::compute_threshold_ratio(const FragmentLoad& load) const {
  return static_cast<double>(load.degree) / static_cast<double>(settings_.hub_split_degree) +
         kMergeRateWeight * load.updates_per_second /
             static_cast<double>(settings_.hub_split_updates_per_second);
}

}  // namespace epochgraph::storage
