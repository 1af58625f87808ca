// Which gateways are ready, for clients that choose among them. Each gateway announces its own
// readiness to all others, at an interval and after each change.
// Threads: the event loop's.
#pragma once

#include <map>
#include <vector>

#include "base/trailing_field.h"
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
  // From cluster version 5 on, if it is above `closed_epoch`.
  TrailingField<Epoch> uncommitted_epoch;
};

class GatewayDirectory {
 public:
  GatewayDirectory(const ServerContext& context, ClusterFollower& follower,
                   const FreshnessMonitor& freshness, absl::AnyInvocable<bool() const> is_ready);

  // Raises the UncommittedEpoch of all gateways. Calls `callback` once every running one and a
  // responsive leader have confirmed it, or after 2 s, since a gateway that is heard may not hear
  // this one. The leader informs the gateways that this one cannot reach.
  void announce_uncommitted_epoch(Epoch epoch, Task callback);

  BoltRoutes list_bolt_routes() const;
  bool is_peer_ready(ServerId peer) const;

 private:
  // Whether each gateway that is known to run is ready.
  using ReadinessMap = std::map<ServerId, bool>;
  struct Peer {
    bool is_ready = false;
    MonotonicTime receive_time;
    Epoch known_epoch;  // Its closed or its uncommitted epoch, whichever is newer.
  };
  struct Waiter {
    Epoch epoch;
    MonotonicTime start_time;
    Task callback;
  };

  void announce_if_due();
  void send_announcement(ServerId peer, bool is_ready, bool needs_reply) const;
  bool can_announce_uncommitted_epoch() const;
  void complete_waiters();
  ReadinessMap list_running_peers() const;

  const ServerContext& context_;
  const ClusterFollower& follower_;
  ClusterView& view_;
  const FreshnessMonitor& freshness_;
  UncommittedEpoch& uncommitted_epoch_;
  absl::AnyInvocable<bool() const> is_ready_;
  std::vector<Waiter> waiters_;
  std::map<ServerId, Peer> peers_;
  bool has_received_epoch_ = false;  // Proves cluster version 5 to a gateway without a catalog.
  bool was_ready_ = false;
  MonotonicTime next_announcement_time_;
};

}  // namespace epochgraph
