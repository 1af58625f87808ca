// The epochs that wait to be applied, in one queue for each replica. Any number of threads run
// them. A thread takes the replica with the oldest waiting epoch, and no replica waits for another.
// Threads: any, unless a function says otherwise.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <queue>
#include <vector>

#include "storage/log/epoch_application.h"
#include "storage/replica_set.h"

namespace epochgraph::storage {

// The application of one epoch to one replica. The submitter owns it, and may use it again once
// `is_done` is set.
struct ApplyTask {
  ApplyTask(std::size_t replica_index, EpochApplication epoch_application,
            std::atomic<std::size_t>& epoch_task_count)
      : queue_index(replica_index),
        application(std::move(epoch_application)),
        unfinished_count(epoch_task_count) {}

  const std::size_t queue_index;
  EpochApplication application;
  // Of the tasks of its epoch. The pipeline's last access to a task decrements it.
  std::atomic<std::size_t>& unfinished_count;
  std::atomic<bool> is_done = false;
};

class ApplyPipeline {
 public:
  struct Backlog {
    std::size_t ready_replica_count = 0;  // Those with tasks that no thread has taken.
    std::size_t record_bytes = 0;         // Of all unfinished tasks.
  };

  ApplyPipeline(MemoryGuard& memory_guard, ReplicaSet& replica_set)
      : memory_guard_(memory_guard), replica_set_(replica_set) {}

  // Tasks with equal `queue_index` belong to one replica, and run in the order of submission.
  void submit_tasks(std::span<ApplyTask* const> tasks);
  // Runs steps until `budget` is spent or no replica can proceed, and returns true in the first
  // case. If only readers are in the way, it first tries again for up to `spin_timeout`. Calls
  // `on_epoch_applied` after the last task of an epoch.
  bool run_tasks(WorkBudget budget, Duration spin_timeout,
                 absl::FunctionRef<void()> on_epoch_applied);

  Backlog get_backlog() const;
  // While this is true, no step that allocates memory runs.
  bool is_waiting_for_memory() const { return is_waiting_for_memory_; }
  void end_memory_wait() { is_waiting_for_memory_ = false; }

 private:
  enum class StepResult : std::uint8_t { kProgressed, kYielded, kBlocked, kDone };

  struct QueuedTask {
    std::uint64_t sequence = 0;
    ApplyTask* task = nullptr;
    auto operator<=>(const QueuedTask& other) const { return sequence <=> other.sequence; }
  };

  // Returns nullptr if no replica is ready. The task stays at the front of its queue.
  ApplyTask* take_task();
  void return_tasks(std::vector<ApplyTask*>& tasks);
  // Returns true if it was the last task of its epoch.
  bool finish_task(ApplyTask& task);
  bool has_next_task(const ApplyTask& task) const;
  StepResult run_step(ApplyTask& task);
  bool try_charge_step(const Partition& partition);

  MemoryGuard& memory_guard_;
  ReplicaSet& replica_set_;
  std::atomic<bool> is_waiting_for_memory_ = false;

  mutable std::mutex mutex_;  // Guards the members below.
  std::deque<std::deque<QueuedTask>> queues_;
  // The fronts of the queues that no thread has taken, oldest first.
  std::priority_queue<QueuedTask, std::vector<QueuedTask>, std::greater<>> ready_tasks_;
  std::uint64_t submitted_count_ = 0;
  std::size_t record_bytes_ = 0;
};

}  // namespace epochgraph::storage
