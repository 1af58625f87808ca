// Which servers a gateway needs to confirm an age, and how often it asks them.
#include <gtest/gtest.h>

#include "gateway/fake_cluster.h"
#include "gateway/freshness/freshness_monitor.h"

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

// The gateway is also the only storage server. Simulated machines have equal boot ids.
class OnlyServerTest : public WitnessSelectionTest {
 protected:
  static constexpr ServerId kServer = FakeCluster::kGateway;

  OnlyServerTest() {
    std::erase_if(catalog.topology.servers, [&](const ServerDescriptor& server) {
      return !server.is_sequencer && server.id != kServer;
    });
    std::ranges::find(catalog.topology.servers, kServer, &ServerDescriptor::id)->is_storage = true;
    for (PartitionPlacement& placement : catalog.topology.partitions)
      placement.replicas = {kServer};
  }

  MachineConditions& get_conditions(ServerId id) {
    return cluster.simulator.get_server(id).conditions;
  }

  std::int64_t query_age_ms() {
    Outcome<QueryResponse> outcome;
    gateway.get_frontend().execute_queries({{{"RETURN 1"}}}, outcome.make_callback(cluster));
    return get_or_throw(outcome.wait_for_result(cluster)).label.age_ms;
  }

  // For 100 consecutive queries, after the catalog has been adopted.
  std::uint64_t count_witness_requests() {
    EXPECT_TRUE(is_bounded_query_answered());
    const std::uint64_t initial_count = gateway.get_freshness().get_witness_request_count();
    for (int index = 0; index < 100; ++index) query_age_ms();
    return gateway.get_freshness().get_witness_request_count() - initial_count;
  }
};

TEST_F(OnlyServerTest, QueriesDoNotAskWitnessesThatReadTheSameClock) {
  EXPECT_LT(count_witness_requests(), 10U);
}

TEST_F(OnlyServerTest, OneWitnessWithAnotherUptimeRestoresTheRounds) {
  get_conditions(catalog.topology.get_sequencers().back()).monotonic_clock_offset += 1s;
  EXPECT_GE(count_witness_requests(), 100U);
}

TEST_F(OnlyServerTest, SecondServerRestoresTheRounds) {
  add_stopped_spare(50);
  EXPECT_GE(count_witness_requests(), 100U);
}

TEST_F(OnlyServerTest, StalenessBoundHoldsAfterAShiftOfTheTimeNamespace) {
  ASSERT_LT(count_witness_requests(), 10U);
  for (ServerId id(1); id.value <= 3; ++id) cluster.simulator.network.block_link(id, kServer);
  cluster.get_loop(kServer).pause_tasks();
  cluster.run_for(200ms);
  get_conditions(kServer).monotonic_clock_offset -= 200ms;
  cluster.get_loop(kServer).resume_tasks();
  Outcome<QueryResponse> outcome;
  gateway.get_frontend().execute_queries(
      {{{"RETURN 1"}}, {.timeout = 20ms, .max_staleness = 100ms}}, outcome.make_callback(cluster));
  EXPECT_FALSE(outcome.wait_for_result(cluster));
}

TEST_F(OnlyServerTest, SilentWitnessesMakeTheAgeUnknown) {
  ASSERT_LT(count_witness_requests(), 10U);
  for (const ServerId id : catalog.topology.get_sequencers()) cluster.get_loop(id).pause_tasks();
  cluster.run_for(2s);
  EXPECT_EQ(query_age_ms(), kUnknownAgeMs);
}

class WitnessRoundTest : public testing::Test {
 protected:
  void set_latency(Duration latency) {
    NetworkConditions& link = cluster.simulator.network.conditions;
    link.min_latency = link.max_latency = latency;
    cluster.run_for(2s);
  }

  // Sends 2,000 queries with gaps from `min_gap` to `max_gap`, and returns the longest latency.
  Duration run_queries(Duration min_gap, Duration max_gap) {
    std::deque<Outcome<QueryResponse>> outcomes(kQueryCount);
    for (Outcome<QueryResponse>& outcome : outcomes) {
      gateway.get_frontend().execute_queries({{{"RETURN 1"}}, {.max_staleness = 2s}},
                                             outcome.make_callback(cluster));
      cluster.run_for(random.draw_duration(min_gap, max_gap));
    }
    Duration max_latency{};
    for (Outcome<QueryResponse>& outcome : outcomes) {
      EXPECT_TRUE(outcome.wait_for_result(cluster));
      max_latency = std::max(max_latency, outcome.elapsed);
    }
    return max_latency;
  }

  static constexpr int kQueryCount = 2'000;
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  Random random{1};
};

TEST_F(WitnessRoundTest, QueriesThatArriveDuringARoundShareTheNext) {
  set_latency(600us);
  const std::uint64_t initial_count = gateway.get_freshness().get_witness_request_count();
  EXPECT_LT(run_queries(1us, 250us), 1200us + RoundPacer::kMaxDelay + 100us);
  const std::uint64_t message_count =
      2 * (gateway.get_freshness().get_witness_request_count() - initial_count);
  EXPECT_LT(message_count, kQueryCount / 2);
}

TEST_F(WitnessRoundTest, SingleQueryWaitsOnlyForOneRoundTrip) {
  set_latency(100us);
  run_queries(1us, 250us);
  EXPECT_LT(run_queries(300us, 400us), 300us);
}

TEST_F(WitnessRoundTest, QueryDoesNotWaitForTheReplyToAnEarlierRound) {
  set_latency(3ms);
  EXPECT_LT(run_queries(1us, 1ms), 6ms + RoundPacer::kMaxDelay + 100us);
}

}  // namespace
}  // namespace epochgraph
