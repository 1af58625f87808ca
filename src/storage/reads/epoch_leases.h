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
  std::size_t get_lease_count() const { return leases_.size(); }

 private:
  struct HeldLease {
    MonotonicTime expiry_time;
    std::vector<EpochPin> pins;
  };

  EventLoop& loop_;
  const ReplicaSet& replica_set_;
  std::map<std::uint64_t, HeldLease> leases_;
};

}  // namespace epochgraph::storage
