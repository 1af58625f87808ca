#include "gateway/view/cluster_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/feed_cancellation.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxPendingProbes = 1024;
// Up to 200 gateways together send the leader at most 4,000 periodic probes per second.
constexpr Duration kProbeIntervalPerGateway = 250us;

}  // namespace

ClusterFollower::ClusterFollower(const ServerContext& context, const GatewaySettings& settings)
    : context_(context),
      settings_(settings),
      timeline_(context.initial_catalog),
      configured_catalog_(context.initial_catalog),
      next_probe_id_(context.loop.generate_random() >> 1) {}

void ClusterFollower::start() {
  Messenger& messenger = context_.messenger;
  messenger.register_handler<FeedUpdate>([this](ServerId sender, FeedUpdate&& update) {
    if (sender != feed_member_) context_.messenger.send_message(sender, kFeedCancellation);
    handle_feed_update(std::move(update));
  });
  messenger.register_handler<FreshnessReply>(
      [this](ServerId sender, FreshnessReply&& reply) { handle_probe_reply(sender, reply); });
  messenger.register_handler<LeaderAnnouncement>([this](ServerId, LeaderAnnouncement&& message) {
    apply_hint(message.hint);
    publish_update();
  });
  messenger.register_connection_loss_handler(
      [this](ServerId peer) { handle_connection_loss(peer); });
  run_tick();
}

void ClusterFollower::run_tick() {
  send_probe(!is_probe_requested_ && get_cluster_version() >= kFourthClusterVersion);
  const MonotonicTime min_progress_time = context_.loop.get_time() - kFeedTimeout;
  if (!is_feed_connected_ ||
      (feed_progress_time_ < min_progress_time &&
       !context_.messenger.is_receiving<FeedUpdate>(*feed_member_, min_progress_time))) {
    subscribe_to_next_member();
  }
  publish_update();
  context_.loop.start_timer(compute_probe_interval(), [this] { run_tick(); });
}

Duration ClusterFollower::compute_probe_interval() const {
  const auto gateway_count =
      std::ranges::count(get_topology().servers, true, &ServerDescriptor::is_gateway);
  // Probes also detect the leader's silence.
  return std::max<Duration>(settings_.probe_interval_ms * 1ms,
                            std::min<Duration>(kProbeIntervalPerGateway * gateway_count,
                                               settings_.leader_timeout_ms * 1ms / 2));
}

void ClusterFollower::request_probe() {
  is_probe_requested_ = true;
  if (std::ranges::all_of(pending_probes_, &Probe::is_periodic)) send_probe();
}

FreshnessProbe ClusterFollower::make_probe(bool is_periodic) const {
  FreshnessProbe probe{next_probe_id_};
  if (is_periodic) probe.is_periodic.value = true;
  if (uncommitted_epoch_.is_tracked && get_cluster_version() >= kFifthClusterVersion) {
    probe.is_periodic.value = is_periodic;
    probe.uncommitted_epoch.value = uncommitted_epoch_.epoch;
  }
  return probe;
}

void ClusterFollower::send_probe(bool is_periodic) {
  is_probe_requested_ = false;
  if (pending_probes_.size() == kMaxPendingProbes) pending_probes_.pop_front();
  const MonotonicTime now = context_.loop.get_time();
  ++next_probe_id_;
  const FreshnessProbe probe = make_probe(is_periodic);
  pending_probes_.push_back({probe.probe_id, now, is_periodic});
  send_relayed_probes(probe, now);
  const Duration silence = now - pending_probes_.front().send_time;
  if (leader_ && silence < std::chrono::milliseconds(settings_.leader_timeout_ms)) {
    return context_.messenger.send_message(*leader_, probe);
  }
  for (const ServerId member : get_topology().get_sequencers()) {
    context_.messenger.send_message(member, probe);
  }
}

void ClusterFollower::send_relayed_probes(const FreshnessProbe& probe, MonotonicTime now) {
  // A distant leader always has old probes pending, but its answers keep arriving.
  const Duration silence =
      now - std::max(pending_probes_.front().send_time, relay_selector_.get_last_reply_time());
  if (leader_ && silence < std::chrono::milliseconds(settings_.leader_timeout_ms)) {
    if (const auto candidate = relay_selector_.get_candidate())
      send_through_relay(*candidate, probe);
  } else if (get_cluster_version() >= kFourthClusterVersion) {
    for (const ServerId member : get_topology().get_sequencers()) {
      // A sequencer in this process shares the gateway's connection to the leader.
      if (member != leader_ && member != context_.server_id) send_through_relay(member, probe);
    }
  }
}

Duration ClusterFollower::compute_member_silence(MonotonicTime now) const {
  if (pending_probes_.empty()) return {};
  return now - std::max(pending_probes_.front().send_time, member_reply_time_);
}

void ClusterFollower::handle_probe_reply(ServerId sender, const FreshnessReply& reply) {
  member_reply_time_ = context_.loop.get_time();
  timeline_.advance_durable_epoch(reply.closed_epoch);
  probed_durable_epoch_ = std::max(probed_durable_epoch_, reply.closed_epoch);
  probed_closed_epoch_ =
      std::max(probed_closed_epoch_, reply.recorded_closed_epoch.value.value_or(Epoch()));
  if (const std::optional<Epoch>& epoch = reply.uncommitted_epoch.value) {
    uncommitted_epoch_.raise_epoch(*epoch);
    uncommitted_epoch_.is_tracked = true;
  }
  if (!reply.committed_epoch) return handle_leader_refusal(sender, reply.hint);
  if (reply.hint.term >= leader_term_) update_route(sender, reply);

  const auto probe = std::ranges::find(pending_probes_, reply.probe_id, &Probe::id);
  if (probe == pending_probes_.end()) return;
  const Confirmation confirmation{probe->send_time, *reply.committed_epoch};
  pending_probes_.erase(pending_probes_.begin(), probe + 1);
  GRAPH_CHECK(!last_confirmation_ || last_confirmation_->probe_time <= confirmation.probe_time,
              "probe {} is confirmed after a later one", reply.probe_id);
  last_confirmation_ = confirmation;
  if (undelivered_confirmations_.size() == kMaxPendingProbes) undelivered_confirmations_.pop_back();
  undelivered_confirmations_.push_back(confirmation);
  if (is_probe_requested_) request_probe();
  publish_update();
}

void ClusterFollower::handle_leader_refusal(ServerId sender, const LeaderHint& hint) {
  if (leader_ == sender && hint.term >= leader_term_) leader_.reset();
  if (hint.leader != sender) apply_hint(hint);
}

// A hint about a term whose leader is already known adds nothing: that leader may have failed
// since, and only its own answer to a probe reinstates it.
void ClusterFollower::apply_hint(const LeaderHint& hint) {
  if (hint.leader && hint.term > leader_term_) {
    set_leader(*hint.leader, hint.term);
    ensure_subscription(*hint.leader);
    send_probe();
  }
}

void ClusterFollower::set_leader(ServerId leader, std::uint64_t term) {
  GRAPH_CHECK(term >= leader_term_, "the leader's term fell from {} to {}", leader_term_, term);
  if (term != leader_term_) {
    spdlog::info("gateway: sequencer {} leads term {}", get_server_name(get_topology(), leader),
                 term);
    relay_selector_ = make_relay_selector();
  }
  if (leader_ != leader || term != leader_term_) ++leader_generation_;
  leader_ = leader;
  leader_term_ = term;
}

void ClusterFollower::update_route(ServerId sender, const FreshnessReply& reply) {
  const ServerId leader = reply.hint.leader.value_or(sender);
  set_leader(leader, reply.hint.term);
  // A reply to an earlier process of this server may have any id.
  const std::uint64_t probe_id = std::min(reply.probe_id, next_probe_id_);
  const std::optional<ServerId> previous_relay = get_relay();
  const MonotonicTime now = context_.loop.get_time();
  sender == leader ? relay_selector_.record_direct_reply(probe_id, now)
                   : relay_selector_.record_relayed_reply(sender, probe_id, now);
  const std::optional<ServerId> relay = get_relay();
  // The leader learns first of each commit, and gateways that share a feed see an epoch close at
  // the same moment.
  if (!relay && sender == leader) ensure_subscription(leader);
  if (relay == previous_relay) return;
  // The requests that the relay has forwarded are still answered through it.
  if (!relay) return spdlog::info("gateway: the link to the sequencer leader works again");
  spdlog::warn("gateway: the sequencer leader {} answers only through {}",
               get_server_name(get_topology(), leader), get_server_name(get_topology(), *relay));
  ++leader_generation_;
  ensure_subscription(*relay);
}

void ClusterFollower::ensure_subscription(ServerId member) {
  if (feed_member_ != member || !is_feed_connected_) subscribe_to_feed(member);
}

void ClusterFollower::subscribe_to_next_member() {
  const std::vector<ServerId> members = get_topology().get_sequencers();
  const auto next = feed_member_ ? std::ranges::upper_bound(members, *feed_member_) : members.end();
  subscribe_to_feed(next == members.end() ? members.front() : *next);
}

void ClusterFollower::subscribe_to_feed(ServerId member) {
  if (feed_member_) abandoned_subscriptions_.add_id(subscription_id_);
  feed_member_ = member;
  is_feed_connected_ = true;
  feed_progress_time_ = context_.loop.get_time();
  subscription_id_ = context_.loop.generate_random();
  FeedSubscribe request{subscription_id_, std::nullopt, timeline_.get_durable_epoch()};
  if (timeline_.has_history()) request.after = timeline_.get_newest_epoch();
  context_.messenger.send_message(member, request);
}

void ClusterFollower::handle_feed_update(FeedUpdate update) {
  const bool is_late = update.subscription_id != subscription_id_;
  if (is_late && !abandoned_subscriptions_.contains_id(update.subscription_id)) return;
  // The current subscription sends only the changes of its own member's view.
  if (is_late) update.health.reset();
  const LeaderHint hint = update.hint;
  const Epoch previous_newest_epoch = timeline_.get_newest_epoch();
  timeline_.retain_positions_from(publisher_.find_min_horizon());
  if (!apply_feed_update(std::move(update))) {
    if (!is_late) subscribe_to_feed(*feed_member_);
    return;
  }
  if (timeline_.get_newest_epoch() > previous_newest_epoch)
    feed_progress_time_ = context_.loop.get_time();
  apply_hint(hint);
  publish_update(timeline_.export_changes());
}

bool ClusterFollower::apply_feed_update(FeedUpdate update) {
  const Epoch previous_closed_epoch = timeline_.get_closed_epoch();
  const CatalogPtr previous_catalog = timeline_.get_newest_catalog();
  if (!timeline_.apply_update(std::move(update), context_.loop.get_time())) return false;

  GRAPH_CHECK(timeline_.get_closed_epoch() >= previous_closed_epoch,
              "the closed epoch fell from {} to {}", previous_closed_epoch,
              timeline_.get_closed_epoch());
  if (timeline_.get_newest_catalog() != previous_catalog) adopt_newest_catalog();
  return true;
}

void ClusterFollower::adopt_newest_catalog() {
  set_peer_addresses(context_.messenger.get_network(), get_topology());
  const auto catalog = std::make_shared<Catalog>(*timeline_.get_newest_catalog());
  for (ServerDescriptor& server : catalog->topology.servers) {
    const ServerDescriptor* configured = context_.initial_catalog->topology.find_server(server.id);
    if (configured == nullptr) continue;
    server.address = configured->address;
    server.http_address = configured->http_address;
    server.bolt_address = configured->bolt_address;
  }
  configured_catalog_ = catalog;
}

void ClusterFollower::probe_sequencers(const Topology& topology) {
  set_peer_addresses(context_.messenger.get_network(), topology);
  send_probe();
  for (const ServerId member : topology.get_sequencers()) {
    context_.messenger.send_message(member, make_probe(/*is_periodic=*/false));
  }
}

void ClusterFollower::handle_connection_loss(ServerId peer) {
  if (get_next_hop() == peer) leader_.reset();
  if (relay_selector_.get_candidate() == peer) relay_selector_ = make_relay_selector();
  if (feed_member_ == peer) is_feed_connected_ = false;
}

void ClusterFollower::publish_update(std::optional<TimelineChanges> timeline_changes) {
  // The feed of a follower may deliver a confirmed epoch long before the close records after it.
  timeline_.advance_closed_epoch(probed_closed_epoch_);
  while (timeline_.has_history() && !undelivered_confirmations_.empty() &&
         undelivered_confirmations_.front().committed_epoch <= timeline_.get_newest_epoch()) {
    synchronized_time_ = undelivered_confirmations_.front().probe_time;
    undelivered_confirmations_.pop_front();
  }
  timeline_.advance_durable_epoch(probed_durable_epoch_);
  publisher_.publish_update(
      {std::move(timeline_changes),
       {configured_catalog_, timeline_.get_closed_epoch(), timeline_.get_durable_epoch(), leader_,
        last_confirmation_, synchronized_time_}});
}

void ClusterFollower::record_closed_epoch(Epoch epoch) {
  // With a leader the feed is as fast. Without one, the remaining members may not know the last
  // entry that it committed.
  if (epoch <= timeline_.get_closed_epoch()) return;
  timeline_.advance_closed_epoch(epoch);
  publish_update();
}

ClusterVersion ClusterFollower::get_cluster_version() const {
  const Catalog& catalog = *timeline_.get_newest_catalog();
  // The catalog of epoch 0 is the configuration file's, which does not know the cluster's version.
  return catalog.version == Epoch() ? kFirstClusterVersion : catalog.cluster_version;
}

}  // namespace epochgraph
