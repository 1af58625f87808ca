// Decides whether storage servers may forward a sub-request's rows, and to which servers.
// Forwarding saves one-way trips but costs CPU, so it is used only where round trips are long, and
// where the gateway reads from at most 64 servers. See journal/design/hop-forwarding.md.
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
  // `is_complete` is false if a branch timed out. Frequent timeouts suspend forwarding.
  void record_tree(bool is_complete, MonotonicTime now);

 private:
  struct SampleWindow {
    // Returns the window's sample count if this sample ends the window, and otherwise 0.
    int add_sample(MonotonicTime now);

    int sample_count = 0;
    MonotonicTime end_time;
  };

  void update_servers(std::uint32_t partition_count, MonotonicTime now);

  const ServerContext& context_;
  const ReplicaSelector& selector_;
  ReadForwarding forwarding_;  // Without servers if forwarding would gain nothing.
  MonotonicTime next_update_time_;
  MonotonicTime next_announcement_time_;

  bool is_round_trip_long_ = false;
  SampleWindow latency_window_;
  Duration window_min_latency_ = Duration::max();

  SampleWindow tree_window_;
  int window_timeout_count_ = 0;
  Duration suspension_duration_{};
  MonotonicTime resume_time_;
};

}  // namespace epochgraph
