#include "storage/reads/epoch_leases.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

constexpr std::size_t kMaxLeaseCount = 64;

}  // namespace

void EpochLeases::handle_lease(const EpochLease& lease) {
  std::vector<EpochPin> pins;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    if (replica->get_oldest_epoch() <= lease.epoch &&
        std::ranges::find(lease.partitions, partition) != lease.partitions.end()) {
      pins.emplace_back(replica, lease.epoch);
    }
  }
  leases_.erase(lease.lease_id);
  if (pins.empty() || leases_.size() >= kMaxLeaseCount) return;
  leases_.emplace(lease.lease_id,
                  HeldLease{loop_.get_time() + kEpochLeaseDuration, std::move(pins)});
}

void EpochLeases::expire_leases() {
  const MonotonicTime now = loop_.get_time();
  std::erase_if(leases_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace epochgraph::storage
