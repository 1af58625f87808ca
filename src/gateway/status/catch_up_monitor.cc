#include "gateway/status/catch_up_monitor.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr Duration kMinAbsence = 1s;
// The sequencers may report the replicas' lag only this long after the return.
constexpr Duration kHealthDelay = 1s;
// A replica that needs longer is being copied at a limited rate, or waits for an operator.
constexpr Duration kMaxCatchUpDuration = 30s;
constexpr Duration kSiteUpdateInterval = 100ms;

}  // namespace

CatchUpMonitor::CatchUpMonitor(const ServerContext& context, ClusterView& view,
                               const GatewayDirectory& directory)
    : context_(context),
      view_(view),
      directory_(directory),
      return_time_(context.loop.get_time()),
      absence_time_(*return_time_) {
  view.add_listener([this] { update_state(); });
}

void CatchUpMonitor::update_state() {
  const MonotonicTime now = context_.loop.get_time();
  if (!view_.is_synchronized_since(now - kMinAbsence)) return_time_ = absence_time_ = now;
  update_site_state(now);
  const bool is_impaired = return_time_ && has_impaired_replica(context_.server_id);
  if (return_time_ && now - *return_time_ > (is_impaired ? kMaxCatchUpDuration : kHealthDelay))
    return_time_.reset();
  is_catching_up_ = ((return_time_ && is_impaired) ||
                     (site_recovery_.is_active() && is_site_catching_up(site_))) &&
                    can_other_gateways_serve();
}

void CatchUpMonitor::update_site_state(MonotonicTime now) {
  const bool has_returned = now - absence_time_ <= kMaxCatchUpDuration;
  if (!has_returned && !site_recovery_.is_active()) return site_backlogs_.clear();
  // The first view after an absence must count at once.
  const bool is_due = now >= next_site_update_time_ || now - absence_time_ < kSiteUpdateInterval;
  if (!is_due) return;
  next_site_update_time_ = now + kSiteUpdateInterval;
  const Topology& topology = view_.get_topology();
  const ServerDescriptor* const server = topology.find_server(context_.server_id);
  if (server == nullptr || server->site.empty()) return;
  site_ = server->site;
  site_backlogs_ = compute_site_backlogs(topology, view_.get_timeline().get_health());
  site_recovery_.update_state(site_backlogs_[site_], has_returned, now);
}

bool CatchUpMonitor::is_site_catching_up(const std::string& site) const {
  const auto backlog = site_backlogs_.find(site);
  return backlog != site_backlogs_.end() && backlog->second.catching_up_count > 0;
}

bool CatchUpMonitor::has_impaired_replica(ServerId server) const {
  const auto& replicas = view_.get_timeline().get_health().impaired_replicas;
  return std::ranges::find(replicas, server, &ImpairedReplica::server) != replicas.end();
}

bool CatchUpMonitor::can_other_gateways_serve() const {
  int balance = 0;
  for (const ServerDescriptor& server : view_.get_topology().servers) {
    if (!server.is_gateway) continue;
    const bool can_serve = directory_.is_peer_ready(server.id) &&
                           !has_impaired_replica(server.id) &&
                           !(site_recovery_.is_active() && is_site_catching_up(server.site));
    balance += can_serve ? 1 : -1;
  }
  return balance >= 0;
}

}  // namespace epochgraph
