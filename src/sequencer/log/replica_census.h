// What the storage servers have reported since this member last had a leader, as evidence that its
// log has every closed epoch.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "rpc/log_messages.h"

namespace epochgraph {

struct UnverifiedPartition {
  PartitionId partition;
  std::vector<ServerId> silent_servers;  // Down, or still loading their disks.
  std::vector<ServerId> empty_servers;
  std::vector<ServerId> ahead_servers;  // They have epochs that the log lacks.
};

class ReplicaCensus {
 public:
  void record_report(ServerId server, const ProgressReport& report, MonotonicTime now);
  void clear_reports() { servers_.clear(); }

  // Returns a partition whose replicas may have closed an epoch after `last_epoch`. Both that and
  // `topology` are those of the log's last entry.
  std::optional<UnverifiedPartition> find_unverified_partition(const Topology& topology,
                                                               Epoch last_epoch,
                                                               MonotonicTime now) const;

 private:
  struct ServerEntry {
    std::uint64_t incarnation = 0;
    MonotonicTime report_time;
    // The partitions that were not empty in the first report of each incarnation. A copy from a
    // peer or from this member's log says nothing about the epochs that a replica has lost.
    std::vector<PartitionId> intact_partitions;
    std::map<PartitionId, Epoch> applied_epochs;
  };

  std::map<ServerId, ServerEntry> servers_;
};

}  // namespace epochgraph
