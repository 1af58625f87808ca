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
// Of a saturated writer's time. Producers that wait for their acknowledgements leave it gaps.
constexpr double kMinLateShare = 2.0 / 3;
// Longer than a partition needs for the backlog of a pause of 10 s.
constexpr Duration kMinSaturationTime = 2s;
// Of the partition's updates. A split then at least halves the writer's work.
constexpr double kMinSaturatingShare = 0.5;
constexpr double kMinReaderWaitShare = 0.25;

}  // namespace

bool HubDetector::is_saturated(const LoadWindow& window) const {
  if (window.late_time < kMinLateShare * window.elapsed_time) return false;
  // Every import saturates a partition, but not by its readers.
  const bool waits_for_readers =
      window.reader_wait_time >= kMinReaderWaitShare * window.elapsed_time;
  const double rate = (window.update_count - (waits_for_readers ? 0 : window.degree_growth)) /
                      std::chrono::duration<double>(window.elapsed_time).count();
  // A quieter node would be merged again.
  return compute_threshold_ratio({.updates_per_second = rate}) >= 1;
}

std::vector<NodeKey> HubDetector::select_hubs(std::span<const HubSample> candidates,
                                              Duration elapsed_time) {
  const auto min_rate = static_cast<double>(settings_.hub_split_updates_per_second);
  std::map<NodeKey, double> previous_counts = std::exchange(update_counts_, {});
  std::map<NodeKey, LoadWindow> previous_windows = std::exchange(windows_, {});
  std::vector<HubCandidate> hubs;
  for (const HubSample& candidate : candidates) {
    // A replica that is catching up applies events faster than they have arrived.
    const Duration sample_time = std::max(elapsed_time, candidate.writer.applied_time);
    const double min_update_count = min_rate * std::chrono::duration<double>(sample_time).count();
    // Growth counts toward hub_split_degree instead, since its rate during an import means nothing.
    const double update_count =
        static_cast<double>(candidate.update_count) - static_cast<double>(candidate.degree_growth);
    bool is_hub = std::cmp_greater_equal(candidate.degree, settings_.hub_split_degree);
    if (update_count >= min_update_count && candidate.update_share >= kMinUpdateShare) {
      update_counts_[candidate.key] = previous_counts[candidate.key] + update_count;
      is_hub = is_hub || update_counts_[candidate.key] >= min_rate * kMinBusySeconds;
    }
    if (candidate.update_share >= kMinSaturatingShare && !candidate.writer.is_behind_majority) {
      LoadWindow& window = windows_[candidate.key] = previous_windows[candidate.key];
      window.elapsed_time += sample_time;
      window.late_time += candidate.writer.late_time;
      window.reader_wait_time += candidate.writer.reader_wait_time;
      window.update_count += static_cast<double>(candidate.update_count);
      window.degree_growth += static_cast<double>(candidate.degree_growth);
      if (window.elapsed_time >= kMinSaturationTime)
        is_hub = is_saturated(std::exchange(window, {})) || is_hub;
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
