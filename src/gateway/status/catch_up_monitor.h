// Decides whether clients are better served elsewhere, because this server has just returned from
// a restart, a pause or a network partition, and its replicas use its CPUs to catch up, or its
// site's replicas are still behind (SiteRecovery). That takes other gateways that are ready and
// whose own replicas are current, so a restart of the whole cluster removes no gateway from a load
// balancer. See journal/design/returning-servers.md. Threads: the event loop's.
#pragma once

#include "gateway/status/gateway_directory.h"
#include "gateway/status/site_recovery.h"

namespace epochgraph {

class CatchUpMonitor {
 public:
  // The arguments outlive this object.
  CatchUpMonitor(const ServerContext& context, ClusterView& view,
                 const GatewayDirectory& directory);

  bool is_catching_up() const { return is_catching_up_; }

 private:
  void update_state();
  void update_site_state(MonotonicTime now);
  bool is_site_catching_up(const std::string& site) const;
  bool has_impaired_replica(ServerId server) const;
  bool can_other_gateways_serve() const;

  const ServerContext& context_;
  const ClusterView& view_;
  const GatewayDirectory& directory_;
  // The end of the last period without the leader's state. Absent once the replicas have caught up.
  std::optional<MonotonicTime> return_time_;
  MonotonicTime absence_time_;  // Like `return_time_`, but it stays.
  SiteRecovery site_recovery_;
  std::string site_;
  std::map<std::string, SiteBacklog> site_backlogs_;  // Empty unless a recovery may be under way.
  MonotonicTime next_site_update_time_;
  bool is_catching_up_ = false;
};

}  // namespace epochgraph
