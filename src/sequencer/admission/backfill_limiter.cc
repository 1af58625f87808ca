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
constexpr double kMaxBudgetBytes = 4 << 20;
const double kGain = xp("EG_GAIN", 0.08);
const double kF = xp("EG_F", 0.7);
const double kK = xp("EG_K", 2.5);
constexpr int kSmoothingDivisor = 8;
// A longer latency is a stall, and would leave the baseline too high for long.
constexpr Duration kMaxLatencySample = 600ms;
// While closing is stalled, further epochs extend the last entry.
constexpr std::size_t kMaxUnclosedEpochCount = 1024;

}  // namespace

void BackfillLimiter::record_arrival(std::string_view producer, IngestPriority priority,
                                     MonotonicTime now) {
  if (priority == IngestPriority::kLive && !live_producers_.empty()) {
    const Duration gap = std::min(now - live_producers_.front().arrival_time, kMaxLatencySample);
    live_gap_ += (gap - live_gap_) / kSmoothingDivisor;
  }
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
  static const double kN = xp("EG_N", 1.5);
  const double epoch_count =
      kN + std::chrono::duration<double>(baseline_.value_or(Duration())) /
              std::max<Duration>(epoch_interval, baseline_.value_or(Duration()) / 3);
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

void BackfillLimiter::record_seal(Epoch epoch, bool is_backfill_waiting, bool is_sample, MonotonicTime now) {
  if (!is_backfill_waiting) live_bytes_ = 0;
  if (open_bytes_ > 0 && !has_live_traffic(now)) unlimited_epoch_ = epoch;
  const Epoch first_epoch = unclosed_epochs_.empty() ? epoch : unclosed_epochs_.front().epoch;
  if (unclosed_epochs_.size() < kMaxUnclosedEpochCount) {
    unclosed_epochs_.push_back(
        {.seal_time = now,
         .is_baseline = unclosed_bytes_ <= kMaxBaselineBytes && (needs_baseline() || !is_backfill_waiting),
         .is_limited = is_backfill_waiting && open_bytes_ > 0 && is_sample && !needs_baseline() && first_epoch > unlimited_epoch_});
  }
  unclosed_epochs_.back().epoch = epoch;
  unclosed_epochs_.back().backfill_bytes += std::exchange(open_bytes_, 0);
}

void BackfillLimiter::record_close(Epoch closed_epoch, Duration epoch_interval, MonotonicTime now) {
  if (unclosed_epochs_.empty() || unclosed_epochs_.front().epoch > closed_epoch) return;
  // Epochs that close together give one sample, so that one slow sync has little effect.
  const UnclosedEpoch oldest = unclosed_epochs_.front();
  std::optional<MonotonicTime> limited_seal_time;
  for (; !unclosed_epochs_.empty() && unclosed_epochs_.front().epoch <= closed_epoch;
       unclosed_epochs_.pop_front()) {
    if (unclosed_epochs_.front().is_limited && !limited_seal_time)
      limited_seal_time = unclosed_epochs_.front().seal_time;
    unclosed_bytes_ -= unclosed_epochs_.front().backfill_bytes;
  }
  const Duration latency = std::min(now - oldest.seal_time, kMaxLatencySample);
  if (limited_seal_time)
    update_budget(std::min(now - *limited_seal_time, kMaxLatencySample), compute_max_latency(epoch_interval, now));
  ++epochs_since_baseline_;
  if (oldest.is_baseline) update_baseline(latency);
}

bool BackfillLimiter::needs_baseline() const {
  return epochs_since_baseline_ >= kBaselineEpochInterval;
}

void BackfillLimiter::update_baseline(Duration latency) {
  const Duration previous_latency = std::exchange(last_baseline_sample_, latency);
  // While the samples fall, they may still include the wait behind a backlog.
  if (baseline_ && latency >= std::min(*baseline_, previous_latency)) epochs_since_baseline_ = 0;
  if (!baseline_ || latency < *baseline_ * 2 / 3) {
    baseline_ = (baseline_.value_or(latency) + latency) / 2;
    baseline_deviation_ /= 2;
    return;
  }
  baseline_deviation_ +=
      (std::chrono::abs(latency - *baseline_) - baseline_deviation_) / kSmoothingDivisor;
  *baseline_ += (latency - *baseline_) / kSmoothingDivisor;
}

bool BackfillLimiter::is_live_stream_steady(Duration epoch_interval, MonotonicTime now) const {
  return live_gap_ < epoch_interval && has_live_traffic(now) &&
         now - live_producers_.front().arrival_time < 10 * epoch_interval;
}

Duration BackfillLimiter::compute_max_latency(Duration epoch_interval, MonotonicTime now) const {
  const Duration baseline = baseline_.value_or(Duration());
  const Duration tail = baseline + std::min(2 * baseline_deviation_, baseline);
  epoch_interval = std::max(epoch_interval, baseline / 3);
  if (!is_live_stream_steady(epoch_interval, now)) return tail + std::max(tail / 2, epoch_interval);
  return std::chrono::duration_cast<Duration>(2 * (tail + epoch_interval) * kF) - (kSep ? baseline / 2 : epoch_interval);
}

void BackfillLimiter::update_budget(Duration latency, Duration max_latency) {
  latency_deviation_ += (std::min(std::chrono::abs(latency - latency_), max_latency) - latency_deviation_) / 32;
  latency_ += (latency - latency_) / kSmoothingDivisor;
  const Duration allowance = max_latency - baseline_.value_or(Duration());
  const Duration target = max_latency - std::min(std::chrono::duration_cast<Duration>(kK * latency_deviation_), allowance * 2 / 3);
  const double error = std::chrono::duration<double>(target - latency) / allowance;
  budget_bytes_ = std::clamp(budget_bytes_ * (1 + kGain * std::max(error, -2.0)), kMinBudgetBytes, kMaxBudgetBytes);
  static const bool kLog = xp("EG_LOG", 0);
  if (kLog) fprintf(stderr, "XP lat %.1Lf max %.1Lf target %.1Lf base %.1Lf dev %.1Lf budget %.0f\n", latency / 1.0ms, max_latency / 1.0ms, target / 1.0ms, baseline_.value_or(Duration()) / 1.0ms, baseline_deviation_ / 1.0ms, budget_bytes_ / 1024);
}

}  // namespace epochgraph
