// Decides whether storage servers may forward a sub-request's rows, and to which servers.
// Forwarding saves one-way trips but costs CPU, so it is used only where round trips are long, and
// where the gateway reads from few servers. See journal/hop-forwarding.md.
// Threads: the event loop's.
#pragma once

#include <optional>
#include <vector>

#include "gateway/query/replica_selector.h"
#include "rpc/read_messages.h"
#include "rpc/server_context.h"

namespace epochgraph {

class ForwardingPolicy {
 public:
  // The arguments outlive this object.
  ForwardingPolicy(const ServerContext& context, const ReplicaSelector& selector);

  // For ReadRequest::forwarding. Also announces the reply route when that is due.
  std::optional<ReadForwarding> plan_forwarding(std::uint32_t partition_count, MonotonicTime now);
  // Of a request that this gateway sent directly.
  void record_latency(ServerId server, Duration latency, MonotonicTime now);
  // Suspends forwarding, and for longer if it has only just resumed.
  void record_branch_timeout(MonotonicTime now);

 private:
  void update_servers(std::uint32_t partition_count, MonotonicTime now);

  const ServerContext& context_;
  const ReplicaSelector& selector_;
  ReadForwarding forwarding_;  // Without servers if forwarding would gain nothing.
  MonotonicTime next_update_time_;
  MonotonicTime next_announcement_time_;

  bool is_round_trip_long_ = false;
  Duration window_min_latency_ = Duration::max();
  int window_sample_count_ = 0;
  MonotonicTime window_end_time_;

  Duration suspension_duration_{};
  MonotonicTime resume_time_;
};

}  // namespace epochgraph
