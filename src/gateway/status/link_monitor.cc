#include "gateway/status/link_monitor.h"

#include <spdlog/spdlog.h>

namespace epochgraph {
namespace {

constexpr Duration kSampleInterval = 250ms;
// The requests also give an idle gateway enough packets to measure their loss.
constexpr Duration kRequestInterval = 10ms;
constexpr std::size_t kMaxAskedGatewayCount = 4;
constexpr Duration kPeerStateLifetime = 2s;
constexpr Duration kRecoveryDelay = 3s;
constexpr Duration kHandlerInterval = 1s;

}  // namespace

LinkMonitor::LinkMonitor(const ServerContext& context, const GatewaySettings& settings,
                         ClusterFollower& follower)
    : context_(context), silence_timeout_(settings.leader_timeout_ms * 1ms), follower_(follower) {
  context.messenger.register_handler<LinkStateRequest>([this](ServerId sender, LinkStateRequest) {
    context_.messenger.send_message(sender, LinkStateReply{is_lossy() || is_link_faulty()});
  });
  context.messenger.register_handler<LinkStateReply>([this](ServerId sender, LinkStateReply reply) {
    peers_[sender] = {reply.is_lossy, context_.loop.get_time()};
    unanswered_request_time_.reset();
  });
  follower.get_view().add_listener([this] { check_link(); });
}

void LinkMonitor::check_link() {
  const MonotonicTime now = context_.loop.get_iteration_time();
  const bool are_sequencers_silent = follower_.compute_member_silence(now) >= silence_timeout_;
  if ((are_sequencers_silent || now < suspicion_end_time_) && now >= next_request_time_) {
    next_request_time_ = now + kRequestInterval;
    if (request_peer_states() && !unanswered_request_time_) unanswered_request_time_ = now;
  }
  if (!are_sequencers_silent) unanswered_request_time_.reset();
  is_cut_off_ = unanswered_request_time_ && now - *unanswered_request_time_ >= silence_timeout_;
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kSampleInterval;
  loss_ = context_.messenger.get_network().sample_packet_loss();
  if (loss_.lossy_host_count > 0) suspicion_end_time_ = now + kRecoveryDelay;
  if (!is_lossy() || !are_other_gateways_healthy(now)) return;
  if (!is_link_faulty()) {
    spdlog::warn("gateway: the connections to {} of {} hosts lose or delay packets; /readyz fails",
                 loss_.lossy_host_count, loss_.active_host_count);
  }
  fault_end_time_ = now + kRecoveryDelay;
  if (now < next_handler_time_ || !fault_handler_) return;
  next_handler_time_ = now + kHandlerInterval;
  fault_handler_();
}

bool LinkMonitor::is_lossy() const {
  return loss_.lossy_host_count >= 2 && 2 * loss_.lossy_host_count > loss_.active_host_count;
}

bool LinkMonitor::are_other_gateways_healthy(MonotonicTime now) const {
  int balance = 0;
  for (const auto& [id, peer] : peers_) {
    if (now - peer.receive_time < kPeerStateLifetime) balance += peer.is_lossy ? -1 : 1;
  }
  return balance > 0;
}

bool LinkMonitor::request_peer_states() {
  std::vector<ServerId> gateways;
  for (const ServerDescriptor& server : follower_.get_topology().servers) {
    if (server.is_gateway && !server.is_draining && server.id != context_.server_id) {
      gateways.push_back(server.id);
    }
  }
  // Evenly spaced, because neighbouring ids may share a zone.
  const std::size_t count = std::min(gateways.size(), kMaxAskedGatewayCount);
  for (std::size_t index = 0; index < count; ++index) {
    context_.messenger.send_message(gateways[index * gateways.size() / count], LinkStateRequest{});
  }
  return count > 0;
}

}  // namespace epochgraph
