// The newest CapacityReport of every role. A report stays in force while its server is down,
// because the server needs its claim when it returns, and its replicas may have to be rebuilt.
#pragma once

#include <map>
#include <utility>

#include "model/catalog.h"
#include "rpc/capacity_messages.h"

namespace epochgraph {

class CapacityTable {
 public:
  void record_report(ServerId server, CapacityReport report);

  // Of the servers of `topology` on that file system, other than `server`.
  NeighborClaims sum_neighbor_claims(const Topology& topology, ServerId server,
                                     std::uint64_t file_system_id) const;
  // See NeighborClaims::disk_amplification.
  std::uint64_t estimate_disk_amplification(const Topology& topology, ServerId server,
                                            std::uint64_t file_system_id) const;
  // Its sizes are 0 unless `server` has reported such a replica.
  ReplicaSize get_replica_size(PartitionId partition, ServerId server) const;
  std::uint64_t get_replicated_index_bytes(ServerId server) const;
  // Of a storage server; 0 if it is unknown.
  std::uint64_t get_file_system_id(ServerId server) const;
  // Null if that storage server has sent no report.
  const ResourceHeadroom* find_headroom(ServerId server) const;

 private:
  // By server and CapacityReport::is_sequencer. `replicas` is sorted by partition.
  std::map<std::pair<ServerId, bool>, CapacityReport> reports_;
};

}  // namespace epochgraph
