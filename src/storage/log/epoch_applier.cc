#include "storage/log/epoch_applier.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Of one run on the loop: 100 records, or an empty epoch of 50 replicas.
constexpr WorkBudget kLoopBudget = 5'000;
// Of one run on another thread: a few milliseconds, after which other appliers get their turn.
constexpr WorkBudget kThreadBudget = 100'000;
// The largest backlog that the loop applies. Without workers a host has few CPUs, and the loop
// would preempt another thread while that holds a latch.
constexpr std::size_t kMaxLoopBytes = 12 << 10;
constexpr std::size_t kMaxLoopBytesBesideWorkers = 1 << 10;
// About 3 ms of work. More threads would take the workers' CPUs.
constexpr std::size_t kBytesPerThread = 64 << 10;
constexpr std::size_t kMaxThreadCount = 16;
constexpr std::size_t kMaxSubmittedEpochCount = 32;
constexpr Duration kLatchRetryDelay = 50us;
// A thread that ends its run continues only after two wake-ups, which take a millisecond on a busy
// host. So it does that only for a reader that is probably preempted.
constexpr Duration kThreadSpinTimeout = 300us;
// Each recorded result causes a report, so those of an epoch are recorded together until then.
constexpr Duration kLateEpochDelay = 10ms;

}  // namespace

EpochApplier::EpochApplier(StorageContext& context, ReplicaSet& replica_set, StorageEvents& events,
                           std::vector<ReplicaPtr> replicas, Task on_applied)
    : context_(context),
      replica_set_(replica_set),
      events_(events),
      on_applied_(std::move(on_applied)),
      pipeline_(std::make_shared<ApplyPipeline>(context.memory_guard, replica_set)),
      retry_timer_(context.loop, [this] {
        pipeline_->end_memory_wait();
        apply_queued_epochs();
      }) {
  for (ReplicaPtr& replica : replicas) add_replica(std::move(replica));
}

void EpochApplier::add_replica(ReplicaPtr replica) {
  submitted_positions_.push_back(replica->get_position());
  replicas_.push_back(std::move(replica));
}

void EpochApplier::enqueue_epoch(PendingEpoch epoch) {
  epoch.enqueue_time = context_.loop.get_time();
  queue_.emplace_back(std::move(epoch));
}

void EpochApplier::apply_queued_epochs() {
  bool has_advanced = record_results();
  submit_epochs();
  if (!queue_.empty() && !retry_timer_.is_running() && should_apply_on_loop()) {
    const bool has_spent_budget = pipeline_->run_tasks(kLoopBudget, {}, [] {});
    const std::size_t queued_count = queue_.size();
    has_advanced |= record_results();
    const bool has_progressed = has_spent_budget || queue_.size() < queued_count;
    if (!queue_.empty()) {
      handle_run_end(has_progressed);
      // A timer rather than a background task: apply must not wait behind scans.
      retry_timer_.start_if_idle({});
    }
  } else if (!retry_timer_.is_running()) {
    start_threads();
  }
  if (has_advanced) on_applied_();
}

// Reads fill the iterations of an overloaded loop, so a late epoch is applied by another thread.
bool EpochApplier::should_apply_on_loop() const {
  const std::size_t max_bytes =
      replica_set_.get_shared().has_reading_workers() ? kMaxLoopBytesBesideWorkers : kMaxLoopBytes;
  const QueuedEpoch& first = queue_.front();
  return first.tasks.empty() ||
         (thread_count_ == 0 && pipeline_->get_backlog().record_bytes <= max_bytes &&
          context_.loop.get_time() < first.pending.enqueue_time + kLateEpochDelay);
}

void EpochApplier::start_threads() {
  const ApplyPipeline::Backlog backlog = pipeline_->get_backlog();
  // A short record may be much work, so each waiting epoch adds a thread too.
  const std::size_t target_count =
      std::min({backlog.record_bytes / kBytesPerThread + submitted_count_,
                thread_count_ + backlog.ready_replica_count, kMaxThreadCount});
  for (; thread_count_ < target_count; ++thread_count_) {
    ++context_.metrics.apply_thread_run_count;
    run_for_result(
        context_.loop, WorkerQueue::kReplica,
        [pipeline = pipeline_, &loop = context_.loop,
         notification = scope_.wrap_task([this] { apply_queued_epochs(); })] {
          return pipeline->run_tasks(kThreadBudget, kThreadSpinTimeout,
                                     [&] { loop.post_task(notification); });
        },
        scope_.wrap_task([this](bool has_spent_budget) {
          --thread_count_;
          handle_run_end(has_spent_budget);
          apply_queued_epochs();
        }));
  }
  if (thread_count_ > 0) replica_set_.record_apply_thread_count(thread_count_);
}

void EpochApplier::handle_run_end(bool has_spent_budget) {
  for (const ReplicaPtr& replica : replicas_) replica_set_.start_maintenance(replica);
  if (has_spent_budget || thread_count_ == 0) is_waiting_for_memory_ = false;
  if (pipeline_->is_waiting_for_memory()) {
    is_waiting_for_memory_ = true;
    context_.waits.record_wait(WaitingWork::kEpoch);
    retry_timer_.start_if_idle(kMemoryRetryDelay);
  } else if (!has_spent_budget && pipeline_->get_backlog().ready_replica_count > 0) {
    retry_timer_.start_if_idle(kLatchRetryDelay);
  }
}

void EpochApplier::submit_epochs() {
  for (; submitted_count_ < std::min(queue_.size(), kMaxSubmittedEpochCount); ++submitted_count_) {
    QueuedEpoch& epoch = queue_[submitted_count_];
    // The handlers of a catalog expect all replicas at the previous epoch.
    if (epoch.pending.record.epoch.catalog && submitted_count_ > 0) return;
    submit_epoch(epoch);
  }
}

void EpochApplier::submit_epoch(QueuedEpoch& epoch) {
  const LoggedEpoch& record = epoch.pending.record;
  CatalogPtr new_catalog;
  if (record.epoch.catalog) {
    new_catalog = std::make_shared<const Catalog>(*record.epoch.catalog);
    events_.handle_catalog(new_catalog);
  }
  std::vector<ApplyTask*> tasks;
  for (std::size_t index = 0; index < replicas_.size(); ++index) {
    Replica& replica = *replicas_[index];
    if (record.is_load_commit_of(replica))
      events_.handle_load_commit(replicas_[index], record.epoch);
    if (replica.is_dropped() || record.commits_load() ||
        !record.follows_position(replica.get_id(), submitted_positions_[index])) {
      continue;
    }
    submitted_positions_[index] = record.epoch.position;
    replica_set_.release_epochs(replica);
    epoch.tasks.push_back(std::make_unique<ApplyTask>(
        index, EpochApplication(record, epoch.pending.wal_position, new_catalog, replica),
        epoch.unfinished_count));
    tasks.push_back(epoch.tasks.back().get());
  }
  // The longest task determines the epoch's latency, so it starts first.
  std::ranges::stable_sort(tasks, std::greater(), [](const ApplyTask* task) {
    return task->application.get_record_bytes();
  });
  epoch.unfinished_count = tasks.size();
  pipeline_->submit_tasks(tasks);
}

bool EpochApplier::record_results() {
  const MonotonicTime now = context_.loop.get_time();
  bool has_advanced = false;
  for (; submitted_count_ > 0 && queue_.front().unfinished_count == 0; --submitted_count_) {
    const PendingEpoch& pending = queue_.front().pending;
    record_finished_tasks(queue_.front());
    completed_epoch_ = pending.record.epoch.position.epoch;
    context_.metrics.apply_latency.record_duration(now - pending.enqueue_time);
    queue_.pop_front();
    if (queue_.empty()) is_waiting_for_memory_ = false;
    has_advanced = true;
  }
  for (std::size_t index = 0; index < submitted_count_; ++index) {
    if (now < queue_[index].pending.enqueue_time + kLateEpochDelay && !is_waiting_for_memory())
      break;
    has_advanced |= record_finished_tasks(queue_[index]);
  }
  if (!has_advanced) return false;
  for (const ReplicaPtr& replica : replicas_) {
    replica_set_.release_epochs(*replica);
    replica_set_.start_maintenance(replica);
  }
  return true;
}

bool EpochApplier::record_finished_tasks(const QueuedEpoch& epoch) {
  const DeliveredEpoch& delivered = epoch.pending.record.epoch;
  bool has_advanced = false;
  for (const std::unique_ptr<ApplyTask>& task : epoch.tasks) {
    Replica& replica = *replicas_[task->queue_index];
    if (!task->is_done || replica.get_position() != delivered.previous) continue;
    task->application.record_result();
    replica.record_apply_time(epoch.pending.enqueue_time, context_.loop.get_iteration_time());
    ++context_.metrics.applied_epoch_count;
    if (delivered.is_digest_epoch) events_.handle_digest_epoch(replica);
    has_advanced = true;
  }
  return has_advanced;
}

}  // namespace epochgraph::storage
