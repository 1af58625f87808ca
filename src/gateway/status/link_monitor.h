// Decides whether this gateway's own link is faulty, so that its clients are better served
// elsewhere. That takes packet loss on most of its connections or a standing queue on all of them,
// and other gateways without either: a fault of one peer or of the whole network must not remove
// every gateway from a load balancer.
// Threads: the event loop's.
#pragma once

#include <map>

#include "gateway/status/queueing_delay_meter.h"
#include "gateway/view/cluster_view.h"

namespace epochgraph {

// Also makes its receiver measure its own link closely.
struct LinkStateRequest {
  static constexpr MessageType kType = 13;
};

struct LinkStateReply {
  static constexpr MessageType kType = 14;
  bool is_degraded = false;
};

class LinkMonitor {
 public:
  LinkMonitor(const ServerContext& context, ClusterView& view);

  bool is_link_faulty() const { return context_.loop.get_time() < fault_end_time_; }
  // `handler` runs about once a second while the link is faulty.
  void set_fault_handler(Task handler) { fault_handler_ = std::move(handler); }

 private:
  struct PeerState {
    bool is_degraded = false;
    MonotonicTime receive_time;
  };

  void run_tick(MonotonicTime due_time);
  void sample_link(MonotonicTime now);
  void record_fault(MonotonicTime now, const PacketLoss& loss, Duration queueing_delay);
  // The number of other gateways with a healthy link, minus that with a degraded one.
  int compute_peer_balance(MonotonicTime now) const;
  void select_peers();

  const ServerContext& context_;
  const ClusterView& view_;
  Task fault_handler_;
  QueueingDelayMeter delay_meter_;
  CatalogPtr selection_catalog_;  // From which the next two were selected.
  std::vector<ServerId> asked_gateways_;
  std::vector<ServerId> echo_servers_;
  std::map<ServerId, PeerState> peers_;
  int fault_score_ = 0;  // Rises with each faulty sample, and falls with each other one.
  Duration recovery_delay_{};
  MonotonicTime next_sample_time_;
  MonotonicTime next_handler_time_;
  MonotonicTime suspicion_end_time_;  // Until then, this gateway asks the others for their state.
  MonotonicTime probing_end_time_;    // Until then, it sends echo requests at a high rate.
  MonotonicTime degradation_end_time_;
  MonotonicTime fault_end_time_;
};

}  // namespace epochgraph
