// The only link between the ClusterFollower and the ClusterView of each event loop.
// Threads: any for the public methods, except as stated; the main loop's for the others.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "gateway/freshness/freshness_tracker.h"
#include "gateway/view/timeline_view.h"
#include "io/event_loop.h"

namespace epochgraph {

class ClusterView;

// The follower's state. Each one replaces the previous one.
struct FollowerState {
  CatalogPtr configured_catalog;
  Epoch closed_epoch;
  Epoch durable_epoch;
  std::optional<ServerId> leader;
  std::optional<Confirmation> last_confirmation;
  std::optional<MonotonicTime> synchronized_time;
};

struct ViewUpdate {
  std::optional<TimelineChanges> timeline_changes;
  FollowerState state;
};

class ViewPublisher {
 public:
  // `probe_handler` runs on `main_loop`, once for each call of request_probe.
  ViewPublisher(EventLoop& main_loop, Task probe_handler)
      : main_loop_(main_loop), probe_handler_(std::move(probe_handler)) {}

  // Only before the main loop runs.
  void add_view(ClusterView& view) { views_.insert(views_.begin(), &view); }

  void request_probe(const EventLoop& current_loop);
  Epoch get_closed_epoch() const { return Epoch(closed_epoch_.load()); }

 private:
  friend class ClusterFollower;

  // The main loop's view has applied `update` when this returns. A worker's view queues it.
  void publish_update(ViewUpdate update);
  Epoch find_min_horizon() const;

  EventLoop& main_loop_;
  Task probe_handler_;
  // The main loop's is last, so that the workers do not wait for its listeners.
  std::vector<ClusterView*> views_;
  std::atomic<std::uint64_t> closed_epoch_ = 0;
  CatalogPtr published_catalog_;
};

}  // namespace epochgraph
