// When the gateway of a storage server asks load balancers to send its clients elsewhere.
#include <gmock/gmock.h>

#include "rpc/log_messages.h"
#include "simulator/site_layout.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

using testing::HasSubstr;

class ReadinessTest : public ClusterTestFixture {
 protected:
  explicit ReadinessTest(const ClusterShape& shape = {.storage_count = 3},
                         const ClusterSettings& settings = {.has_colocated_gateways = true})
      : ClusterTestFixture(shape, settings) {
    run_for(5s);
  }

  // Empty if the gateway is ready.
  std::string get_problem(ServerId server) {
    const Status status = cluster.find_gateway(server)->check_readiness();
    return status ? "" : status.get_error().message;
  }

  // The replicas of `lagging_servers` get no epochs, but their gateways follow the log.
  void drop_deliveries(std::vector<ServerId> lagging_servers) {
    simulator.network.message_filter = [=](ServerId, ServerId receiver, MessageType type,
                                           std::string_view) {
      return type != EpochDelivery::kType || std::ranges::count(lagging_servers, receiver) == 0;
    };
  }

  void pause_server(ServerId server) {
    cluster.pause_server(server);
    run_for(3s);
    cluster.resume_server(server);
  }

  void block_links(ServerId server, const std::vector<ServerId>& peers) {
    for (const ServerId peer : peers) {
      simulator.network.block_link(server, peer);
      simulator.network.block_link(peer, server);
    }
  }

  const std::vector<ServerId> servers = cluster.get_topology().partitions[0].replicas;
};

TEST_F(ReadinessTest, ReturningServerIsReadyOnceItsReplicasHaveCaughtUp) {
  for (const bool is_restart : {false, true}) {
    drop_deliveries({servers[0]});
    is_restart ? cluster.restart_server(servers[0]) : pause_server(servers[0]);
    run_for(5s);
    EXPECT_THAT(get_problem(servers[0]), HasSubstr("catching up")) << is_restart;
    EXPECT_EQ(get_problem(servers[1]), "");
    drop_deliveries({});
    run_for(3s);
    EXPECT_EQ(get_problem(servers[0]), "");
  }
}

TEST_F(ReadinessTest, ReplicaThatNeverCatchesUpDoesNotKeepItsGatewayAway) {
  drop_deliveries({servers[0]});
  run_for(3s);
  EXPECT_EQ(get_problem(servers[0]), "");
  pause_server(servers[0]);
  run_for(29s);
  EXPECT_THAT(get_problem(servers[0]), HasSubstr("catching up"));
  run_for(2s);
  EXPECT_EQ(get_problem(servers[0]), "");
}

TEST_F(ReadinessTest, ReturningServerIsReadyIfMostGatewaysAreDown) {
  drop_deliveries({servers[0]});
  for (const ServerId gateway : gateways) {
    if (gateway != servers[0] && gateway != servers[1]) cluster.pause_server(gateway);
  }
  pause_server(servers[0]);
  run_for(1s);
  EXPECT_EQ(get_problem(servers[0]), "");
}

TEST_F(ReadinessTest, GatewayThatIsCutOffFailsBeforeItsEpochIsTooOld) {
  block_links(servers[0], sequencers);
  run_for(1s);
  EXPECT_EQ(get_problem(servers[0]), "");
  simulator.network.unblock_links();
  block_links(servers[0], gateways);
  run_for(2s);
  EXPECT_EQ(get_problem(servers[0]), "");
  block_links(servers[0], sequencers);
  run_for(300ms);
  EXPECT_THAT(get_problem(servers[0]), HasSubstr("reaches no sequencer"));
  simulator.network.unblock_links();
  run_for(3s);
  EXPECT_EQ(get_problem(servers[0]), "");
}

class SiteReadinessTest : public ReadinessTest {
 protected:
  SiteReadinessTest()
      : ReadinessTest({.gateway_count = 3, .storage_count = 3}, {.site_round_trip = 20ms}) {}

  std::vector<ServerId> list_servers(std::size_t gateway_index) {
    const Topology& topology = cluster.get_topology();
    return list_site_servers(
        topology,
        std::ranges::find(topology.servers, gateways[gateway_index], &ServerDescriptor::id)->site);
  }

  // The site returns, but its replicas stay behind.
  void interrupt_site() {
    drop_deliveries(list_servers(0));
    for (const ServerId server : list_servers(0)) cluster.pause_server(server);
    run_for(5s);
    for (const ServerId server : list_servers(0)) cluster.resume_server(server);
  }
};

TEST_F(SiteReadinessTest, ReturningSiteIsReadyOnceItsReplicasHaveCaughtUp) {
  interrupt_site();
  for (int second = 0; second < 40; ++second) {
    run_for(1s);
    ASSERT_NE(get_problem(gateways[0]), "") << second;
    ASSERT_EQ(get_problem(gateways[1]), "") << second;
    ASSERT_EQ(get_problem(gateways[2]), "") << second;
  }
  drop_deliveries({});
  run_for(10s);
  EXPECT_EQ(get_problem(gateways[0]), "");
}

TEST_F(SiteReadinessTest, ReturningSiteIsReadyIfOtherGatewaysAreDown) {
  interrupt_site();
  run_for(3s);
  EXPECT_THAT(get_problem(gateways[0]), HasSubstr("catching up"));
  cluster.pause_server(gateways[1]);
  run_for(3s);
  EXPECT_EQ(get_problem(gateways[0]), "");
}

}  // namespace
}  // namespace epochgraph::simulation
