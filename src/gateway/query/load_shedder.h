// Bounds the unfinished statements of one event loop during a sustained overload, so that the
// admitted ones are answered early. By Little's law their latency is their count over the
// throughput, wherever they wait: in the gateway's queue, in sockets or in storage servers.
//
// Latency alone does not prove an overload, so the limit applies only once requests are also
// refused or time out without it. It is relaxed and then lifted when it is rarely reached, or when
// it lowers the throughput, as on a slow network. The throughput at its start may be that of a
// fault, so a regular probe doubles the limit, and lifts it unless the servers are saturated. See
// journal/design/load-shedding.md. Threads: the event loop's.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace epochgraph {

class LoadShedder {
 public:
  // The lower bound of the limit does not exceed `max_concurrent_count`.
  explicit LoadShedder(std::int64_t max_concurrent_count);

  bool is_active() const { return is_active_; }
  // Whether a request with `timeout` is refused while `statement_count` are unfinished.
  bool is_limit_exceeded(std::int64_t statement_count, Duration timeout) const {
    return is_active_ && static_cast<double>(statement_count) > compute_limit(timeout);
  }
  // Call for each request, with the arguments of is_limit_exceeded. `is_refused` includes the
  // refusals for the queue's delay.
  void record_arrival(std::int64_t statement_count, Duration timeout, bool is_refused,
                      MonotonicTime now);
  // A statement that had `timeout` has ended or timed out, `elapsed` after it was queued.
  void record_execution(Duration elapsed, Duration timeout, MonotonicTime now);
  // The same for a statement that has stopped counting as unfinished, at a silent partition.
  void record_stalled_execution(Duration elapsed, Duration timeout);

 private:
  struct Window {
    double get_mean_statement_count() const { return statement_count_sum / arrival_count; }
    double get_mean_latency() const { return latency_sum / std::max(execution_count, 1.0); }
    // The share of the requests that were refused, plus that of the statements that timed out.
    double compute_failure_ratio() const;
    // False after a stall or a pause in the load, and for bursts that are answered in time. A CPU
    // quota on the gateway or on storage causes one in each period, which a limit would refuse.
    bool is_steady(Duration duration) const;

    MonotonicTime start_time;
    double arrival_count = 0;
    double refusal_count = 0;
    double idle_arrival_count = 0;  // Found the statements far below the limit.
    // Over the arrivals: the unfinished statements, and the throughput at which those take as long
    // as the arrival's timeout.
    double statement_count_sum = 0;
    double required_throughput_sum = 0;
    double execution_count = 0;
    double latency_sum = 0;  // In seconds.
    double slow_count = 0;
    double timeout_count = 0;
    double stalled_timeout_count = 0;
    Duration max_gap{};  // Between the ends of two statements, if above the target latency.
  };

  double compute_limit(Duration timeout) const;
  void finish_window(MonotonicTime now);
  void update_activation(bool is_slow, double throughput, MonotonicTime now);
  bool is_probe_due(MonotonicTime now) const;
  void update_probe(double throughput, MonotonicTime now);
  void update_limit(bool is_slow, double throughput, MonotonicTime now);

  const double efficient_limit_;
  Window window_;
  MonotonicTime execution_time_;  // The end of the last statement.
  bool is_active_ = false;
  double throughput_ = 0;  // Statements per second; a moving average.

  // While inactive.
  int slow_window_count_ = 0;  // Consecutive ones.
  double failure_ratio_ = 0;   // A moving average over those.
  int failed_trial_count_ = 0;
  MonotonicTime earliest_activation_time_;

  // While active.
  MonotonicTime activation_time_;
  double initial_throughput_ = 0;
  double latency_ = 0;    // In seconds; a moving average.
  double min_limit_ = 0;  // Moves the limit gradually, so that a loss of throughput shows early.
  int relaxation_count_ = 0;               // Less the windows that have tightened the limit.
  std::optional<int> probe_window_count_;  // The finished ones, during a probe.
  // At the end of the last probe, or at the activation.
  MonotonicTime probe_time_;
  double probed_throughput_ = 0;
};

}  // namespace epochgraph
