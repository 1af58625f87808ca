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
      follower_(follower),
      view_(follower.get_view()),
      freshness_(freshness),
      uncommitted_epoch_(follower.get_uncommitted_epoch()),
      is_ready_(std::move(is_ready)) {
  context.messenger.register_handler<ReadinessAnnouncement>(
      [this, &follower](ServerId sender, ReadinessAnnouncement announcement) {
        const Epoch epoch =
            announcement.uncommitted_epoch.value.value_or(announcement.closed_epoch);
        peers_[sender] = {announcement.is_ready, context_.loop.get_time(), epoch};
        if (announcement.uncommitted_epoch.value) {
          has_received_epoch_ = true;
          uncommitted_epoch_.raise_epoch(epoch);
        }
        follower.record_closed_epoch(announcement.closed_epoch);
        if (announcement.needs_reply) send_announcement(sender, is_ready_(), false);
        complete_waiters();
      });
  context.messenger.register_connection_loss_handler([this](ServerId peer) { peers_.erase(peer); });
  follower.get_view().add_listener([this] {
    announce_if_due();
    complete_waiters();
  });
}

void GatewayDirectory::announce_uncommitted_epoch(Epoch epoch, Task callback) {
  uncommitted_epoch_.raise_epoch(epoch);
  uncommitted_epoch_.is_tracked = true;
  if (!can_announce_uncommitted_epoch()) return callback();
  for (const auto& [id, peer] : peers_) {
    if (peer.known_epoch < epoch) send_announcement(id, is_ready_(), true);
  }
  waiters_.push_back({epoch, context_.loop.get_time(), std::move(callback)});
  view_.request_probe();
  complete_waiters();
}

bool GatewayDirectory::can_announce_uncommitted_epoch() const {
  return has_received_epoch_ || follower_.get_cluster_version() >= kFifthClusterVersion;
}

void GatewayDirectory::complete_waiters() {
  if (waiters_.empty()) return;
  Epoch confirmed_epoch = uncommitted_epoch_.epoch;
  for (const auto& [id, is_ready] : list_running_peers())
    confirmed_epoch = std::min(confirmed_epoch, peers_.at(id).known_epoch);
  const MonotonicTime now = context_.loop.get_time();
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const bool awaits_leader =
        view_.is_leader_responsive() && !view_.is_synchronized_since(waiter.start_time);
    const bool is_complete = (waiter.epoch <= confirmed_epoch && !awaits_leader) ||
                             now >= waiter.start_time + kAnnouncementLifetime;
    is_complete ? waiter.callback() : waiters_.push_back(std::move(waiter));
  }
}

void GatewayDirectory::send_announcement(ServerId peer, bool is_ready, bool needs_reply) const {
  ReadinessAnnouncement announcement{is_ready, needs_reply,
                                     view_.get_timeline().get_closed_epoch()};
  if (const Epoch epoch = uncommitted_epoch_.epoch;
      epoch > announcement.closed_epoch && can_announce_uncommitted_epoch()) {
    announcement.uncommitted_epoch.value = epoch;
  }
  context_.messenger.send_message(peer, announcement);
}

void GatewayDirectory::announce_if_due() {
  const MonotonicTime now = context_.loop.get_iteration_time();
  const bool is_ready = is_ready_();
  if (std::exchange(was_ready_, is_ready) == is_ready && now < next_announcement_time_) return;
  next_announcement_time_ = now + kAnnouncementInterval;
  const ReadinessMap peers = list_running_peers();
  for (const ServerDescriptor& server : view_.get_topology().servers) {
    if (!server.is_gateway || server.id == context_.server_id) continue;
    send_announcement(server.id, is_ready, !peers.contains(server.id));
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
