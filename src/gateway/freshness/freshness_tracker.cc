#include "gateway/freshness/freshness_tracker.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "gateway/deadline.h"

namespace epochgraph {
namespace {

constexpr Duration kOldConfirmationInterval = 2s;
constexpr std::size_t kMaxOldConfirmations = 50'000;
constexpr std::size_t kMaxPauseCount = 64;

}  // namespace

std::int64_t FreshnessTracker::compute_elapsed_ms(MonotonicTime start_time,
                                                  MonotonicTime now) const {
  // A pause cannot reverse the order of two readings.
  if (start_time > now) return 0;
  const Duration elapsed = now - start_time;
  // The margin of 0.1% is twice the largest rate at which Linux slews a clock.
  std::int64_t elapsed_ms = convert_to_milliseconds(elapsed + elapsed / 1000);
  for (auto pause = pauses_.rbegin();
       pause != pauses_.rend() && pause->detection_time >= start_time; ++pause) {
    elapsed_ms += pause->lost_ms;
  }
  return elapsed_ms;
}

void FreshnessTracker::record_pause(MonotonicTime detection_time, Duration lost_time) {
  if (pauses_.size() == kMaxPauseCount) {
    // A merge dates a pause later, which overstates the ages in between. Choosing the smallest gap
    // relative to its age keeps that error proportional, although a slewed clock gives many pauses.
    const auto compute_relative_gap = [&](std::size_t index) {
      const MonotonicTime time = pauses_[index].detection_time;
      return std::chrono::duration<double>(time - pauses_[index - 1].detection_time) /
             (detection_time - time + 1ms);
    };
    const std::size_t index = std::ranges::min(std::views::iota(std::size_t{1}, pauses_.size()), {},
                                               compute_relative_gap);
    pauses_[index].lost_ms += pauses_[index - 1].lost_ms;
    pauses_.erase(pauses_.begin() + static_cast<std::ptrdiff_t>(index) - 1);
  }
  pauses_.push_back({detection_time, convert_to_milliseconds(lost_time)});
  lost_ms_ += pauses_.back().lost_ms;
}

void FreshnessTracker::add_confirmation(const Confirmation& confirmation) {
  if (!confirmations_.empty() && confirmations_.back().probe_time >= confirmation.probe_time) {
    return;
  }
  while (!confirmations_.empty() &&
         confirmations_.back().committed_epoch >= confirmation.committed_epoch) {
    confirmations_.pop_back();
  }
  confirmations_.push_back(confirmation);
}

void FreshnessTracker::discard_before(Epoch horizon) {
  while (confirmations_.size() > 1 && confirmations_[1].committed_epoch <= horizon) {
    const Confirmation& oldest = confirmations_.front();
    GRAPH_CHECK(oldest.probe_time < confirmations_[1].probe_time &&
                    oldest.committed_epoch < confirmations_[1].committed_epoch,
                "the confirmation of epoch {} is out of order", oldest.committed_epoch);
    if (old_confirmations_.empty() ||
        oldest.probe_time - old_confirmations_.back().probe_time >= kOldConfirmationInterval) {
      if (old_confirmations_.size() == kMaxOldConfirmations) old_confirmations_.pop_front();
      old_confirmations_.push_back(oldest);
    }
    confirmations_.pop_front();
  }
}

std::optional<std::int64_t> FreshnessTracker::compute_age_ms(Epoch epoch, MonotonicTime now) const {
  // The closed epoch, which nearly every query reads, is within the last few confirmations.
  constexpr std::ptrdiff_t kRecentCount = 4;
  auto first = confirmations_.begin();
  if (std::ssize(confirmations_) > kRecentCount &&
      (confirmations_.end() - kRecentCount)->committed_epoch <= epoch) {
    first = confirmations_.end() - kRecentCount;
  }
  const auto next = std::ranges::upper_bound(first, confirmations_.end(), epoch, {},
                                             &Confirmation::committed_epoch);
  if (next != confirmations_.begin()) return compute_elapsed_ms(std::prev(next)->probe_time, now);
  const auto old_next =
      std::ranges::upper_bound(old_confirmations_, epoch, {}, &Confirmation::committed_epoch);
  if (old_next == old_confirmations_.begin()) return std::nullopt;
  return compute_elapsed_ms(std::prev(old_next)->probe_time, now);
}

std::optional<Epoch> FreshnessTracker::find_oldest_epoch_within(std::int64_t max_age_ms,
                                                                MonotonicTime now) const {
  const auto oldest =
      std::ranges::partition_point(confirmations_, [&](const Confirmation& confirmation) {
        return compute_elapsed_ms(confirmation.probe_time, now) > max_age_ms;
      });
  if (oldest == confirmations_.end()) return std::nullopt;
  return oldest->committed_epoch;
}

}  // namespace epochgraph
