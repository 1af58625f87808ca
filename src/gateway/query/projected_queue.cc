#include "gateway/query/projected_queue.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr Duration kWindowDuration = 200ms;
// The added statements get at most this share of the measured capacity, so that the queue drains.
constexpr int kMaxUtilizationPercent = 97;

}  // namespace

void ProjectedQueue::record_start(MonotonicTime queue_time, MonotonicTime now) {
  backlog_time_ += std::max(now - std::max(queue_time, last_start_time_), Duration());
  last_start_time_ = std::max(last_start_time_, now);
  ++start_count_;
  if (now < window_end_time_) return;
  const bool is_consecutive = now < window_end_time_ + kWindowDuration;
  previous_service_time_ = is_consecutive ? last_service_time_ : Duration();
  last_service_time_ = std::exchange(backlog_time_, {}) / std::exchange(start_count_, 0);
  window_end_time_ = now + kWindowDuration;
}

void ProjectedQueue::add_statement(MonotonicTime now) {
  drain_time_ = std::max(drain_time_, now) + get_service_time(now) * 100 / kMaxUtilizationPercent;
}

Duration ProjectedQueue::get_delay(MonotonicTime now) const {
  return std::max(drain_time_, now) - now;
}

// One stall of the process inflates only one window.
Duration ProjectedQueue::get_service_time(MonotonicTime now) const {
  if (now >= window_end_time_ + kWindowDuration) return {};
  return std::min(last_service_time_, previous_service_time_);
}

}  // namespace epochgraph
