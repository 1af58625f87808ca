#include "server/worker_balancer.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace epochgraph {
namespace {

// Bounds on the active workers' mean utilization: at present, and as predicted for one less.
constexpr double kMaxUtilization = 0.8;
constexpr double kMaxPredictedUtilization = 0.72;
// Fewer workers batch more and keep their caches warm. The CPU time of a fixed load grows with
// about this power of their number.
constexpr double kSpreadCostExponent = 0.4;
constexpr Duration kGrowDelay = 2 * WorkerBalancer::kInterval;
constexpr Duration kMaxShrinkDelay = 64s;

}  // namespace

void WorkerBalancer::update_active_count(std::span<const WorkerLoad> active_loads) {
  const auto count = static_cast<double>(active_count_);
  double utilization = 0;
  for (const WorkerLoad& load : active_loads) utilization += load.utilization / count;
  are_all_busy_ = active_count_ == worker_count_ && utilization > kMaxPredictedUtilization;
  const bool is_underloaded =
      active_count_ > 1 && utilization * std::pow(count / (count - 1), 1 - kSpreadCostExponent) <=
                               kMaxPredictedUtilization;
  overload_duration_ = utilization > kMaxUtilization ? overload_duration_ + kInterval : 0s;
  underload_duration_ =
      std::max(underload_duration_ + (is_underloaded ? kInterval : -kInterval), Duration());
  time_since_shrink_ += kInterval;
  if (time_since_shrink_ > 2 * kMaxShrinkDelay) shrink_delay_ = kMinShrinkDelay;

  if (overload_duration_ >= kGrowDelay && active_count_ < worker_count_) {
    // The demand on saturated workers is unknown, so all become active.
    active_count_ = worker_count_;
    underload_duration_ = {};
    // The prediction was wrong for this load.
    if (time_since_shrink_ <= 2s) shrink_delay_ = std::min(2 * shrink_delay_, kMaxShrinkDelay);
  } else if (underload_duration_ >= shrink_delay_) {
    --active_count_;
    underload_duration_ = time_since_shrink_ = {};
  }
}

std::vector<ConnectionMove> WorkerBalancer::plan_moves(std::span<const WorkerLoad> loads) {
  update_active_count(loads.first(active_count_));
  std::vector<std::size_t> counts;
  for (const WorkerLoad& load : loads) counts.push_back(load.connection_count);
  const std::span active_counts = std::span(counts).first(active_count_);
  std::vector<ConnectionMove> moves;
  for (std::size_t source_index = counts.size(); source_index-- > 0;) {
    std::map<std::size_t, std::size_t> moved_counts;  // By target.
    while (counts[source_index] > 0) {
      const auto target = std::ranges::min_element(active_counts);
      if (source_index < active_count_ && counts[source_index] <= *target + 1) break;
      --counts[source_index];
      ++*target;
      ++moved_counts[target - active_counts.begin()];
    }
    for (const auto& [target_index, count] : moved_counts)
      moves.push_back({source_index, target_index, count});
  }
  return moves;
}

}  // namespace epochgraph
