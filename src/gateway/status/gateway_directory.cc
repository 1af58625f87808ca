#include "gateway/status/gateway_directory.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr Duration kAnnouncementInterval = 500ms;
constexpr Duration kAnnouncementLifetime = 2s;

}  // namespace

GatewayDirectory::GatewayDirectory(const ServerContext& context, ClusterFollower& follower,
                                   const FreshnessMonitor& freshness,
                                   absl::AnyInvocable<bool() const> is_ready)
    : context_(context),
      view_(follower.get_view()),
      freshness_(freshness),
      is_ready_(std::move(is_ready)) {
  context.messenger.register_handler<ReadinessAnnouncement>(
      [this, &follower](ServerId sender, ReadinessAnnouncement announcement) {
        peers_[sender] = {announcement.is_ready, context_.loop.get_time()};
        follower.record_closed_epoch(announcement.closed_epoch);
        if (!announcement.needs_reply) return;
        context_.messenger.send_message(
            sender,
            ReadinessAnnouncement{is_ready_(), false, view_.get_timeline().get_closed_epoch()});
      });
  context.messenger.register_connection_loss_handler([this](ServerId peer) { peers_.erase(peer); });
  follower.get_view().add_listener([this] { announce_if_due(); });
}

void GatewayDirectory::announce_if_due() {
  const MonotonicTime now = context_.loop.get_iteration_time();
  const bool is_ready = is_ready_();
  if (std::exchange(was_ready_, is_ready) == is_ready && now < next_announcement_time_) return;
  next_announcement_time_ = now + kAnnouncementInterval;
  const ReadinessMap peers = list_running_peers();
  for (const ServerDescriptor& server : view_.get_topology().servers) {
    if (!server.is_gateway || server.id == context_.server_id) continue;
    context_.messenger.send_message(server.id,
                                    ReadinessAnnouncement{is_ready, !peers.contains(server.id),
                                                          view_.get_timeline().get_closed_epoch()});
  }
}

GatewayDirectory::ReadinessMap GatewayDirectory::list_running_peers() const {
  const MonotonicTime min_time = context_.loop.get_time() - kAnnouncementLifetime;
  ReadinessMap readiness;
  for (const auto& [id, peer] : peers_) {
    if (peer.receive_time > min_time) readiness[id] = peer.is_ready;
  }
  return readiness;
}

bool GatewayDirectory::is_peer_ready(ServerId peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.is_ready &&
         context_.loop.get_time() - entry->second.receive_time < kAnnouncementLifetime;
}

BoltRoutes GatewayDirectory::list_bolt_routes() const {
  ReadinessMap readiness = list_running_peers();
  readiness[context_.server_id] = is_ready_();
  std::vector<std::string> ready_addresses;
  std::vector<std::string> running_addresses;
  std::vector<std::string> silent_addresses;
  for (const ServerDescriptor& server : view_.get_configured_catalog()->topology.servers) {
    if (!server.is_gateway || server.bolt_address.empty()) continue;
    const auto entry = readiness.find(server.id);
    if (entry == readiness.end()) {
      silent_addresses.push_back(server.bolt_address);
    } else {
      (entry->second && !server.is_draining ? ready_addresses : running_addresses)
          .push_back(server.bolt_address);
    }
  }
  if (!ready_addresses.empty()) return {ready_addresses, ready_addresses, true};
  // A driver forgets the routers that a table omits, so this one stays, in case the others are
  // down.
  std::vector<std::string> all_addresses = silent_addresses;
  std::ranges::copy(running_addresses, std::back_inserter(all_addresses));
  // A gateway that hears no other server is probably cut off, and must not keep the queries.
  const bool is_isolated = running_addresses.size() == 1 && !silent_addresses.empty() &&
                           !freshness_.has_recent_witness();
  return {all_addresses, is_isolated ? silent_addresses : all_addresses, false};
}

}  // namespace epochgraph
