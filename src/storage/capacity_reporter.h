// Claims the disk space of the server's next checkpoints, reports it and the sizes of the replicas
// to the sequencers, and learns the claims of the other servers on its file system. Threads: the
// event loop's. The references outlive the reporter.
#pragma once

#include <array>

#include "rpc/capacity_messages.h"
#include "storage/hosting_catalog.h"
#include "storage/replica_set.h"

namespace epochgraph::storage {

class CapacityReporter {
 public:
  CapacityReporter(StorageContext& context, const HostingCatalog& hosting,
                   const ReplicaSet& replica_set);

  // Call these in order after each measurement.
  void update_claim() { claim_.set_bytes(replica_set_.estimate_checkpoint_bytes()); }
  Headroom compute_disk_headroom() const;
  // While the server `is_loading`, its earlier report stays in force.
  void send_report(const ResourceHeadroom& headroom, bool is_loading);

 private:
  void record_recent_claim();

  StorageContext& context_;
  const HostingCatalog& hosting_;
  const ReplicaSet& replica_set_;
  DiskReservation claim_;
  // The claim at the arrival of each of the last NeighborClaims, the newest first.
  std::array<std::uint64_t, 4> recent_claim_bytes_{};
  std::uint32_t neighbor_count_ = 0;                 // NeighborClaims::storage_count.
  std::optional<std::uint64_t> disk_amplification_;  // NeighborClaims::disk_amplification.
};

}  // namespace epochgraph::storage
