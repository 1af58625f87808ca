// Admits the gateways' sub-requests, and runs their first slice. A SliceScheduler runs the rest.
// The first slices of one iteration share a work budget. Further reads wait in a ReadBacklog, so
// that apply and progress reports run every few milliseconds at any rate of reads.
// Small reads that arrive in one iteration start in batches, whose cache misses overlap.
// A read that meets a write latch waits in a LatchWaitQueue, and does not block the loop.
// Threads: the event loop's.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "query/plan/plan_compiler.h"
#include "storage/reads/latch_wait_queue.h"
#include "storage/reads/read_backlog.h"
#include "storage/reads/read_replier.h"
#include "storage/reads/slice_scheduler.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class ReadService final : public LocalReader {
 public:
  ReadService(ServerContext context, const StorageSettings& settings, SharedReplicas& replicas);
  ~ReadService() override { context_.messenger.set_local_reader(nullptr); }

  void handle_request(ServerId sender, const ReadRequest& request);
  void run_local_read(const ReadRequest& request, LocalResultHandler on_result) override;
  void handle_cancel(ServerId sender, const ReadCancel& cancel);
  ReadReplier& get_replier() { return replier_; }
  void append_samples(MetricSamples& samples) const;

 private:
  struct HeldRead : StoredRead {
    MonotonicTime release_time;
  };

  AcceptedRead accept_read(ServerId sender, const ReadRequest& request);
  void admit_single_read(const AcceptedRead& read);
  WorkBudget get_iteration_budget() const;
  void admit_arrivals();
  // Starts the read, or adds it to the backlog. Returns false, without a reply, if it should wait
  // for its epoch.
  bool try_admit_read(const AcceptedRead& read, bool joins_batch = false);
  // Gives the interactive reads in `scheduler_` as much work as the new reads have had.
  void finish_iteration();
  void run_backlog();
  // Both return their work.
  WorkBudget start_backlogged_reads(WorkBudget budget);
  WorkBudget run_batch();
  bool is_epoch_pending(const ReadRequest& request);
  // Runs the first slice, or refuses the read. Returns the work. Requires !is_epoch_pending().
  // If `joins_batch`, the caller runs that slice, with the others of `batch_`.
  WorkBudget start_read(AcceptedRead read, bool joins_batch = false);
  // Returns true if the read carries a long text without a plan. It then starts after the
  // compilation.
  bool wait_for_plan(const AcceptedRead& read, const CatalogPtr& catalog);
  void hold_read(const AcceptedRead& read);
  // Runs the held reads whose epoch has become readable, and refuses those held for too long.
  void retry_held_reads();
  // Abandons queued reads whose deadline has passed, and releases dropped replicas.
  void run_periodic_tasks();
  // Returns the work.
  WorkBudget run_first_slice(ExecutionPtr execution);
  void suspend_read(LatchWaitQueue::Entry entry);
  void resume_read(LatchWaitQueue::Entry& entry);
  // After a slice that was incomplete, or before the first one.
  void queue_execution(ExecutionPtr execution);
  void send_deferral(const AcceptedRead& read);
  void remove_cancelled_reads();
  void finish_execution(ExecutionPtr execution, ReadStatus status);

  ServerContext context_;
  StorageSettings settings_;
  ReadMetrics metrics_;
  ReplicaView replicas_;
  PlanCache plan_cache_;
  PlanCompiler compiler_{context_.loop, plan_cache_};
  ReadReplier replier_{context_, replicas_, plan_cache_, metrics_};
  std::vector<ExecutionPtr> idle_executions_;

  std::array<StoredRead, FragmentExecution::kMaxBatchSize> arrivals_;
  std::size_t arrival_count_ = 0;
  std::vector<ExecutionPtr> batch_;  // Empty between tasks.
  bool is_admission_scheduled_ = false;
  const LocalResultHandler* local_handler_ = nullptr;  // Set during run_local_read.

  // The work of the reads that have started on arrival in this iteration.
  WorkBudget iteration_work_ = 0;
  ReadBacklog backlog_;
  OwnedTimer backlog_timer_;
  // Removed together, in one pass over the queues.
  absl::flat_hash_set<std::pair<ServerId, std::uint64_t>> cancelled_reads_;

  std::deque<HeldRead> held_reads_;
  std::size_t held_bytes_ = 0;  // Also of the reads that wait for a plan.
  OwnedTimer hold_timer_;

  LatchWaitQueue latch_waits_{context_.loop, [this](auto& entry) { resume_read(entry); }};
  SliceScheduler scheduler_;
  // The sender and the id of each read in `scheduler_`, other than the branches of forwarded reads.
  absl::flat_hash_set<std::pair<ServerId, std::uint64_t>> deferred_reads_;
  OwnedTimer periodic_timer_;
};

}  // namespace epochgraph::storage
