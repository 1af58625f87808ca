#include "gateway/status/link_monitor.h"

#include <spdlog/spdlog.h>

#include "rpc/echo_messages.h"

namespace epochgraph {
namespace {

// The probes also give an idle gateway enough packets to measure their loss.
constexpr Duration kProbeInterval = 10ms;
constexpr std::size_t kMaxSelectedPeerCount = 4;
constexpr Duration kPeerStateLifetime = 2s;
constexpr Duration kSuspicionDuration = 3s;
constexpr Duration kFaultyQueueingDelay = 4ms;
constexpr Duration kDegradedQueueingDelay = 1ms;
constexpr int kMinFaultScore = 4;
// A saturated link looks healthy once the clients have left, so the delay doubles at each
// recurrence.
constexpr Duration kMinRecoveryDelay = 3s;
constexpr Duration kMaxRecoveryDelay = 30s;
constexpr Duration kHandlerInterval = 1s;

std::string_view get_host(const ServerDescriptor& server) {
  return std::string_view(server.address).substr(0, server.address.rfind(':'));
}

// Evenly spaced, because neighbouring ids may share a zone. `offset` spreads the gateways' choices.
std::vector<ServerId> sample_servers(const std::vector<ServerId>& servers, std::size_t offset) {
  std::vector<ServerId> sample(std::min(servers.size(), kMaxSelectedPeerCount));
  for (std::size_t index = 0; index < sample.size(); ++index)
    sample[index] = servers[(offset + index * servers.size() / sample.size()) % servers.size()];
  return sample;
}

}  // namespace

LinkMonitor::LinkMonitor(const ServerContext& context, ClusterView& view)
    : context_(context), view_(view) {
  context.messenger.register_handler<LinkStateRequest>([this](ServerId sender, LinkStateRequest) {
    const MonotonicTime now = context_.loop.get_time();
    probing_end_time_ = now + kSuspicionDuration;
    context_.messenger.send_message(
        sender, LinkStateReply{now < std::max(degradation_end_time_, fault_end_time_)});
  });
  context.messenger.register_handler<LinkStateReply>([this](ServerId sender, LinkStateReply reply) {
    peers_[sender] = {reply.is_degraded, context_.loop.get_time()};
  });
  context.messenger.register_handler<EchoReply>([this](ServerId sender, EchoReply reply) {
    delay_meter_.record_round_trip(
        sender, context_.loop.get_time().time_since_epoch() - reply.send_time_ns * 1ns);
  });
  context.loop.start_timer(kPacketLossSampleInterval,
                           [this] { run_tick(context_.loop.get_time()); });
}

void LinkMonitor::run_tick(MonotonicTime due_time) {
  const MonotonicTime now = context_.loop.get_time();
  if (now >= next_sample_time_) sample_link(now);
  delay_meter_.record_loop_delay(std::max(now - due_time, Duration()));
  for (const ServerId server : echo_servers_)
    context_.messenger.send_message(server, EchoRequest{now.time_since_epoch() / 1ns});
  if (now < suspicion_end_time_) {
    for (const ServerId gateway : asked_gateways_)
      context_.messenger.send_message(gateway, LinkStateRequest{});
  }
  const MonotonicTime next_time =
      now < probing_end_time_ ? now + kProbeInterval : next_sample_time_;
  context_.loop.start_timer(next_time - now, [this, next_time] { run_tick(next_time); });
}

void LinkMonitor::sample_link(MonotonicTime now) {
  next_sample_time_ = now + kPacketLossSampleInterval;
  select_peers();
  const PacketLoss loss = context_.messenger.get_network().sample_packet_loss();
  const Duration queueing_delay = delay_meter_.take_queueing_delay(now);
  const auto is_majority = [&](int connection_count) {
    return connection_count >= 2 && 2 * connection_count > loss.active_connection_count;
  };
  const bool is_faulty =
      is_majority(loss.lossy_connection_count) || queueing_delay >= kFaultyQueueingDelay;
  fault_score_ = std::clamp(fault_score_ + (is_faulty ? 1 : -1), 0, kMinFaultScore);
  // Without probing, a sample has only one round trip for each peer.
  if (is_majority(loss.lossy_connection_count + loss.degraded_connection_count) ||
      (queueing_delay >= kDegradedQueueingDelay && now < probing_end_time_)) {
    degradation_end_time_ = now + kPeerStateLifetime;
  }
  if (loss.lossy_connection_count > 0 || fault_score_ > 1 || is_link_faulty())
    probing_end_time_ = suspicion_end_time_ = now + kSuspicionDuration;

  const int peer_balance = compute_peer_balance(now);
  // This gateway's clients may have saturated the links of the others.
  if (peer_balance < 0) fault_end_time_ = std::min(fault_end_time_, now);
  if (peer_balance > 0 && fault_score_ == kMinFaultScore) record_fault(now, loss, queueing_delay);
}

void LinkMonitor::record_fault(MonotonicTime now, const PacketLoss& loss, Duration queueing_delay) {
  if (!is_link_faulty()) {
    if (queueing_delay < kFaultyQueueingDelay || now - fault_end_time_ > kMaxRecoveryDelay)
      recovery_delay_ = {};
    recovery_delay_ = std::clamp(2 * recovery_delay_, kMinRecoveryDelay, kMaxRecoveryDelay);
    spdlog::warn(
        "gateway: {} of {} connections to other nodes lose packets, and the link queues "
        "packets for {} ms; /readyz fails",
        loss.lossy_connection_count, loss.active_connection_count, queueing_delay / 1ms);
  }
  fault_end_time_ = now + recovery_delay_;
  if (now < next_handler_time_ || !fault_handler_) return;
  next_handler_time_ = now + kHandlerInterval;
  fault_handler_();
}

int LinkMonitor::compute_peer_balance(MonotonicTime now) const {
  int balance = 0;
  for (const auto& [id, peer] : peers_) {
    if (now - peer.receive_time < kPeerStateLifetime) balance += peer.is_degraded ? -1 : 1;
  }
  return balance;
}

void LinkMonitor::select_peers() {
  if (selection_catalog_ == view_.get_configured_catalog()) return;
  selection_catalog_ = view_.get_configured_catalog();
  const std::vector<ServerDescriptor>& servers = selection_catalog_->topology.servers;
  const auto self = std::ranges::find(servers, context_.server_id, &ServerDescriptor::id);
  std::vector<ServerId> gateways;
  std::vector<ServerId> remote_storage_servers;
  for (const ServerDescriptor& server : servers) {
    if (self == servers.end() || server.id == self->id || server.is_draining) continue;
    if (server.is_gateway) gateways.push_back(server.id);
    if (server.is_storage && get_host(server) != get_host(*self))
      remote_storage_servers.push_back(server.id);
  }
  asked_gateways_ = sample_servers(gateways, context_.server_id.value);
  echo_servers_ = sample_servers(remote_storage_servers, context_.server_id.value);
}

}  // namespace epochgraph
