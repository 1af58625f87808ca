// Expected failures: a sequencer with a slow link or a slow disk, beside one crashed server.
#include <gtest/gtest-spi.h>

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

  ServerId leader;
  std::vector<ServerId> followers = sequencers;
};

// CRASH-99.
TEST_F(SlowMemberTest, StorageServerLeavesAFollowerWithASlowLink) {
  cluster.destroy_server(get_subscriber(followers[0]));
  simulator.network.set_bandwidth(followers[1], 500'000);
  const std::int64_t lag_ms = measure_ingestion_lag() / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lag_ms, 3000), "lag_ms");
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
  const bool has_leader =
      simulator.scheduler.run_until([&] { return !cluster.get_leaders().empty(); }, 100s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
}

}  // namespace
}  // namespace epochgraph::simulation
