// A gateway's side of rpc/discovery_messages.h: it answers others, and asks when it needs to.
// Threads: the event loop's.
#pragma once

#include "gateway/view/cluster_follower.h"

namespace epochgraph {

class SequencerDiscovery {
 public:
  SequencerDiscovery(const ServerContext& context, ClusterFollower& follower);

 private:
  void ask_next_gateway();

  const ServerContext& context_;
  ClusterFollower& follower_;
  MonotonicTime next_request_time_;
  std::size_t server_index_ = 0;
};

}  // namespace epochgraph
