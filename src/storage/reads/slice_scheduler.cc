#include "storage/reads/slice_scheduler.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Every short read can wait for one background slice in each of its rounds.
constexpr WorkBudget kBackgroundSliceBudget = 5'000;
// A read with slow slices is long after this time, if it may restart on a thread.
constexpr Duration kMaxShortReadTime = 50ms;
// Only the first reads of a queue take turns by slice, which keeps their state in the CPU cache.
constexpr std::size_t kMaxInterleavedReads = 4;
// After this many slices a long read goes to the back of its queue. One that aggregates never fills
// its page, and would otherwise keep its turn until its deadline.
constexpr std::int64_t kLongSlicesPerTurn = 64;
// A restart compiles a plan, which takes about as long as this many slices.
constexpr std::int64_t kMinRestartSliceCount = 16;
constexpr Duration kLatchRetryDelay = 50us;
constexpr std::size_t kMaxQueuedBytes = std::size_t{128} << 20;

bool is_interactive(const ReadExecution& execution) {
  return execution.get_read().request.priority == ReadPriority::kInteractive;
}

// A restart at most doubles the time of a read that has waited for as long as it has run.
bool is_restart_due(const ReadExecution& execution, MonotonicTime now) {
  const AcceptedRead& read = execution.get_read();
  return execution.get_slice_count() >= kMinRestartSliceCount && !read.request.is_branch() &&
         now - read.arrival_time >= 2 * execution.get_usage().cpu_time;
}

bool has_become_long(const ReadExecution& execution, MonotonicTime now, bool has_scan_threads) {
  return execution.get_slice_count() >= kMaxShortSliceCount ||
         (has_scan_threads && execution.get_usage().cpu_time >= kMaxShortReadTime &&
          is_restart_due(execution, now));
}

std::size_t sum_payload_bytes(const std::deque<std::unique_ptr<ReadExecution>>& queue) {
  std::size_t byte_count = 0;
  for (const auto& execution : queue) byte_count += execution->get_payload_bytes();
  return byte_count;
}

}  // namespace

SliceScheduler::SliceScheduler(EventLoop& loop, const StorageSettings& settings,
                               ReplicaView& replicas, EndHandler on_end,
                               ProgressHandler on_progress)
    : loop_(loop),
      settings_(settings),
      on_end_(std::move(on_end)),
      on_progress_(std::move(on_progress)),
      short_slice_timer_(loop, [this] { run_short_slice(); }),
      long_pause_timer_(loop, [this] { schedule_slices(); }),
      scan_runner_(loop, settings, replicas, *this) {}

bool SliceScheduler::has_capacity_for(const ReadExecution& execution) const {
  const std::deque<ExecutionPtr>& queue = is_interactive(execution) ? short_reads_ : long_reads_;
  const auto queue_limit = static_cast<std::size_t>(settings_.max_background_reads);
  // Small payloads need no sum: queue_limit bounds their total to kMaxQueuedBytes too.
  return (is_interactive(execution) ? queue.size() : count_long_reads()) < queue_limit &&
         (execution.get_payload_bytes() <= kMaxQueuedBytes / queue_limit ||
          sum_payload_bytes(queue) < kMaxQueuedBytes);
}

void SliceScheduler::queue_execution(ExecutionPtr execution) {
  GRAPH_CHECK(has_capacity_for(*execution), "the scheduler has no capacity for the execution");
  execution->detach_read();
  std::deque<ExecutionPtr>& queue = is_interactive(*execution) ? short_reads_ : long_reads_;
  queue.push_back(std::move(execution));
  blocked_count_ = 0;
  schedule_slices();
}

void SliceScheduler::remove_reads(absl::FunctionRef<bool(const AcceptedRead&)> is_removed) {
  for (std::deque<ExecutionPtr>* queue : {&short_reads_, &long_reads_}) {
    std::erase_if(*queue,
                  [&](const ExecutionPtr& execution) { return is_removed(execution->get_read()); });
  }
  scan_runner_.remove_reads(is_removed);
}

void SliceScheduler::expire_reads() {
  const MonotonicTime now = loop_.get_time();
  for (std::deque<ExecutionPtr>* queue : {&short_reads_, &long_reads_}) {
    for (ExecutionPtr& execution : *queue) {
      if (now < execution->get_read().deadline) continue;
      on_end_(std::move(execution), ReadStatus::kTimedOut);
    }
    std::erase(*queue, nullptr);
  }
}

void SliceScheduler::schedule_slices() {
  if (!short_reads_.empty()) {
    const bool are_all_blocked = blocked_count_ >= short_reads_.size() + long_reads_.size();
    short_slice_timer_.start_if_idle(are_all_blocked ? kLatchRetryDelay : Duration());
  }
  if (long_reads_.empty() || long_pause_timer_.is_running()) return;
  if (std::exchange(is_long_slice_posted_, true)) return;
  loop_.post_background_task([this] { run_long_slice(); });
}

void SliceScheduler::run_long_slice() {
  const MonotonicTime start_time = loop_.get_time();
  run_next_slice(long_reads_);
  is_long_slice_posted_ = false;
  const std::int64_t percent = settings_.background_read_cpu_percent;
  if (percent < 100 && start_time < last_interactive_read_time_ + kInteractiveLoadTimeout) {
    // Elapsed time includes preemption, so the pauses grow on a busy machine.
    long_pause_timer_.start_if_idle(
        compute_background_pause(loop_.get_time() - start_time, percent));
  } else if (!long_reads_.empty() && blocked_count_ >= short_reads_.size() + long_reads_.size()) {
    long_pause_timer_.start_if_idle(kLatchRetryDelay);
  }
  schedule_slices();
}

WorkBudget SliceScheduler::run_next_slice(std::deque<ExecutionPtr>& queue) {
  // Expired reads do not use up the turns of the others.
  const MonotonicTime now = loop_.get_time();
  for (; !queue.empty() && now >= queue.front()->get_read().deadline; queue.pop_front()) {
    on_end_(std::move(queue.front()), ReadStatus::kTimedOut);
  }
  if (queue.empty()) return 0;
  ExecutionPtr execution = std::move(queue.front());
  queue.pop_front();
  const bool is_complete =
      execution->run_slice(&queue == &long_reads_ ? kBackgroundSliceBudget : kReadSliceBudget);
  const WorkBudget work = execution->get_slice_work();
  execution->add_cpu_time(loop_.get_time() - now);
  if (!is_complete && !execution->is_blocked()) on_progress_(*execution);
  blocked_count_ = execution->is_blocked() ? blocked_count_ + 1 : 0;
  if (is_complete) {
    on_end_(std::move(execution), ReadStatus::kOk);
  } else if (execution->is_blocked()) {
    queue.push_back(std::move(execution));
  } else if (&queue == &short_reads_ &&
             has_become_long(*execution, now, scan_runner_.can_add_execution(*execution))) {
    if (!execution->get_read().request.is_branch() &&
        std::cmp_less(count_long_reads(), settings_.max_background_reads)) {
      long_reads_.push_back(std::move(execution));
      // Its own arrival is no reason to pause it. The next short read restores the pauses.
      last_interactive_read_time_ = {};
    } else {
      on_end_(std::move(execution), ReadStatus::kOverloaded);
    }
  } else if (&queue == &long_reads_ && is_restart_due(*execution, now) &&
             scan_runner_.can_add_execution(*execution)) {
    scan_runner_.add_execution(std::move(execution));
  } else if (&queue == &long_reads_ && execution->get_slice_count() % kLongSlicesPerTurn == 0) {
    queue.push_back(std::move(execution));
  } else {
    const auto position =
        static_cast<std::ptrdiff_t>(std::min(queue.size(), kMaxInterleavedReads - 1));
    queue.insert(queue.begin() + position, std::move(execution));
  }
  schedule_slices();
  return work;
}

}  // namespace epochgraph::storage
