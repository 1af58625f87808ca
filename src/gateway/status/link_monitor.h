// Decides whether this gateway's own link is faulty, so that its clients are better served
// elsewhere. That takes packet loss to or from most peer hosts, and other gateways without it:
// a fault of one peer or of the whole network must not remove every gateway from a load balancer.
// A link that carries nothing shows as the silence of all sequencers and of the other gateways.
// Threads: the event loop's.
#pragma once

#include <map>

#include "gateway/view/cluster_follower.h"
#include "rpc/message_types.h"

namespace epochgraph {

struct LinkStateRequest {
  static constexpr MessageType kType = MessageType::kLinkStateRequest;
};

struct LinkStateReply {
  static constexpr MessageType kType = MessageType::kLinkStateReply;
  bool is_lossy = false;
};

class LinkMonitor {
 public:
  LinkMonitor(const ServerContext& context, const GatewaySettings& settings,
              ClusterFollower& follower);

  bool is_link_faulty() const { return context_.loop.get_time() < fault_end_time_; }
  bool is_cut_off() const { return is_cut_off_; }
  // `handler` runs about once a second while the link is faulty.
  void set_fault_handler(Task handler) { fault_handler_ = std::move(handler); }

 private:
  struct PeerState {
    bool is_lossy = false;
    MonotonicTime receive_time;
  };

  void check_link();
  bool is_lossy() const;
  bool are_other_gateways_healthy(MonotonicTime now) const;
  // Returns false if there is no other gateway.
  bool request_peer_states();

  const ServerContext& context_;
  const Duration silence_timeout_;
  const ClusterFollower& follower_;
  Task fault_handler_;
  PacketLoss loss_;
  std::map<ServerId, PeerState> peers_;
  MonotonicTime next_sample_time_;
  MonotonicTime next_request_time_;
  MonotonicTime suspicion_end_time_;
  MonotonicTime next_handler_time_;
  MonotonicTime fault_end_time_;
  // Of the first request since the last reply, while the sequencers are silent.
  std::optional<MonotonicTime> unanswered_request_time_;
  bool is_cut_off_ = false;
};

}  // namespace epochgraph
