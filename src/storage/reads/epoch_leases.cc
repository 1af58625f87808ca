#include "storage/reads/epoch_leases.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// One backup has up to 1,024 shards, with a lease each.
constexpr std::size_t kMaxLeaseCount = 1024;

}  // namespace

void EpochLeases::handle_lease(const EpochLease& lease) {
  leases_.erase(lease.lease_id);
  const MonotonicTime expiry_time = loop_.get_time() + kEpochLeaseDuration;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    if (replica->get_oldest_epoch() <= lease.epoch &&
        std::ranges::find(lease.partitions, partition) != lease.partitions.end()) {
      const bool is_shared = leases_.size() >= kMaxLeaseCount && !leases_.contains(lease.lease_id);
      HeldLease& held =
          is_shared ? shared_leases_[{lease.epoch, partition}] : leases_[lease.lease_id];
      if (is_shared) held.pins.clear();
      held.expiry_time = expiry_time;
      held.pins.emplace_back(replica, lease.epoch);
    }
  }
}

void EpochLeases::expire_leases() {
  const MonotonicTime now = loop_.get_time();
  const auto is_expired = [&](const auto& entry) { return entry.second.expiry_time <= now; };
  std::erase_if(leases_, is_expired);
  std::erase_if(shared_leases_, is_expired);
}

}  // namespace epochgraph::storage
