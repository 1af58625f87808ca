// Timeouts and size limits of a Raft member.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace epochgraph::raft {

struct Options {
  Duration election_timeout = 350ms;
  Duration heartbeat_interval = 50ms;
  // How long a read round, a reply or a commit index that is not urgent waits to share the messages
  // of an entry.
  Duration max_piggyback_delay = 10ms;
  // A leader whose write has taken this long, while the others commit without it, steps down.
  Duration disk_stall_timeout = 1s;
  std::uint64_t max_message_bytes = std::uint64_t{1} << 20;  // One entry is always sent whole.
  // With more than this sent to a follower and not yet received, heartbeats bypass the entries.
  std::uint64_t heartbeat_bypass_bytes = 32 << 10;
  // Sent to one follower and not yet durable there.
  std::uint64_t max_in_flight_bytes = std::uint64_t{16} << 20;
};

}  // namespace epochgraph::raft
