// Follows the sequencer group for the whole process: who leads it, the feed of epochs, and the
// probes that date that feed. It publishes each change to the ClusterView of every event loop.
// Threads: the main loop's.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "gateway/view/cluster_view.h"
#include "gateway/view/epoch_timeline.h"
#include "gateway/view/relay_selector.h"
#include "gateway/view/uncommitted_epoch.h"
#include "rpc/abandoned_subscriptions.h"
#include "rpc/relay_messages.h"

namespace epochgraph {

class ClusterFollower {
 public:
  // The arguments outlive this object.
  ClusterFollower(const ServerContext& context, const GatewaySettings& settings);

  void start();

  ViewPublisher& get_publisher() { return publisher_; }
  // The main loop's view, which never has an update pending.
  ClusterView& get_view() { return view_; }
  const ClusterView& get_view() const { return view_; }

  UncommittedEpoch& get_uncommitted_epoch() { return uncommitted_epoch_; }

  const EpochTimeline& get_timeline() const { return timeline_; }
  const Topology& get_topology() const { return timeline_.get_newest_catalog()->topology; }
  // The version whose messages may be sent.
  ClusterVersion get_cluster_version() const;

  std::optional<ServerId> get_leader() const { return leader_; }
  // The follower through which requests reach the leader, while the direct link has failed.
  std::optional<ServerId> get_relay() const {
    return leader_ ? relay_selector_.get_relay() : std::nullopt;
  }
  // The relay, or else the leader.
  std::optional<ServerId> get_next_hop() const { return get_relay() ? get_relay() : leader_; }
  // Requires a leader. The reply comes from the next hop.
  template <typename Request>
  void send_to_leader(const Request& request) {
    if (const auto relay = get_relay()) return send_through_relay(*relay, request);
    context_.messenger.send_message(*leader_, request);
  }
  // Increases whenever requests sent to the leader may have been lost.
  std::uint64_t get_leader_generation() const { return leader_generation_; }

  // For how long probes have been pending without a reply from any member, leader or not.
  Duration compute_member_silence(MonotonicTime now) const;

  // `sender` has said that it is not the leader.
  void handle_leader_refusal(ServerId sender, const LeaderHint& hint);
  // Also tries the sequencers of `topology`, which is newer than the timeline.
  void probe_sequencers(const Topology& topology);
  // Another gateway knows that the log records `epoch` as closed.
  void record_closed_epoch(Epoch epoch);

 private:
  struct Probe {
    std::uint64_t id = 0;
    MonotonicTime send_time;
    bool is_periodic = false;  // See FreshnessProbe.
  };

  template <typename Request>
  void send_through_relay(ServerId relay, const Request& request) {
    context_.messenger.send_message(
        relay, RelayedRequest<Request>{context_.server_id, leader_term_, request});
  }
  RelaySelector make_relay_selector() const {
    return RelaySelector(settings_.leader_timeout_ms * 1ms);
  }
  void run_tick();
  Duration compute_probe_interval() const;
  void request_probe();
  FreshnessProbe make_probe(bool is_periodic) const;
  void send_probe(bool is_periodic = false);
  void send_relayed_probes(const FreshnessProbe& probe, MonotonicTime now);
  void adopt_newest_catalog();
  void subscribe_to_feed(ServerId member);
  void ensure_subscription(ServerId member);
  void subscribe_to_next_member();
  void set_leader(ServerId leader, std::uint64_t term);
  // `reply` is a confirmation, and `sender` its leader or a relay.
  void update_route(ServerId sender, const FreshnessReply& reply);
  void apply_hint(const LeaderHint& hint);
  // Returns false if `update` does not continue the timeline.
  bool apply_feed_update(FeedUpdate update);
  void handle_feed_update(FeedUpdate update);
  void handle_probe_reply(ServerId sender, const FreshnessReply& reply);
  void handle_connection_loss(ServerId peer);
  void publish_update(std::optional<TimelineChanges> timeline_changes = {});

  const ServerContext& context_;
  const GatewaySettings& settings_;
  ViewPublisher publisher_{context_.loop, [this] { request_probe(); }};
  ClusterView view_{context_, settings_, publisher_};
  EpochTimeline timeline_;
  CatalogPtr configured_catalog_;

  std::optional<ServerId> leader_;
  std::uint64_t leader_term_ = 0;  // The highest term whose leader is known.
  std::uint64_t leader_generation_ = 0;
  RelaySelector relay_selector_ = make_relay_selector();  // Of leader_term_.
  std::optional<Confirmation> last_confirmation_;
  // Both may be newer than the timeline.
  Epoch probed_durable_epoch_;
  Epoch probed_closed_epoch_;
  UncommittedEpoch uncommitted_epoch_;

  std::uint64_t next_probe_id_;
  std::deque<Probe> pending_probes_;  // Ascending.
  bool is_probe_requested_ = false;
  MonotonicTime member_reply_time_;
  // Confirmations of epochs that the feed has not delivered yet, ascending.
  std::deque<Confirmation> undelivered_confirmations_;
  std::optional<MonotonicTime> synchronized_time_;

  std::optional<ServerId> feed_member_;
  bool is_feed_connected_ = false;
  std::uint64_t subscription_id_ = 0;
  AbandonedSubscriptions abandoned_subscriptions_;
  MonotonicTime feed_progress_time_;
};

}  // namespace epochgraph
