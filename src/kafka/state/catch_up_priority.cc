#include "kafka/state/catch_up_priority.h"

namespace epochgraph {
namespace {

// Of the topic's rate. At this ratio, a catch-up takes twice the lag.
constexpr double kMinRateRatio = 1.5;

}  // namespace

void CatchUpPriority::add_sample(const OffsetTotals& totals, MonotonicTime now) {
  if (sample_) {
    const auto compute_rate = [&](std::int64_t OffsetTotals::* field) {
      return static_cast<double>(totals.*field - sample_->totals.*field) /
             std::chrono::duration<double>(now - sample_->time).count();
    };
    if (priority_ == IngestPriority::kBackfill)
      backfill_rate_ = compute_rate(&OffsetTotals::saved_offset);
    priority_ = backfill_rate_ >= kMinRateRatio * compute_rate(&OffsetTotals::end_offset)
                    ? IngestPriority::kBackfill
                    : IngestPriority::kLive;
  }
  sample_ = {totals, now};
}

}  // namespace epochgraph
