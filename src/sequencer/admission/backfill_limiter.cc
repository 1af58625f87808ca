#include "sequencer/admission/backfill_limiter.h"

#include <algorithm>

#include "sequencer/log/epoch_pacer.h"

namespace epochgraph {
namespace {

constexpr Duration kLiveTrafficTimeout = 10min;
// When one producer turns to backfill, the other one still counts.
constexpr std::size_t kMaxLiveProducerCount = 2;
constexpr std::uint64_t kLiveBytesPerGuaranteedByte = 9;
// Bounds the burst after the throttle has held the backfill back.
constexpr std::uint64_t kMaxGuaranteedBytes = 16 * kBackfillPartBytes;
// A part ends with the record or message that reaches its size.
constexpr std::uint64_t kMaxBaselineBytes = kBackfillPartBytes * 3 / 2;
constexpr std::uint64_t kMaxBaselineEpochInterval = 256;
constexpr double kMaxBudgetBytes = 4 << 20;
// The budget grows by this fraction after an epoch that closes a whole allowance before its target.
constexpr double kBudgetGain = 0.08;
constexpr double kMinRelativeError = -2;
// The mean latency is kept this many mean deviations below its limit.
constexpr double kDeviationCount = 2.5;
constexpr int kDeviationSmoothingDivisor = 32;
// The unclosed backfill may be this many budgets, besides those in flight at the baseline latency.
constexpr double kQueuedBudgetCount = 1.5;
// While a regular epoch is uncommitted, the extra one waits for this fraction of the interval.
constexpr int kCommitWaitDivisor = 4;
constexpr int kSmoothingDivisor = 8;
// A longer latency is a stall, and would leave the baseline too high for long.
constexpr Duration kMaxLatencySample = 600ms;
// While closing is stalled, further epochs extend the last entry.
constexpr std::size_t kMaxUnclosedEpochCount = 1024;

Duration estimate_interval(Duration min_interval, Duration close_latency) {
  return std::max<Duration>({min_interval, close_latency / EpochPacer::kEpochsInFlight, 1ms});
}

}  // namespace

void BackfillLimiter::record_arrival(std::string_view producer, IngestPriority priority,
                                     MonotonicTime now) {
  std::erase_if(live_producers_, [&](const LiveProducer& live) { return live.name == producer; });
  if (priority != IngestPriority::kLive) return;
  if (live_producers_.size() == kMaxLiveProducerCount) live_producers_.pop_back();
  live_producers_.insert(live_producers_.begin(), {std::string(producer), now});
}

bool BackfillLimiter::has_live_traffic(MonotonicTime now) const {
  return !live_producers_.empty() &&
         now - live_producers_.front().arrival_time < kLiveTrafficTimeout;
}

std::uint64_t BackfillLimiter::get_guaranteed_bytes() const {
  const std::uint64_t byte_count = live_bytes_ / kLiveBytesPerGuaranteedByte;
  return byte_count >= kBackfillPartBytes ? byte_count : 0;
}

std::uint64_t BackfillLimiter::compute_spare_bytes(Duration min_interval, MonotonicTime now) const {
  if (!has_live_traffic(now)) return kUnlimitedBytes;
  const Duration baseline = baseline_.value_or(Duration());
  const Duration epoch_interval = estimate_interval(min_interval, baseline);
  // A stall thus stops the backfill.
  const double epoch_count =
      kQueuedBudgetCount + std::chrono::duration<double>(baseline) / epoch_interval;
  const double byte_count =
      std::min(budget_bytes_ - static_cast<double>(open_bytes_),
               budget_bytes_ * epoch_count - static_cast<double>(unclosed_bytes_));
  if (byte_count >= kBackfillPartBytes && !needs_baseline())
    return static_cast<std::uint64_t>(byte_count);
  // A steady live stream gives the baseline without a part.
  const bool is_pausing =
      needs_baseline() && now - live_producers_.front().arrival_time < 2 * epoch_interval;
  return unclosed_bytes_ == 0 && !is_pausing ? kBackfillPartBytes : 0;
}

// Until its commit, a regular epoch would share its write and its messages with the extra one.
MonotonicTime BackfillLimiter::get_extra_epoch_time(Duration epoch_interval, bool has_open_content,
                                                    bool is_log_committed) const {
  if (!was_last_epoch_extra_)
    return last_seal_time_ + (is_log_committed ? Duration() : epoch_interval / kCommitWaitDivisor);
  return has_open_content ? MonotonicTime::max() : last_seal_time_ + epoch_interval;
}

void BackfillLimiter::record_admission(IngestPriority priority, std::uint64_t byte_count) {
  if (priority == IngestPriority::kLive) {
    live_bytes_ =
        std::min(live_bytes_ + byte_count, kMaxGuaranteedBytes * kLiveBytesPerGuaranteedByte);
    return;
  }
  live_bytes_ -= std::min(live_bytes_, byte_count * kLiveBytesPerGuaranteedByte);
  open_bytes_ += byte_count;
  unclosed_bytes_ += byte_count;
}

void BackfillLimiter::record_seal(Epoch epoch, bool is_extra, bool is_backfill_waiting,
                                  MonotonicTime now) {
  last_seal_time_ = now;
  was_last_epoch_extra_ = is_extra;
  if (!is_backfill_waiting) live_bytes_ = 0;
  if (open_bytes_ > 0 && !has_live_traffic(now)) unlimited_epoch_ = epoch;
  const Epoch first_epoch = unclosed_epochs_.empty() ? epoch : unclosed_epochs_.front().epoch;
  if (unclosed_epochs_.size() < kMaxUnclosedEpochCount) {
    unclosed_epochs_.push_back({.seal_time = now,
                                .is_baseline = unclosed_bytes_ <= kMaxBaselineBytes &&
                                               (needs_baseline() || !is_backfill_waiting),
                                .is_limited = is_extra && is_backfill_waiting &&
                                              !needs_baseline() && first_epoch > unlimited_epoch_});
  }
  unclosed_epochs_.back().epoch = epoch;
  unclosed_epochs_.back().backfill_bytes += std::exchange(open_bytes_, 0);
}

void BackfillLimiter::record_close(Epoch closed_epoch, Duration min_interval, MonotonicTime now) {
  if (unclosed_epochs_.empty() || unclosed_epochs_.front().epoch > closed_epoch) return;
  const auto get_latency = [now](const UnclosedEpoch& epoch) {
    return std::min(now - epoch.seal_time, kMaxLatencySample);
  };
  // Epochs that close together give one sample, so that one slow sync has little effect.
  const UnclosedEpoch oldest = unclosed_epochs_.front();
  bool has_sample = false;
  for (; !unclosed_epochs_.empty() && unclosed_epochs_.front().epoch <= closed_epoch;
       unclosed_epochs_.pop_front()) {
    const UnclosedEpoch& epoch = unclosed_epochs_.front();
    unclosed_bytes_ -= epoch.backfill_bytes;
    if (epoch.is_limited && !std::exchange(has_sample, true))
      update_budget(get_latency(epoch), compute_max_latency(min_interval));
  }
  ++epochs_since_baseline_;
  if (oldest.is_baseline) update_baseline(get_latency(oldest));
}

void BackfillLimiter::update_budget(Duration latency, Duration max_latency) {
  const Duration allowance = max_latency - baseline_.value_or(Duration());
  const Duration deviation = std::min(std::chrono::abs(latency - latency_), allowance);
  latency_deviation_ += (deviation - latency_deviation_) / kDeviationSmoothingDivisor;
  latency_ += (latency - latency_) / kSmoothingDivisor;
  const double margin = std::min(kDeviationCount * latency_deviation_ / allowance, 2.0 / 3);
  const double error = std::chrono::duration<double>(max_latency - latency) / allowance - margin;
  budget_bytes_ *= 1 + kBudgetGain * std::max(error, kMinRelativeError);
  budget_bytes_ = std::clamp(budget_bytes_, kMinBudgetBytes, kMaxBudgetBytes);
}

bool BackfillLimiter::needs_baseline() const {
  return epochs_since_baseline_ >= baseline_epoch_interval_;
}

void BackfillLimiter::update_baseline(Duration latency) {
  const Duration previous_latency = std::exchange(last_baseline_sample_, latency);
  // While the samples fall, they may still include the wait behind a backlog.
  if (baseline_ && latency >= std::min(*baseline_, previous_latency)) {
    if (needs_baseline())
      baseline_epoch_interval_ = std::min(2 * baseline_epoch_interval_, kMaxBaselineEpochInterval);
    epochs_since_baseline_ = 0;
  }
  if (!baseline_ || latency < *baseline_ * 2 / 3) {
    baseline_ = (baseline_.value_or(latency) + latency) / 2;
    baseline_deviation_ /= 2;
    baseline_epoch_interval_ = kMinBaselineEpochInterval;
    return;
  }
  baseline_deviation_ +=
      (std::chrono::abs(latency - *baseline_) - baseline_deviation_) / kSmoothingDivisor;
  *baseline_ += (latency - *baseline_) / kSmoothingDivisor;
}

// Without backfill, a slow live event waits for an interval and a slow close. With it, it waits for
// an extra epoch and about half a baseline. That may take a third longer: the rest of the factor 2
// is for the gateways, which the same load slows down. The result exceeds the baseline.
Duration BackfillLimiter::compute_max_latency(Duration min_interval) const {
  const Duration baseline = baseline_.value_or(Duration());
  const Duration slow_close = baseline + std::min(2 * baseline_deviation_, baseline);
  return (estimate_interval(min_interval, baseline) + slow_close) * 4 / 3 - baseline / 2;
}

}  // namespace epochgraph
