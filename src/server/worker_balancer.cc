#include "server/worker_balancer.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace epochgraph {
namespace {

// Bounds on the active workers' mean utilization. Queueing delay grows above the upper one.
constexpr double kMaxUtilization = 0.45;
constexpr double kMinUtilization = 0.3;
// The demand on a saturated worker is unknown, so all workers become active.
constexpr double kSaturatedUtilization = 0.8;
constexpr Duration kShrinkDelay = 2s;

}  // namespace

void WorkerBalancer::update_active_count(std::span<const WorkerLoad> active_loads) {
  double total_utilization = 0;
  for (const WorkerLoad& load : active_loads) total_utilization += load.utilization;
  const auto count_workers_at = [&](double utilization) {
    const auto count = static_cast<std::size_t>(std::ceil(total_utilization / utilization));
    return std::clamp<std::size_t>(count, 1, worker_count_);
  };
  const std::size_t reduced_count = count_workers_at(kMinUtilization);
  underload_duration_ = reduced_count < active_count_ ? underload_duration_ + kInterval : 0s;
  if (count_workers_at(kSaturatedUtilization) > active_count_) {
    active_count_ = worker_count_;
  } else if (underload_duration_ >= kShrinkDelay) {
    underload_duration_ = {};
    active_count_ = reduced_count;
  } else {
    active_count_ = std::max(active_count_, count_workers_at(kMaxUtilization));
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
