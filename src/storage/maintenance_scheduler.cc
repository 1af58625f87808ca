#include "storage/maintenance_scheduler.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Readers of the partition wait for one step.
constexpr WorkBudget kStepBudget = 1'000;
constexpr WorkBudget kStepCost = 50;
constexpr WorkBudget kRoundBudget = 40'000;
constexpr Duration kLatchRetryDelay = 200us;
// Maintenance must keep up with several threads that apply epochs, so it gets one more thread for
// each such time in which it has not been idle.
constexpr Duration kBusyTimePerThread = 500ms;
// Their memory is not measured until it exists.
constexpr std::size_t kMaxAwaitedRegionCount = 16;

}  // namespace

MaintenanceScheduler::MaintenanceScheduler(StorageContext& context,
                                           const std::atomic<std::size_t>& replica_count)
    : context_(context),
      replica_count_(replica_count),
      start_timer_(context.loop, [this] { start_rounds(); }) {}

void MaintenanceScheduler::start_maintenance(const ReplicaPtr& replica) {
  if (replica->is_dropped()) return;
  if (replica->needs_region()) supply_region(replica);
  if (!replica->needs_maintenance() || !scheduled_replicas_.insert(replica.get()).second) return;
  if (scheduled_replicas_.size() == 1) busy_start_time_ = context_.loop.get_time();
  queue_.push_back(replica);
  start_timer_.start_if_idle({});
}

void MaintenanceScheduler::remove_replica(const ReplicaPtr& replica) {
  if (std::erase(queue_, replica) > 0) scheduled_replicas_.erase(replica.get());
}

void MaintenanceScheduler::supply_region(const ReplicaPtr& replica) {
  if (context_.memory_guard.get_spare_bytes() == 0 ||
      partitions_awaiting_region_.size() >= kMaxAwaitedRegionCount ||
      !partitions_awaiting_region_.insert(replica->get_id()).second) {
    return;
  }
  context_.loop.run_on_worker(
      WorkerQueue::kCompute,
      [this, replica] {
        MemoryRegion region = MemoryRegion::create_resident_region();
        const PartitionLock partition = replica->lock_partition();
        if (partition->needs_region()) {
          const std::lock_guard lock(partition->get_latch());
          partition->add_region(std::move(region));
        }
        replica->publish_maintenance_needs(
            context_.memory_guard.get_maintenance_limits(replica_count_));
      },
      [this, partition = replica->get_id()] { partitions_awaiting_region_.erase(partition); });
}

void MaintenanceScheduler::start_rounds() {
  const std::size_t target_count = std::min<std::size_t>(
      1 + (context_.loop.get_time() - busy_start_time_) / kBusyTimePerThread, thread_limit_);
  for (; round_count_ < target_count && !queue_.empty(); ++round_count_) {
    const std::size_t share_count = target_count - round_count_;
    const auto end = queue_.begin() +
                     static_cast<std::ptrdiff_t>((queue_.size() + share_count - 1) / share_count);
    const auto replicas = std::make_shared<const std::vector<ReplicaPtr>>(queue_.begin(), end);
    queue_.erase(queue_.begin(), end);
    run_for_result(
        context_.loop, WorkerQueue::kReplica, [this, replicas] { return run_round(*replicas); },
        [this, replicas](RoundResult result) { finish_round(*replicas, result); });
  }
}

MaintenanceScheduler::RoundResult MaintenanceScheduler::run_round(
    std::span<const ReplicaPtr> replicas) const {
  RoundResult result;
  const WorkBudget end_work = thread_charged_work + kRoundBudget;
  while (result.started_count < replicas.size() && thread_charged_work < end_work) {
    Replica& replica = *replicas[result.started_count++];
    for (bool may_continue = true; may_continue && thread_charged_work < end_work;) {
      record_work(kStepCost);
      const MaintenanceLimits limits =
          context_.memory_guard.charge_maintenance_step(kStepBudget, replica_count_);
      const PartitionLock partition = replica.lock_partition();
      SharedLatch& latch = partition->get_latch();
      {
        const std::unique_lock lock(latch, std::try_to_lock);
        if (!lock) break;
        partition->run_maintenance_step(kStepBudget, limits);
      }
      result.has_progressed = true;
      replica.publish_partition_state();
      replica.publish_maintenance_needs(limits);
      if (!replica.needs_maintenance()) latch.end_turn();
      may_continue = !latch.take_reader_conflict() && replica.needs_maintenance();
    }
  }
  return result;
}

void MaintenanceScheduler::finish_round(std::span<const ReplicaPtr> replicas, RoundResult result) {
  --round_count_;
  // Those without a turn go first.
  for (std::size_t count = 0; count < replicas.size(); ++count) {
    const ReplicaPtr& replica = replicas[(result.started_count + count) % replicas.size()];
    if (replica->is_dropped() || !replica->needs_maintenance()) {
      scheduled_replicas_.erase(replica.get());
    } else {
      queue_.push_back(replica);
    }
    if (!replica->is_dropped() && replica->needs_region()) supply_region(replica);
  }
  result.has_progressed ? start_rounds() : start_timer_.start_if_idle(kLatchRetryDelay);
}

}  // namespace epochgraph::storage
