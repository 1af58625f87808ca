// The newest report of every storage server, and what follows from the reports: the closed epoch,
// stalled partitions and how far the log may be trimmed. Every member keeps a complete table.
// Ownership: `history` outlives the table.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "sequencer/admission/capacity_table.h"
#include "sequencer/log/epoch_history.h"

namespace epochgraph {

struct StorageReport {
  ServerId server;
  std::uint64_t incarnation = 0;
  std::uint64_t report_number = 0;
  std::vector<ReplicaProgress> replicas;
  std::optional<HeadroomReport> headroom;
};

// Moves the fields of `report` that the members exchange.
StorageReport make_storage_report(ServerId server, ProgressReport& report);

struct RecordedHeadroom {
  // False if the server may have ended, or is loading.
  bool is_current(MonotonicTime now) const { return now < expiry_time; }

  ResourceHeadroom resources;
  std::uint64_t base_offset = 0;  // The log offset from which its log bytes count.
  MonotonicTime expiry_time;
  bool is_loading = false;
};

struct PartitionProgress {
  Epoch durable_epoch;          // On a majority of the replicas, or closed.
  MonotonicTime advance_time;   // When durable_epoch last increased.
  bool is_catching_up = false;  // It has been far behind ever since a stall.
};

class ProgressTable {
 public:
  ProgressTable(const EpochHistory& history, MonotonicTime now);

  // Returns false if the table has a newer report of the same incarnation.
  bool record_report(StorageReport report, MonotonicTime now);
  // `epoch` is known to be closed, from the log, another member or a gateway.
  void record_closed_epoch(Epoch epoch) { closed_epoch_ = std::max(closed_epoch_, epoch); }
  // Call when the catalog changes: progress of former replicas says nothing about later epochs.
  void recompute_partitions(MonotonicTime now);
  void advance_closed_epoch();
  // Never decreases, and never exceeds the history's last epoch.
  Epoch get_closed_epoch() const { return std::min(closed_epoch_, history_.get_last_epoch()); }

  // The history's index up to which a majority of `partition` is durable.
  raft::LogIndex get_durable_index(PartitionId partition) const;
  bool is_stalled(PartitionId partition, MonotonicTime now) const;
  // True if a majority of the replicas is working on the log, however long one epoch takes.
  bool is_progressing(PartitionId partition, MonotonicTime now) const;
  // The state is kDown if `server` has not reported lately.
  ReplicaProgress get_replica(PartitionId partition, ServerId server, MonotonicTime now) const;
  // Serving, and durable up to about the closed epoch and at least up to the current catalog. An
  // earlier report may be of a replica that had moved away, and that `server` has since deleted.
  bool is_caught_up(PartitionId partition, ServerId server, MonotonicTime now) const;
  bool is_reporting(ServerId server, MonotonicTime now) const;
  // Counted from the table's creation if `server` has never reported.
  Duration get_silence(ServerId server, MonotonicTime now) const;
  // True if `server` has reported a replica that is behind and cannot advance for 15 s on end,
  // until at most `max_age` ago.
  bool has_blocked_replica(ServerId server, Duration max_age, MonotonicTime now) const;
  ClusterHealth compute_health(MonotonicTime now) const;

  // The newest value of `field` that a majority of every partition's live replicas has reached.
  Epoch compute_common_epoch(Epoch ReplicaProgress::* field, MonotonicTime now) const;
  // Visits every replica and learner, live or not.
  void visit_replicas(MonotonicTime now,
                      absl::FunctionRef<void(ServerId, const ReplicaProgress&)> visit) const;

  void record_member_headroom(ServerId member, const HeadroomReport& report, MonotonicTime now);
  void record_gateway_headroom(ServerId gateway, const Headroom& memory, MonotonicTime now);
  // These return null if the server has never reported it.
  const RecordedHeadroom* find_storage_headroom(ServerId server) const;
  const RecordedHeadroom* find_member_headroom(ServerId member) const;
  const RecordedHeadroom* find_gateway_headroom(ServerId gateway) const;
  CapacityTable& get_capacities() { return capacities_; }
  const CapacityTable& get_capacities() const { return capacities_; }

 private:
  struct ServerEntry {
    StorageReport report;  // `replicas` is sorted by partition.
    MonotonicTime report_time;
    std::optional<MonotonicTime> block_start_time;  // While each report has a blocked replica.
    std::optional<MonotonicTime> long_block_time;   // Of the last report after 15 s of that.
  };

  const std::vector<PartitionPlacement>& get_placements() const {
    return history_.get_catalog().topology.partitions;
  }
  Epoch compute_majority_epoch(PartitionId partition, Epoch ReplicaProgress::* field,
                               bool counts_down_replicas, MonotonicTime now) const;
  RecordedHeadroom convert_headroom(const HeadroomReport& report, MonotonicTime now) const;
  bool is_lagging(Epoch epoch, MonotonicTime now) const;
  bool is_far_behind(Epoch epoch, MonotonicTime now) const;
  PartitionProgress get_partition(PartitionId partition) const;

  const EpochHistory& history_;
  const MonotonicTime start_time_;
  absl::flat_hash_map<ServerId, ServerEntry> servers_;
  std::vector<PartitionProgress> partitions_;
  Epoch closed_epoch_;
  absl::flat_hash_map<ServerId, RecordedHeadroom> storage_headrooms_;
  absl::flat_hash_map<ServerId, RecordedHeadroom> member_headrooms_;
  absl::flat_hash_map<ServerId, RecordedHeadroom> gateway_headrooms_;
  CapacityTable capacities_;
};

}  // namespace epochgraph
