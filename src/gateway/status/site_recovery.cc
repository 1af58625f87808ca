#include "gateway/status/site_recovery.h"

#include <algorithm>

namespace epochgraph {

std::map<std::string, SiteBacklog> compute_site_backlogs(const Topology& topology,
                                                         const ClusterHealth& health) {
  std::map<ServerId, std::string_view> sites;
  for (const ServerDescriptor& server : topology.servers) {
    if (!server.site.empty()) sites[server.id] = server.site;
  }
  std::map<std::string, SiteBacklog> backlogs;
  if (sites.empty()) return backlogs;
  std::map<std::pair<PartitionId, ServerId>, ReplicaState> impaired_states;
  for (const ImpairedReplica& replica : health.impaired_replicas)
    impaired_states[{replica.partition, replica.server}] = replica.state;

  struct SiteReplicas {
    bool is_any_current = false;
    bool is_any_running = false;
  };
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    std::map<std::string_view, SiteReplicas> replicas_by_site;
    bool has_current_replica = false;
    for (const ServerId server : topology.partitions[partition.value].replicas) {
      const auto impaired = impaired_states.find({partition, server});
      const bool is_current = impaired == impaired_states.end();
      SiteReplicas& replicas = replicas_by_site[sites[server]];
      replicas.is_any_current |= is_current;
      replicas.is_any_running |= is_current || impaired->second != ReplicaState::kDown;
      has_current_replica |= is_current;
    }
    for (const auto& [site, replicas] : replicas_by_site) {
      SiteBacklog& backlog = backlogs[std::string(site)];
      ++backlog.partition_count;
      if (replicas.is_any_current || !has_current_replica) continue;
      ++backlog.remote_count;
      backlog.catching_up_count += replicas.is_any_running ? 1 : 0;
    }
  }
  return backlogs;
}

void SiteRecovery::update_state(const SiteBacklog& backlog, bool has_returned, MonotonicTime now) {
  const bool is_mostly_remote = 2 * backlog.remote_count > backlog.partition_count;
  if (is_active() ? backlog.remote_count < min_remote_count_ : has_returned && is_mostly_remote) {
    min_remote_count_ = backlog.remote_count;
    progress_time_ = now;
  }
  // The storage nodes may start after the gateway, and some may not start at all.
  const bool has_ended = backlog.catching_up_count == 0 && !is_mostly_remote;
  if (progress_time_ && (has_ended || now - *progress_time_ > kProgressTimeout))
    progress_time_.reset();
}

}  // namespace epochgraph
