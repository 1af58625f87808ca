#include "storage/recovery/replay_batch.h"

namespace epochgraph::storage {
namespace {

constexpr WorkBudget kStepBudget = 2'000;

}  // namespace

ReplayBatch::StepResult ReplayBatch::run_step(Replica& replica, Cursor& cursor,
                                              MemoryGuard& guard) const {
  while (!is_done(cursor) && !entries[cursor.entry_index].pending.record.is_next_epoch_of(replica))
    ++cursor.entry_index;
  if (is_done(cursor)) return StepResult::kDone;
  const auto& [pending, new_catalog] = entries[cursor.entry_index];
  if (!cursor.application)
    cursor.application.emplace(pending.record, pending.wal_position, new_catalog, replica);
  EpochApplication& application = *cursor.application;
  const EpochApplication::Step step = application.get_next_step();
  if (application.allocates_memory(step) &&
      !guard.try_charge_apply_step(replica.get_partition(), kStepBudget)) {
    return StepResult::kOutOfMemory;
  }
  application.run_step(step, kStepBudget,
                       [&] { return guard.get_maintenance_limits(replica_count); });
  if (!application.is_done()) return StepResult::kProgressed;
  application.record_result();
  replica.record_wal_sync(pending.wal_position);
  cursor = {cursor.entry_index + 1};
  return StepResult::kAppliedEpoch;
}

bool ReplayBatch::run_steps(Replica& replica, Cursor& cursor, MemoryGuard& guard,
                            std::vector<MemoryRegion>& spare_regions) const {
  Partition& partition = replica.get_partition();
  const std::uint64_t old_graph_bytes = partition.get_statistics().graph_bytes;
  for (StepResult result{}; result != StepResult::kDone && result != StepResult::kOutOfMemory;) {
    if (partition.needs_region() && !spare_regions.empty()) {
      partition.add_region(std::move(spare_regions.back()));
      spare_regions.pop_back();
    }
    result = run_step(replica, cursor, guard);
    if (result != StepResult::kAppliedEpoch) continue;
    replica.advance_horizon(final_horizon);
    partition.release_expired_versions();
  }
  for (MaintenanceLimits limits = guard.get_maintenance_limits(replica_count);
       replica.is_collection_overdue(limits);) {
    constexpr WorkBudget kMaintenanceStepBudget = 50'000;
    limits = guard.charge_maintenance_step(kMaintenanceStepBudget, replica_count);
    partition.run_maintenance_step(kMaintenanceStepBudget, limits);
  }
  replica.publish_partition_state();
  // The replay's update rates say nothing about the stream's.
  partition.take_hub_candidates();
  return partition.get_statistics().graph_bytes >= old_graph_bytes + MemoryRegion::kBytes;
}

}  // namespace epochgraph::storage
