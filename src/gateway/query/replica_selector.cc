#include "gateway/query/replica_selector.h"

#include <algorithm>
#include <tuple>

namespace epochgraph {
namespace {

constexpr Duration kTrialInterval = 100ms;
// A replica that restarts sooner is small, and one that was paused so briefly is still warm.
constexpr Duration kMinColdOutage = 1s;
// The other replicas repeat their reads on it at least every 10 s, and two of those warm it.
constexpr Duration kColdDuration = 30s;
// A replica's delay may exceed the fastest one's by this much plus an eighth, times a factor from 1
// to 2. The factor differs between gateways, so that they do not all change their replica at once.
constexpr Duration kMinDelayTolerance = 1ms;
constexpr std::int64_t kToleranceStepCount = 7;

}  // namespace

void ReplicaSelector::set_placement(const Topology& topology) {
  const std::vector<PartitionPlacement>& partitions = topology.partitions;
  const ServerDescriptor* own_descriptor = topology.find_server(own_server_);
  const auto get_distance = [&](const Replica& replica) {
    if (replica.server == own_server_) return 0;
    const ServerDescriptor* server = topology.find_server(replica.server);
    if (own_descriptor == nullptr || server == nullptr) return 2;
    if (is_remote(replica.server)) return 3;
    return server->failure_domain == own_descriptor->failure_domain ? 1 : 2;
  };
  remote_servers_.clear();
  for (const ServerDescriptor& server : topology.servers) {
    if (own_descriptor != nullptr && server.site != own_descriptor->site)
      remote_servers_.insert(server.id);
  }
  partitions_.resize(partitions.size());
  avoided_count_ = 0;
  for (std::size_t index = 0; index < partitions.size(); ++index) {
    const std::vector<ServerId>& servers = partitions[index].replicas;
    const auto previous_replicas = std::exchange(partitions_[index], {});
    for (std::size_t offset = 0; offset < servers.size(); ++offset) {
      const bool is_reversed = gateway_index_ / servers.size() % 2 == 1;
      const std::size_t distance = is_reversed ? servers.size() - offset : offset;
      const ServerId server = servers[(gateway_index_ + distance) % servers.size()];
      const auto previous = std::ranges::find(previous_replicas, server, &Replica::server);
      partitions_[index].push_back(previous == previous_replicas.end() ? Replica{server}
                                                                       : *previous);
      if (partitions_[index].back().is_avoided) ++avoided_count_;
    }
    std::ranges::stable_sort(partitions_[index], {}, get_distance);
  }
}

void ReplicaSelector::set_impaired_replicas(std::span<const ImpairedReplica> replicas,
                                            MonotonicTime now) {
  for (auto& partition : partitions_) {
    for (Replica& replica : partition) replica.is_impaired = false;
  }
  absl::flat_hash_set<const Replica*> unavailable_replicas;
  for (const ImpairedReplica& impaired : replicas) {
    if (impaired.partition.value >= partitions_.size()) continue;
    for (Replica& replica : partitions_[impaired.partition.value]) {
      if (replica.server != impaired.server) continue;
      replica.is_impaired = true;
      if (impaired.state == ReplicaState::kServing) continue;
      unavailable_replicas.insert(&replica);
      replica.outage_start_time = replica.outage_start_time.value_or(now);
    }
  }
  for (auto& partition : partitions_) {
    for (Replica& replica : partition) {
      if (!replica.outage_start_time || unavailable_replicas.contains(&replica)) continue;
      if (now - *replica.outage_start_time >= kMinColdOutage)
        replica.cold_end_time = now + kColdDuration;
      replica.outage_start_time.reset();
    }
  }
}

void ReplicaSelector::set_server_delays(const ServerDelays& delays,
                                        absl::FunctionRef<Duration(ServerId)> get_latency,
                                        MonotonicTime now) {
  const auto get_delay = [&](ServerId server) {
    const auto entry = delays.find(server);
    return entry == delays.end() ? std::nullopt : std::optional(entry->second);
  };
  const Duration own_delay = get_delay(own_server_).value_or(Duration());
  const auto tolerance_step = static_cast<std::int64_t>(gateway_index_) % kToleranceStepCount;
  for (Replicas& replicas : partitions_) {
    std::optional<Duration> min_delay;
    for (const Replica& replica : replicas) {
      const std::optional<Duration> delay = get_delay(replica.server);
      if (!delay || replica.is_impaired || replica.is_building || now < replica.cold_end_time)
        continue;
      // A report does not show the queue of the reads that have moved to its server.
      const Duration loaded_delay = std::max(*delay, get_latency(replica.server) - own_delay);
      min_delay = std::min(loaded_delay, min_delay.value_or(loaded_delay));
    }
    for (Replica& replica : replicas) {
      const bool was_slow = std::exchange(replica.excess_delay, {}) > Duration();
      const std::optional<Duration> delay = get_delay(replica.server);
      if (!delay || !min_delay || replica.server == own_server_) continue;
      Duration tolerance = kMinDelayTolerance + *min_delay / 8;
      tolerance += tolerance * tolerance_step / kToleranceStepCount;
      if (*delay - *min_delay > (was_slow ? tolerance / 2 : tolerance))
        replica.excess_delay = *delay - *min_delay;
    }
  }
}

void ReplicaSelector::set_building_replicas(
    std::span<const std::pair<PartitionId, ServerId>> replicas) {
  for (auto& partition : partitions_) {
    for (Replica& replica : partition) replica.is_building = false;
  }
  for (const auto& [partition, server] : replicas) {
    if (partition.value >= partitions_.size()) continue;
    for (Replica& replica : partitions_[partition.value])
      replica.is_building |= replica.server == server;
  }
}

bool ReplicaSelector::is_cold(PartitionId partition, ServerId server, MonotonicTime now) const {
  return std::ranges::any_of(partitions_[partition.value], [&](const Replica& replica) {
    return replica.server == server && now < replica.cold_end_time;
  });
}

bool ReplicaSelector::has_warm_replica(PartitionId partition, MonotonicTime now) const {
  return std::ranges::any_of(partitions_[partition.value], [&](const Replica& replica) {
    return !replica.is_impaired && now >= replica.cold_end_time;
  });
}

std::optional<ServerId> ReplicaSelector::select_replica(
    PartitionId partition, absl::FunctionRef<bool(ServerId)> is_eligible) const {
  const auto get_rank = [&](const Replica& replica) {
    const bool has_fault = replica.is_impaired || replica.is_avoided;
    return std::tuple(replica.is_impaired, replica.is_avoided, replica.is_building,
                      has_fault ? replica.failure_time : MonotonicTime(), is_remote(replica.server),
                      replica.excess_delay);
  };
  const Replica* best = nullptr;
  for (const Replica& replica : partitions_[partition.value]) {
    if (!is_eligible(replica.server)) continue;
    if (!replica.is_avoided && !replica.is_impaired && !replica.is_building &&
        replica.excess_delay == Duration() && !is_remote(replica.server)) {
      return replica.server;
    }
    if (best == nullptr || get_rank(replica) < get_rank(*best)) best = &replica;
  }
  return best == nullptr ? std::nullopt : std::optional(best->server);
}

bool ReplicaSelector::has_remote_substitute(PartitionId partition, ServerId server) const {
  if (remote_servers_.empty() || is_remote(server)) return false;
  const auto substitute =
      select_replica(partition, [&](ServerId other) { return other != server; });
  return substitute && is_remote(*substitute);
}

void ReplicaSelector::mark_avoided(Replica& replica, MonotonicTime now) {
  if (!replica.is_avoided) {
    ++avoided_count_;
    replica.trial_time = now;
    replica.trial_request_id = 0;
  }
  replica.is_avoided = true;
  replica.failure_time = now;
}

void ReplicaSelector::avoid_replica(PartitionId partition, ServerId server, MonotonicTime now) {
  for (Replica& replica : partitions_[partition.value]) {
    if (replica.server == server) mark_avoided(replica, now);
  }
}

void ReplicaSelector::avoid_server(ServerId server, MonotonicTime now) {
  for (std::uint32_t index = 0; index < partitions_.size(); ++index) {
    avoid_replica(PartitionId(index), server, now);
  }
}

std::optional<ServerId> ReplicaSelector::begin_trial(PartitionId partition,
                                                     ServerId excluded_server,
                                                     std::uint64_t request_id, MonotonicTime now) {
  for (Replica& replica : partitions_[partition.value]) {
    if (!replica.is_avoided || replica.is_impaired || replica.server == excluded_server) continue;
    if (now - replica.trial_time >= kTrialInterval) {
      replica.trial_time = now;
      replica.trial_request_id = request_id;
      return replica.server;
    }
  }
  return std::nullopt;
}

void ReplicaSelector::complete_trial(ServerId server, std::uint64_t request_id, Duration delay,
                                     Duration remote_delay, MonotonicTime now) {
  for (Replicas& replicas : partitions_) {
    for (Replica& replica : replicas) {
      if (replica.server != server || replica.trial_request_id != request_id) continue;
      const PartitionId partition(static_cast<std::uint32_t>(&replicas - partitions_.data()));
      const Duration max_latency = is_remote(server) ? remote_delay
                                   : has_remote_substitute(partition, server)
                                       ? std::max(delay, remote_delay / 4)
                                       : delay;
      if (replica.is_avoided && now - replica.trial_time <= max_latency) {
        replica.is_avoided = false;
        --avoided_count_;
      }
      return;
    }
  }
}

}  // namespace epochgraph
