// Finds a member that would commit much faster than the leader, whose links have a long delay.
// Each member measures its round trip to a majority, and passes it on with its pings.
// Ownership: `context` outlives the monitor.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "rpc/message_types.h"
#include "rpc/server_context.h"

namespace epochgraph {

// From cluster version 3 on.
struct MemberPing {
  static constexpr MessageType kType = MessageType::kMemberPing;
  Duration send_time{};
  std::optional<Duration> majority_round_trip;  // The sender's, in its last window.
};

struct MemberPong {
  static constexpr MessageType kType = MessageType::kMemberPong;
  Duration send_time{};  // Of the ping.
};

class RoundTripMonitor {
 public:
  explicit RoundTripMonitor(const ServerContext& context);

  // Sends the pings that are due. At the end of a window, returns the voter with the shortest round
  // trip to a majority, if this member's has been far longer for several windows.
  std::optional<ServerId> find_closer_voter(const std::vector<ServerId>& voters);

 private:
  // All within the current window.
  struct Peer {
    std::optional<Duration> min_round_trip;
    std::optional<Duration> majority_round_trip;
  };

  std::optional<ServerId> finish_window(const std::vector<ServerId>& voters);

  const ServerContext& context_;
  std::map<ServerId, Peer> peers_;
  std::optional<Duration> majority_round_trip_;
  MonotonicTime next_ping_time_;
  MonotonicTime window_end_time_;
  int slow_window_count_ = 0;
};

}  // namespace epochgraph
