// The network trips and the messages of an epoch, on the production roles with default settings.
// journal/design/close-records.md has the figures that these tests record.
#include "model/schema_json.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

// The shape of the benchmark, whose epoch interval is 9 ms.
class EpochCostTest : public ClusterTestFixture {
 protected:
  EpochCostTest()
      : ClusterTestFixture(
            {.sequencer_count = 6, .gateway_count = 6, .storage_count = 6, .partition_count = 60}) {
    for (const ServerDescriptor& server : cluster.get_topology().servers) {
      MachineConditions& conditions = simulator.get_server(server.id).conditions;
      conditions.min_disk_latency = 300us;
      conditions.max_disk_latency = 1ms;
    }
    set_trip_time(100us);
    run_for(2s);
    submit_command(
        ExtendSchema{*parse_schema_json(make_schema_json({}, std::array{SchemaVersion()}))});
    run_for(200ms);
  }

  const TimelineView& get_timeline() { return get_gateway().get_view().get_timeline(); }

  void set_trip_time(Duration trip_time) {
    simulator.network.conditions.min_latency = trip_time;
    simulator.network.conditions.max_latency = trip_time;
  }

  // Sends a node delete, which every partition applies, every `event_interval`. Returns the
  // acknowledgement latencies, ascending.
  std::vector<Duration> measure_acknowledgements(int event_count, Duration event_interval = 5ms) {
    std::vector<Duration> latencies;
    for (int index = 0; index < event_count; ++index, run_for(event_interval)) {
      get_gateway().ingest_events(
          {"s",
           format_event_line({.is_delete = true, .key = {ElementKind::kAccount, 1}}, ++last_seq)},
          [&, start_time =
                  simulator.scheduler.get_elapsed_time()](const Result<StreamProgress>& progress) {
            EXPECT_TRUE(progress);
            latencies.push_back(simulator.scheduler.get_elapsed_time() - start_time);
          });
    }
    EXPECT_TRUE(
        simulator.scheduler.run_until([&] { return std::ssize(latencies) == event_count; }, 60s));
    std::ranges::sort(latencies);
    RecordProperty("median_us", static_cast<int>(latencies.at(event_count / 2) / 1us));
    RecordProperty("max_us", static_cast<int>(latencies.back() / 1us));
    return latencies;
  }

  std::uint64_t last_seq = 0;
};

TEST_F(EpochCostTest, EpochTakesAtMost60MessagesBesidesStatusReports) {
  measure_acknowledgements(20);
  std::map<MessageType, int> message_counts;
  int message_count = 0;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type, std::string_view) {
    ++message_counts[type];
    ++message_count;
    return true;
  };
  const Epoch start_epoch = get_timeline().get_newest_epoch();
  measure_acknowledgements(400);
  simulator.network.message_filter = nullptr;
  const auto epoch_count =
      static_cast<double>(get_timeline().get_newest_epoch().value - start_epoch.value);
  std::string description;
  for (const auto& [type, count] : message_counts)
    description += fmt::format("{} {:.1f}, ", get_message_name(type), count / epoch_count);
  RecordProperty("messages_per_epoch",
                 fmt::format("{}all {:.1f}", description, message_count / epoch_count));
  EXPECT_NEAR(epoch_count, 2s / 9ms, 3);
  EXPECT_LE(message_count / epoch_count, 66) << description;
  // These are sent at fixed intervals, whatever the epochs and the requests.
  for (const MessageType type :
       {MessageType::kMemberPing, MessageType::kMemberPong, MessageType::kMemberHeadroom,
        MessageType::kGatewayHeadroom, MessageType::kCapacityReport}) {
    message_count -= message_counts[type];
  }
  EXPECT_LE(message_count / epoch_count, 60) << description;
}

TEST_F(EpochCostTest, AcknowledgementWaitsForOneIntervalAtMost) {
  // Besides the interval, it takes three syncs and nine trips.
  EXPECT_LT(measure_acknowledgements(400).back(), 9ms + 3 * 1ms + 9 * 100us + 1ms);
}

TEST_F(EpochCostTest, LoneEventTakesNineTripsAndOneEpochWithItsCloseRecord) {
  constexpr Duration kTripTime = 5ms;
  set_trip_time(kTripTime);
  run_for(100ms);
  EXPECT_EQ(measure_acknowledgements(1).at(0) / kTripTime, 9);
  EXPECT_LE(get_timeline().get_newest_epoch(), get_timeline().get_closed_epoch() + 1);
}

TEST_F(EpochCostTest, EpochsCloseIfNoStorageServerReachesTheLeader) {
  for (const ServerDescriptor& server : cluster.get_topology().servers) {
    if (!server.is_storage) continue;
    simulator.network.block_link(server.id, cluster.get_leaders().at(0));
    simulator.network.block_link(cluster.get_leaders().at(0), server.id);
  }
  run_for(1s);
  EXPECT_LT(measure_acknowledgements(200).back(), 100ms);
}

}  // namespace
}  // namespace epochgraph::simulation
