// Chooses the replica for each read. A gateway stays on one replica of each partition, which keeps
// its messages few and full, until that replica fails a read or is slow. It then avoids the replica
// until a trial read, whose answer no query waits for, succeeds promptly.
// It also passes over a replica whose machine reports a much longer delay than another's.
// See journal/design/hedging.md and journal/design/slow-machines.md.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "gateway/query/server_delays.h"
#include "model/catalog.h"
#include "rpc/gateway_messages.h"

namespace epochgraph {

class ReplicaSelector {
 public:
  // The replica of `own_server` is preferred, then one in its failure domain, then in its site.
  // Among the others, gateways with consecutive values of `gateway_index` prefer different
  // replicas. Those that prefer the same one have different substitutes, so that the survivors
  // share the load of a failure.
  ReplicaSelector(ServerId own_server, std::size_t gateway_index)
      : own_server_(own_server), gateway_index_(gateway_index) {}

  void set_placement(const Topology& topology);
  void set_impaired_replicas(std::span<const ImpairedReplica> replicas, MonotonicTime now);
  // `get_latency` returns the mean latency of this gateway's recent reads on a server, or zero.
  void set_server_delays(const ServerDelays& delays,
                         absl::FunctionRef<Duration(ServerId)> get_latency, MonotonicTime now);
  // These lack the aggregates of the stored query sets, so they come after the other healthy ones.
  void set_building_replicas(std::span<const std::pair<PartitionId, ServerId>> replicas);

  std::size_t get_replica_count(PartitionId partition) const {
    return partitions_[partition.value].size();
  }
  // The best replica for which `is_eligible` holds.
  std::optional<ServerId> select_replica(PartitionId partition,
                                         absl::FunctionRef<bool(ServerId)> is_eligible) const;

  bool has_remote_servers() const { return !remote_servers_.empty(); }
  // Whether `server` is in another site.
  bool is_remote(ServerId server) const {
    return has_remote_servers() && remote_servers_.contains(server);
  }
  // Whether `server` is in this site, and the partition's reads would otherwise go to another one.
  bool has_remote_substitute(PartitionId partition, ServerId server) const;

  // Whether the replica has recently returned from an outage, so that it may lack the stored
  // aggregates of the other replicas.
  bool is_cold(PartitionId partition, ServerId server, MonotonicTime now) const;
  bool has_warm_replica(PartitionId partition, MonotonicTime now) const;

  void avoid_replica(PartitionId partition, ServerId server, MonotonicTime now);
  void avoid_server(ServerId server, MonotonicTime now);
  std::size_t get_avoided_count() const { return avoided_count_; }

  // An avoided replica of `partition`, other than `excluded_server`, that is due for a trial read.
  // The caller sends that read with `request_id`.
  std::optional<ServerId> begin_trial(PartitionId partition, ServerId excluded_server,
                                      std::uint64_t request_id, MonotonicTime now);
  // Records a successful trial, which ends an avoidance if it took at most the hedge delay of the
  // server. A replica with a remote substitute may take about half of the round trip to that.
  void complete_trial(ServerId server, std::uint64_t request_id, Duration delay,
                      Duration remote_delay, MonotonicTime now);

 private:
  struct Replica {
    ServerId server;
    bool is_impaired = false;  // According to the sequencers.
    bool is_avoided = false;   // According to this gateway's own reads.
    Duration excess_delay{};   // Over the fastest replica; zero if it is within the tolerance.
    bool is_building = false;
    std::optional<MonotonicTime> outage_start_time;  // While it is down or recovering.
    MonotonicTime cold_end_time;
    MonotonicTime failure_time;
    MonotonicTime trial_time;
    std::uint64_t trial_request_id = 0;
  };
  using Replicas = absl::InlinedVector<Replica, 3>;

  void mark_avoided(Replica& replica, MonotonicTime now);

  const ServerId own_server_;
  const std::size_t gateway_index_;
  // The replicas of each partition, the preferred one first.
  std::vector<Replicas> partitions_;
  absl::flat_hash_set<ServerId> remote_servers_;
  std::size_t avoided_count_ = 0;
};

}  // namespace epochgraph
