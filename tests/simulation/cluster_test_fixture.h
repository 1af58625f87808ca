// A simulated cluster of the production roles, and blocking calls of its first gateway.
#pragma once

#include <gtest/gtest.h>

#include "tests/simulation/simulated_cluster.h"

namespace epochgraph::simulation {

class ClusterTestFixture : public testing::Test {
 protected:
  explicit ClusterTestFixture(const ClusterShape& shape = {}, const ClusterSettings& settings = {})
      : cluster(simulator, history, shape, settings) {}

  void run_for(Duration duration) { simulator.scheduler.run_for(duration); }
  Gateway& get_gateway(std::size_t index = 0) { return *cluster.find_gateway(gateways[index]); }

  template <typename T, typename Start>
  T wait_for_result(Start start) {
    std::optional<T> result;
    start([&](T value) { result = std::move(value); });
    simulator.scheduler.run_until([&] { return result.has_value(); }, 120s);
    return std::move(result).value();
  }

  void submit_command(const Command& command) {
    for (int attempt = 0; attempt < 50; ++attempt, run_for(200ms)) {
      if (wait_for_result<Result<Epoch>>(
              [&](auto callback) { get_gateway().submit_command(command, 2s, callback); }))
        return;
    }
    FAIL() << "the command was refused 50 times";
  }

  Result<QueryResponse> run_query(std::string_view text, const QueryOptions& options = {}) {
    return wait_for_result<Result<QueryResponse>>([&](auto callback) {
      get_gateway().get_frontend().execute_queries({{{text}}, options}, callback);
    });
  }

  ClusterSummary fetch_status() {
    return wait_for_result<ClusterSummary>(
        [&](auto callback) { get_gateway().fetch_status(callback); });
  }

  Simulator simulator{1};
  History history{1, 60s};
  SimulatedCluster cluster;
  const std::vector<ServerId> gateways = cluster.get_gateway_ids();
  const std::vector<ServerId> sequencers = cluster.get_topology().get_sequencers();
};

}  // namespace epochgraph::simulation
