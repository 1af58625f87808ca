// What one event loop knows of the cluster: the epochs, the catalog and the leader's state. It
// exchanges no messages, and changes only when the ClusterFollower publishes an update.
// An update wakes a worker only if it has requests. An idle one applies its queued updates about
// ten times a second, and before its next request.
// Threads: the event loop's.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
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

  // `listener` runs for each update, of which there is at least one per probe interval. Listeners
  // run in the order of these calls, which precede the first update.
  void add_listener(Task listener) { listeners_.push_back(std::move(listener)); }
  // Call before a request first reads the view. Applies the queued updates, and has the next one
  // wake this loop. A listener calls keep_awake to extend that while the request lasts.
  void refresh_view() {
    keep_awake();
    if (!is_awake_) apply_queued_updates();
  }
  void keep_awake() { has_requests_ = true; }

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

  // On the main loop. `is_urgent` also wakes an idle worker.
  void queue_update(std::shared_ptr<const ViewUpdate> update, MonotonicTime now, bool is_urgent);
  void apply_queued_updates();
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

  // The main loop's own view is always awake. Only this loop writes it, and holds the mutex then.
  bool is_awake_ = true;
  bool has_requests_ = false;
  std::mutex queue_mutex_;
  std::vector<std::shared_ptr<const ViewUpdate>> queued_updates_;
  MonotonicTime first_queue_time_;  // Of the oldest of `queued_updates_`.
  bool is_task_posted_ = false;
};

std::string get_server_name(const Topology& topology, ServerId server);
void set_peer_addresses(Network& network, const Topology& topology);

}  // namespace epochgraph
