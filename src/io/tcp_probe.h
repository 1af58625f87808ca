// What the kernel knows about the path of a TCP connection. A paused peer's kernel still
// acknowledges data and probes, so this tells a cut-off peer from a slow one without heartbeats.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace epochgraph {

enum class TcpPathState : std::uint8_t {
  kConnecting,
  kAcknowledged,  // The peer's kernel has everything that was written.
  kInFlight,
  kUnreachable,  // Consecutive retransmissions or window probes went unanswered.
};

TcpPathState probe_tcp_path(int descriptor);
// The smallest round-trip time seen on an established connection; zero if unknown.
Duration get_min_round_trip_time(int descriptor);

// Totals of a connection, which wrap around.
struct TcpSegmentCounts {
  std::uint32_t sent = 0;
  std::uint32_t lost = 0;  // Retransmitted, and not reported by the peer as duplicates.
  std::uint32_t received = 0;
  std::uint32_t reordered = 0;  // Received after a gap, which usually is a lost segment.
  Duration queueing_delay{};    // Not a total: the smoothed round-trip time minus the smallest.
};

TcpSegmentCounts count_tcp_segments(int descriptor);

}  // namespace epochgraph
