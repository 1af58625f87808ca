// The stream on many hosts, with the production roles and default settings.
#include "model/schema_json.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

class ManyHostsTest : public ClusterTestFixture {
 protected:
  explicit ManyHostsTest(const ClusterShape& shape)
      : ClusterTestFixture(shape, {.has_separate_hosts = true}) {
    run_for(1s);
    submit_command(
        ExtendSchema{*parse_schema_json(make_schema_json({}, std::array{SchemaVersion()}))});
    run_for(100ms);
  }

  void send_event(std::int64_t note_bytes) {
    const auto account = static_cast<std::int64_t>(++last_seq);
    get_gateway().ingest_events(
        {"s", format_event_line(
                  {false, {ElementKind::kAccount, account}, {{kNoteIndex, note_bytes}}}, last_seq)},
        [this](const Result<StreamProgress>& progress) {
          ASSERT_TRUE(progress);
          acknowledged_seq = std::max(acknowledged_seq, progress->acknowledged_seq);
        });
  }

  std::uint64_t last_seq = 0;
  std::uint64_t acknowledged_seq = 0;
};

class ManyGatewaysTest : public ManyHostsTest {
 protected:
  ManyGatewaysTest() : ManyHostsTest({.gateway_count = 120}) {}
};

TEST_F(ManyGatewaysTest, LeaderGetsAtMost4000PeriodicProbesPerSecond) {
  int probe_count = 0;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type, std::string_view) {
    probe_count += type == MessageType::kFreshnessProbe ? 1 : 0;
    return true;
  };
  run_for(600ms);
  simulator.network.message_filter = nullptr;
  EXPECT_LE(probe_count, 2400);
  // The interval is 30 ms, and a bound below it still gets a probe of its own.
  EXPECT_EQ(run_query("RETURN 1", {.timeout = 10ms, .max_staleness = 0ms})->label.age_ms, 0);
}

TEST_F(ManyGatewaysTest, FeedHasAtMostTwoUpdatesForAnEpochThatTakes60Milliseconds) {
  simulator.network.conditions = {.min_latency = 7ms, .max_latency = 7ms};
  std::size_t update_count = 0;
  simulator.network.message_filter = [&](ServerId, ServerId receiver, MessageType type,
                                         std::string_view) {
    if (type == MessageType::kFeedUpdate && receiver == gateways[1]) ++update_count;
    return true;
  };
  // Each event is sent when the previous one is acknowledged.
  constexpr std::size_t kEventCount = 10;
  while (last_seq < kEventCount) {
    send_event(10);
    ASSERT_TRUE(simulator.scheduler.run_until([&] { return acknowledged_seq == last_seq; }, 100ms));
  }
  simulator.network.message_filter = nullptr;
  EXPECT_LE(update_count, 2 * kEventCount + 1);
}

class ManyPartitionsTest : public ManyHostsTest {
 protected:
  ManyPartitionsTest()
      : ManyHostsTest({.storage_count = 12, .partition_count = 12, .replica_count = 1}) {}
};

// The backlog is 1 MB, of which a host applies a twelfth. Pacing would take 270 ms.
TEST_F(ManyPartitionsTest, BacklogThatIsSmallOnEachHostIsNotPaced) {
  for (int count = 0; count < 50; ++count, run_for(20ms)) send_event(50'000);
  run_for(400ms);
  for (int count = 0; count < 20; ++count) send_event(50'000);
  EXPECT_TRUE(simulator.scheduler.run_until([&] { return acknowledged_seq == last_seq; }, 50ms));
}

}  // namespace
}  // namespace epochgraph::simulation
