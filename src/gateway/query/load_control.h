// The two feedback loops of the query path.
// See journal/design/hedging.md and journal/design/query-admission.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "gateway/gateway_settings.h"

namespace epochgraph {

// When a read may be repeated on another replica. The delay follows the 95th percentile, and a
// token bucket caps the extra reads, so hedging fades when every replica is slow.
class HedgePolicy {
 public:
  explicit HedgePolicy(const GatewaySettings& settings)
      : min_delay_(std::chrono::milliseconds(settings.min_hedge_delay_ms)),
        tokens_per_read_(static_cast<double>(settings.hedge_budget_percent) / 100) {}

  // Replicas in other sites have their own percentile.
  Duration get_delay(bool is_remote = false) const {
    const double percentile_ns = is_remote ? remote_percentile_ns_ : percentile_ns_;
    return std::max(min_delay_, Duration(static_cast<std::int64_t>(2 * percentile_ns)));
  }

  void record_latency(Duration latency, bool is_remote = false) {
    double& percentile_ns = is_remote ? remote_percentile_ns_ : percentile_ns_;
    // The two steps cancel out where 1 sample in 20 is above the estimate.
    percentile_ns *= static_cast<double>(latency.count()) > percentile_ns ? 1.0095 : 0.9995;
    percentile_ns = std::max(percentile_ns, static_cast<double>(min_delay_.count()) / 4 + 1);
    tokens_ = std::min(tokens_ + tokens_per_read_, kMaxTokens);
  }

  bool take_token() {
    if (tokens_ < 1) return false;
    tokens_ -= 1;
    return true;
  }

 private:
  static constexpr double kMaxTokens = 1000;

  const Duration min_delay_;
  const double tokens_per_read_;
  double percentile_ns_ = 1e6;
  double remote_percentile_ns_ = 30e6;
  double tokens_ = kMaxTokens;
};

// How many queries may execute at once. The limit falls while the event loop is saturated or
// executions approach their timeouts, and rises otherwise, so that it covers a slow network.
class ConcurrencyLimit {
 public:
  explicit ConcurrencyLimit(const GatewaySettings& settings)
      : max_limit_(settings.max_concurrent_queries), limit_(std::min(max_limit_, kInitialLimit)) {}

  std::int64_t get_limit() const { return limit_; }
  // The limit changes only in an interval in which it held a query back.
  void record_saturation() { interval_.is_saturated = true; }
  // How late a timer fired. Long iterations mean that this process is the bottleneck, and then more
  // concurrency only pushes the queries' state out of the CPU's caches.
  void record_loop_delay(Duration delay) { loop_delay_ += (delay - loop_delay_) / 4; }
  // `timeout` is the time that the query had, its wait for a slot included.
  void record_execution(Duration elapsed, Duration timeout, MonotonicTime now);

  // The time in which the running queries make room for `query_count` more.
  Duration estimate_wait(std::int64_t query_count) const {
    return mean_execution_time_ * query_count / limit_;
  }

 private:
  static constexpr std::int64_t kInitialLimit = 512;

  struct Interval {
    MonotonicTime end_time;
    bool is_saturated = false;
    std::int64_t sample_count = 0;
    std::int64_t slow_count = 0;      // Took over half of their timeout.
    std::int64_t critical_count = 0;  // Took over three quarters of it.
  };

  std::int64_t compute_next_limit() const;

  const std::int64_t max_limit_;
  std::int64_t limit_;
  Duration loop_delay_{};
  Duration mean_execution_time_ = 1ms;
  Interval interval_;
};

}  // namespace epochgraph
