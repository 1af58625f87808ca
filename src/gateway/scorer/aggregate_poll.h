// Sends one list of query texts to the storage servers, and asks each until it has built their
// stored aggregates. A server that is silent delays nobody.
// Threads: the main loop's.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "rpc/aggregate_messages.h"
#include "rpc/server_context.h"

namespace epochgraph {

class AggregatePoll {
 public:
  struct Summary {
    bool has_awaited_server = false;  // It has neither reported nor timed out.
    // Some replica is building, or a partition has only recovering ones.
    bool has_unbuilt_replica = false;
    bool has_oversized_replica = false;
    // Those whose replicas have all restarted, and are cold, recovering or silent.
    std::size_t cold_partition_count = 0;
    std::size_t warm_partition_count = 0;
    std::vector<std::pair<PartitionId, ServerId>> cold_replicas;
  };

  // `context` outlives this object.
  AggregatePoll(const ServerContext& context, bool is_proposal)
      : context_(context), is_proposal_(is_proposal) {}

  // If either differs from before, all servers are asked anew. `texts` are sorted.
  void set_demand(std::vector<std::string> texts, Epoch min_applied_epoch);
  // Sends the requests that are due. The texts are those of `epoch`.
  void send_requests(const Topology& topology, Epoch epoch);
  // Returns false if `report` is for another poll.
  bool handle_report(ServerId server, AggregateReport& report, Epoch epoch);
  void handle_connection_loss(ServerId server);
  // The server's last report may not describe that replica, so it is asked anew.
  void handle_new_replica(ServerId server);
  // A server that has left a request of `other` unanswered counts as silent since then.
  void copy_silence_times(const AggregatePoll& other);

  Summary summarize_reports(const Topology& topology) const;
  // Those with a replica that is not known to have had the aggregates since its start, unless it
  // has been recovering, or building, for kMaxAggregateDelay.
  std::set<ServerId> list_cold_servers(const Topology& topology) const;
  bool has_texts() const { return !texts_.empty(); }
  Epoch get_min_applied_epoch() const { return min_applied_epoch_; }

 private:
  struct ServerState {
    bool has_report = false;
    bool has_restarted = true;  // Possibly, since its last report without an unbuilt replica.
    std::vector<ReplicaAggregates> unbuilt_replicas;
    std::optional<MonotonicTime> silence_start_time;  // Of the first unanswered request.
    MonotonicTime next_request_time;
    bool has_unreported_replica = true;  // Possibly. Unlike `has_report`, it ignores new texts.
    // Since when each of `unbuilt_replicas` has had its state.
    std::map<PartitionId, MonotonicTime> state_start_times;
  };

  void send_request(ServerId server, Epoch epoch, bool includes_texts);
  bool is_silent(const ServerState& state) const;

  const ServerContext& context_;
  const bool is_proposal_;
  std::vector<std::string> texts_;
  std::uint64_t digest_ = 0;
  Epoch min_applied_epoch_;
  std::uint64_t request_id_ = 0;  // 0 until the first demand.
  std::map<ServerId, ServerState> servers_;
};

}  // namespace epochgraph
