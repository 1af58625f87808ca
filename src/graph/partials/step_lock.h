// The readers of one list exclude each other for one step, while they share the partition's latch.
// A reader that slept on such a mutex would stall its event loop and the partition's writer, so it
// ends its step instead. See journal/design/hot-partition.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>

#include "base/spin_wait.h"
#include "base/work_budget.h"

namespace epochgraph {

// The steps of this thread that have ended at a locked mutex. Their reads should pause.
constinit inline thread_local std::uint64_t thread_blocked_step_count = 0;

namespace graph_internal {

inline constexpr Duration kStepLockTimeout = 10us;

// The result owns nothing if `mutex` stays locked for longer than a usual step.
[[nodiscard]] inline std::unique_lock<std::mutex> try_lock_briefly(std::mutex& mutex) {
  std::unique_lock lock(mutex, std::defer_lock);
  spin_until([&] { return lock.try_lock(); }, kStepLockTimeout);
  return lock;
}

inline void end_blocked_step(WorkBudget& budget) {
  ++thread_blocked_step_count;
  budget = std::min<WorkBudget>(budget, 0);
}

// Like try_lock_briefly. After a failure the caller returns, and its read resumes later.
[[nodiscard]] inline std::unique_lock<std::mutex> lock_or_end_step(std::mutex& mutex,
                                                                   WorkBudget& budget) {
  std::unique_lock lock = try_lock_briefly(mutex);
  if (!lock) end_blocked_step(budget);
  return lock;
}

// For a mutex that is held only for a lookup. It sleeps only if the holder is preempted.
[[nodiscard]] inline std::unique_lock<std::mutex> lock_after_spinning(std::mutex& mutex) {
  std::unique_lock lock = try_lock_briefly(mutex);
  if (!lock) lock.lock();
  return lock;
}

}  // namespace graph_internal
}  // namespace epochgraph
