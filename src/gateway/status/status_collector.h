// Gathers the status and the metrics of the cluster's servers. Concurrent callers share one
// round, and a server that missed the previous round is not waited for.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/view/cluster_follower.h"
#include "rpc/status_messages.h"

namespace epochgraph {

struct ClusterReports {
  std::map<ServerId, ServerReport> servers;  // Those that answered in this round.
  // The answer of the leader, or else of the member that has committed most.
  std::optional<ClusterStatusReply> sequencer_status;
  // The last known version of each server.
  std::map<ServerId, std::string> versions;
  // Those that have not answered since a connection to them was lost or refused.
  std::set<ServerId> disconnected_servers;
};

class StatusCollector {
 public:
  using Callback = absl::AnyInvocable<void(std::shared_ptr<const ClusterReports>)>;
  enum class Content : std::uint8_t { kStatus, kLocalMetrics, kClusterMetrics };

  StatusCollector(const ServerContext& context, const ClusterFollower& follower);

  void start();
  void gather_reports(Content content, Callback callback);
  void handle_report(ServerId sender, ServerReport report);

 private:
  struct Round {
    std::uint64_t id = 0;
    TimerId timer;
    std::set<ServerId> unanswered_servers;
    std::set<ServerId> awaited_servers;
    std::set<ServerId> awaited_sequencers;
    ClusterReports reports;
    std::vector<Callback> callbacks;
  };

  void handle_sequencer_status(ServerId sender, ClusterStatusReply status);
  void handle_connection_loss(ServerId peer);
  void finish_complete_rounds();
  void finish_round(Content content);

  const ServerContext& context_;
  const ClusterFollower& follower_;
  std::uint64_t next_round_id_;
  std::map<Content, Round> rounds_;
  std::set<ServerId> silent_servers_;
  std::set<ServerId> disconnected_servers_;
  std::map<ServerId, std::string> versions_;
};

}  // namespace epochgraph
