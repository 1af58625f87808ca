#include "gateway/query/load_control.h"

namespace epochgraph {
namespace {

// Enough for full messages. The limit goes lower only if queries otherwise time out.
constexpr std::int64_t kEfficientLimit = 256;
constexpr std::int64_t kMinLimit = 32;
constexpr Duration kMaxLoopDelay = 2ms;
constexpr Duration kMinAdjustmentInterval = 10ms;

}  // namespace

void ConcurrencyLimit::record_execution(Duration elapsed, Duration timeout, MonotonicTime now) {
  mean_execution_time_ += (elapsed - mean_execution_time_) / limit_;
  ++interval_.sample_count;
  if (elapsed > timeout / 2) ++interval_.slow_count;
  if (elapsed > timeout - timeout / 4) ++interval_.critical_count;
  // A change shows only after about half of the running queries have been replaced.
  if (now < interval_.end_time || 2 * interval_.sample_count < limit_) return;
  if (interval_.is_saturated) limit_ = std::min(compute_next_limit(), max_limit_);
  interval_ = {.end_time = now + kMinAdjustmentInterval};
}

std::int64_t ConcurrencyLimit::compute_next_limit() const {
  const std::int64_t lower_limit = limit_ - limit_ / 8;
  if (4 * interval_.critical_count > interval_.sample_count)
    return std::max(lower_limit, kMinLimit);
  // A query takes a few iterations, so this much delay explains most of its execution time.
  const bool is_loop_saturated = loop_delay_ > std::max(kMaxLoopDelay, mean_execution_time_ / 6);
  const bool is_slow = 4 * interval_.slow_count > interval_.sample_count;
  if (limit_ >= kEfficientLimit && (is_loop_saturated || is_slow)) {
    return std::max(lower_limit, kEfficientLimit);
  }
  return limit_ + limit_ / 4;
}

}  // namespace epochgraph
