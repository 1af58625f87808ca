// What the storage servers have reported since this member last had a leader, as evidence that its
// log has every closed epoch.
#pragma once

#include <map>
#include <optional>
#include <span>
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
  // From a subscription, which precedes the reports that list it.
  void record_position(ServerId server, EpochPosition position, MonotonicTime now);
  void clear_reports();

  // Returns a partition whose replicas may have closed an epoch that the log lacks. `catalog` is
  // that of the log's end. `positions` are the log's, from its last applied epoch on.
  std::optional<UnverifiedPartition> find_unverified_partition(
      const Catalog& catalog, std::span<const EpochPosition> positions, MonotonicTime now) const;
  // Returns the storage servers that may have such an epoch, whatever the placement was. The
  // result's `partition` and `empty_servers` are unset.
  std::optional<UnverifiedPartition> find_unverified_servers(
      const Catalog& catalog, std::span<const EpochPosition> positions, MonotonicTime now) const;

 private:
  struct ServerEntry {
    std::uint64_t incarnation = 0;
    MonotonicTime first_report_time;
    MonotonicTime report_time;
    // The partitions that were not empty in the first report of each incarnation. A copy from a
    // peer or from this member's log says nothing about the epochs that a replica has lost.
    std::vector<PartitionId> intact_partitions;
    std::map<PartitionId, Epoch> applied_epochs;
  };

  struct RecordedPosition {
    EpochPosition position;
    MonotonicTime time;
  };

  bool has_answered(ServerId server, MonotonicTime now) const;
  std::map<PartitionId, std::vector<ServerId>> list_ahead_servers(
      std::span<const EpochPosition> positions, MonotonicTime now) const;
  // True if the log has another entry for an epoch that `server` has received as committed.
  bool has_other_entry(ServerId server, std::span<const EpochPosition> positions) const;

  std::map<ServerId, ServerEntry> servers_;
  std::map<ServerId, RecordedPosition> positions_;  // The newest of each server's subscriptions.
};

}  // namespace epochgraph
