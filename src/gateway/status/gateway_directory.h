// Which gateways are ready, for clients that choose among them. Each gateway announces its own
// readiness to all others, at an interval and after each change.
// Threads: the event loop's.
#pragma once

#include <map>

#include "gateway/freshness/freshness_monitor.h"
#include "gateway/status/cluster_status.h"
#include "gateway/view/cluster_follower.h"
#include "rpc/message_types.h"

namespace epochgraph {

struct ReadinessAnnouncement {
  static constexpr MessageType kType = MessageType::kReadinessAnnouncement;
  bool is_ready = false;
  bool needs_reply = false;  // The sender has no current announcement of the receiver.
  Epoch closed_epoch;        // Gives all gateways the same one while the sequencers have no quorum.
};

class GatewayDirectory {
 public:
  GatewayDirectory(const ServerContext& context, ClusterFollower& follower,
                   const FreshnessMonitor& freshness, absl::AnyInvocable<bool() const> is_ready);

  BoltRoutes list_bolt_routes() const;
  bool is_peer_ready(ServerId peer) const;

 private:
  // Whether each gateway that is known to run is ready.
  using ReadinessMap = std::map<ServerId, bool>;
  struct Peer {
    bool is_ready = false;
    MonotonicTime receive_time;
  };

  void announce_if_due();
  ReadinessMap list_running_peers() const;

  const ServerContext& context_;
  const ClusterView& view_;
  const FreshnessMonitor& freshness_;
  absl::AnyInvocable<bool() const> is_ready_;
  std::map<ServerId, Peer> peers_;
  bool was_ready_ = false;
  MonotonicTime next_announcement_time_;
};

}  // namespace epochgraph
