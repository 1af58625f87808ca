// Staggers the delivery of an epoch to storage servers that share a host. If they all applied and
// synced it at once, reads would queue for a core behind that burst. See
// journal/design/cpu-scheduling.md.
//
// The delay depends on the partition, so that its replicas advance together: a read at the closed
// epoch then rarely finds its replica behind.
#pragma once

#include "base/time.h"
#include "model/catalog.h"

namespace epochgraph {

// The largest number of storage servers on one host; at least 1.
std::int64_t count_colocated_storage_servers(const Topology& topology);
// The largest number of replicas on one host; at least 1.
std::int64_t count_colocated_replicas(const Topology& topology);

class DeliverySchedule {
 public:
  explicit DeliverySchedule(Duration spacing_per_server)
      : spacing_per_server_(spacing_per_server) {}

  void set_topology(const Topology& topology);
  // The time from an epoch's commit to its delivery. Zero if each host has one storage server.
  Duration get_delay(PartitionId partition) const;

 private:
  const Duration spacing_per_server_;
  Duration max_delay_{};
  std::int64_t partition_count_ = 1;
};

}  // namespace epochgraph
