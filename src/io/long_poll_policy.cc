#include "io/long_poll_policy.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr double kSampleWeight = 0.5;
constexpr double kFullWeightWakeUpCount = 400;
constexpr Duration kSlowCheckInterval = 1ms;
constexpr Duration kSlowDuration = 2s;
// On saturated CPUs a standby runs no sooner than the thread that it would relieve.
constexpr Duration kContendedCheckInterval = 25ms;
// A quiet host has 1 to 2% of late wake-ups, and gains nothing from polling.
constexpr double kStartLateShare = 0.04;
constexpr double kStopLateShare = 0.02;
// The host's own load also delays wake-ups, and polling then adds to that load. A quiet hypervisor
// withholds under 0.5% of the CPU time.
constexpr double kStartWithheldShare = 0.02;
constexpr double kStopWithheldShare = 0.01;
constexpr double kWithheldSampleWeight = 0.25;  // The kernel counts in ticks of 10 ms.
// A hypervisor that takes more from running threads limits the machine's CPU time, which polling
// would use up.
constexpr double kMaxStolenShare = 0.04;
constexpr double kMinSpareCpuCount = 0.5;
// The kernel leaves about a tenth of the CPUs idle even while threads wait for the others.
constexpr double kMinSpareCpuShare = 0.125;
// What a loaded loop adds to its CPU time by polling.
constexpr double kPollCpuCount = 0.5;
constexpr Duration kMaxRetryDelay = 32s;
// Polling that has lasted this long resets the retry delay.
constexpr Duration kStableDuration = 2s;

void update_average(double& average, double part, double total, double weight = 1) {
  if (total > 0) average += kSampleWeight * weight * (part / total - average);
}

}  // namespace

LongPollPolicy::LongPollPolicy(std::size_t cpu_count)
    : min_spare_cpu_count_(std::max(kMinSpareCpuCount, kMinSpareCpuShare * cpu_count)) {}

void LongPollPolicy::record_sample(const SchedulingSample& sample, double random_fraction) {
  // A sample with few wake-ups has less weight.
  const double count_weight = std::min(1.0, sample.wake_up_count / kFullWeightWakeUpCount);
  update_average(late_share_, sample.late_wake_up_count, sample.wake_up_count, count_weight);
  update_average(withheld_share_, sample.withheld_share, 1, kWithheldSampleWeight);
  const bool is_hypervisor_busy =
      late_share_ >= kStartLateShare && withheld_share_ >= kStartWithheldShare;
  const bool is_slow = sample.has_stall || is_hypervisor_busy || is_polling_;
  slow_time_left_ = is_slow ? kSlowDuration : std::max(slow_time_left_ - kInterval, Duration());
  check_interval_ = slow_time_left_ > Duration() ? kSlowCheckInterval : kQuietCheckInterval;
  if (sample.spare_cpu_count < kMinSpareCpuCount / 2) check_interval_ = kContendedCheckInterval;
  // More loops need more CPUs, so they must meet the conditions for a start.
  if (sample.loaded_loop_count > std::exchange(loaded_loop_count_, sample.loaded_loop_count))
    is_polling_ = false;
  if (!is_polling_) {
    time_to_retry_ = std::max(time_to_retry_ - kInterval, Duration());
    is_polling_ =
        time_to_retry_ == Duration() && is_hypervisor_busy &&
        sample.spare_cpu_count >= min_spare_cpu_count_ + kPollCpuCount * sample.loaded_loop_count;
    stolen_share_ = 0;
    poll_duration_ = {};
    return;
  }
  // A loop that rarely waits has few samples, and little to gain or to lose.
  update_average(stolen_share_, sample.stolen_poll_time.count(),
                 std::max(sample.poll_time, kInterval / 2).count());
  poll_duration_ += kInterval;
  if (poll_duration_ >= kStableDuration) retry_delay_ = kMinRetryDelay;
  const bool is_harmful =
      stolen_share_ > kMaxStolenShare || sample.spare_cpu_count < min_spare_cpu_count_;
  is_polling_ =
      !is_harmful && late_share_ >= kStopLateShare && withheld_share_ >= kStopWithheldShare;
  if (!is_harmful) return;
  // The servers of a host see the same spare CPUs, and must not all retry together.
  time_to_retry_ = std::chrono::duration_cast<Duration>(retry_delay_ * (0.5 + random_fraction));
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
}

}  // namespace epochgraph
