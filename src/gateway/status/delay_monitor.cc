#include "gateway/status/delay_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/status/withdrawal_rule.h"

namespace epochgraph {
namespace {

constexpr Duration kUpdateInterval = 250ms;
// Until then a silent peer gets no other probe, so that its pause yields few samples.
constexpr Duration kProbeTimeout = 1s;
// While no server's delay exceeds kMaxQuietDelay, not every tick sends a probe.
constexpr Duration kMaxQuietDelay = 1ms;
constexpr Duration kMaxQuietProbeInterval = 350ms;
constexpr Duration kQuietRoundDuration = 8s;
// After a stall, every tick sends a probe for this long.
constexpr Duration kStallProbeDuration = 500ms;
// A report expires after this time plus two rounds of probes.
constexpr Duration kMinReportLifetime = 2s;
// A load balancer needs a few health checks. Clients without one reconnect to this gateway.
constexpr Duration kMinHandlerInterval = 1s;
constexpr Duration kMaxHandlerInterval = 64s;
// A period has enough round trips that even a starved machine answers one promptly.
constexpr Duration kMinDistancePeriod = 10s;
constexpr int kMinDistanceRoundTripCount = 32;

}  // namespace

Duration DelayMonitor::PeerDistance::record_round_trip(Duration round_trip, MonotonicTime now) {
  if (round_trip_count_ >= kMinDistanceRoundTripCount && now - start_time_ >= kMinDistancePeriod) {
    previous_minimum_ = std::exchange(minimum_, Duration::max());
    round_trip_count_ = 0;
  }
  if (round_trip_count_++ == 0) start_time_ = now;
  minimum_ = std::min(minimum_, round_trip);
  return std::min(previous_minimum_, minimum_);
}

DelayMonitor::DelayMonitor(const ServerContext& context, ClusterView& view,
                           const GatewayDirectory& directory, SharedServerDelays& shared_delays)
    : context_(context), view_(view), directory_(directory), shared_delays_(shared_delays) {
  Messenger& messenger = context.messenger;
  messenger.register_handler<DelayProbe>([this](ServerId sender, const DelayProbe& probe) {
    record_report(sender, probe.report);
    context_.messenger.send_message(sender, DelayProbeReply{probe.send_time, make_report()});
  });
  messenger.register_handler<DelayProbeReply>(
      [this](ServerId sender, const DelayProbeReply& reply) { handle_reply(sender, reply); });
  messenger.register_connection_loss_handler([this](ServerId server) {
    const auto entry = peers_.find(server);
    if (entry == peers_.end()) return;
    entry->second.report = {};
    entry->second.distance = {};
  });
  view.add_listener([this] {
    if (view_.get_timeline().get_newest_catalog() != catalog_) update_peers();
  });
}

void DelayMonitor::update_peers() {
  catalog_ = view_.get_timeline().get_newest_catalog();
  std::map<ServerId, Peer> previous_peers = std::exchange(peers_, {});
  const ServerDescriptor* own = catalog_->topology.find_server(context_.server_id);
  // The catalog of epoch 0 is the configuration file's, which does not know the cluster's version.
  if (own == nullptr || catalog_->version == Epoch() ||
      catalog_->cluster_version < kFifthClusterVersion) {
    return;
  }
  for (const ServerDescriptor& server : catalog_->topology.servers) {
    if (server.id == own->id || server.site != own->site) continue;
    if (!server.is_gateway && !server.is_storage) continue;
    Peer& peer = peers_[server.id] = previous_peers[server.id];
    peer.is_gateway = server.is_gateway && !server.is_draining;
  }
  if (!peers_.empty()) meter_.start_ticks([this] { run_tick(); });
}

DelayMonitor::Peer* DelayMonitor::record_report(ServerId sender, const DelayReport& report) {
  const auto entry = peers_.find(sender);
  if (entry == peers_.end()) return nullptr;
  entry->second.report = report;
  entry->second.receive_time = context_.loop.get_iteration_time();
  return &entry->second;
}

void DelayMonitor::handle_reply(ServerId sender, const DelayProbeReply& reply) {
  Peer* peer = record_report(sender, reply.report);
  if (peer == nullptr || peer->probe_time != MonotonicTime(reply.send_time)) return;
  const MonotonicTime now = context_.loop.get_time();
  const Duration round_trip = now - *std::exchange(peer->probe_time, {});
  const Duration distance = peer->distance.record_round_trip(round_trip, now);
  // A round trip to one of the slower peers shows mostly that peer's delay.
  if (reply.report.delay.value_or(Duration()) <= median_peer_delay_)
    meter_.record_round_trip(round_trip - distance);
}

void DelayMonitor::run_tick() {
  const MonotonicTime now = context_.loop.get_time();
  if (now >= next_update_time_) {
    next_update_time_ = now + kUpdateInterval;
    expire_reports(now);
    publish_delays();
    update_withdrawal(now);
  }
  send_probe(context_.loop.get_time());
}

Duration DelayMonitor::compute_quiet_probe_interval() const {
  return std::min(kQuietRoundDuration / std::max<std::ptrdiff_t>(std::ssize(peers_), 1),
                  kMaxQuietProbeInterval);
}

void DelayMonitor::send_probe(MonotonicTime now) {
  if (peers_.empty()) return;
  // A window with only one or two round trips would distort the delay for as long as it counts.
  const bool is_quiet = is_site_quiet_ && now - meter_.get_last_stall_time() > kStallProbeDuration;
  if (is_quiet && now - last_probe_time_ < compute_quiet_probe_interval()) return;
  last_probe_time_ = now;
  auto entry = peers_.upper_bound(last_probed_server_);
  if (entry == peers_.end()) entry = peers_.begin();
  auto& [server, peer] = *entry;
  last_probed_server_ = server;
  if (peer.probe_time && now - *peer.probe_time < kProbeTimeout) return;
  peer.probe_time = now;
  context_.messenger.send_message(server, DelayProbe{now.time_since_epoch(), make_report()});
}

void DelayMonitor::expire_reports(MonotonicTime now) {
  const Duration max_probe_interval = compute_quiet_probe_interval() + DelayMeter::kTickInterval;
  const Duration lifetime = kMinReportLifetime + 2 * std::ssize(peers_) * max_probe_interval;
  for (auto& [server, peer] : peers_) {
    if (now - peer.receive_time > lifetime) peer.report = {};
  }
}

void DelayMonitor::publish_delays() {
  ServerDelays server_delays;
  std::vector<Duration> delays;
  for (const auto& [server, peer] : peers_) {
    if (!peer.report.delay) continue;
    server_delays[server] = *peer.report.delay;
    delays.push_back(*peer.report.delay);
  }
  if (const auto delay = get_delay()) server_delays[context_.server_id] = *delay;
  is_site_quiet_ = std::ranges::all_of(
      server_delays, [](const auto& entry) { return entry.second <= kMaxQuietDelay; });
  shared_delays_.publish_delays(std::move(server_delays));
  std::ranges::sort(delays);
  // The margin covers the change of that peer's delay until the next update.
  median_peer_delay_ = delays.empty() ? Duration::max() : delays[(delays.size() - 1) / 2] * 9 / 8;
}

void DelayMonitor::update_withdrawal(MonotonicTime now) {
  std::vector<GatewayState> gateways;
  for (const auto& [server, peer] : peers_) {
    if (peer.is_gateway) gateways.push_back({peer.report, directory_.is_peer_ready(server)});
  }
  if (should_withdraw(make_report(), gateways) != is_withdrawn_) {
    is_withdrawn_ = !is_withdrawn_;
    next_handler_time_ = now;
    handler_interval_ = kMinHandlerInterval;
    const double delay_ms = std::chrono::duration<double, std::milli>(*get_delay()).count();
    if (is_withdrawn_) {
      spdlog::warn(
          "gateway: this machine delays messages by {:.1f} ms, much more than those of "
          "the other gateways; /readyz fails",
          delay_ms);
    } else {
      spdlog::info("gateway: this machine's delay of {:.1f} ms no longer fails /readyz", delay_ms);
    }
  }
  if (!is_withdrawn_ || now < next_handler_time_ || !withdrawal_handler_) return;
  next_handler_time_ = now + handler_interval_;
  handler_interval_ = std::min(2 * handler_interval_, kMaxHandlerInterval);
  withdrawal_handler_();
}

}  // namespace epochgraph
