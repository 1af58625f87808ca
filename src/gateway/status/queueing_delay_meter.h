// Estimates the standing queue of this server's link from round trips to several peers. A burst, a
// busy peer or a congested remote link delays only some of them, so it takes the minimum over time
// and over the peers. It does no I/O.
#pragma once

#include <map>

#include "io/event_loop.h"
#include "model/catalog.h"

namespace epochgraph {

class QueueingDelayMeter {
 public:
  void record_round_trip(ServerId peer, Duration round_trip_time);
  // How late a timer of this server's event loop has run.
  void record_loop_delay(Duration delay) { min_loop_delay_ = std::min(min_loop_delay_, delay); }
  // Covers the time since the last call. Returns zero unless at least two peers have answered.
  Duration take_queueing_delay(MonotonicTime now);

 private:
  // Minimum round-trip times. The baseline expires, since a route may become longer for good.
  struct Peer {
    Duration in_sample = Duration::max();
    Duration in_window = Duration::max();
    Duration in_previous_window = Duration::max();
  };

  std::map<ServerId, Peer> peers_;
  Duration min_loop_delay_ = Duration::max();
  MonotonicTime window_end_time_;
};

}  // namespace epochgraph
