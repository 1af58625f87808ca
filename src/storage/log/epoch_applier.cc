#include "storage/log/epoch_applier.h"

#include <algorithm>

#include "storage/parallel_steps.h"

namespace epochgraph::storage {
namespace {

// 60 records, which take about 0.1 ms with cold caches.
constexpr WorkBudget kSliceBudget = 3'000;
constexpr Duration kSliceDuration = 100us;
// Readers of the partition wait for one step. Even with wide records it should end before they stop
// spinning, because a worker sleeps with all of its queries.
constexpr WorkBudget kStepBudget = 1'000;
constexpr Duration kLatchRetryDelay = 50us;
// A helper thread is woken for each this many bytes of records, about 0.4 ms of work.
constexpr std::size_t kBytesPerHelper = 12 << 10;
// Beside workers, a burst of helpers takes their CPUs and is preempted while it holds latches.
// While no later epoch waits, one is woken only for about 3 ms of work.
constexpr std::size_t kBytesPerHelperBesideWorkers = 96 << 10;
constexpr std::size_t kMaxHelperCount = 15;
// Waking a helper can take half a millisecond, so rounds are longer if no read waits for the loop.
constexpr WorkBudget kLongRoundBudget = 8 * kParallelRoundBudget;
// An epoch that has waited n times this long may be applied in slices of n times kSliceBudget.
constexpr Duration kWaitPerSliceStep = 10ms;
constexpr std::int64_t kMaxSliceFactor = 64;

}  // namespace

EpochApplier::EpochApplier(StorageContext& context, ReplicaSet& replica_set, StorageEvents& events,
                           std::vector<ReplicaPtr> replicas, Task on_applied)
    : context_(context),
      replica_set_(replica_set),
      events_(events),
      replicas_(std::move(replicas)),
      on_applied_(std::move(on_applied)),
      continuation_timer_(context.loop, [this] { apply_queued_epochs(); }) {}

void EpochApplier::enqueue_epoch(PendingEpoch epoch) {
  epoch.enqueue_time = context_.loop.get_time();
  queue_.push_back(std::move(epoch));
}

// Under overload, reads fill each iteration of the loop, and one small slice between them would let
// the data go stale. A late epoch therefore gets up to as much time as other work has just had.
WorkBudget EpochApplier::compute_slice_budget() const {
  const MonotonicTime now = context_.loop.get_time();
  const std::int64_t factor = std::min((now - queue_.front().enqueue_time) / kWaitPerSliceStep,
                                       (now - slice_end_time_) / kSliceDuration);
  // With workers no read waits for the loop, and short slices would only favor background work.
  const std::int64_t min_factor = replica_set_.get_shared().has_reading_workers() ? 6 : 1;
  return kSliceBudget * std::clamp<std::int64_t>(factor, min_factor, kMaxSliceFactor);
}

void EpochApplier::apply_queued_epochs() {
  if (continuation_timer_.is_running() || queue_.empty()) return;
  bool has_applied = false;
  is_waiting_for_memory_ = false;
  WorkBudget budget = compute_slice_budget();
  while (budget > 0 && !queue_.empty()) {
    if (tasks_.empty()) create_tasks();
    run_tasks(budget);
    if (!tasks_.empty()) break;
    completed_epoch_ = queue_.front().record.epoch.position.epoch;
    context_.metrics.apply_latency.record_duration(context_.loop.get_time() -
                                                   queue_.front().enqueue_time);
    queue_.pop_front();
    has_applied = true;
  }
  slice_end_time_ = context_.loop.get_time();
  if (is_waiting_for_memory_) {
    context_.waits.record_wait(WaitingWork::kEpoch);
    continuation_timer_.start_if_idle(kMemoryRetryDelay);
  } else if (!queue_.empty()) {
    // With budget left, the remaining tasks wait for readers.
    continuation_timer_.start_if_idle(budget > 0 ? kLatchRetryDelay : Duration());
  }
  if (has_applied) on_applied_();
}

void EpochApplier::create_tasks() {
  const LoggedEpoch& record = queue_.front().record;
  new_catalog_ = nullptr;
  if (record.epoch.catalog) {
    new_catalog_ = std::make_shared<const Catalog>(*record.epoch.catalog);
    events_.handle_catalog(new_catalog_);
  }
  for (const ReplicaPtr& replica : replicas_) {
    if (record.is_load_commit_of(*replica)) events_.handle_load_commit(replica, record.epoch);
    if (replica->is_dropped() || !record.is_next_epoch_of(*replica)) continue;
    tasks_.push_back({&replica, {record, queue_.front().wal_position, new_catalog_, *replica}});
  }
}

std::size_t EpochApplier::compute_helper_count() const {
  std::size_t total_bytes = 0;
  std::size_t max_bytes = 0;
  for (const ReplicaTask& task : tasks_) {
    total_bytes += task.application.get_record_bytes();
    max_bytes = std::max(max_bytes, task.application.get_record_bytes());
  }
  // Queued epochs show that one thread does not keep up.
  const std::size_t bytes_per_helper =
      queue_.size() == 1 && replica_set_.get_shared().has_reading_workers()
          ? kBytesPerHelperBesideWorkers
          : kBytesPerHelper / std::min<std::size_t>(queue_.size(), 3);
  return std::min((total_bytes - max_bytes) / bytes_per_helper, kMaxHelperCount);
}

void EpochApplier::run_tasks(WorkBudget& budget) {
  const std::size_t helper_count = compute_helper_count();
  if (helper_count > 0) {
    ++context_.metrics.parallel_apply_round_count;
    budget =
        std::max(budget, replica_set_.get_shared().has_reading_workers() ? kLongRoundBudget
                                                                         : kParallelRoundBudget);
    // The longest task determines the epoch's latency, so it starts first.
    std::ranges::stable_sort(tasks_, std::greater(), [](const ReplicaTask& task) {
      return task.application.get_record_bytes();
    });
  }
  const WorkBudget initial_budget = budget;
  const std::size_t started_count =
      run_parallel_steps(context_.loop, tasks_.size(), helper_count, budget,
                         [this](std::size_t index) { return run_task_step(tasks_[index]); });
  if (helper_count > 0)
    replica_set_.request_maintenance_helpers(helper_count, initial_budget - budget);
  for (const ReplicaTask& task : std::span(tasks_).first(started_count)) {
    replica_set_.maintain_replica(*task.replica);
  }
  std::erase_if(tasks_, [&](const ReplicaTask& task) {
    if (!task.application.is_done()) return false;
    ++context_.metrics.applied_epoch_count;
    if (queue_.front().record.epoch.is_digest_epoch) events_.handle_digest_epoch(**task.replica);
    return true;
  });
  if (helper_count > 0 && tasks_.empty()) budget = 0;  // One parallel round per iteration.
}

bool EpochApplier::try_charge_step(const Partition& partition) {
  if (!is_waiting_for_memory_ &&
      context_.memory_guard.try_charge_apply_step(partition, kStepBudget))
    return true;
  is_waiting_for_memory_ = true;
  return false;
}

bool EpochApplier::run_task_step(ReplicaTask& task) {
  Replica& replica = **task.replica;
  EpochApplication& application = task.application;
  const EpochApplication::Step step = application.get_next_step();
  if (application.allocates_memory(step) && !try_charge_step(replica.get_partition())) return false;
  std::unique_lock lock(replica.get_partition().get_latch(), std::defer_lock);
  if (EpochApplication::needs_latch(step) && !lock.try_lock()) return false;
  application.run_step(step, kStepBudget, [this] {
    return context_.memory_guard.get_maintenance_limits(replica_set_.get_replicas().size());
  });
  if (!application.is_done()) return true;
  replica_set_.advance_horizon(replica);
  return false;
}

}  // namespace epochgraph::storage
