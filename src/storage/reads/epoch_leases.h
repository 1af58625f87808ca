// The pins that EpochLease messages hold, which let a backup outlast the retention period.
// Threads: the event loop's.
#pragma once

#include <map>
#include <vector>

#include "rpc/read_messages.h"
#include "storage/replica_set.h"

namespace epochgraph::storage {

class EpochLeases {
 public:
  EpochLeases(EventLoop& loop, const ReplicaSet& replica_set)
      : loop_(loop), replica_set_(replica_set) {}

  void handle_lease(const EpochLease& lease);
  // Called periodically.
  void expire_leases();
  std::size_t get_lease_count() const { return leases_.size() + shared_leases_.size(); }

 private:
  struct HeldLease {
    MonotonicTime expiry_time;
    std::vector<EpochPin> pins;
  };

  EventLoop& loop_;
  const ReplicaSet& replica_set_;
  std::map<std::uint64_t, HeldLease> leases_;  // By lease id.
  // While leases_ is full, further leases share these pins, which end only by expiry. So the number
  // of pins does not grow with that of the lease ids, and no lease is dropped.
  std::map<std::pair<Epoch, PartitionId>, HeldLease> shared_leases_;
};

}  // namespace epochgraph::storage
