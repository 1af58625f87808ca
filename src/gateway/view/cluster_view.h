// Follows the sequencer group: who leads it, the feed of epochs, and how fresh that feed is.
// Only the main loop's view exchanges messages with the sequencers. A worker's view is a mirror,
// to which that primary posts each change.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "gateway/freshness/freshness_tracker.h"
#include "gateway/gateway_settings.h"
#include "gateway/view/epoch_timeline.h"
#include "gateway/view/relay_selector.h"
#include "rpc/relay_messages.h"
#include "rpc/server_context.h"

namespace epochgraph {

class ClusterView {
 public:
  // A mirror is constructed before the loop of `primary` runs.
  ClusterView(const ServerContext& context, const GatewaySettings& settings,
              ClusterView* primary = nullptr);

  void start();

  // `listener` runs after each change of the timeline, the freshness or the leader, and at least
  // once per probe interval. Add listeners before start().
  void add_listener(Task listener) { listeners_.push_back(std::move(listener)); }

  const EpochTimeline& get_timeline() const { return timeline_; }
  const FreshnessTracker& get_freshness() const { return freshness_; }
  const Topology& get_topology() const { return timeline_.get_newest_catalog()->topology; }
  // The newest catalog, with the addresses of the configuration file.
  const CatalogPtr& get_configured_catalog() const { return configured_catalog_; }
  std::string get_server_name(ServerId server) const;
  // The version whose messages may be sent.
  ClusterVersion get_cluster_version() const;

  std::optional<ServerId> get_leader() const { return leader_; }
  // The follower through which requests reach the leader, while the direct link has failed.
  // This and the next two are only for the primary.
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
  // Whether a leader has recently proved that it has a quorum.
  bool is_leader_responsive() const;
  // `sender` has said that it is not the leader.
  void handle_leader_refusal(ServerId sender, const LeaderHint& hint);

  // Sends a probe as soon as the previous one is answered, ahead of the interval.
  void request_probe();
  // Also tries the sequencers of `topology`, which is newer than the timeline.
  void probe_sequencers(const Topology& topology);
  // Whether the timeline holds every epoch that was committed before `time`. Call request_probe
  // after reading `time`, and ask again from a listener.
  bool is_synchronized_since(MonotonicTime time) const;
  // The newest closed epoch on any loop of this process. A mirror's timeline may be behind it, and
  // then has an update pending.
  Epoch get_process_closed_epoch() const;

  // Another gateway knows that the log records `epoch` as closed. Only for the primary.
  void record_closed_epoch(Epoch epoch);
  // Since when this process has been running without learning the leader's state. A pause of the
  // process restarts that period, because the leader has had no chance to answer.
  MonotonicTime get_silence_start_time(MonotonicTime now) const;

  // See FreshnessTracker::record_pause. Each mirror learns of a pause by itself.
  void record_pause(Duration lost_time) {
    freshness_.record_pause(context_.loop.get_time(), lost_time);
  }

  // Why epochs do not advance, for error messages and the status; empty if they do.
  std::string describe_problem() const;

 private:
  struct Probe {
    std::uint64_t id = 0;
    MonotonicTime send_time;
  };

  struct MirrorUpdate {
    std::optional<EpochTimeline::MirrorChanges> timeline_changes;
    CatalogPtr configured_catalog;
    std::optional<Confirmation> confirmation;
    Epoch closed_epoch;
    Epoch durable_epoch;
    std::optional<ServerId> leader;
    std::optional<MonotonicTime> synchronized_time;
  };

  template <typename Request>
  void send_through_relay(ServerId relay, const Request& request) {
    context_.messenger.send_message(
        relay, RelayedRequest<Request>{context_.server_id, leader_term_, request});
  }
  RelaySelector make_relay_selector() const {
    return RelaySelector(settings_.leader_timeout_ms * 1ms);
  }
  bool was_paused(MonotonicTime now) const;
  void run_tick();
  void send_probe();
  void send_relayed_probes(const FreshnessProbe& probe, MonotonicTime now);
  void publish_addresses(const Topology& topology);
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
  void apply_mirror_update(const MirrorUpdate& update);
  void handle_feed_update(FeedUpdate update);
  void handle_probe_reply(ServerId sender, const FreshnessReply& reply);
  void handle_connection_loss(ServerId peer);
  // The arguments are what the view has applied since the last call.
  void notify_listeners(bool has_feed_update = false,
                        std::optional<Confirmation> confirmation = {});

  const ServerContext& context_;
  const GatewaySettings& settings_;
  ClusterView* const primary_;
  std::vector<ClusterView*> mirrors_;
  EpochTimeline timeline_;
  CatalogPtr configured_catalog_;
  FreshnessTracker freshness_;
  std::vector<Task> listeners_;
  std::atomic<std::uint64_t> published_closed_epoch_ = 0;  // Written by the primary.
  std::atomic<std::uint64_t> published_horizon_ = 0;       // Written by a mirror.

  std::optional<ServerId> leader_;
  std::uint64_t leader_term_ = 0;  // The highest term whose leader is known.
  std::uint64_t leader_generation_ = 0;
  RelaySelector relay_selector_ = make_relay_selector();  // Of leader_term_.
  std::optional<MonotonicTime> last_confirmation_time_;
  Epoch probed_durable_epoch_;       // May be newer than the timeline.
  MonotonicTime notification_time_;  // Of the last call of the listeners.
  MonotonicTime resume_time_;        // The end of the last pause of this loop.

  std::uint64_t next_probe_id_;
  std::deque<Probe> pending_probes_;  // Ascending.
  bool is_probe_requested_ = false;
  // Confirmations of epochs that the feed has not delivered yet, ascending.
  std::deque<Confirmation> undelivered_confirmations_;
  std::optional<MonotonicTime> synchronized_time_;

  std::optional<ServerId> feed_member_;
  bool is_feed_connected_ = false;
  std::uint64_t subscription_id_ = 0;
  MonotonicTime feed_progress_time_;
};

}  // namespace epochgraph
