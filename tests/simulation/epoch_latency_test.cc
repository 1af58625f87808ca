// The network trips and the messages of an epoch, on the production roles with default settings.
// journal/epoch-latency.md has the figures that these tests record.
#include <gtest/gtest.h>

#include <cmath>

#include "gateway/view/cluster_view.h"
#include "model/schema_json.h"
#include "raft/messages.h"
#include "sequencer/membership/peer_exchange.h"
#include "tests/simulation/simulated_cluster.h"

namespace epochgraph::simulation {
namespace {

class EpochLatencyTest : public testing::Test {
 protected:
  EpochLatencyTest() {
    for (const ServerDescriptor& server : cluster.get_topology().servers) {
      MachineConditions& conditions = simulator.get_server(server.id).conditions;
      conditions.min_disk_latency = 300us;
      conditions.max_disk_latency = 1ms;
    }
    simulator.scheduler.run_for(2s);
    get_gateway(0).submit_command(ExtendSchema{*parse_schema_json(make_schema_json())}, 1s,
                                  [](const Result<Epoch>& epoch) { EXPECT_TRUE(epoch); });
    simulator.scheduler.run_for(200ms);
  }

  Gateway& get_gateway(std::size_t index) {
    const std::vector<ServerId>& gateways = cluster.get_gateway_ids();
    return *cluster.find_gateway(gateways[index % gateways.size()]);
  }
  const EpochTimeline& get_timeline() { return get_gateway(0).get_view().get_timeline(); }

  void set_trip_time(Duration trip_time) {
    simulator.network.conditions.min_latency = trip_time;
    simulator.network.conditions.max_latency = trip_time;
  }

  // Sends one event every `event_interval`, through the gateways in turn. Returns the times until a
  // closed epoch of the first gateway includes them, in ascending order.
  std::vector<Duration> measure_staleness(std::size_t event_count, Duration event_interval = 2ms) {
    const Duration start_time = simulator.scheduler.get_elapsed_time();
    for (std::uint64_t seq = 1; seq <= event_count; ++seq) {
      simulator.scheduler.schedule_task(event_interval * static_cast<int>(seq - 1), [this, seq] {
        get_gateway(seq).ingest_events(
            {"s", format_event_line({false, {ElementKind::kAccount, 1}}, seq)},
            [](const Result<StreamProgress>& progress) { EXPECT_TRUE(progress); });
      });
    }
    std::vector<Duration> latencies;
    const auto record_visible_events = [&] {
      const EpochTimeline& timeline = get_timeline();
      while (latencies.size() < timeline.get_position("s", timeline.get_closed_epoch())) {
        latencies.push_back(simulator.scheduler.get_elapsed_time() - start_time -
                            event_interval * std::ssize(latencies));
      }
      return latencies.size() == event_count;
    };
    EXPECT_TRUE(simulator.scheduler.run_until(record_visible_events, 60s));
    std::ranges::sort(latencies);
    for (const std::size_t percentile : {50, 99}) {
      RecordProperty(fmt::format("p{}_us", percentile),
                     static_cast<int>(latencies.at(event_count * percentile / 100) / 1us));
    }
    return latencies;
  }

  Simulator simulator{1};
  History history{1, 60s};
  SimulatedCluster cluster{
      simulator,
      history,
      {.sequencer_count = 5, .gateway_count = 12, .storage_count = 12, .partition_count = 60},
      {}};
};

TEST_F(EpochLatencyTest, EventIsReadableAfterSixTrips) {
  constexpr Duration kTripTime = 10ms;
  set_trip_time(kTripTime);
  EXPECT_EQ(measure_staleness(1).at(0) / kTripTime, 6);
}

TEST_F(EpochLatencyTest, MembersExchangeFewMessagesOnAHeavyTailedNetwork) {
  std::map<MessageType, std::uint64_t> message_counts;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type, std::string_view) {
    ++message_counts[type];
    // A Pareto distribution with a median of 1 ms and a 99th percentile of 5 ms.
    const double uniform =
        std::chrono::duration<double>(simulator.random.draw_duration(1us, 1s)).count();
    set_trip_time(std::chrono::duration_cast<Duration>(750us * std::pow(uniform, -0.41)));
    return true;
  };
  const Epoch start_epoch = get_timeline().get_newest_epoch();
  EXPECT_LT(measure_staleness(500).at(250), 20ms);
  simulator.network.message_filter = nullptr;
  const std::uint64_t epoch_count = get_timeline().get_newest_epoch().value - start_epoch.value;
  RecordProperty("epoch_count", static_cast<int>(epoch_count));
  for (const auto& [type, count] : message_counts)
    RecordProperty(fmt::format("type_{}", type), static_cast<int>(count));
  // Each of the four followers needs the entry and its commit index, and replies once.
  EXPECT_LE(message_counts[raft::AppendRequest::kType], 9 * epoch_count);
  EXPECT_LE(message_counts[raft::AppendReply::kType], 5 * epoch_count);
  EXPECT_LE(message_counts[PeerUpdate::kType], 5 * epoch_count);
}

TEST_F(EpochLatencyTest, SteadyStreamNeedsNoEmptyEpochs) {
  set_trip_time(3ms);
  const Epoch start_epoch = get_timeline().get_newest_epoch();
  measure_staleness(50, 10ms);
  EXPECT_LE(get_timeline().get_newest_epoch(), start_epoch + 53);
}

TEST_F(EpochLatencyTest, EpochsCloseIfNoStorageServerReachesTheLeader) {
  for (const ServerDescriptor& server : cluster.get_topology().servers) {
    if (!server.is_storage) continue;
    simulator.network.block_link(server.id, cluster.get_leaders().at(0));
    simulator.network.block_link(cluster.get_leaders().at(0), server.id);
  }
  simulator.scheduler.run_for(1s);
  EXPECT_LT(measure_staleness(200).back(), 150ms);
}

}  // namespace
}  // namespace epochgraph::simulation
