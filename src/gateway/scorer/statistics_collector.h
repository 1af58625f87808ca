// Gathers or clears the query statistics of all gateways, and answers for this one.
// Threads: the main loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/shared_gateway_state.h"
#include "gateway/view/cluster_view.h"
#include "rpc/statistics_messages.h"

namespace epochgraph {

struct ClusterQueryStatistics {
  QueryStatisticsReport report;
  std::vector<std::string> missing_nodes;  // The gateways that did not answer.
  // The last start or reset of a gateway that answered. Absent below cluster version 5.
  std::optional<TimestampMs> complete_since;
};

class StatisticsCollector {
 public:
  using Callback = absl::AnyInvocable<void(ClusterQueryStatistics)>;

  // The arguments outlive this object.
  StatisticsCollector(const ServerContext& context, const ClusterView& view,
                      SharedGatewayState& shared)
      : context_(context), view_(view), shared_(shared) {}

  void start();
  // With `is_reset`, the gateways clear their statistics, and the report is empty.
  void gather_statistics(bool is_reset, Callback callback);

 private:
  struct Round {
    Callback callback;
    TimerId timer;
    std::set<ServerId> awaited_servers;
    ClusterQueryStatistics statistics;
  };

  void handle_request(ServerId sender, const QueryStatisticsRequest& request);
  void send_reply(ServerId receiver, QueryStatisticsReply reply);
  // `reply` is absent if `server` is unreachable.
  void record_answer(std::uint64_t id, ServerId server, std::optional<QueryStatisticsReply> reply);
  void finish_round(std::uint64_t id);

  const ServerContext& context_;
  const ClusterView& view_;
  SharedGatewayState& shared_;
  std::map<std::uint64_t, Round> rounds_;
  TimestampMs start_time_ = context_.loop.get_wall_time();  // Or that of the last reset.
};

}  // namespace epochgraph
