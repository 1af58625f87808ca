// Runs the reads that need more than their first slice. An interactive one continues with one slice
// per loop iteration, and a still longer one as a background task, so a scan delays a short read by
// at most one slice. While short reads arrive, the background pauses between slices: a thread that
// never sleeps would make its machine's other threads wait for a core. A long read that has waited
// for as long as it has run restarts in a ScanRunner.
// Threads: the reader's event loop's.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>

#include "storage/reads/read_execution.h"
#include "storage/reads/scan_runner.h"
#include "storage/scheduling.h"
#include "storage/storage_settings.h"

namespace epochgraph::storage {

class SliceScheduler final : private ReadListener {
 public:
  // Receives kOk if the execution is complete, and otherwise the reason to refuse it.
  using EndHandler = absl::AnyInvocable<void(ExecutionPtr, ReadStatus)>;
  // Called after each slice that leaves the execution incomplete.
  using ProgressHandler = absl::AnyInvocable<void(const ReadExecution&)>;

  // `settings` and `replicas` outlive this object.
  SliceScheduler(EventLoop& loop, const StorageSettings& settings, ReplicaView& replicas,
                 EndHandler on_end, ProgressHandler on_progress);

  bool has_capacity_for(const ReadExecution& execution) const;
  // Requires has_capacity_for(*execution).
  void queue_execution(ExecutionPtr execution);
  // Runs one slice out of turn, and returns its work.
  WorkBudget run_short_slice() { return run_next_slice(short_reads_); }
  // Does not call `on_end`.
  void remove_reads(absl::FunctionRef<bool(const AcceptedRead&)> is_removed);
  // Ends the reads whose deadline has passed.
  void expire_reads();
  void record_interactive_read(MonotonicTime now) {
    last_interactive_read_time_ = now;
    scan_runner_.record_interactive_read(now);
  }

  bool has_short_reads() const { return !short_reads_.empty(); }
  std::size_t get_read_count() const { return short_reads_.size() + count_long_reads(); }
  std::uint64_t get_restart_count() const { return scan_runner_.get_added_count(); }

 private:
  void handle_end(ExecutionPtr execution, ReadStatus status) override {
    on_end_(std::move(execution), status);
  }
  void handle_progress(const ReadExecution& execution) override { on_progress_(execution); }

  std::size_t count_long_reads() const {
    return long_reads_.size() + scan_runner_.get_read_count();
  }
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
  std::size_t blocked_count_ = 0;  // Of the last slices.
  ScanRunner scan_runner_;
};

}  // namespace epochgraph::storage
