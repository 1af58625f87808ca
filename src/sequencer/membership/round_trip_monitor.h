// Finds the members that would commit fastest as the leader. Each member measures its mean round
// trip to a majority, which includes the stalls of both ends, and passes it on with its pings.
// Ownership: `context` outlives the monitor.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rpc/message_types.h"
#include "rpc/server_context.h"

namespace epochgraph {

// From cluster version 3 on.
struct MemberPing {
  static constexpr MessageType kType = MessageType::kMemberPing;
  Duration send_time{};  // When the ping was due.
  // The sender's mean. Release 0.3.0 sends the minimum of its last window.
  std::optional<Duration> majority_round_trip;
};

struct MemberPong {
  static constexpr MessageType kType = MessageType::kMemberPong;
  Duration send_time{};  // Of the ping.
};

class RoundTripMonitor {
 public:
  explicit RoundTripMonitor(const ServerContext& context);

  // Sends the pings that are due. Returns true at the end of a window if this member's round trip
  // to a majority has been far longer than another voter's for several windows.
  bool send_pings(const std::vector<ServerId>& voters);
  MonotonicTime get_next_ping_time() const { return next_ping_time_; }

  // The other voters whose mean round trip to a majority is near the shortest one, and below half
  // of this member's. If `is_own_link_slow`, which round trips may not show, up to twice this
  // member's suffices.
  std::vector<ServerId> list_successors(const std::vector<ServerId>& voters,
                                        bool is_own_link_slow) const;
  // False while the mean still shows the delays of a start or an outage.
  bool is_settled() const;
  // The mean round trip from `member` to a majority, as text for the log.
  std::string describe_round_trip(ServerId member) const;

 private:
  struct Peer {
    std::optional<Duration> min_round_trip;  // In the current window.
    std::optional<Duration> mean_round_trip;
    MonotonicTime pong_time;
    std::optional<Duration> majority_round_trip;  // From its last ping.
    MonotonicTime ping_time;
  };

  // Of `field` among the voters that have recently answered.
  std::optional<Duration> compute_majority_round_trip(const std::vector<ServerId>& voters,
                                                      std::optional<Duration> Peer::* field) const;
  // What another voter has recently reported.
  std::optional<Duration> find_reported_round_trip(ServerId member) const;
  std::optional<Duration> find_shortest_reported_round_trip(
      const std::vector<ServerId>& voters) const;
  bool finish_window(const std::vector<ServerId>& voters);

  const ServerContext& context_;
  std::map<ServerId, Peer> peers_;
  std::optional<Duration> majority_round_trip_;  // The mean.
  // Its values at the last pings. The others' reports of a common delay arrive within these.
  std::deque<Duration> recent_round_trips_;
  MonotonicTime next_ping_time_ = context_.loop.get_time();
  MonotonicTime window_end_time_;
  std::int64_t measured_ping_count_ = 0;  // Since majority_round_trip_ was last unknown.
  int slow_window_count_ = 0;
};

}  // namespace epochgraph
