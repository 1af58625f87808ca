// Which servers a gateway needs to confirm an age.
#include <gtest/gtest.h>

#include "gateway/fake_cluster.h"

namespace epochgraph {
namespace {

class WitnessSelectionTest : public testing::Test {
 protected:
  void add_stopped_spare(std::uint32_t id) {
    const std::string host = fmt::format("spare{}", id);
    cluster.simulator.add_server(ServerId(id), gateway.get_catalog());
    catalog.topology.servers.push_back({.id = ServerId(id),
                                        .name = host,
                                        .is_storage = true,
                                        .address = host + ":1",
                                        .failure_domain = host});
  }

  bool is_bounded_query_answered() {
    catalog.version = cluster.get_committed_epoch() + 1;
    cluster.commit_epoch({}, catalog);
    cluster.run_for(2s);
    Outcome<QueryResponse> outcome;
    gateway.get_frontend().execute_queries({{{"RETURN 1"}}, {.max_staleness = 2s}},
                                           outcome.make_callback(cluster));
    return outcome.wait_for_result(cluster).is_ok();
  }

  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  Catalog catalog = *gateway.get_catalog();
};

TEST_F(WitnessSelectionTest, ClusterOnOneHostNeedsNoSpareOnAnother) {
  add_stopped_spare(50);
  EXPECT_TRUE(is_bounded_query_answered());
}

TEST_F(WitnessSelectionTest, ReplicaOnAnotherHostIsPreferredToSpares) {
  for (const std::uint32_t id : {50, 51, 52, 53}) add_stopped_spare(id);
  serve_uptime_requests(cluster.simulator.get_server(ServerId(53)).start_process());
  catalog.topology.partitions[0].replicas = {ServerId(53)};
  EXPECT_TRUE(is_bounded_query_answered());
  // The cluster now depends on that host, so this one cannot confirm an age by itself.
  cluster.get_loop(ServerId(53)).pause_tasks();
  EXPECT_FALSE(is_bounded_query_answered());
}

}  // namespace
}  // namespace epochgraph
