#include "sequencer/admission/backfill_limiter.h"

#include <algorithm>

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
// With these factors, the budget is stable when about one epoch in five misses the target.
constexpr double kGrowthFactor = 1.025;
constexpr double kShrinkFactor = 0.9;
constexpr double kStartGrowthFactor = 1.1;
constexpr int kSmoothingDivisor = 8;
// A longer latency is a stall, and would leave the baseline too high for long.
constexpr Duration kMaxLatencySample = 600ms;
// While closing is stalled, further epochs extend the last entry.
constexpr std::size_t kMaxUnclosedEpochCount = 1024;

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

std::uint64_t BackfillLimiter::compute_spare_bytes(Duration epoch_interval,
                                                   MonotonicTime now) const {
  if (!has_live_traffic(now)) return kUnlimitedBytes;
  // The epochs in flight at the target latency, and the open one. A stall thus stops the backfill.
  const double epoch_count =
      1 + std::chrono::duration<double>(compute_target_latency(epoch_interval)) /
              std::max<Duration>(epoch_interval, 1ms);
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

void BackfillLimiter::record_seal(Epoch epoch, bool is_backfill_waiting, MonotonicTime now) {
  if (!is_backfill_waiting) live_bytes_ = 0;
  if (open_bytes_ > 0 && !has_live_traffic(now)) unlimited_epoch_ = epoch;
  const Epoch first_epoch = unclosed_epochs_.empty() ? epoch : unclosed_epochs_.front().epoch;
  if (unclosed_epochs_.size() < kMaxUnclosedEpochCount) {
    unclosed_epochs_.push_back(
        {.seal_time = now,
         .is_baseline = unclosed_bytes_ <= kMaxBaselineBytes,
         .is_limited = is_backfill_waiting && !needs_baseline() && first_epoch > unlimited_epoch_});
  }
  unclosed_epochs_.back().epoch = epoch;
  unclosed_epochs_.back().backfill_bytes += std::exchange(open_bytes_, 0);
}

void BackfillLimiter::record_close(Epoch closed_epoch, Duration epoch_interval, MonotonicTime now) {
  if (unclosed_epochs_.empty() || unclosed_epochs_.front().epoch > closed_epoch) return;
  // Epochs that close together give one sample, so that one slow sync has little effect.
  const UnclosedEpoch oldest = unclosed_epochs_.front();
  for (; !unclosed_epochs_.empty() && unclosed_epochs_.front().epoch <= closed_epoch;
       unclosed_epochs_.pop_front()) {
    unclosed_bytes_ -= unclosed_epochs_.front().backfill_bytes;
  }
  const Duration latency = std::min(now - oldest.seal_time, kMaxLatencySample);
  if (oldest.is_limited) {
    const Duration target = compute_target_latency(epoch_interval);
    const bool is_late = latency > target;
    // The samples lag by a few epochs, so the fast growth must end before the target.
    is_starting_ = is_starting_ && latency < (baseline_.value_or(target) + target) / 2;
    budget_bytes_ *= is_late ? kShrinkFactor : is_starting_ ? kStartGrowthFactor : kGrowthFactor;
    budget_bytes_ = std::clamp(budget_bytes_, kMinBudgetBytes, kMaxBudgetBytes);
  }
  ++epochs_since_baseline_;
  if (oldest.is_baseline) update_baseline(latency);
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

// Without backfill, a slow live event waits for an interval and a slow close. Backfill may add half
// of that time; the rest of the factor 2 is for the epochs that miss the target.
Duration BackfillLimiter::compute_target_latency(Duration epoch_interval) const {
  const Duration baseline = baseline_.value_or(Duration());
  const Duration slow_close = baseline + std::min(baseline_deviation_, baseline / 2);
  return slow_close + (epoch_interval + slow_close) / 2;
}

}  // namespace epochgraph
