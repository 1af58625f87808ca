#include "gateway/view/view_waiters.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxWaiterCount = 1 << 18;

}  // namespace

Error make_timeout_error(const ClusterView& view, std::string_view goal) {
  const std::string problem = view.describe_problem();
  return make_error(
      view.is_leader_responsive() ? ErrorCode::kDeadlineExceeded : ErrorCode::kUnavailable,
      "the timeout elapsed while waiting for {}{}{}", goal, problem.empty() ? "" : ": ", problem);
}

ViewWaiters::ViewWaiters(EventLoop& loop, ClusterView& view) : loop_(loop), view_(view) {
  view_.add_listener([this] {
    complete_waiters(synchronization_waiters_);
    complete_waiters(save_waiters_);
    complete_waiters(save_or_stall_waiters_);
  });
}

void ViewWaiters::wait_until_synchronized(MonotonicTime deadline, StatusCallback callback) {
  const MonotonicTime now = loop_.get_time();
  view_.request_probe();
  add_waiter(synchronization_waiters_, 0, "the newest epoch", deadline,
             {[this, now] { return view_.is_synchronized_since(now); }, std::move(callback)});
}

void ViewWaiters::wait_until_saved(Epoch epoch, MonotonicTime deadline, StatusCallback callback) {
  add_waiter(save_waiters_, epoch.value, "the accepted request's epoch to close", deadline,
             {[this, epoch] { return view_.get_timeline().get_saved_epoch() >= epoch; },
              std::move(callback)});
}

void ViewWaiters::wait_until_saved_or_stalled(Epoch epoch, MonotonicTime deadline,
                                              StatusCallback callback) {
  const auto is_done = [this, epoch] {
    const TimelineView& timeline = view_.get_timeline();
    return timeline.get_saved_epoch() >= epoch || timeline.is_closing_stalled(loop_.get_time());
  };
  add_waiter(save_or_stall_waiters_, epoch.value, "an epoch to close", deadline,
             {is_done, std::move(callback)});
}

void ViewWaiters::add_waiter(Queue& queue, std::uint64_t rank, std::string_view goal,
                             MonotonicTime deadline, Waiter waiter) {
  if (waiter.condition()) return waiter.callback({});
  if (queue.size() >= kMaxWaiterCount) {
    return waiter.callback(
        make_error(ErrorCode::kThrottled, "{} requests already wait for {}", queue.size(), goal));
  }
  const Key key{rank, next_waiter_number_++};
  waiter.timer = loop_.start_timer(deadline - loop_.get_time(), [this, &queue, key, goal] {
    queue.extract(key).mapped().callback(make_timeout_error(view_, goal));
  });
  queue.emplace(key, std::move(waiter));
}

void ViewWaiters::complete_waiters(Queue& queue) {
  while (!queue.empty() && queue.begin()->second.condition()) {
    auto node = queue.extract(queue.begin());
    loop_.cancel_timer(node.mapped().timer);
    node.mapped().callback({});
  }
}

}  // namespace epochgraph
