#include "storage/memory_guard.h"

#include <algorithm>

#include "resources/memory_budget.h"
#include "resources/resource_sampler.h"

namespace epochgraph::storage {
namespace {

constexpr std::uint64_t kCreditDivisor = 8;
// Bounds the credit, so that a limit which is set or lowered at run time is soon noticed.
constexpr std::uint64_t kMaxCreditBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kMinMaintenanceCreditBytes = std::uint64_t{4} << 20;
// Such a step starts whenever any room is left, since it takes little of R/8.
constexpr std::uint64_t kMaxSmallChargeBytes = std::uint64_t{1} << 20;
// A typical record allocates under 10 bytes per unit of work.
constexpr std::uint64_t kApplyBytesPerWorkUnit = 64;
constexpr std::uint64_t kMaintenanceBytesPerWorkUnit = 32;
// Both halves of an edge may be in one partition.
constexpr std::uint64_t kCopiesPerRecord = 2;

bool try_take_credit(std::atomic<std::int64_t>& credit_bytes, std::uint64_t byte_count) {
  const auto charged_bytes = static_cast<std::int64_t>(byte_count);
  return credit_bytes.fetch_sub(charged_bytes, std::memory_order_relaxed) >= charged_bytes;
}

std::int64_t compute_credit(std::uint64_t room_bytes) {
  return static_cast<std::int64_t>(std::min(room_bytes / kCreditDivisor, kMaxCreditBytes));
}

// The least memory that any limit has beyond `sixteenths` / 16 of its reserve.
std::uint64_t compute_room(const MemoryUsage& usage, std::uint64_t sixteenths) {
  std::uint64_t room_bytes = kUnlimitedLogBytes;
  for (const MemoryLimit& limit : usage.limits) {
    const std::uint64_t kept_bytes =
        compute_memory_reserve(limit.limit_bytes, usage.resident_bytes) / 16 * sixteenths;
    room_bytes =
        std::min(room_bytes, limit.available_bytes - std::min(limit.available_bytes, kept_bytes));
  }
  return room_bytes;
}

}  // namespace

std::uint64_t MemoryGuard::update_levels(const MemoryUsage& usage) {
  const std::uint64_t room_bytes = compute_room(usage, 2);
  spare_bytes_ = compute_room(usage, 18);
  has_room_for_indexes_ = compute_room(usage, 8) > 0;
  has_room_for_sequencer_ = compute_room(usage, 14) > 0;
  has_room_for_purge_ = compute_room(usage, 1) > 0;
  credit_bytes_ = compute_credit(room_bytes);
  maintenance_credit_bytes_ = compute_credit(
      std::max<std::uint64_t>(spare_bytes_, kMinMaintenanceCreditBytes * kCreditDivisor));
  return room_bytes;
}

void MemoryGuard::record_usage(const MemoryUsage& usage) {
  const std::lock_guard lock(mutex_);
  update_levels(usage);
}

bool MemoryGuard::try_charge_bytes(std::uint64_t byte_count) {
  if (try_take_credit(credit_bytes_, byte_count)) return true;
  const std::lock_guard lock(mutex_);
  // Another thread may have measured meanwhile.
  if (try_take_credit(credit_bytes_, byte_count)) return true;
  const std::uint64_t room_bytes = update_levels(monitor_.read_usage());
  const bool is_fitting = room_bytes > (byte_count > kMaxSmallChargeBytes ? byte_count : 0);
  if (is_fitting) try_take_credit(credit_bytes_, byte_count);
  return is_fitting;
}

bool MemoryGuard::try_charge_apply_step(const Partition& partition, WorkBudget budget) {
  // An arena grows by whole regions. R/8 has room for those of the concurrent steps.
  if (partition.may_create_region()) try_take_credit(credit_bytes_, MemoryRegion::kBytes);
  return try_charge_bytes(kApplyBytesPerWorkUnit * static_cast<std::uint64_t>(budget) +
                          kCopiesPerRecord * partition.count_step_record_bytes(budget));
}

bool MemoryGuard::try_charge_index_bytes(std::uint64_t byte_count) {
  return try_charge_bytes(std::min(byte_count, kMinMaintenanceCreditBytes)) &&
         has_room_for_indexes_;
}

MaintenanceLimits MemoryGuard::charge_maintenance_step(WorkBudget budget,
                                                       std::size_t replica_count) {
  const std::uint64_t byte_count =
      kMaintenanceBytesPerWorkUnit * static_cast<std::uint64_t>(budget);
  // Without spare memory, maintenance only frees memory.
  if ((spare_bytes_ > 0 || is_epoch_waiting_) &&
      !try_take_credit(maintenance_credit_bytes_, byte_count)) {
    const std::lock_guard lock(mutex_);
    if (maintenance_credit_bytes_ < 0) update_levels(monitor_.read_usage());
  }
  return get_maintenance_limits(replica_count);
}

MaintenanceLimits MemoryGuard::get_maintenance_limits(std::size_t replica_count) const {
  const std::uint64_t spare_bytes = spare_bytes_;
  return {.spare_bytes = spare_bytes / std::max<std::size_t>(replica_count, 1),
          .may_purge_early = spare_bytes > 0 || (is_epoch_waiting_ && has_room_for_purge_),
          .max_purge_duration_ms = max_purge_duration_ms_};
}

}  // namespace epochgraph::storage
