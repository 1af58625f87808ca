// Applies a queue of epochs to a fixed group of replicas. It feeds an ApplyPipeline, starts as many
// threads for it as the backlog needs, and records their results. It never waits for them. An epoch
// that is too small to pay for a thread's wake-up is applied on the loop.
// A step that does not fit in memory waits, while the replica serves its earlier epochs.
// Threads: the event loop's. See journal/design/apply-pipeline.md.
// Invariant: a replica is in at most one applier.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "storage/log/apply_pipeline.h"
#include "storage/scheduling.h"
#include "storage/storage_events.h"

namespace epochgraph::storage {

class EpochApplier {
 public:
  // `on_applied` runs after replicas have advanced, and must not destroy the applier. The applier
  // is destroyed only while is_idle(), or after the loop has stopped.
  EpochApplier(StorageContext& context, ReplicaSet& replica_set, StorageEvents& events,
               std::vector<ReplicaPtr> replicas, Task on_applied);

  // Requires is_idle().
  void add_replica(ReplicaPtr replica);
  // The epoch is applied to the replicas that it lists and whose position precedes it directly.
  void enqueue_epoch(PendingEpoch epoch);
  // Starts the work on the queued epochs, and records what has been finished.
  void apply_queued_epochs();

  bool is_idle() const { return queue_.empty(); }
  bool is_waiting_for_memory() const { return is_waiting_for_memory_; }
  const std::vector<ReplicaPtr>& get_replicas() const { return replicas_; }
  // The last epoch that left the queue.
  Epoch get_completed_epoch() const { return completed_epoch_; }

 private:
  struct QueuedEpoch {
    explicit QueuedEpoch(PendingEpoch epoch) : pending(std::move(epoch)) {}

    PendingEpoch pending;
    std::vector<std::unique_ptr<ApplyTask>> tasks;  // Empty before the submission.
    std::atomic<std::size_t> unfinished_count = 0;
  };

  void submit_epochs();
  void submit_epoch(QueuedEpoch& epoch);
  // Returns true if an epoch has left the queue, or a replica has advanced.
  bool record_results();
  bool record_finished_tasks(const QueuedEpoch& epoch);
  bool should_apply_on_loop() const;
  void start_threads();
  // `has_spent_budget` is the result of ApplyPipeline::run_tasks.
  void handle_run_end(bool has_spent_budget);

  StorageContext& context_;
  ReplicaSet& replica_set_;
  StorageEvents& events_;
  std::vector<ReplicaPtr> replicas_;
  std::vector<EpochPosition> submitted_positions_;  // Of each replica, after its submitted tasks.
  Task on_applied_;
  std::deque<QueuedEpoch> queue_;
  std::size_t submitted_count_ = 0;  // The epochs at the front of `queue_` that the pipeline has.
  Epoch completed_epoch_;
  // A thread may start after the last task has ended, and the applier with it.
  std::shared_ptr<ApplyPipeline> pipeline_;
  std::size_t thread_count_ = 0;
  bool is_waiting_for_memory_ = false;  // Also during a retry, unlike the pipeline's value.
  OwnedTimer retry_timer_;              // While it runs, no work starts.
  TaskScope scope_;
};

}  // namespace epochgraph::storage
