// Runs long reads of one event loop on the threads of its pool, so that they use idle cores and no
// short read waits for their slices. While short reads arrive and those threads are preempted,
// each pauses, down to `background_read_cpu_percent`. See journal/design/scan-threads.md.
// Threads: the reader's event loop's. One thread of the pool at a time runs an execution.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <list>

#include "storage/reads/read_execution.h"
#include "storage/storage_settings.h"

namespace epochgraph::storage {

inline constexpr WorkBudget kReadSliceBudget = 5'000;

class ReadListener {
 public:
  virtual ~ReadListener() = default;
  // `status` is kOk if the execution is complete, and otherwise the reason to refuse it.
  virtual void handle_end(ExecutionPtr execution, ReadStatus status) = 0;
  // Follows slices that leave the execution incomplete.
  virtual void handle_progress(const ReadExecution& execution) = 0;
};

// The pause that limits work of `run_time` to `cpu_percent` of the time.
Duration compute_background_pause(Duration run_time, std::int64_t cpu_percent);

// Lets a thread run without pauses only while no other thread needs its core.
class ContentionPacer {
 public:
  // After a task that was on a CPU for `cpu_time` of its `run_time`.
  Duration compute_pause(Duration run_time, Duration cpu_time, std::int64_t min_cpu_percent);
  // True if the last pause was limited by `min_cpu_percent`.
  bool is_contended() const { return owed_pause_ > Duration(); }

 private:
  Duration owed_pause_{};  // Preemptions are rare and long, so one is spread over several tasks.
};

class ScanRunner {
 public:
  // The arguments outlive this object.
  ScanRunner(EventLoop& loop, const StorageSettings& settings, ReplicaView& replicas,
             ReadListener& listener)
      : loop_(loop), settings_(settings), replicas_(replicas), listener_(listener) {}

  void record_interactive_read(MonotonicTime now) {
    replicas_.get_scan_thread_limit().record_interactive_read(now);
  }
  // Also false if the restart would probably lose more than it gains.
  bool can_add_execution(const ReadExecution& execution) const;
  // Restarts it. Requires can_add_execution(*execution).
  void add_execution(ExecutionPtr execution);
  // Does not call the listener.
  void remove_reads(absl::FunctionRef<bool(const AcceptedRead&)> is_removed);

  std::size_t get_read_count() const { return queue_.size() + tasks_.size(); }
  std::uint64_t get_added_count() const { return added_count_; }

 private:
  struct ScanTask {
    ExecutionPtr execution;
    bool is_removed = false;
    // The pool's thread writes the others.
    bool is_complete = false;
    Duration run_time{};
    Duration cpu_time{};
  };

  void start_tasks();
  // On a thread of the pool.
  void run_task(ScanTask& task) const;
  void finish_task(std::list<ScanTask>::iterator position);
  void release_thread();

  EventLoop& loop_;
  const StorageSettings& settings_;
  ReplicaView& replicas_;
  ReadListener& listener_;
  std::deque<ExecutionPtr> queue_;
  std::list<ScanTask> tasks_;
  std::size_t thread_count_ = 0;  // Those with a task, and those that pause after one.
  std::uint64_t added_count_ = 0;
  ContentionPacer pacer_;
  MonotonicTime contention_end_time_;  // Until then, no core is assumed to be idle.
};

}  // namespace epochgraph::storage
