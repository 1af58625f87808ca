// Charges the steps of a storage server's work to the process's MemoryBudget, each with an upper
// estimate of its allocations.
// Threads: any. `budget` outlives the guard.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/work_budget.h"
#include "graph/partition.h"
#include "resources/memory_budget.h"
#include "wal/erasure_settings.h"

namespace epochgraph::storage {

// The interval at which work that waits for memory is tried again.
inline constexpr Duration kMemoryRetryDelay = 100ms;

class MemoryGuard {
 public:
  MemoryGuard(MemoryBudget& budget, const ErasureSettings& erasure)
      : budget_(budget), max_purge_duration_ms_(erasure.get_max_purge_duration_ms()) {}

  void record_usage(const MemoryUsage& usage) { budget_.record_usage(usage); }
  // With the priority kClosingEpoch.
  bool try_charge_bytes(std::uint64_t byte_count);
  Result<MemoryReservation> reserve_bytes(std::uint64_t byte_count) {
    return budget_.reserve_bytes(MemoryPriority::kClosingEpoch, MemoryConsumer::kReplicaLoads,
                                 byte_count);
  }
  // What reserve_bytes may get, by the last measurement.
  std::uint64_t get_reservable_bytes() const {
    return budget_.get_spare_bytes(MemoryPriority::kClosingEpoch);
  }
  // For partition.apply_step(budget) or apply_replicated_step(budget).
  bool try_charge_apply_step(const Partition& partition, WorkBudget budget);
  // For CheckpointLoader::Options::may_extend_indexes.
  bool try_charge_index_bytes(std::uint64_t byte_count);
  // Charges a step of maintenance, and returns get_maintenance_limits(replica_count).
  MaintenanceLimits charge_maintenance_step(WorkBudget budget, std::size_t replica_count);

  // These use the last measurement.
  MaintenanceLimits get_maintenance_limits(std::size_t replica_count) const;
  std::uint64_t get_spare_bytes() const {
    return budget_.get_spare_bytes(MemoryPriority::kMaintenance);
  }
  bool has_room_for_indexes() const {
    return budget_.get_spare_bytes(MemoryPriority::kDeferrable) > 0;
  }
  bool has_room_for_sequencer() const {
    return budget_.get_spare_bytes(MemoryPriority::kColocatedEpoch) > 0;
  }

  // While an epoch waits, the horizon may stand still. Only an early purge then frees tombstones,
  // so it has the priority kPurge.
  void set_epoch_waiting(bool is_waiting) { is_epoch_waiting_ = is_waiting; }

 private:
  MemoryBudget& budget_;
  const std::int64_t max_purge_duration_ms_;
  std::atomic<bool> is_epoch_waiting_ = false;
};

}  // namespace epochgraph::storage
