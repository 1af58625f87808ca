// The production roles at three sites with a round trip of 30 ms between them.
#include <gmock/gmock.h>

#include "rpc/uptime_messages.h"
#include "simulator/site_layout.h"
#include "tests/simulation/workload.h"

namespace epochgraph::simulation {
namespace {

constexpr Duration kSiteRoundTrip = 30ms;
constexpr Duration kRebuildDelay = 3s;

// Gateway N is in "site-N". Each site has two sequencers and three storage servers.
class SiteTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  SiteTest() {
    EXPECT_TRUE(workload_.put_schema(true, 10s));
    workload_.start_clients();
    run_for(3s);
  }

  void TearDown() override {
    cluster_.check_stopped_servers();
    workload_.stop_new_events();
    EXPECT_TRUE(simulator_.scheduler.run_until(
        [&] { return workload_.are_all_events_acknowledged(); }, 20s));
    EXPECT_EQ(workload_.verify_final_state(), std::nullopt);
    if (const auto& violation = history_.get_violation()) FAIL() << violation->description;
  }

  void run_for(Duration duration) { simulator_.scheduler.run_for(duration); }
  Duration get_now() const { return simulator_.scheduler.get_elapsed_time(); }
  Topology get_placement(ServerId gateway) {
    return cluster_.find_gateway(gateway)->get_catalog()->topology;
  }
  ServerId get_first_replica(ServerId gateway) {
    const Topology topology = get_placement(gateway);
    return *std::ranges::find(topology.partitions[0].replicas, topology.get_site(gateway),
                              [&](ServerId id) { return topology.get_site(id); });
  }

  // Sends a bounded query to each of `gateways` every 10 ms for `duration`, and returns the sorted
  // latencies. A failure counts as Duration::max().
  std::vector<Duration> measure_latencies(const std::vector<ServerId>& gateways,
                                          Duration duration) {
    const auto latencies = std::make_shared<std::vector<Duration>>();
    std::size_t query_count = 0;
    for (const Duration end_time = get_now() + duration; get_now() < end_time; run_for(10ms)) {
      for (const ServerId gateway : gateways) {
        ++query_count;
        cluster_.call_worker(
            gateway, 0, [=, this, start_time = get_now()](QueryFrontend& frontend) {
              frontend.execute_queries(
                  {{{query_}}, {.max_staleness = 2s}},
                  [=, this](const Result<QueryResponse>& response) {
                    const bool is_ok = response && response->results.at(0);
                    latencies->push_back(is_ok ? get_now() - start_time : Duration::max());
                  });
            });
      }
    }
    EXPECT_TRUE(
        simulator_.scheduler.run_until([&] { return latencies->size() == query_count; }, 10s));
    std::ranges::sort(*latencies);
    return *latencies;
  }
  double measure_max_latency_ms(const std::vector<ServerId>& gateways, Duration duration) {
    return std::chrono::duration<double, std::milli>(measure_latencies(gateways, duration).back())
        .count();
  }

  // It reads every partition once.
  std::string_view query_ = "MATCH (a:Account) RETURN count(a)";
  Simulator simulator_{GetParam()};
  History history_{1, 60s};
  SimulatedCluster cluster_{
      simulator_,
      history_,
      {.sequencer_count = 6, .gateway_count = 3, .storage_count = 9, .partition_count = 6},
      {.sequencer = {.rebuild_delay_ms = kRebuildDelay / 1ms}, .site_round_trip = kSiteRoundTrip}};
  Workload workload_{simulator_, cluster_, history_};
  const std::vector<ServerId> gateways_ = cluster_.get_gateway_ids();
};

constexpr double kMaxLocalLatencyMs = 10;

TEST_P(SiteTest, HealthySiteWaitsForNoOther) {
  EXPECT_LT(measure_max_latency_ms(gateways_, 2s), kMaxLocalLatencyMs);
}

TEST_P(SiteTest, EachQueryHasTwoWitnessesInItsSite) {
  const Topology& topology = cluster_.get_topology();
  std::map<ServerId, int> request_counts;
  simulator_.network.message_filter = [&](ServerId sender, ServerId receiver, MessageType type,
                                          std::string_view) {
    if (type == UptimeRequest::kType && sender == gateways_[0]) ++request_counts[receiver];
    return true;
  };
  measure_max_latency_ms({gateways_[0]}, 2s);
  simulator_.network.message_filter = nullptr;
  int local_count = 0;
  for (const auto& [witness, count] : request_counts) {
    if (topology.get_site(witness) == topology.get_site(gateways_[0])) {
      local_count += count;
    } else {
      EXPECT_LT(count, 10);  // A sample goes to every witness once a second.
    }
  }
  EXPECT_GE(local_count, 2 * 200);
}

TEST_P(SiteTest, QueriesReturnToTheSiteAfterItHasStalled) {
  const Topology& topology = cluster_.get_topology();
  std::vector<ServerId> servers = list_site_servers(topology, topology.get_site(gateways_[0]));
  std::erase(servers, gateways_[0]);
  for (const ServerId id : servers) cluster_.pause_server(id);
  measure_max_latency_ms({gateways_[0]}, 100ms);
  for (const ServerId id : servers) cluster_.resume_server(id);
  measure_max_latency_ms({gateways_[0]}, 300ms);
  EXPECT_LT(measure_max_latency_ms({gateways_[0]}, 1s), kMaxLocalLatencyMs);
}

TEST_P(SiteTest, ShortStallOfAReplicaKeepsTheReadsInTheSite) {
  // Unlike a scan, these lookups are hedged after 5 ms.
  query_ = "UNWIND range(0, 31) AS id MATCH (a:Account {id: id}) RETURN count(a)";
  const ServerId replica = get_first_replica(gateways_[0]);
  cluster_.pause_server(replica);
  simulator_.scheduler.schedule_task(15ms, [&] { cluster_.resume_server(replica); });
  EXPECT_LT(measure_max_latency_ms({gateways_[0]}, 500ms), 15 + kMaxLocalLatencyMs);
}

TEST_P(SiteTest, DeadServerIsReadElsewhereUntilItsSiteHasRebuiltIt) {
  const ServerId gateway = gateways_[GetParam() % 3];
  const ServerId dead_server = get_first_replica(gateway);
  simulator_.get_server(dead_server).cut_power();
  EXPECT_LT(measure_max_latency_ms(gateways_, kRebuildDelay + 3s), 60);
  EXPECT_THAT(get_placement(gateway).get_hosted_partitions(dead_server), testing::IsEmpty());
  EXPECT_LT(measure_max_latency_ms(gateways_, 1s), kMaxLocalLatencyMs);

  cluster_.restart_server(dead_server);
  EXPECT_LT(measure_max_latency_ms(gateways_, kRebuildDelay + 4s), kMaxLocalLatencyMs);
  EXPECT_EQ(get_placement(gateway).get_hosted_partitions(dead_server).size(), 2U);
}

TEST_P(SiteTest, SurvivesTheLossOfTheLeadersSite) {
  const Topology& topology = cluster_.get_topology();
  const std::vector<ServerId> lost_servers =
      list_site_servers(topology, topology.get_site(cluster_.get_leaders().at(0)));
  std::vector<ServerId> survivors = gateways_;
  std::erase_if(survivors, [&](ServerId id) { return std::ranges::count(lost_servers, id) > 0; });
  simulator_.isolate_servers(lost_servers);

  // A command is acknowledged like a batch of events: once its epoch is saved.
  std::vector<Duration> delays;
  for (const ServerId survivor : survivors) {
    cluster_.call_gateway(survivor, [&, start_time = get_now()](Gateway& gateway) {
      gateway.submit_command(UpdateMetadata{{{"key", "value"}}}, 10s,
                             [&, start_time](const Result<Epoch>& epoch) {
                               delays.push_back(epoch ? get_now() - start_time : Duration::max());
                             });
    });
  }
  EXPECT_LT(measure_max_latency_ms(survivors, 3 * kRebuildDelay), kMaxLocalLatencyMs);
  ASSERT_EQ(delays.size(), 2U);
  EXPECT_LT(delays.back() / 1ms, 1500);
  EXPECT_EQ(get_placement(survivors[0]).partitions, topology.partitions);

  simulator_.network.unblock_links();
  EXPECT_LT(measure_max_latency_ms(survivors, 3s), kMaxLocalLatencyMs);
  EXPECT_LT(measure_max_latency_ms(gateways_, 1s), kMaxLocalLatencyMs);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SiteTest, testing::Range<std::uint64_t>(0, 2));

}  // namespace
}  // namespace epochgraph::simulation
