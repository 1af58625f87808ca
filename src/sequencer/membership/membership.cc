#include "sequencer/membership/membership.h"

#include <algorithm>

#include "rpc/server_descriptor.h"
#include "sequencer/membership/identity_records.h"
#include "sequencer/membership/replica_mover.h"

namespace epochgraph {
namespace {

// A smaller group survives neither a failure nor an old disk.
constexpr std::size_t kMinVoterCount = 3;

std::vector<ServerId> list_intended_voters(const Topology& topology) {
  std::vector<ServerId> voters;
  for (const ServerDescriptor& server : topology.servers) {
    if (server.is_sequencer && !server.is_draining) voters.push_back(server.id);
  }
  return voters;
}

bool has_quorum(const Topology& topology, const std::vector<ServerId>& voters,
                ServerPredicate predicate) {
  return raft::has_quorum(voters, number_failure_domains(topology, topology), [&](ServerId voter) {
    return raft::to_support(predicate(voter), false);
  });
}

void cancel_moves_from(Topology& topology, ServerId source) {
  for (PartitionPlacement& placement : topology.partitions) {
    if (placement.leaving_replica != source) continue;
    placement.learners.clear();
    placement.leaving_replica.reset();
  }
}

Status check_drain(const Topology& topology, const ServerDescriptor& server,
                   ServerPredicate is_sequencer_live) {
  const auto refuse_drain = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidRequest, "cannot drain {}: {}", server.name, cause);
  };
  if (server.is_sequencer) {
    const std::vector<ServerId> voters = list_intended_voters(topology);
    // A group of one may still be moved to another server.
    if (voters.empty() || voters.size() + 1 == kMinVoterCount) {
      return refuse_drain("too few sequencers would remain; add one first");
    }
    if (!has_quorum(topology, voters, is_sequencer_live)) {
      return refuse_drain("no majority of the remaining sequencers is up, or it is on one host");
    }
  }
  if (server.is_gateway && std::ranges::none_of(topology.servers, [](const auto& other) {
        return other.is_gateway && !other.is_draining;
      })) {
    return refuse_drain("no gateway would remain; add one first");
  }
  if (const std::optional<PartitionId> partition = find_immovable_partition(topology)) {
    return refuse_drain(
        fmt::format("no other storage node can take a replica of partition {} and keep its "
                    "replicas in different failure domains; add one first",
                    *partition));
  }
  return {};
}

}  // namespace

Status add_server(Topology& topology, const ServerDescriptor& server) {
  RETURN_IF_ERROR(validate_server(server));
  for (ServerDescriptor& existing : topology.servers) {
    ServerDescriptor undrained = existing;
    undrained.is_draining = false;
    if (undrained == server && !existing.is_draining) return {};
    // The log keeps a node's first addresses, which the configuration file may have changed since.
    undrained.address = server.address;
    undrained.http_address = server.http_address;
    undrained.bolt_address = server.bolt_address;
    if (existing.is_draining && undrained == server) {
      cancel_moves_from(topology, server.id);
      existing.is_draining = false;
      return {};
    }
    if (existing.id == server.id || existing.name == server.name ||
        existing.address == server.address) {
      return make_error(ErrorCode::kInvalidRequest,
                        "cannot add {}: the node {} (number {}, address {}) already exists",
                        server.name, existing.name, existing.id, existing.address);
    }
  }
  topology.servers.insert(
      std::ranges::lower_bound(topology.servers, server.id, {}, &ServerDescriptor::id), server);
  return {};
}

Status drain_server(Topology& topology, ServerId id, ServerPredicate is_sequencer_live) {
  const auto server = std::ranges::find(topology.servers, id, &ServerDescriptor::id);
  if (server == topology.servers.end()) {
    return make_error(ErrorCode::kNotFound, "the cluster has no node with the number {}", id);
  }
  if (server->is_draining) return {};
  server->is_draining = true;
  Status status = check_drain(topology, *server, is_sequencer_live);
  server->is_draining = status.is_ok();
  return status;
}

Status remove_server(Topology& topology, ServerId id, const std::vector<ServerId>& voters) {
  const auto server = std::ranges::find(topology.servers, id, &ServerDescriptor::id);
  if (server == topology.servers.end()) return {};
  if (!server->is_draining) {
    return make_error(ErrorCode::kInvalidRequest, "cannot remove {}: drain it first", server->name);
  }
  if (const std::size_t count = topology.get_hosted_partitions(id).size(); count > 0) {
    return make_error(ErrorCode::kUnavailable, "{} still hosts {} replicas", server->name, count);
  }
  if (std::ranges::count(voters, id) != 0) {
    return make_error(ErrorCode::kUnavailable, "{} is still a voting sequencer", server->name);
  }
  topology.servers.erase(server);
  return {};
}

std::vector<ServerId> plan_voter_change(const Topology& topology,
                                        const std::vector<ServerId>& voters,
                                        ServerPredicate is_caught_up) {
  const std::vector<ServerId> intended = list_intended_voters(topology);
  for (const ServerId candidate : intended) {
    if (std::ranges::count(voters, candidate) != 0 || !is_caught_up(candidate)) continue;
    std::vector<ServerId> changed = voters;
    changed.insert(std::ranges::lower_bound(changed, candidate), candidate);
    if (has_quorum(topology, changed, is_caught_up)) return changed;
  }
  if (voters.size() <= std::min(kMinVoterCount, intended.size())) return {};
  for (const ServerId voter : voters) {
    if (std::ranges::count(intended, voter) != 0) continue;
    std::vector<ServerId> changed = voters;
    std::erase(changed, voter);
    if (has_quorum(topology, changed, is_caught_up)) return changed;
  }
  return {};
}

}  // namespace epochgraph
