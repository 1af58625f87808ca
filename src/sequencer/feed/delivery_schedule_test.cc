#include "sequencer/feed/delivery_schedule.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sequencer/log/epoch_pacer.h"

namespace epochgraph {
namespace {

Topology make_topology(int server_count, int host_count) {
  Topology topology;
  topology.partitions.resize(60);
  for (int index = 0; index < server_count; ++index) {
    ServerDescriptor& server = topology.servers.emplace_back();
    server.address = fmt::format("[fd00::{}]:{}", index % host_count, 7000 + index);
    server.is_storage = true;
  }
  return topology;
}

// In milliseconds, for 60 partitions on 180 storage servers.
std::int64_t compute_delay_ms(Duration spacing, int host_count, std::uint32_t partition) {
  DeliverySchedule schedule(spacing);
  schedule.set_topology(make_topology(180, host_count));
  return schedule.get_delay(PartitionId(partition)) / 1ms;
}

TEST(DeliveryScheduleTest, SpreadsPartitionsInProportionToTheServersOfOneHost) {
  EXPECT_EQ(compute_delay_ms(100us, 1, 0), 0);
  EXPECT_EQ(compute_delay_ms(100us, 1, 30), 8);
  EXPECT_EQ(compute_delay_ms(100us, 1, 59), 17);
  EXPECT_EQ(compute_delay_ms(100us, 3, 59), 5);
}

TEST(DeliveryScheduleTest, DoesNotDelayServersOnSeparateHosts) {
  EXPECT_EQ(compute_delay_ms(100us, 180, 59), 0);
}

TEST(DeliveryScheduleTest, BoundsTheDelayForAnySpacingAndPartition) {
  EXPECT_EQ(compute_delay_ms(0us, 1, 59), 0);
  EXPECT_EQ(compute_delay_ms(Duration::max(), 1, UINT32_MAX), 30);
}

TEST(EpochPacerTest, OnlyServersOfOneHostLengthenTheIntervalBeyond100Ms) {
  const auto compute_interval = [](int server_count, int host_count) {
    const SequencerSettings settings;
    EpochPacer pacer(settings);
    pacer.set_topology(make_topology(server_count, host_count));
    return pacer.get_interval();
  };
  EXPECT_EQ(compute_interval(180, 180), 36ms);
  EXPECT_EQ(compute_interval(990, 180), 100ms);
  EXPECT_EQ(compute_interval(990, 1), 198ms);
}

}  // namespace
}  // namespace epochgraph
