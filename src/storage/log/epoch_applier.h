// Applies a queue of epochs to a fixed group of replicas, one bounded slice per loop iteration.
// A large epoch is applied to several replicas in parallel.
// A step that does not fit in memory waits, while the replica serves its earlier epochs.
// Threads: the event loop's.
// Invariant: a replica is in at most one applier.
#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "storage/log/epoch_application.h"
#include "storage/replica_set.h"
#include "storage/scheduling.h"
#include "storage/storage_events.h"

namespace epochgraph::storage {

class EpochApplier {
 public:
  // `on_applied` runs after each slice that completed an epoch, and must not destroy the applier.
  EpochApplier(StorageContext& context, ReplicaSet& replica_set, StorageEvents& events,
               std::vector<ReplicaPtr> replicas, Task on_applied);

  // Requires is_idle().
  void add_replica(ReplicaPtr replica) { replicas_.push_back(std::move(replica)); }
  // The epoch is applied to the replicas that it lists and whose position precedes it directly.
  void enqueue_epoch(PendingEpoch epoch);
  // Runs one slice now, and the rest in later iterations.
  void apply_queued_epochs();

  bool is_idle() const { return queue_.empty(); }
  bool is_waiting_for_memory() const { return is_waiting_for_memory_; }
  const std::vector<ReplicaPtr>& get_replicas() const { return replicas_; }
  // The last epoch that left the queue.
  Epoch get_completed_epoch() const { return completed_epoch_; }

 private:
  // The application of the first queued epoch to one replica.
  struct ReplicaTask {
    const ReplicaPtr* replica = nullptr;  // In replicas_.
    EpochApplication application;
  };

  WorkBudget compute_slice_budget() const;
  std::size_t compute_helper_count() const;
  void create_tasks();
  // Runs tasks_ and removes those that are done.
  void run_tasks(WorkBudget& budget);
  // An ItemStep, which may run on a helper thread.
  bool run_task_step(ReplicaTask& task);
  bool try_charge_step(const Partition& partition);

  StorageContext& context_;
  ReplicaSet& replica_set_;
  StorageEvents& events_;
  std::vector<ReplicaPtr> replicas_;
  Task on_applied_;
  std::deque<PendingEpoch> queue_;
  Epoch completed_epoch_;
  // The state of the epoch at the front of the queue.
  std::vector<ReplicaTask> tasks_;  // Empty before its start.
  CatalogPtr new_catalog_;
  std::atomic<bool> is_waiting_for_memory_ = false;  // Since the start of the last slice.
  // A timer rather than a background task: apply must not wait behind scans and checkpoints.
  MonotonicTime slice_end_time_;
  OwnedTimer continuation_timer_;
};

}  // namespace epochgraph::storage
