// A gateway's side of rpc/discovery_messages.h: it answers others, and asks when it needs to.
// Threads: the event loop's.
#pragma once

#include "gateway/view/cluster_view.h"

namespace epochgraph {

class SequencerDiscovery {
 public:
  SequencerDiscovery(const ServerContext& context, ClusterView& view);

 private:
  void ask_next_gateway();

  const ServerContext& context_;
  ClusterView& view_;
  MonotonicTime next_request_time_;
  std::size_t server_index_ = 0;
};

}  // namespace epochgraph
