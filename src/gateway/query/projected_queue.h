// The delay that a queue of statements will have once the admitted requests that wait for an epoch
// have joined it. The queue's own delay shows an overload only after that wait, and admission would
// accept every request until then. See journal/design/carried-checkouts.md.
// Threads: the event loop's.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace epochgraph {

class ProjectedQueue {
 public:
  // Call for each statement that starts. `queue_time` equals `now` if it was not queued.
  void record_start(MonotonicTime queue_time, MonotonicTime now);
  // Call for each admitted statement that may wait for an epoch.
  void add_statement(MonotonicTime now);
  // The delay if each added statement had joined the queue on its arrival.
  Duration get_delay(MonotonicTime now) const;

 private:
  // Zero without a recent backlog.
  Duration get_service_time(MonotonicTime now) const;

  // Of the current measurement window.
  MonotonicTime window_end_time_;
  Duration backlog_time_{};  // For which the queue was not empty.
  std::int64_t start_count_ = 0;
  MonotonicTime last_start_time_;

  // `backlog_time_ / start_count_` of the last two windows.
  Duration last_service_time_{};
  Duration previous_service_time_{};
  MonotonicTime drain_time_;
};

}  // namespace epochgraph
