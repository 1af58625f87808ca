#include "sequencer/membership/membership.h"

#include <algorithm>

#include "rpc/server_descriptor.h"
#include "sequencer/membership/identity_records.h"
#include "sequencer/membership/move_diagnosis.h"
#include "sequencer/membership/site_rules.h"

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

// The sequencers may start to satisfy the site rule at any time, but never stop to.
bool preserves_site_rule(const Topology& topology, const std::vector<ServerId>& voters,
                         const std::vector<ServerId>& changed_voters) {
  return !satisfies_site_rule(topology, voters) || satisfies_site_rule(topology, changed_voters);
}

Status check_addition(const Topology& topology, const ServerDescriptor& server) {
  const bool satisfied_rule = satisfies_site_rule(topology, list_intended_voters(topology));
  Topology changed{topology.servers};
  std::erase_if(changed.servers, [&](const auto& other) { return other.id == server.id; });
  changed.servers.insert(
      std::ranges::lower_bound(changed.servers, server.id, {}, &ServerDescriptor::id), server);
  if (server.is_sequencer && satisfied_rule && !server.site.empty() &&
      !satisfies_site_rule(changed, list_intended_voters(changed))) {
    return make_error(ErrorCode::kInvalidRequest,
                      "cannot add {}: the site {} would have a majority of the sequencers",
                      server.name, server.site);
  }
  std::erase_if(changed.servers, [](const auto& other) { return other.is_draining; });
  return validate_sites(changed.servers);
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
    std::vector<ServerId> previous_voters = voters;
    previous_voters.push_back(server.id);
    if (!preserves_site_rule(topology, previous_voters, voters)) {
      return refuse_drain(fmt::format(
          "the remaining sequencers would not survive the loss of a site; add one in {} first",
          server.site));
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
                    "replicas in different failure domains{}; add one first",
                    *partition, server.site.empty() ? "" : " and sites"));
  }
  return {};
}

}  // namespace

Status add_server(Topology& topology, const ServerDescriptor& server) {
  RETURN_IF_ERROR(validate_server(server));
  for (ServerDescriptor& existing : topology.servers) {
    ServerDescriptor undrained = existing;
    undrained.is_draining = false;
    undrained.awaits_replicas = server.awaits_replicas;
    if (undrained == server && !existing.is_draining) return {};
    // The log keeps a node's first addresses, which the configuration file may have changed since.
    undrained.address = server.address;
    undrained.http_address = server.http_address;
    undrained.bolt_address = server.bolt_address;
    if (existing.is_draining && undrained == server) {
      RETURN_IF_ERROR(check_addition(topology, server));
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
  RETURN_IF_ERROR(check_addition(topology, server));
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
  // If `intended` violates the site rule, as after a change of the sites, some step must too.
  const auto is_allowed = [&](const std::vector<ServerId>& changed) {
    return has_quorum(topology, changed, is_caught_up) &&
           (!satisfies_site_rule(topology, intended) ||
            preserves_site_rule(topology, voters, changed));
  };
  for (const ServerId candidate : intended) {
    if (std::ranges::count(voters, candidate) != 0 || !is_caught_up(candidate)) continue;
    std::vector<ServerId> changed = voters;
    changed.insert(std::ranges::lower_bound(changed, candidate), candidate);
    if (is_allowed(changed)) return changed;
  }
  if (voters.size() <= std::min(kMinVoterCount, intended.size())) return {};
  for (const ServerId voter : voters) {
    if (std::ranges::count(intended, voter) != 0) continue;
    std::vector<ServerId> changed = voters;
    std::erase(changed, voter);
    if (is_allowed(changed)) return changed;
  }
  return {};
}

}  // namespace epochgraph
