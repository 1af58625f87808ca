// Which gateways are ready, for clients that choose among them. Each gateway announces its own
// readiness to all others, at an interval and after each change.
// Threads: the event loop's.
#pragma once

#include <atomic>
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
                   const FreshnessMonitor& freshness, std::atomic<Epoch>& uncommitted_epoch,
                   absl::AnyInvocable<bool() const> is_ready);

  // Raises `uncommitted_epoch`, the newest unclosed epoch that a Bolt client has read without
  // getting a bookmark, on all gateways. Calls `callback` once every running one has confirmed it,
  // or after 2 s, since a gateway that is heard may not hear this one.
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
    MonotonicTime deadline;
    Task callback;
  };

  void announce_if_due();
  void send_announcement(ServerId peer, bool is_ready, bool needs_reply) const;
  void raise_uncommitted_epoch(Epoch epoch);
  bool can_announce_uncommitted_epoch() const;
  void complete_waiters();
  ReadinessMap list_running_peers() const;

  const ServerContext& context_;
  const ClusterFollower& follower_;
  const ClusterView& view_;
  const FreshnessMonitor& freshness_;
  std::atomic<Epoch>& uncommitted_epoch_;
  absl::AnyInvocable<bool() const> is_ready_;
  std::vector<Waiter> waiters_;
  std::map<ServerId, Peer> peers_;
  bool has_received_epoch_ = false;  // Proves cluster version 5 to a gateway without a catalog.
  bool was_ready_ = false;
  MonotonicTime next_announcement_time_;
};

}  // namespace epochgraph
