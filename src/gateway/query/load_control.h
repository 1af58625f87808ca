// The two feedback loops of the query path.
// See journal/design/hedging.md and journal/design/query-admission.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "gateway/gateway_settings.h"

namespace epochgraph {

// Estimates the 95th percentile of read latency. It leaves out the servers that are much slower
// than the median one, since those are the servers whose reads should be hedged.
class LatencyPercentile {
 public:
  LatencyPercentile(Duration initial_value, Duration min_hedge_delay)
      : min_hedge_delay_(min_hedge_delay),
        value_ns_(static_cast<double>(initial_value.count())),
        median_(initial_value) {}

  Duration get_value() const { return Duration(static_cast<std::int64_t>(value_ns_)); }
  Duration get_median() const { return median_; }
  // Zero for a server without a recent sample.
  Duration get_mean(ServerId server) const {
    const auto entry = servers_.find(server);
    return entry == servers_.end() ? Duration() : entry->second.mean;
  }
  // `server` is ServerId() for a read that needed no message.
  void record_latency(Duration latency, ServerId server);

 private:
  struct ServerLatency {
    Duration mean{};
    std::uint64_t sample_number = 0;  // Of its last sample.
  };

  // Returns the server's new mean.
  Duration update_mean(Duration latency, ServerId server);
  void update_outlier_threshold();

  const Duration min_hedge_delay_;
  double value_ns_;
  Duration median_;
  absl::flat_hash_map<ServerId, ServerLatency> servers_;
  std::uint64_t sample_count_ = 0;
  Duration outlier_threshold_ = Duration::max();
};

// When a read may be repeated on another replica. The delay follows the 95th percentile, and a
// token bucket caps the extra reads, so hedging fades when every replica is slow.
class HedgePolicy {
 public:
  explicit HedgePolicy(const GatewaySettings& settings)
      : min_delay_(std::chrono::milliseconds(settings.min_hedge_delay_ms)),
        tokens_per_read_(static_cast<double>(settings.hedge_budget_percent) / 100) {}

  // Replicas in other sites have their own percentile.
  Duration get_delay(bool is_remote = false) const {
    return std::max(min_delay_, 2 * (is_remote ? remote_percentile_ : percentile_).get_value());
  }

  // For a read that has `timeout` left. It leaves the hedge and later rounds most of that time, as
  // long as the typical read takes less.
  Duration get_delay_within(Duration timeout, bool is_remote) const {
    const Duration median = (is_remote ? remote_percentile_ : percentile_).get_median();
    return std::min(get_delay(is_remote), std::max({min_delay_, timeout / 4, 2 * median}));
  }
  // Of a server in this site; see LatencyPercentile::get_mean.
  Duration get_mean_latency(ServerId server) const { return percentile_.get_mean(server); }

  void record_latency(Duration latency, ServerId server = {}, bool is_remote = false) {
    (is_remote ? remote_percentile_ : percentile_).record_latency(latency, server);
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
  LatencyPercentile percentile_{1ms, min_delay_};
  LatencyPercentile remote_percentile_{30ms, min_delay_};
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
