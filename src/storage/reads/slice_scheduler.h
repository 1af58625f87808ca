// Runs the reads that need more than their first slice. An interactive one continues with one slice
// per loop iteration, and a still longer one as a background task, so a scan delays a short read by
// at most one slice. While short reads arrive, the background pauses between slices: a thread that
// never sleeps would make its machine's other threads wait for a core.
// Threads: the reader's event loop's.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>

#include "storage/reads/read_execution.h"
#include "storage/scheduling.h"
#include "storage/storage_settings.h"

namespace epochgraph::storage {

using ExecutionPtr = std::unique_ptr<ReadExecution>;

inline constexpr WorkBudget kReadSliceBudget = 5'000;

class SliceScheduler {
 public:
  // Receives kOk if the execution is complete, and otherwise the reason to refuse it.
  using EndHandler = absl::AnyInvocable<void(ExecutionPtr, ReadStatus)>;
  // Called after each slice that leaves the execution incomplete.
  using ProgressHandler = absl::AnyInvocable<void(const ReadExecution&)>;

  // `settings` outlives this object.
  SliceScheduler(EventLoop& loop, const StorageSettings& settings, EndHandler on_end,
                 ProgressHandler on_progress);

  bool has_capacity_for(const ReadExecution& execution) const;
  // Requires has_capacity_for(*execution).
  void queue_execution(ExecutionPtr execution);
  // Runs one slice out of turn, and returns its work.
  WorkBudget run_short_slice() { return run_next_slice(short_reads_); }
  // Does not call `on_end`.
  void remove_reads(absl::FunctionRef<bool(const AcceptedRead&)> is_removed);
  // Ends the reads whose deadline has passed.
  void expire_reads();
  void record_interactive_read(MonotonicTime now) { last_interactive_read_time_ = now; }

  bool has_short_reads() const { return !short_reads_.empty(); }
  std::size_t get_read_count() const { return short_reads_.size() + long_reads_.size(); }

 private:
  void schedule_slices();
  void run_long_slice();
  WorkBudget run_next_slice(std::deque<ExecutionPtr>& queue);

  EventLoop& loop_;
  const StorageSettings& settings_;
  EndHandler on_end_;
  ProgressHandler on_progress_;
  std::deque<ExecutionPtr> short_reads_;
  std::deque<ExecutionPtr> long_reads_;
  OwnedTimer short_slice_timer_;
  bool is_long_slice_posted_ = false;
  OwnedTimer long_pause_timer_;
  MonotonicTime last_interactive_read_time_;
};

}  // namespace epochgraph::storage
