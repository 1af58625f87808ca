// Sequencers with slow links or a slow disk.
#include "model/schema_json.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

class SlowMemberTest : public ClusterTestFixture {
 protected:
  SlowMemberTest() {
    run_for(2s);
    submit_command(
        ExtendSchema{*parse_schema_json(make_schema_json({}, std::array{SchemaVersion()}))});
    run_for(12s);
    leader = cluster.get_leaders().at(0);
    std::erase(followers, leader);
  }

  // Storage server N subscribes to sequencer N.
  ServerId get_subscriber(ServerId member) const {
    return cluster.get_topology().partitions[0].replicas.at(member.value - 1);
  }

  // Sends 1 MB/s for 30 s. Returns the age of the oldest unacknowledged event.
  Duration measure_ingestion_lag() {
    std::int64_t seq = 0;
    for (; seq < 3000; run_for(10ms)) {
      const std::string line =
          format_event_line({false, {ElementKind::kAccount, 1}, {{kNoteIndex, 10'000}}}, ++seq);
      get_gateway().ingest_events({"s", line, IngestWait::kAcknowledged, 60s},
                                  [](const Result<StreamProgress>&) {});
      if (seq % 10 == 0) {
        get_gateway().get_frontend().execute_queries({{{"MATCH (a:Account) RETURN count(a)"}}},
                                                     [](const Result<QueryResponse>&) {});
      }
    }
    return (seq - static_cast<std::int64_t>(fetch_status().streams.at(0).acknowledged_seq)) * 10ms;
  }

  bool ingest_event(Duration timeout) {
    const std::string line = format_event_line({false, {ElementKind::kAccount, 1}}, 1);
    return static_cast<bool>(wait_for_result<Result<StreamProgress>>([&](auto callback) {
      get_gateway().ingest_events({"s", line, IngestWait::kAcknowledged, timeout}, callback);
    }));
  }

  ServerId leader;
  std::vector<ServerId> followers = sequencers;
};

// CRASH-99.
TEST_F(SlowMemberTest, StorageServerLeavesAFollowerWithASlowLink) {
  cluster.destroy_server(get_subscriber(followers[0]));
  simulator.network.set_bandwidth(followers[1], 500'000);
  EXPECT_LT(measure_ingestion_lag() / 1ms, 3000);
}

// The follower's own log lags, so its deliveries show no newer epoch.
TEST_F(SlowMemberTest, StorageServerLeavesAFollowerThatFallsBehind) {
  cluster.destroy_server(get_subscriber(followers[0]));
  const Duration start_time = simulator.scheduler.get_elapsed_time();
  simulator.network.get_link_delay = [=, this](ServerId sender, ServerId receiver) -> Duration {
    if (sender != leader || receiver != followers[1]) return {};
    return (simulator.scheduler.get_elapsed_time() - start_time) / 2;
  };
  EXPECT_LT(measure_ingestion_lag() / 1ms, 3000);
}

TEST_F(SlowMemberTest, StorageServerLeavesAFollowerThatIsDown) {
  cluster.destroy_server(get_subscriber(followers[0]));
  cluster.destroy_server(followers[1]);
  EXPECT_LT(measure_ingestion_lag(), 3s);
}

// CRASH-100. A vote is one task of the disk, and two syncs of 2 s.
TEST_F(SlowMemberTest, ElectionEndsAlthoughANeededVoterHasASlowDisk) {
  MachineConditions& conditions = simulator.get_server(followers[0]).conditions;
  conditions.min_disk_latency = conditions.max_disk_latency = 4s;
  cluster.destroy_server(leader);
  ASSERT_TRUE(simulator.scheduler.run_until([&] { return !cluster.get_leaders().empty(); }, 10s));
  EXPECT_TRUE(ingest_event(60s));
}

// CRASH-290. Each answer to a subscription arrives after the subscriber's timeout.
TEST_F(SlowMemberTest, SubscribersAcceptLateAnswers) {
  simulator.network.get_link_delay = [&](ServerId sender, ServerId receiver) -> Duration {
    const auto is_member = [&](ServerId id) { return std::ranges::count(sequencers, id) != 0; };
    return is_member(sender) && !is_member(receiver) ? 1500ms : 0ms;
  };
  run_for(5s);
  EXPECT_TRUE(ingest_event(20s));
}

}  // namespace
}  // namespace epochgraph::simulation
