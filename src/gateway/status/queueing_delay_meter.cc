#include "gateway/status/queueing_delay_meter.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr Duration kBaselineWindow = 120s;

}  // namespace

void QueueingDelayMeter::record_round_trip(ServerId peer, Duration round_trip_time) {
  Peer& minimums = peers_[peer];
  minimums.in_sample = std::min(minimums.in_sample, round_trip_time);
  minimums.in_window = std::min(minimums.in_window, round_trip_time);
}

Duration QueueingDelayMeter::take_queueing_delay(MonotonicTime now) {
  const bool is_window_over = now >= window_end_time_;
  if (is_window_over) window_end_time_ = now + kBaselineWindow;
  Duration delay = Duration::max();
  int peer_count = 0;
  for (auto& [id, peer] : peers_) {
    if (peer.in_sample != Duration::max()) {
      ++peer_count;
      delay = std::min(delay, peer.in_sample - std::min(peer.in_window, peer.in_previous_window));
    }
    peer.in_sample = Duration::max();
    if (is_window_over) peer.in_previous_window = std::exchange(peer.in_window, Duration::max());
  }
  // Both the request and the reply wait for the event loop.
  const Duration loop_delay = std::exchange(min_loop_delay_, Duration::max());
  return peer_count >= 2 && loop_delay < delay / 2 ? delay - 2 * loop_delay : Duration();
}

}  // namespace epochgraph
