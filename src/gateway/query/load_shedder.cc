#include "gateway/query/load_shedder.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

// As shares of the timeout: the mean latency that the limit keeps, and that of a slow window.
constexpr double kTargetLatencyRatio = 1.0 / 10;
constexpr double kSlowLatencyRatio = 1.0 / 8;
// Fewer statements leave the servers idle, and fill no messages. The lower throughput would then
// lower the limit further.
constexpr std::int64_t kEfficientLimit = 96;
constexpr Duration kMinWindowDuration = 100ms;
constexpr double kMinWindowArrivalCount = 16;
// A longer window contains a stall or a pause in the load.
constexpr Duration kMaxWindowDuration = 400ms;
// A gap in which no statement ends makes a window bursty if it exceeds the target latency and this
// many mean intervals between admitted requests, unless this share of the statements time out.
constexpr double kBurstGapIntervalCount = 12;
constexpr double kMaxBurstTimeoutRatio = 1.0 / 8;
// The limit applies after this many consecutive slow windows with this share of failures.
constexpr int kActivationWindowCount = 3;
constexpr double kActivationFailureRatio = 1.0 / 64;
// With fewer failures, the last of those windows may only be draining the queue of a burst.
constexpr double kActivationFailureCount = 2;
// The limit is relaxed below this share of refusals, or of the throughput before its activation.
constexpr double kMinRefusalRatio = 1.0 / 8;
constexpr double kMinThroughputRatio = 0.8;
constexpr double kTighteningFactor = 0.6;
constexpr double kRelaxationFactor = 1.2;
constexpr int kMaxRelaxationCount = 6;
// This long after the activation, a window in which most statements time out tightens the limit.
constexpr Duration kInitialTimeoutDuration = 500ms;
// A limit that is lifted this soon, while the windows are slow, is tried again ever less often.
constexpr Duration kTrialDuration = 3s;
constexpr Duration kBackoffUnit = 1s;
constexpr int kMaxFailedTrialCount = 6;
// A probe is due early once the throughput has risen by this factor, as at the end of a fault.
constexpr double kEarlyProbeThroughputRatio = 1.25;
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 5s;
constexpr double kSettledLatencyRatio = 1.1;
constexpr int kProbeWindowCount = 3;
constexpr double kProbeLimitFactor = 2;
// At saturated servers a probe raises the latency by at least this factor, and the throughput by at
// most this one.
constexpr double kSaturatedLatencyRatio = 1.25;
constexpr double kSaturatedThroughputRatio = 1.5;

double count_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Deadline timers fire slightly early.
bool has_timed_out(Duration elapsed, Duration timeout) { return elapsed > timeout - timeout / 16; }

}  // namespace

LoadShedder::LoadShedder(std::int64_t max_concurrent_count)
    : efficient_limit_(static_cast<double>(std::min(max_concurrent_count, kEfficientLimit))) {}

double LoadShedder::Window::compute_failure_ratio() const {
  // Unless most statements are slow, a timeout is due to the statement itself.
  return refusal_count / arrival_count +
         (2 * slow_count > execution_count ? timeout_count / execution_count : 0);
}

bool LoadShedder::Window::is_steady(Duration duration) const {
  const bool is_bursty =
      max_gap * (arrival_count - refusal_count) > kBurstGapIntervalCount * duration &&
      timeout_count + stalled_timeout_count < kMaxBurstTimeoutRatio * execution_count;
  return duration <= kMaxWindowDuration && !is_bursty;
}

double LoadShedder::compute_limit(Duration timeout) const {
  return (probe_window_count_ ? kProbeLimitFactor : 1) *
         std::max({efficient_limit_, min_limit_,
                   throughput_ * count_seconds(timeout) * kTargetLatencyRatio});
}

void LoadShedder::record_arrival(std::int64_t statement_count, Duration timeout, bool is_refused,
                                 MonotonicTime now) {
  const auto count = static_cast<double>(statement_count);
  ++window_.arrival_count;
  if (is_refused) ++window_.refusal_count;
  if (is_active_ && 4 * count <= compute_limit(timeout)) ++window_.idle_arrival_count;
  window_.statement_count_sum += count;
  window_.required_throughput_sum += count / count_seconds(std::max<Duration>(timeout, 1ms));
  const Duration duration = now - window_.start_time;
  if (duration > kMaxWindowDuration ||
      (duration >= kMinWindowDuration && window_.arrival_count >= kMinWindowArrivalCount)) {
    finish_window(now);
  }
}

void LoadShedder::record_execution(Duration elapsed, Duration timeout, MonotonicTime now) {
  const Duration gap = now - std::exchange(execution_time_, now);
  // A longer gap has ended its own window, and must not delay the activation by another.
  if (gap > kTargetLatencyRatio * timeout && gap <= kMaxWindowDuration)
    window_.max_gap = std::max(window_.max_gap, gap);
  ++window_.execution_count;
  window_.latency_sum += count_seconds(elapsed);
  if (elapsed > timeout / 4) ++window_.slow_count;
  if (has_timed_out(elapsed, timeout)) ++window_.timeout_count;
}

void LoadShedder::record_stalled_execution(Duration elapsed, Duration timeout) {
  if (has_timed_out(elapsed, timeout)) ++window_.stalled_timeout_count;
}

void LoadShedder::finish_window(MonotonicTime now) {
  const Duration duration = now - window_.start_time;
  const double throughput =
      (window_.execution_count - window_.timeout_count) / count_seconds(duration);
  const bool is_slow =
      duration <= kMaxWindowDuration &&
      window_.required_throughput_sum / window_.arrival_count > kSlowLatencyRatio * throughput;
  if (duration > kMaxWindowDuration) probe_window_count_.reset();
  if (!is_active_) {
    update_activation(is_slow && window_.is_steady(duration), throughput, now);
  } else if (probe_window_count_) {
    update_probe(throughput, now);
  } else {
    update_limit(is_slow, throughput, now);
    if (is_active_ && is_probe_due(now)) probe_window_count_ = 0;
  }
  window_ = {.start_time = now};
}

void LoadShedder::update_activation(bool is_slow, double throughput, MonotonicTime now) {
  slow_window_count_ = is_slow ? std::min(slow_window_count_ + 1, kActivationWindowCount) : 0;
  if (!is_slow) return;
  throughput_ += (throughput - throughput_) / slow_window_count_;
  failure_ratio_ += (window_.compute_failure_ratio() - failure_ratio_) / slow_window_count_;
  if (slow_window_count_ < kActivationWindowCount || failure_ratio_ < kActivationFailureRatio ||
      window_.refusal_count + window_.timeout_count < kActivationFailureCount ||
      now < earliest_activation_time_) {
    return;
  }
  is_active_ = true;
  activation_time_ = now;
  latency_ = window_.get_mean_latency();
  probe_time_ = now;
  probed_throughput_ = initial_throughput_ = throughput_;
  min_limit_ = kTighteningFactor * window_.get_mean_statement_count();
  slow_window_count_ = relaxation_count_ = 0;
}

bool LoadShedder::is_probe_due(MonotonicTime now) const {
  const bool has_risen = throughput_ > kEarlyProbeThroughputRatio * probed_throughput_;
  // A limit or a latency that is still moving would hide the probe's effect.
  if (min_limit_ > efficient_limit_ || latency_ > kSettledLatencyRatio * window_.get_mean_latency())
    return false;
  return now - probe_time_ >= (has_risen ? kMinProbeInterval : kMaxProbeInterval);
}

void LoadShedder::update_probe(double throughput, MonotonicTime now) {
  // Timeouts keep the latency from rising.
  const bool is_saturated = window_.timeout_count > kMinRefusalRatio * window_.execution_count ||
                            (window_.get_mean_latency() >= kSaturatedLatencyRatio * latency_ &&
                             throughput <= kSaturatedThroughputRatio * throughput_);
  if (!is_saturated && ++*probe_window_count_ < kProbeWindowCount) return;
  is_active_ = is_saturated;
  probe_window_count_.reset();
  probe_time_ = now;
  probed_throughput_ = throughput_;
}

void LoadShedder::update_limit(bool is_slow, double throughput, MonotonicTime now) {
  throughput_ += (throughput - throughput_) / 4;
  latency_ += (window_.get_mean_latency() - latency_) / 4;
  // Random arrivals below the capacity also reach a low limit, but more often find few statements.
  const bool has_many_refusals =
      window_.refusal_count >
      std::max(kMinRefusalRatio * window_.arrival_count, window_.idle_arrival_count);
  const Duration duration = now - window_.start_time;
  const bool is_overloaded = (is_slow || has_many_refusals) && window_.is_steady(duration);
  // At first, statements from before the limit time out. That loss of throughput is not its effect.
  const bool has_initial_timeouts = now - activation_time_ < kInitialTimeoutDuration &&
                                    2 * window_.timeout_count > window_.execution_count;
  if (is_overloaded && (has_initial_timeouts || std::max(throughput, throughput_) >=
                                                    kMinThroughputRatio * initial_throughput_)) {
    min_limit_ *= kTighteningFactor;
    relaxation_count_ = std::max(relaxation_count_ - 1, 0);
    return;
  }
  min_limit_ = kRelaxationFactor * std::max(min_limit_, window_.get_mean_statement_count());
  // A long window counts as several, so that an idle period ends the limit.
  const std::int64_t window_count = duration / kMinWindowDuration;
  relaxation_count_ += static_cast<int>(std::min<std::int64_t>(window_count, kMaxRelaxationCount));
  if (relaxation_count_ < kMaxRelaxationCount) return;
  is_active_ = false;
  const bool is_failed_trial = is_slow && now - activation_time_ < kTrialDuration;
  earliest_activation_time_ =
      now + (is_failed_trial ? kBackoffUnit * ((1 << failed_trial_count_) - 1) : Duration());
  failed_trial_count_ =
      is_failed_trial ? std::min(failed_trial_count_ + 1, kMaxFailedTrialCount - 1) : 0;
}

}  // namespace epochgraph
