#include "storage/reads/scan_runner.h"

#include <algorithm>

#include "io/thread_scheduling.h"

namespace epochgraph::storage {
namespace {

// Each has a plan of its own.
constexpr std::size_t kMaxReadCount = 64;
// The size of a worker's pool.
constexpr std::size_t kMaxThreadCount = 4;
// A task ends at a multiple of this, where its read may report its usage.
constexpr std::int64_t kSlicesPerTask = 64;
// A thread that wakes may wait this long for the core of a task.
constexpr Duration kMaxTaskTime = 2ms;
// Of consecutive slices. Each waits for the writer's next admission of readers.
constexpr int kMaxBlockedCount = 4;
constexpr Duration kLatchRetryDelay = 200us;
constexpr Duration kMaxBackgroundPause = 20ms;
// A thread that loses a quarter of its time runs for a fifth of it.
constexpr int kPausePerLostTime = 16;
// Interrupts take less than this part of an otherwise idle core.
constexpr int kIgnoredLossDivisor = 50;
constexpr Duration kMaxOwedPause = 100ms;
// For this long after a contended task, only reads with this many slices restart.
constexpr Duration kContentionTimeout = 200ms;
constexpr std::int64_t kMinContendedSliceCount = 512;

}  // namespace

Duration compute_background_pause(Duration run_time, std::int64_t cpu_percent) {
  return std::clamp<Duration>(run_time * (100 - cpu_percent) / cpu_percent, 0s,
                              kMaxBackgroundPause);
}

Duration ContentionPacer::compute_pause(Duration run_time, Duration cpu_time,
                                        std::int64_t min_cpu_percent) {
  const Duration lost_time =
      std::max<Duration>(run_time - run_time / kIgnoredLossDivisor - cpu_time, 0s);
  owed_pause_ = std::min(owed_pause_ + kPausePerLostTime * lost_time, kMaxOwedPause);
  if (min_cpu_percent == 100) owed_pause_ = {};
  const Duration pause = std::min(owed_pause_, compute_background_pause(run_time, min_cpu_percent));
  owed_pause_ -= pause;
  return pause;
}

bool ScanRunner::can_add_execution(const ReadExecution& execution) const {
  if (execution.get_slice_count() < kMinContendedSliceCount &&
      loop_.get_iteration_time() < contention_end_time_) {
    return false;
  }
  return replicas_.get_worker_count() > 0 && get_read_count() < kMaxReadCount &&
         execution.can_restart() &&
         (added_count_ > 0 || replicas_.get_scan_thread_limit().can_add_reader());
}

void ScanRunner::add_execution(ExecutionPtr execution) {
  if (added_count_ == 0) replicas_.get_scan_thread_limit().add_reader();
  execution->restart_with_own_plan();
  ++added_count_;
  queue_.push_back(std::move(execution));
  start_tasks();
}

void ScanRunner::remove_reads(absl::FunctionRef<bool(const AcceptedRead&)> is_removed) {
  std::erase_if(queue_, [&](const ExecutionPtr& entry) { return is_removed(entry->get_read()); });
  for (ScanTask& task : tasks_) task.is_removed |= is_removed(task.execution->get_read());
}

void ScanRunner::start_tasks() {
  while (!queue_.empty() && thread_count_ < kMaxThreadCount) {
    if (loop_.get_time() >= queue_.front()->get_read().deadline) {
      ExecutionPtr expired = std::move(queue_.front());
      queue_.pop_front();
      listener_.handle_end(std::move(expired), ReadStatus::kTimedOut);
      continue;
    }
    // Every loop gets one thread, so that the reads of other loops cannot starve its own.
    const std::size_t max_count = thread_count_ == 0 ? SIZE_MAX : replicas_.get_worker_count();
    if (!replicas_.get_scan_thread_limit().try_begin_task(max_count)) return;
    ++thread_count_;
    const auto task = tasks_.insert(tasks_.end(), {std::move(queue_.front())});
    queue_.pop_front();
    loop_.run_on_worker(
        WorkerQueue::kReplica, [this, &running = *task] { run_task(running); },
        [this, task] { finish_task(task); });
  }
}

// Simulated time does not advance in a task, so there its CPU time has no effect.
void ScanRunner::run_task(ScanTask& task) const {
  ReadExecution& execution = *task.execution;
  const Duration initial_cpu_time = get_thread_cpu_time();
  const MonotonicTime start_time = loop_.get_time();
  int blocked_count = 0;
  do {
    task.is_complete = execution.run_slice(kReadSliceBudget);
    task.run_time = loop_.get_time() - start_time;
    blocked_count = execution.is_blocked() ? blocked_count + 1 : 0;
  } while (!task.is_complete && task.run_time < kMaxTaskTime && blocked_count < kMaxBlockedCount &&
           (blocked_count > 0 || execution.get_slice_count() % kSlicesPerTask != 0));
  task.cpu_time = get_thread_cpu_time() - initial_cpu_time;
}

void ScanRunner::finish_task(std::list<ScanTask>::iterator position) {
  ScanTask task = std::move(*position);
  tasks_.erase(position);
  task.execution->add_cpu_time(task.run_time);
  Duration pause{};
  const MonotonicTime now = loop_.get_time();
  if (replicas_.get_scan_thread_limit().has_interactive_load(now)) {
    pause =
        pacer_.compute_pause(task.run_time, task.cpu_time, settings_.background_read_cpu_percent);
    contention_end_time_ = pacer_.is_contended() ? now + kContentionTimeout : MonotonicTime();
  }
  if (task.execution->is_blocked()) pause = std::max(pause, kLatchRetryDelay);
  if (task.is_complete && !task.is_removed) {
    listener_.handle_end(std::move(task.execution), ReadStatus::kOk);
  } else if (!task.is_removed) {
    if (!task.execution->is_blocked()) listener_.handle_progress(*task.execution);
    queue_.push_back(std::move(task.execution));
  }
  if (pause == Duration()) return release_thread();
  loop_.start_timer(pause, [this] { release_thread(); });
}

void ScanRunner::release_thread() {
  --thread_count_;
  replicas_.get_scan_thread_limit().end_task();
  start_tasks();
}

}  // namespace epochgraph::storage
