#include "gateway/query/load_control.h"

#include <vector>

namespace epochgraph {
namespace {

// Enough for full messages. The limit goes lower only if queries otherwise time out.
constexpr std::int64_t kEfficientLimit = 256;
constexpr std::int64_t kMinLimit = 32;
constexpr Duration kMaxLoopDelay = 2ms;
constexpr Duration kMinAdjustmentInterval = 10ms;
constexpr int kOutlierFactor = 3;
// In samples of all servers.
constexpr std::uint64_t kThresholdInterval = 64;
constexpr std::uint64_t kServerLifetime = 1024;

}  // namespace

void LatencyPercentile::record_latency(Duration latency, ServerId server) {
  if (server != ServerId() && update_mean(latency, server) > outlier_threshold_) return;
  // The two steps cancel out where 1 sample in 20 is above the estimate.
  value_ns_ *= static_cast<double>(latency.count()) > value_ns_ ? 1.0095 : 0.9995;
  median_ =
      std::max(median_ + (latency > median_ ? median_ : -median_) / 64, min_hedge_delay_ / 4 + 1us);
  value_ns_ = std::max(value_ns_, static_cast<double>(min_hedge_delay_.count()) / 4 + 1);
}

Duration LatencyPercentile::update_mean(Duration latency, ServerId server) {
  ServerLatency& entry = servers_.try_emplace(server, latency).first->second;
  const Duration mean = entry.mean += (latency - entry.mean) / 8;
  entry.sample_number = ++sample_count_;
  if (sample_count_ % kThresholdInterval == 0) update_outlier_threshold();
  return mean;
}

void LatencyPercentile::update_outlier_threshold() {
  absl::erase_if(servers_, [&](const auto& entry) {
    return entry.second.sample_number + kServerLifetime < sample_count_;
  });
  std::vector<Duration> means;
  for (const auto& [server, entry] : servers_) means.push_back(entry.mean);
  // The upper median, because one of two servers is no minority.
  const auto median = means.begin() + std::ssize(means) / 2;
  std::ranges::nth_element(means, median);
  outlier_threshold_ = std::max(kOutlierFactor * *median, min_hedge_delay_);
}

void ConcurrencyLimit::record_execution(Duration elapsed, Duration timeout, MonotonicTime now) {
  mean_execution_time_ += (elapsed - mean_execution_time_) / limit_;
  ++interval_.sample_count;
  if (elapsed > timeout / 2) ++interval_.slow_count;
  if (elapsed > timeout - timeout / 4) ++interval_.critical_count;
  // A change shows only after about half of the running queries have been replaced.
  if (now < interval_.end_time || 2 * interval_.sample_count < limit_) return;
  if (interval_.is_saturated) limit_ = std::min(compute_next_limit(), max_limit_);
  interval_ = {.end_time = now + kMinAdjustmentInterval};
}

std::int64_t ConcurrencyLimit::compute_next_limit() const {
  const std::int64_t lower_limit = limit_ - limit_ / 8;
  if (4 * interval_.critical_count > interval_.sample_count)
    return std::max(lower_limit, kMinLimit);
  // A query takes a few iterations, so this much delay explains most of its execution time.
  const bool is_loop_saturated = loop_delay_ > std::max(kMaxLoopDelay, mean_execution_time_ / 6);
  const bool is_slow = 4 * interval_.slow_count > interval_.sample_count;
  if (limit_ >= kEfficientLimit && (is_loop_saturated || is_slow)) {
    return std::max(lower_limit, kEfficientLimit);
  }
  return limit_ + limit_ / 4;
}

}  // namespace epochgraph
