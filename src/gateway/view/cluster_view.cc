#include "gateway/view/cluster_view.h"

#include <fmt/format.h>

#include <algorithm>

namespace epochgraph {
namespace {

// A leader that has confirmed no probe for this long is reported as unreachable.
constexpr Duration kUnreachableThreshold = 1s;
constexpr Duration kMaxIdleDelay = 80ms;

}  // namespace

std::string get_server_name(const Topology& topology, ServerId server) {
  const ServerDescriptor* descriptor = topology.find_server(server);
  return descriptor != nullptr ? descriptor->name : fmt::format("#{}", server);
}

void set_peer_addresses(Network& network, const Topology& topology) {
  for (const ServerDescriptor& server : topology.servers)
    network.set_peer_address(server.id, server.address);
}

ClusterView::ClusterView(const ServerContext& context, const GatewaySettings& settings,
                         ViewPublisher& publisher)
    : context_(context),
      settings_(settings),
      publisher_(publisher),
      timeline_(context.initial_catalog),
      state_{.configured_catalog = context.initial_catalog} {
  publisher.add_view(*this);
}

void ClusterView::queue_update(std::shared_ptr<const ViewUpdate> update, MonotonicTime now,
                               bool is_urgent) {
  {
    const std::lock_guard lock(queue_mutex_);
    if (queued_updates_.empty()) first_queue_time_ = now;
    queued_updates_.push_back(std::move(update));
    // A longer delay would look like a pause; see was_paused.
    const Duration max_delay =
        std::min<Duration>(kMaxIdleDelay, settings_.max_ready_age_ms * 1ms / 8);
    const bool is_due = is_awake_ || is_urgent || now - first_queue_time_ >= max_delay;
    if (!is_due || std::exchange(is_task_posted_, true)) return;
  }
  context_.loop.post_task([this] {
    has_requests_ = false;
    apply_queued_updates();
  });
}

void ClusterView::apply_queued_updates() {
  std::vector<std::shared_ptr<const ViewUpdate>> updates;
  {
    const std::lock_guard lock(queue_mutex_);
    updates.swap(queued_updates_);
    is_task_posted_ = false;
    is_awake_ = true;
  }
  for (const auto& update : updates) apply_update(*update);
  if (has_requests_ || updates.empty()) return;
  const std::lock_guard lock(queue_mutex_);
  is_awake_ = false;
}

void ClusterView::apply_update(const ViewUpdate& update) {
  const MonotonicTime now = context_.loop.get_time();
  if (update.timeline_changes) {
    const CatalogPtr previous_catalog = timeline_.get_newest_catalog();
    timeline_.apply_changes(*update.timeline_changes);
    published_horizon_ = timeline_.get_horizon().value;
    if (timeline_.get_newest_catalog() != previous_catalog)
      set_peer_addresses(context_.messenger.get_network(), get_topology());
  }
  state_ = update.state;
  timeline_.advance_closed_epoch(state_.closed_epoch);
  timeline_.advance_durable_epoch(state_.durable_epoch);
  if (was_paused(now)) resume_time_ = now;
  notification_time_ = now;
  for (Task& listener : listeners_) listener();
}

std::string ClusterView::get_server_name(ServerId server) const {
  return epochgraph::get_server_name(get_topology(), server);
}

bool ClusterView::is_synchronized_since(MonotonicTime time) const {
  // A probe with an equal time may have been sent before `time` was read.
  return state_.synchronized_time && *state_.synchronized_time > time;
}

bool ClusterView::was_paused(MonotonicTime now) const {
  return now - notification_time_ >
         (settings_.probe_interval_ms + settings_.max_ready_age_ms / 2) * 1ms;
}

MonotonicTime ClusterView::get_silence_start_time(MonotonicTime now) const {
  return was_paused(now) ? now
                         : std::max(resume_time_, state_.synchronized_time.value_or(resume_time_));
}

bool ClusterView::is_leader_responsive() const {
  return state_.leader && state_.last_confirmation &&
         context_.loop.get_time() - state_.last_confirmation->probe_time < kUnreachableThreshold;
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
