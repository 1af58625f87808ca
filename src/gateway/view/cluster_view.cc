#include "gateway/view/cluster_view.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace epochgraph {
namespace {

constexpr std::size_t kMaxPendingProbes = 1024;
// A leader that has confirmed no probe for this long is reported as unreachable.
constexpr Duration kUnreachableThreshold = 1s;

}  // namespace

ClusterView::ClusterView(const ServerContext& context, const GatewaySettings& settings,
                         ClusterView* primary)
    : context_(context),
      settings_(settings),
      primary_(primary),
      timeline_(context.initial_catalog),
      configured_catalog_(context.initial_catalog),
      next_probe_id_(context.loop.generate_random() >> 1) {
  if (primary_ != nullptr) primary_->mirrors_.push_back(this);
}

void ClusterView::start() {
  if (primary_ != nullptr) return;
  Messenger& messenger = context_.messenger;
  messenger.register_handler<FeedUpdate>(
      [this](ServerId, FeedUpdate&& update) { handle_feed_update(std::move(update)); });
  messenger.register_handler<FreshnessReply>(
      [this](ServerId sender, FreshnessReply&& reply) { handle_probe_reply(sender, reply); });
  messenger.register_handler<LeaderAnnouncement>([this](ServerId, LeaderAnnouncement&& message) {
    apply_hint(message.hint);
    notify_listeners();
  });
  messenger.register_connection_loss_handler(
      [this](ServerId peer) { handle_connection_loss(peer); });
  run_tick();
}

void ClusterView::run_tick() {
  send_probe();
  const MonotonicTime min_progress_time = context_.loop.get_time() - kFeedTimeout;
  if (!is_feed_connected_ ||
      (feed_progress_time_ < min_progress_time &&
       !context_.messenger.is_receiving<FeedUpdate>(*feed_member_, min_progress_time))) {
    subscribe_to_next_member();
  }
  notify_listeners();
  context_.loop.start_timer(std::chrono::milliseconds(settings_.probe_interval_ms),
                            [this] { run_tick(); });
}

void ClusterView::request_probe() {
  if (primary_ != nullptr)
    return primary_->context_.loop.post_task([primary = primary_] { primary->request_probe(); });
  is_probe_requested_ = true;
  if (pending_probes_.empty()) send_probe();
}

void ClusterView::send_probe() {
  is_probe_requested_ = false;
  if (pending_probes_.size() == kMaxPendingProbes) pending_probes_.pop_front();
  const MonotonicTime now = context_.loop.get_time();
  const FreshnessProbe probe{++next_probe_id_};
  pending_probes_.push_back({probe.probe_id, now});
  send_relayed_probes(probe, now);
  const Duration silence = now - pending_probes_.front().send_time;
  if (leader_ && silence < std::chrono::milliseconds(settings_.leader_timeout_ms)) {
    return context_.messenger.send_message(*leader_, probe);
  }
  for (const ServerId member : get_topology().get_sequencers()) {
    context_.messenger.send_message(member, probe);
  }
}

void ClusterView::send_relayed_probes(const FreshnessProbe& probe, MonotonicTime now) {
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

void ClusterView::handle_probe_reply(ServerId sender, const FreshnessReply& reply) {
  timeline_.advance_durable_epoch(reply.closed_epoch);
  probed_durable_epoch_ = std::max(probed_durable_epoch_, reply.closed_epoch);
  if (!reply.committed_epoch) return handle_leader_refusal(sender, reply.hint);
  if (reply.hint.term >= leader_term_) update_route(sender, reply);

  const auto probe = std::ranges::find(pending_probes_, reply.probe_id, &Probe::id);
  if (probe == pending_probes_.end()) return;
  const Confirmation confirmation{probe->send_time, *reply.committed_epoch};
  pending_probes_.erase(pending_probes_.begin(), probe + 1);
  GRAPH_CHECK(last_confirmation_time_ <= confirmation.probe_time,
              "probe {} is confirmed after a later one", reply.probe_id);
  last_confirmation_time_ = confirmation.probe_time;
  freshness_.add_confirmation(confirmation);
  if (undelivered_confirmations_.size() == kMaxPendingProbes) undelivered_confirmations_.pop_back();
  undelivered_confirmations_.push_back(confirmation);
  if (is_probe_requested_) request_probe();
  notify_listeners(false, confirmation);
}

void ClusterView::handle_leader_refusal(ServerId sender, const LeaderHint& hint) {
  if (leader_ == sender && hint.term >= leader_term_) leader_.reset();
  if (hint.leader != sender) apply_hint(hint);
}

// A hint about a term whose leader is already known adds nothing: that leader may have failed
// since, and only its own answer to a probe reinstates it.
void ClusterView::apply_hint(const LeaderHint& hint) {
  if (hint.leader && hint.term > leader_term_) {
    set_leader(*hint.leader, hint.term);
    ensure_subscription(*hint.leader);
    send_probe();
  }
}

void ClusterView::set_leader(ServerId leader, std::uint64_t term) {
  GRAPH_CHECK(term >= leader_term_, "the leader's term fell from {} to {}", leader_term_, term);
  if (term != leader_term_) {
    spdlog::info("gateway: sequencer {} leads term {}", get_server_name(leader), term);
    relay_selector_ = make_relay_selector();
  }
  if (leader_ != leader || term != leader_term_) ++leader_generation_;
  leader_ = leader;
  leader_term_ = term;
}

void ClusterView::update_route(ServerId sender, const FreshnessReply& reply) {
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
  spdlog::warn("gateway: the sequencer leader {} answers only through {}", get_server_name(leader),
               get_server_name(*relay));
  ++leader_generation_;
  ensure_subscription(*relay);
}

void ClusterView::ensure_subscription(ServerId member) {
  if (feed_member_ != member || !is_feed_connected_) subscribe_to_feed(member);
}

void ClusterView::subscribe_to_next_member() {
  const std::vector<ServerId> members = get_topology().get_sequencers();
  const auto next = feed_member_ ? std::ranges::upper_bound(members, *feed_member_) : members.end();
  subscribe_to_feed(next == members.end() ? members.front() : *next);
}

void ClusterView::subscribe_to_feed(ServerId member) {
  feed_member_ = member;
  is_feed_connected_ = true;
  feed_progress_time_ = context_.loop.get_time();
  subscription_id_ = context_.loop.generate_random();
  FeedSubscribe request{subscription_id_, std::nullopt, timeline_.get_durable_epoch()};
  if (timeline_.has_history()) request.after = timeline_.get_newest_epoch();
  context_.messenger.send_message(member, request);
}

void ClusterView::handle_feed_update(FeedUpdate update) {
  if (update.subscription_id != subscription_id_) return;
  const LeaderHint hint = update.hint;
  const Epoch previous_newest_epoch = timeline_.get_newest_epoch();
  if (!mirrors_.empty()) {
    std::uint64_t horizon = mirrors_.front()->published_horizon_;
    for (const ClusterView* mirror : mirrors_)
      horizon = std::min(horizon, mirror->published_horizon_.load());
    timeline_.set_mirror_horizon(Epoch(horizon));
  }
  if (!apply_feed_update(std::move(update))) return subscribe_to_feed(*feed_member_);
  if (timeline_.get_newest_epoch() > previous_newest_epoch)
    feed_progress_time_ = context_.loop.get_time();
  apply_hint(hint);
  notify_listeners(true);
}

bool ClusterView::apply_feed_update(FeedUpdate update) {
  const Epoch previous_closed_epoch = timeline_.get_closed_epoch();
  const CatalogPtr previous_catalog = timeline_.get_newest_catalog();
  if (!timeline_.apply_update(std::move(update), context_.loop.get_time())) return false;

  GRAPH_CHECK(timeline_.get_closed_epoch() >= previous_closed_epoch,
              "the closed epoch fell from {} to {}", previous_closed_epoch,
              timeline_.get_closed_epoch());
  freshness_.discard_before(timeline_.get_horizon());
  if (timeline_.get_newest_catalog() != previous_catalog) adopt_newest_catalog();
  return true;
}

void ClusterView::apply_mirror_update(const MirrorUpdate& update) {
  if (update.timeline_changes) {
    const CatalogPtr previous_catalog = timeline_.get_newest_catalog();
    timeline_.apply_mirror_changes(*update.timeline_changes, context_.loop.get_time());
    published_horizon_ = timeline_.get_horizon().value;
    freshness_.discard_before(timeline_.get_horizon());
    if (timeline_.get_newest_catalog() != previous_catalog) {
      publish_addresses(get_topology());
      configured_catalog_ = update.configured_catalog;
    }
  }
  timeline_.advance_closed_epoch(update.closed_epoch);
  timeline_.advance_durable_epoch(update.durable_epoch);
  if (update.confirmation) {
    freshness_.add_confirmation(*update.confirmation);
    last_confirmation_time_ = update.confirmation->probe_time;
  }
  leader_ = update.leader;
  synchronized_time_ = update.synchronized_time;
  notify_listeners();
}

void ClusterView::publish_addresses(const Topology& topology) {
  for (const ServerDescriptor& server : topology.servers) {
    context_.messenger.get_network().set_peer_address(server.id, server.address);
  }
}

void ClusterView::adopt_newest_catalog() {
  publish_addresses(get_topology());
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

void ClusterView::probe_sequencers(const Topology& topology) {
  publish_addresses(topology);
  send_probe();
  for (const ServerId member : topology.get_sequencers()) {
    context_.messenger.send_message(member, FreshnessProbe{next_probe_id_});
  }
}

void ClusterView::handle_connection_loss(ServerId peer) {
  if (get_next_hop() == peer) leader_.reset();
  if (relay_selector_.get_candidate() == peer) relay_selector_ = make_relay_selector();
  if (feed_member_ == peer) is_feed_connected_ = false;
}

void ClusterView::notify_listeners(bool has_feed_update, std::optional<Confirmation> confirmation) {
  while (timeline_.has_history() && !undelivered_confirmations_.empty() &&
         undelivered_confirmations_.front().committed_epoch <= timeline_.get_newest_epoch()) {
    synchronized_time_ = undelivered_confirmations_.front().probe_time;
    undelivered_confirmations_.pop_front();
  }
  timeline_.advance_durable_epoch(probed_durable_epoch_);
  const MonotonicTime now = context_.loop.get_time();
  if (was_paused(now)) resume_time_ = now;
  notification_time_ = now;
  if (!mirrors_.empty()) {
    // Before any loop can acknowledge or read the epoch. A worker may read a request before it runs
    // the task that is posted here.
    published_closed_epoch_ = timeline_.get_closed_epoch().value;
    const auto update = std::make_shared<const MirrorUpdate>(
        MirrorUpdate{has_feed_update ? std::optional(timeline_.export_changes()) : std::nullopt,
                     configured_catalog_, confirmation, timeline_.get_closed_epoch(),
                     timeline_.get_durable_epoch(), leader_, synchronized_time_});
    for (ClusterView* mirror : mirrors_)
      mirror->context_.loop.post_task([mirror, update] { mirror->apply_mirror_update(*update); });
  }
  for (Task& listener : listeners_) listener();
}

bool ClusterView::is_synchronized_since(MonotonicTime time) const {
  // A probe with an equal time may have been sent before `time` was read.
  return synchronized_time_ && *synchronized_time_ > time;
}

void ClusterView::record_closed_epoch(Epoch epoch) {
  // With a leader the feed is as fast. Without one, the remaining members may not know the last
  // entry that it committed.
  if (epoch <= timeline_.get_closed_epoch()) return;
  timeline_.advance_closed_epoch(epoch);
  notify_listeners();
}

bool ClusterView::was_paused(MonotonicTime now) const {
  return now - notification_time_ >
         (settings_.probe_interval_ms + settings_.max_ready_age_ms / 2) * 1ms;
}

MonotonicTime ClusterView::get_silence_start_time(MonotonicTime now) const {
  return was_paused(now) ? now : std::max(resume_time_, synchronized_time_.value_or(resume_time_));
}

Epoch ClusterView::get_process_closed_epoch() const {
  return primary_ != nullptr ? Epoch(primary_->published_closed_epoch_.load())
                             : timeline_.get_closed_epoch();
}

bool ClusterView::is_leader_responsive() const {
  return leader_ && last_confirmation_time_ &&
         context_.loop.get_time() - *last_confirmation_time_ < kUnreachableThreshold;
}

std::string ClusterView::get_server_name(ServerId server) const {
  const ServerDescriptor* descriptor = get_topology().find_server(server);
  return descriptor != nullptr ? descriptor->name : fmt::format("#{}", server);
}

ClusterVersion ClusterView::get_cluster_version() const {
  const Catalog& catalog = *timeline_.get_newest_catalog();
  // The catalog of epoch 0 is the configuration file's, which does not know the cluster's version.
  return catalog.version == Epoch() ? kFirstClusterVersion : catalog.cluster_version;
}

std::string ClusterView::describe_problem() const {
  if (!is_leader_responsive()) {
    return "this gateway reaches no sequencer leader with a quorum";
  }
  if (!timeline_.is_closing_stalled(context_.loop.get_time())) return {};
  std::vector<std::uint32_t> partitions;
  for (const StalledPartition& stalled : timeline_.get_health().stalled_partitions) {
    if (partitions.size() < 10) partitions.push_back(stalled.partition.value);
  }
  if (partitions.empty()) {
    return fmt::format("closing is stalled at epoch {}", timeline_.get_closed_epoch());
  }
  return fmt::format("closing is stalled at epoch {}, blocked by partition {}",
                     timeline_.get_closed_epoch(), fmt::join(partitions, ", "));
}

}  // namespace epochgraph
