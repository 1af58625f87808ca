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

// The margin covers the change of a peer's delay until the next update.
Duration compute_median_with_margin(std::vector<Duration> delays) {
  std::ranges::sort(delays);
  return delays.empty() ? Duration::max() : delays[(delays.size() - 1) / 2] * 9 / 8;
}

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
                           const GatewayDirectory& directory, SharedServerDelays& shared_delays,
                           RequestCountFetcher fetch_request_counts)
    : context_(context),
      view_(view),
      directory_(directory),
      shared_delays_(shared_delays),
      fetch_request_counts_(std::move(fetch_request_counts)) {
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

DelayReport DelayMonitor::make_report() const {
  return {meter_.get_delay(), is_withdrawn_,
          overload_meter_.is_overloaded(context_.loop.get_iteration_time()),
          suspension_.get_round()};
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
  suspension_.record_round(report.suspension_round);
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
  const Duration median_delay = peer->is_gateway ? median_gateway_delay_ : median_storage_delay_;
  if (reply.report.delay.value_or(Duration()) <= median_delay)
    meter_.record_round_trip(round_trip - distance, peer->is_gateway);
}

void DelayMonitor::run_tick() {
  const MonotonicTime now = context_.loop.get_time();
  if (now >= next_update_time_) {
    next_update_time_ = now + kUpdateInterval;
    expire_reports(now);
    publish_delays();
    measure_overload(now);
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
  // The gateways must join a round of a suspension at nearly the same time.
  const bool is_urgent = suspension_.is_active(now) || overload_meter_.is_overloaded(now);
  if (is_quiet && !is_urgent && now - last_probe_time_ < compute_quiet_probe_interval()) return;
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
  std::vector<Duration> gateway_delays;
  std::vector<Duration> storage_delays;
  for (const auto& [server, peer] : peers_) {
    if (!peer.report.delay) continue;
    server_delays[server] = *peer.report.delay;
    (peer.is_gateway ? gateway_delays : storage_delays).push_back(*peer.report.delay);
  }
  if (const auto delay = get_delay()) server_delays[context_.server_id] = *delay;
  is_site_quiet_ = std::ranges::all_of(
      server_delays, [](const auto& entry) { return entry.second <= kMaxQuietDelay; });
  shared_delays_.publish_delays(std::move(server_delays));
  median_gateway_delay_ = compute_median_with_margin(std::move(gateway_delays));
  median_storage_delay_ = compute_median_with_margin(std::move(storage_delays));
}

void DelayMonitor::measure_overload(MonotonicTime now) {
  if (!suspension_.needs_overload_reports(now)) {
    overload_meter_ = {};
  } else if (now >= next_fetch_time_) {
    next_fetch_time_ = MonotonicTime::max();
    fetch_request_counts_([this, now](const RequestCounts& counts) {
      next_fetch_time_ = now + OverloadMeter::kWindowDuration;
      overload_meter_.record_counts(counts, context_.loop.get_time());
    });
  }
}

void DelayMonitor::update_withdrawal(MonotonicTime now) {
  std::vector<GatewayState> gateways{{make_report(), /*is_ready=*/true}};
  for (const auto& [server, peer] : peers_) {
    if (peer.is_gateway) gateways.push_back({peer.report, directory_.is_peer_ready(server)});
  }
  if (suspension_.update_state(gateways, now) && withdrawal_handler_) withdrawal_handler_();
  const bool is_suspended = suspension_.is_active(now);
  if ((!is_suspended && should_withdraw(make_report(), std::span(gateways).subspan(1))) !=
      is_withdrawn_) {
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
