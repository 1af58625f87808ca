// What one event loop knows of the cluster: the epochs, the catalog and the leader's state. It
// exchanges no messages, and changes only when the ClusterFollower publishes an update.
// Threads: the event loop's.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "gateway/gateway_settings.h"
#include "gateway/view/view_publisher.h"
#include "rpc/server_context.h"

namespace epochgraph {

class ClusterView {
 public:
  // Constructed before the main loop runs. The arguments outlive this object.
  ClusterView(const ServerContext& context, const GatewaySettings& settings,
              ViewPublisher& publisher);

  // `listener` runs after each change, and at least once per probe interval. Listeners run in the
  // order of these calls, which precede the first update.
  void add_listener(Task listener) { listeners_.push_back(std::move(listener)); }

  const TimelineView& get_timeline() const { return timeline_; }
  const Topology& get_topology() const { return timeline_.get_newest_catalog()->topology; }
  // The newest catalog, with the addresses of the configuration file.
  const CatalogPtr& get_configured_catalog() const { return state_.configured_catalog; }
  std::string get_server_name(ServerId server) const;

  std::optional<ServerId> get_leader() const { return state_.leader; }
  // The listeners run after each new one.
  const std::optional<Confirmation>& get_last_confirmation() const {
    return state_.last_confirmation;
  }
  // Whether a leader has recently proved that it has a quorum.
  bool is_leader_responsive() const;

  // Sends a probe as soon as the previous one is answered, ahead of the interval.
  void request_probe() { publisher_.request_probe(context_.loop); }
  // Whether the timeline holds every epoch that was committed before `time`. Call request_probe
  // after reading `time`, and ask again from a listener.
  bool is_synchronized_since(MonotonicTime time) const;
  // The newest closed epoch on any loop of this process. The timeline may be behind it, and then
  // has an update pending.
  Epoch get_process_closed_epoch() const { return publisher_.get_closed_epoch(); }
  // Since when this process has been running without learning the leader's state. A pause of the
  // process restarts that period, because the leader has had no chance to answer.
  MonotonicTime get_silence_start_time(MonotonicTime now) const;

  // Why epochs do not advance, for error messages and the status; empty if they do.
  std::string describe_problem() const;

 private:
  friend class ViewPublisher;

  void apply_update(const ViewUpdate& update);
  bool was_paused(MonotonicTime now) const;

  const ServerContext& context_;
  const GatewaySettings& settings_;
  ViewPublisher& publisher_;
  TimelineView timeline_;
  FollowerState state_;
  std::vector<Task> listeners_;
  std::atomic<std::uint64_t> published_horizon_ = 0;  // Read by the main loop.
  MonotonicTime notification_time_;                   // Of the last call of the listeners.
  MonotonicTime resume_time_;                         // The end of the last pause of this loop.
};

std::string get_server_name(const Topology& topology, ServerId server);
void set_peer_addresses(Network& network, const Topology& topology);

}  // namespace epochgraph
