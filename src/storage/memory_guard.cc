#include "storage/memory_guard.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Of one charge for indexes, which are discarded instead of waiting for memory.
constexpr std::uint64_t kMaxIndexChargeBytes = std::uint64_t{4} << 20;
// A typical record allocates under 10 bytes per unit of work.
constexpr std::uint64_t kApplyBytesPerWorkUnit = 64;
constexpr std::uint64_t kMaintenanceBytesPerWorkUnit = 32;
// Both halves of an edge may be in one partition.
constexpr std::uint64_t kCopiesPerRecord = 2;

}  // namespace

bool MemoryGuard::try_charge_bytes(std::uint64_t byte_count) {
  return budget_.try_charge_bytes(MemoryPriority::kClosingEpoch, byte_count);
}

bool MemoryGuard::try_charge_apply_step(const Partition& partition, WorkBudget budget) {
  // An arena grows by whole regions. The floor has room for those of the concurrent steps.
  if (partition.may_create_region())
    budget_.charge_bytes(MemoryPriority::kClosingEpoch, MemoryRegion::kBytes);
  return try_charge_bytes(kApplyBytesPerWorkUnit * static_cast<std::uint64_t>(budget) +
                          kCopiesPerRecord * partition.count_step_record_bytes(budget));
}

bool MemoryGuard::try_charge_index_bytes(std::uint64_t byte_count) {
  return try_charge_bytes(std::min(byte_count, kMaxIndexChargeBytes)) && has_room_for_indexes();
}

MaintenanceLimits MemoryGuard::charge_maintenance_step(WorkBudget budget,
                                                       std::size_t replica_count) {
  const std::uint64_t byte_count =
      kMaintenanceBytesPerWorkUnit * static_cast<std::uint64_t>(budget);
  // Without spare memory, maintenance only frees memory.
  if (get_spare_bytes() > 0 || is_epoch_waiting_)
    budget_.charge_bytes(MemoryPriority::kMaintenance, byte_count);
  return get_maintenance_limits(replica_count);
}

MaintenanceLimits MemoryGuard::get_maintenance_limits(std::size_t replica_count) const {
  const std::uint64_t spare_bytes = get_spare_bytes();
  const std::size_t share_count = std::max<std::size_t>(replica_count, 1);
  return {
      .spare_bytes = spare_bytes / share_count,
      .may_purge_early = spare_bytes > 0 ||
                         (is_epoch_waiting_ && budget_.get_spare_bytes(MemoryPriority::kPurge) > 0),
      .max_purge_duration_ms = max_purge_duration_ms_,
      .cache_bytes = budget_.get_spare_bytes(MemoryPriority::kCache) / share_count,
      // Upserts stop first, but no epoch that the sequencers have admitted waits for a cache.
      .query_set_cache_bytes =
          is_epoch_waiting_
              ? 0
              : budget_.get_spare_bytes(MemoryPriority::kColocatedEpoch) / share_count,
      .keeps_caches = !is_epoch_waiting_ && budget_.get_spare_bytes(MemoryPriority::kLogCache) > 0};
}

}  // namespace epochgraph::storage
