// Decides whether the next step of a storage server's work fits in the memory that remains.
//
// Each step is charged with an upper estimate of its allocations. Once the charges reach an eighth
// of the last measured room, the guard measures again. So an estimate decides only when to measure,
// and the memory that other roles and processes take counts too.
//
// In terms of the throttle's reserve R, with less than this much available memory:
//   9/8 R  indexes and fragments are not built, and dead rows are not purged before the horizon
//   R      the sequencers admit no upserts
//   R/2    a restart or a copy leaves the indexes out, and upserts that can close elsewhere wait
//   R/4    the sequencers admit no deletes
//   R/8    epochs with events, checkpoint loads and copies wait; the rest is for sweeps and reads
// Threads: any. `monitor` outlives the guard.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/work_budget.h"
#include "graph/partition.h"
#include "io/memory_monitor.h"
#include "wal/erasure_settings.h"

namespace epochgraph::storage {

// The interval at which work that waits for memory is tried again.
inline constexpr Duration kMemoryRetryDelay = 100ms;

class MemoryGuard {
 public:
  MemoryGuard(const MemoryMonitor& monitor, const ErasureSettings& erasure)
      : monitor_(monitor), max_purge_duration_ms_(erasure.get_max_purge_duration_ms()) {}

  void record_usage(const MemoryUsage& usage);
  // Returns false if `byte_count` bytes would leave less than R/8, by more than 1 MiB.
  bool try_charge_bytes(std::uint64_t byte_count);
  // For partition.apply_step(budget) or apply_replicated_step(budget).
  bool try_charge_apply_step(const Partition& partition, WorkBudget budget);
  // For CheckpointLoader::Options::may_extend_indexes.
  bool try_charge_index_bytes(std::uint64_t byte_count);
  // Charges a step of maintenance, and returns get_maintenance_limits(replica_count).
  MaintenanceLimits charge_maintenance_step(WorkBudget budget, std::size_t replica_count);

  // These use the last measurement.
  MaintenanceLimits get_maintenance_limits(std::size_t replica_count) const;
  // The available memory beyond 9/8 R.
  std::uint64_t get_spare_bytes() const { return spare_bytes_; }
  bool has_room_for_indexes() const { return has_room_for_indexes_; }
  // True above 7/8 of the reserve.
  bool has_room_for_sequencer() const { return has_room_for_sequencer_; }

  // While an epoch waits, the horizon may stand still. Only an early purge then frees tombstones,
  // so it may use the memory down to R/16.
  void set_epoch_waiting(bool is_waiting) { is_epoch_waiting_ = is_waiting; }

 private:
  // Requires `mutex_`. Returns the available memory beyond R/8.
  std::uint64_t update_levels(const MemoryUsage& usage);

  const MemoryMonitor& monitor_;
  const std::int64_t max_purge_duration_ms_;
  std::mutex mutex_;  // Held during a measurement.
  // What may be charged before the next measurement.
  std::atomic<std::int64_t> credit_bytes_ = 0;
  std::atomic<std::int64_t> maintenance_credit_bytes_ = 0;
  std::atomic<std::uint64_t> spare_bytes_ = 0;
  std::atomic<bool> has_room_for_indexes_ = true;
  std::atomic<bool> has_room_for_sequencer_ = true;
  std::atomic<bool> has_room_for_purge_ = true;
  std::atomic<bool> is_epoch_waiting_ = false;
};

}  // namespace epochgraph::storage
