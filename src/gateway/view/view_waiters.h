// Requests that wait for a condition on the ClusterView, each until its deadline.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <string_view>

#include "gateway/view/cluster_view.h"

namespace epochgraph {

using StatusCallback = absl::AnyInvocable<void(Status)>;

class ViewWaiters {
 public:
  ViewWaiters(EventLoop& loop, ClusterView& view);

  // Succeeds once the timeline holds every epoch that was committed before this call.
  void wait_until_synchronized(MonotonicTime deadline, StatusCallback callback);
  // Succeeds once the log records that `epoch` is closed.
  void wait_until_saved(Epoch epoch, MonotonicTime deadline, StatusCallback callback);
  // Also succeeds while closing is stalled.
  void wait_until_saved_or_stalled(Epoch epoch, MonotonicTime deadline, StatusCallback callback);

 private:
  using Condition = absl::AnyInvocable<bool()>;
  struct Waiter {
    Condition condition;
    StatusCallback callback;
    TimerId timer;
  };
  // Waiters complete in key order: a later one's condition implies an earlier one's.
  using Key = std::pair<std::uint64_t, std::uint64_t>;
  using Queue = std::map<Key, Waiter>;

  // `goal` has static storage duration.
  void add_waiter(Queue& queue, std::uint64_t rank, std::string_view goal, MonotonicTime deadline,
                  Waiter waiter);
  void complete_waiters(Queue& queue);

  EventLoop& loop_;
  ClusterView& view_;
  std::uint64_t next_waiter_number_ = 0;
  Queue synchronization_waiters_;
  Queue save_waiters_;
  Queue save_or_stall_waiters_;
};

// The error of a request whose deadline passed while it waited for `goal`, with the known cause.
Error make_timeout_error(const ClusterView& view, std::string_view goal);

}  // namespace epochgraph
