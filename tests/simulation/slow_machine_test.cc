// Clients and reads leave the servers whose machines stall, as those of a starved host do.
#include <gmock/gmock.h>

#include "gateway/status/withdrawal_suspension.h"
#include "model/schema_json.h"
#include "rpc/read_messages.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Duration kStallPeriod = 100ms;

class SlowMachineTest : public ClusterTestFixture {
 protected:
  explicit SlowMachineTest(const ClusterShape& shape = {.gateway_count = 3},
                           const ClusterSettings& settings = {.has_colocated_gateways = true})
      : ClusterTestFixture(shape, settings) {
    run_for(5s);
  }

  // Stalls each server of `stall_durations` once per kStallPeriod, at a random time.
  void run_with_stalls(Duration duration) {
    for (; duration > Duration(); duration -= kStallPeriod) {
      for (const auto& [server, stall_duration] : stall_durations) {
        const Duration start_delay =
            simulator.random.draw_duration({}, kStallPeriod - stall_duration - 1ms);
        simulator.scheduler.schedule_task(start_delay,
                                          [this, id = server] { cluster.pause_server(id); });
        simulator.scheduler.schedule_task(start_delay + stall_duration,
                                          [this, id = server] { cluster.resume_server(id); });
      }
      run_for(kStallPeriod);
    }
  }

  std::vector<ServerId> list_unready_gateways() {
    std::vector<ServerId> unready_gateways;
    for (const ServerId id : gateways) {
      const Gateway* gateway = cluster.find_gateway(id);
      if (gateway == nullptr || !gateway->check_readiness()) unready_gateways.push_back(id);
    }
    return unready_gateways;
  }

  std::map<ServerId, Duration> stall_durations;
};

TEST_F(SlowMachineTest, GatewayIsUnreadyForAsLongAsItIsSlow) {
  int handler_count = 0;
  get_gateway(4).set_withdrawal_handler([&] { ++handler_count; });
  stall_durations[gateways[4]] = 30ms;
  run_with_stalls(6s);
  for (int index = 0; index < 150; ++index) {
    ASSERT_THAT(list_unready_gateways(), ElementsAre(gateways[4])) << index;
    run_with_stalls(kStallPeriod);
  }
  EXPECT_EQ(handler_count, 5);
  run_for(8s);
  EXPECT_THAT(list_unready_gateways(), IsEmpty());
}

TEST_F(SlowMachineTest, SinglePauseAndUniformStallsLeaveAllGatewaysReady) {
  cluster.pause_server(gateways[0]);
  run_for(900ms);
  cluster.resume_server(gateways[0]);
  for (int index = 0; index < 200; ++index) {
    if (index == 80) {
      for (const ServerId id : gateways) stall_durations[id] = 30ms;
    }
    run_with_stalls(kStallPeriod);
    ASSERT_THAT(list_unready_gateways(), IsEmpty()) << index;
  }
}

TEST_F(SlowMachineTest, WithdrawnGatewayReturnsWhenAnotherFails) {
  stall_durations = {{gateways[0], 70ms}, {gateways[1], 35ms}};
  run_with_stalls(10s);
  EXPECT_THAT(list_unready_gateways(), UnorderedElementsAre(gateways[0], gateways[1]));
  simulator.get_server(gateways[2]).cut_power();
  run_with_stalls(3s);
  EXPECT_THAT(list_unready_gateways(), UnorderedElementsAre(gateways[0], gateways[2]));
}

TEST_F(SlowMachineTest, DistantGatewayIsReady) {
  simulator.network.get_link_delay = [&](ServerId sender, ServerId receiver) {
    return sender == gateways[0] || receiver == gateways[0] ? 15ms : 0ms;
  };
  cluster.restart_server(gateways[0]);
  run_for(15s);
  EXPECT_THAT(list_unready_gateways(), IsEmpty());
}

TEST_F(SlowMachineTest, GatewayReturnsAfterItsDistanceHasGrown) {
  simulator.network.get_link_delay = [&](ServerId sender, ServerId receiver) {
    return sender == gateways[0] || receiver == gateways[0] ? 15ms : 0ms;
  };
  run_for(30s);
  EXPECT_THAT(list_unready_gateways(), IsEmpty());
}

// Three gateways without storage, whose clients reconnect to a ready gateway. The simulation has no
// CPU time, so a client above its gateway's `capacity` sends requests that time out.
class SeparateGatewayTest : public SlowMachineTest {
 protected:
  SeparateGatewayTest() : SlowMachineTest({.gateway_count = 3}, {}) {
    for (std::size_t index = 0; index < gateways.size(); ++index)
      get_gateway(index).set_withdrawal_handler([this, index] { reconnect_clients(index); });
    while (connection_count < 18) clients.push_back({connection_count++ % gateways.size()});
  }

  void reconnect_clients(std::size_t closing_index) {
    ++handler_count;
    const MonotonicTime now = get_gateway().get_loop().get_time();
    for (Client& client : clients) {
      if (client.gateway_index != closing_index ||
          now - client.connect_time < WithdrawalSuspension::kMinConnectionAge) {
        continue;
      }
      for (std::size_t attempt = 0; attempt < gateways.size(); ++attempt) {
        client = {connection_count++ % gateways.size(), now};
        if (get_gateway(client.gateway_index).check_readiness()) break;
      }
    }
  }

  // Returns the number of requests that exceeded a gateway's capacity.
  int run_clients(Duration duration) {
    int excess_count = 0;
    for (; duration > Duration(); duration -= kStallPeriod) {
      std::array<int, 3> request_counts{};
      for (const Client& client : clients) {
        QueryOptions options{.timeout = 200ms};
        if (++request_counts[client.gateway_index] > capacity) {
          options.min_epoch = Epoch(1'000'000);
          ++excess_count;
        }
        get_gateway(client.gateway_index)
            .get_frontend()
            .execute_queries({{{"RETURN 1"}}, options}, [](auto) {});
      }
      run_with_stalls(kStallPeriod);
    }
    return excess_count;
  }

  struct Client {
    std::size_t gateway_index = 0;
    MonotonicTime connect_time;
  };
  std::vector<Client> clients;
  std::size_t connection_count = 0;
  int capacity = 7;
  int handler_count = 0;
};

TEST_F(SeparateGatewayTest, WithdrawalThatOverloadsTheOthersIsReverted) {
  stall_durations[gateways[0]] = 30ms;
  EXPECT_GT(run_clients(10s), 0);
  handler_count = 0;
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(run_clients(kStallPeriod), 0) << index;
    ASSERT_THAT(list_unready_gateways(), IsEmpty()) << index;
  }
  stall_durations.clear();
  run_for(270s);
  EXPECT_EQ(handler_count, 0);
  stall_durations[gateways[0]] = 30ms;
  run_with_stalls(25s);
  EXPECT_THAT(list_unready_gateways(), ElementsAre(gateways[0]));
}

TEST_F(SeparateGatewayTest, ClientsSpreadAgainIfTheOverloadBeginsAfterTheReturn) {
  capacity = 9;
  stall_durations[gateways[0]] = 30ms;
  run_clients(15s);
  EXPECT_THAT(list_unready_gateways(), ElementsAre(gateways[0]));
  stall_durations.clear();
  EXPECT_EQ(run_clients(15s), 0);
  capacity = 6;
  EXPECT_GT(run_clients(6s), 0);
  EXPECT_EQ(run_clients(5s), 0);
}

TEST_F(SeparateGatewayTest, LastingOverloadClosesConnectionsRarelyAndOnlyAfterAWithdrawal) {
  capacity = 3;
  run_clients(10s);
  EXPECT_EQ(handler_count, 0);
  stall_durations[gateways[0]] = 30ms;
  run_clients(10s);
  stall_durations.clear();
  handler_count = 0;
  run_clients(60s);
  EXPECT_THAT(handler_count, testing::AnyOf(2 * 3, 3 * 3));
}

TEST_F(SeparateGatewayTest, StarvedStorageServersLeaveAllGatewaysReady) {
  for (int round = 0; round < 10; ++round) {
    for (const ServerDescriptor& server : cluster.get_topology().servers) {
      if (server.is_storage) stall_durations[server.id] = 90ms;
    }
    for (int index = 0; index < 120; ++index) {
      if (index == 20) stall_durations.clear();
      run_with_stalls(kStallPeriod);
      ASSERT_EQ(handler_count, 0) << round << " " << index;
    }
  }
}

class SlowReplicaTest : public SlowMachineTest {
 protected:
  SlowReplicaTest() : SlowMachineTest({}, {}) {}

  std::set<ServerId> list_read_servers() {
    std::set<ServerId> servers;
    simulator.network.message_filter = [&](ServerId, ServerId receiver, MessageType type, auto) {
      if (type == ReadRequest::kType) servers.insert(receiver);
      return true;
    };
    EXPECT_TRUE(run_query("MATCH (account:Account {id: 1}) RETURN account.id"));
    simulator.network.message_filter = nullptr;
    return servers;
  }
};

TEST_F(SlowReplicaTest, ReadsLeaveASlowStorageServerWithoutAHedgeAndReturn) {
  submit_command(ExtendSchema{*parse_schema_json(R"({"nodes": {"Account": {"id": "int"}}})")});
  const std::set<ServerId> preferred_servers = list_read_servers();
  ASSERT_EQ(preferred_servers.size(), 1);
  stall_durations[*preferred_servers.begin()] = 30ms;
  run_with_stalls(5s);
  const std::set<ServerId> substitutes = list_read_servers();
  EXPECT_EQ(substitutes.size(), 1);
  EXPECT_NE(substitutes, preferred_servers);
  run_for(9s);
  EXPECT_EQ(list_read_servers(), preferred_servers);
}

}  // namespace
}  // namespace epochgraph::simulation
