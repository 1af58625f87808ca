#include "sequencer/membership/move_diagnosis.h"

#include <algorithm>

#include "sequencer/membership/load_table.h"
#include "sequencer/membership/move_capacity.h"

namespace epochgraph {
namespace {

// Describes a replica of `source` that only its size keeps from moving. `get_reserve_use` returns
// nothing for a server that is no candidate.
std::optional<std::string> describe_oversized_replica(
    const Topology& topology, const ProgressTable& progress, ServerId source,
    const Outages& outages, MonotonicTime now,
    absl::FunctionRef<std::optional<ReserveUse>(ServerId)> get_reserve_use) {
  const LoadTable loads(topology);
  for (const PartitionId partition : topology.get_hosted_partitions(source)) {
    const PartitionPlacement& placement = topology.partitions[partition.value];
    if (!placement.learners.empty()) continue;
    const auto find_shortage = [&](ServerId server) {
      return describe_shortage(topology, progress, partition, server, *get_reserve_use(server),
                               outages, now);
    };
    const auto is_candidate = [&](ServerId server) { return get_reserve_use(server).has_value(); };
    const auto has_room = [&](ServerId server) {
      return is_candidate(server) && !find_shortage(server);
    };
    const std::optional<ServerId> target = loads.choose_target(placement, source, is_candidate);
    if (!target || loads.choose_target(placement, source, has_room)) continue;
    return fmt::format(
        "its replica of partition {} fits on no other node ({}); add or enlarge a node, or delete "
        "data",
        partition, *find_shortage(*target));
  }
  return std::nullopt;
}

std::optional<std::string> describe_drain_wait(const Topology& topology,
                                               const ProgressTable& progress, ServerId source,
                                               MonotonicTime now) {
  const ReserveUse use = progress.is_reporting(source, now) ? ReserveUse::kNone : ReserveUse::kHalf;
  return describe_oversized_replica(topology, progress, source, Outages(), now,
                                    [&](ServerId) { return use; });
}

std::optional<std::string> describe_rebuild_wait(const Topology& topology,
                                                 const ProgressTable& progress,
                                                 const Outages& outages, ServerId source,
                                                 MonotonicTime now) {
  const LoadTable loads(topology);
  const int spare_limit = loads.compute_spare_limit();
  const auto get_reserve_use = [&](ServerId server) -> std::optional<ReserveUse> {
    if (!progress.is_reporting(server, now)) return std::nullopt;
    if (loads.get_replica_count(server) < spare_limit) return ReserveUse::kHalf;
    return outages.permits_overload ? std::optional(ReserveUse::kKeepMargin) : std::nullopt;
  };
  if (auto cause =
          describe_oversized_replica(topology, progress, source, outages, now, get_reserve_use))
    return cause;
  if (std::ranges::count(topology.partitions, source, &PartitionPlacement::leaving_replica) > 0)
    return std::nullopt;
  for (const PartitionId partition : topology.get_hosted_partitions(source)) {
    if (!loads.choose_target(topology.partitions[partition.value], source, [&](ServerId server) {
          return get_reserve_use(server).has_value();
        })) {
      const ServerDescriptor& server = *topology.find_server(source);
      return fmt::format(
          "no live node may take its replica of partition {}; add one in the {}", partition,
          server.site.empty() ? "failure domain " + server.failure_domain : "site " + server.site);
    }
  }
  if (!outages.defers_rebuilds()) return std::nullopt;
  if (outages.wide_outage.empty())
    return "a wide outage has just ended, so the node has another rebuild_delay_ms to return";
  return fmt::format(
      "{}, so the delay is {} times rebuild_delay_ms; drain the node to rebuild it at once",
      outages.wide_outage, kWideOutageDelayFactor);
}

// An edit of `failure_domain` can cause this.
std::optional<std::string> describe_shared_domains(const Topology& topology) {
  const LoadTable loads(topology);
  std::size_t partition_count = 0;
  std::string example;
  for (std::size_t index = 0; index < topology.partitions.size(); ++index) {
    const PartitionPlacement& placement = topology.partitions[index];
    const auto replica = std::ranges::find_if(placement.replicas, [&](ServerId id) {
      return loads.count_location_neighbors(placement, id, id, &ServerDescriptor::failure_domain) >
             0;
    });
    if (replica == placement.replicas.end() || partition_count++ > 0) continue;
    example =
        fmt::format("partition {} in {}", index, topology.find_server(*replica)->failure_domain);
  }
  if (partition_count == 0) return std::nullopt;
  return fmt::format(
      "{} partitions have several replicas in one failure domain ({}); run `epochgraph nodes "
      "rebalance`, after adding a node if too few domains have one",
      partition_count, example);
}

}  // namespace

std::optional<PartitionId> find_immovable_partition(const Topology& topology) {
  const LoadTable loads(topology);
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    PartitionPlacement placement = topology.partitions[partition.value];
    for (ServerId& replica : placement.replicas) {
      if (!topology.find_server(replica)->is_draining) continue;
      const auto target = loads.choose_target(placement, replica, [](ServerId) { return true; });
      if (!target) return partition;
      replica = *target;
    }
  }
  return std::nullopt;
}

Status check_drain_capacity(const Topology& topology, const ProgressTable& progress,
                            ServerId source, MonotonicTime now) {
  const auto cause = describe_drain_wait(topology, progress, source, now);
  if (!cause) return {};
  return make_error(ErrorCode::kInvalidRequest, "cannot drain {}: {}",
                    topology.find_server(source)->name, *cause);
}

std::vector<std::string> describe_moves(const Topology& topology, const ProgressTable& progress,
                                        const Outages& outages, MonotonicTime now) {
  std::vector<std::string> problems;
  for (const ServerDescriptor& server : topology.servers) {
    if (server.is_storage && server.is_draining) {
      if (const auto cause = describe_drain_wait(topology, progress, server.id, now))
        problems.push_back(fmt::format("the drain of {} waits: {}", server.name, *cause));
      continue;
    }
    if (!outages.lost_servers.contains(server.id)) continue;
    const std::size_t replica_count = topology.get_hosted_partitions(server.id).size();
    if (replica_count == 0) continue;
    const auto cause = describe_rebuild_wait(topology, progress, outages, server.id, now);
    problems.push_back(
        cause ? fmt::format("the rebuild of {} waits: {}", server.name, *cause)
              : fmt::format("the replicas of {} are being rebuilt on other nodes; {} remain",
                            server.name, replica_count));
  }
  if (auto problem = describe_shared_domains(topology)) problems.push_back(*std::move(problem));
  return problems;
}

}  // namespace epochgraph
