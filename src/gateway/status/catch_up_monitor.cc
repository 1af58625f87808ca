#include "gateway/status/catch_up_monitor.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr Duration kMinAbsence = 1s;
// The sequencers may report the replicas' lag only this long after the return.
constexpr Duration kHealthDelay = 1s;
// A replica that needs longer is being copied at a limited rate, or waits for an operator.
constexpr Duration kMaxCatchUpDuration = 30s;

}  // namespace

CatchUpMonitor::CatchUpMonitor(const ServerContext& context, ClusterView& view,
                               const GatewayDirectory& directory)
    : context_(context), view_(view), directory_(directory), return_time_(context.loop.get_time()) {
  view.add_listener([this] { update_state(); });
}

void CatchUpMonitor::update_state() {
  const MonotonicTime now = context_.loop.get_time();
  if (!view_.is_synchronized_since(now - kMinAbsence)) return_time_ = now;
  if (!return_time_) return;
  const bool is_impaired = has_impaired_replica(context_.server_id);
  if (now - *return_time_ > (is_impaired ? kMaxCatchUpDuration : kHealthDelay))
    return_time_.reset();
  is_catching_up_ = return_time_ && is_impaired && can_other_gateways_serve();
}

bool CatchUpMonitor::has_impaired_replica(ServerId server) const {
  const auto& replicas = view_.get_timeline().get_health().impaired_replicas;
  return std::ranges::find(replicas, server, &ImpairedReplica::server) != replicas.end();
}

bool CatchUpMonitor::can_other_gateways_serve() const {
  int balance = 0;
  for (const ServerDescriptor& server : view_.get_topology().servers) {
    if (server.is_gateway)
      balance += directory_.is_peer_ready(server.id) && !has_impaired_replica(server.id) ? 1 : -1;
  }
  return balance >= 0;
}

}  // namespace epochgraph
