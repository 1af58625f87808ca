#include "transport/packet_loss_meter.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(PacketLossMeterTest, DetectsLossInEachDirection) {
  EXPECT_EQ(PacketLossMeter().record_sample({.sent = 5, .lost = 5}), std::nullopt);
  EXPECT_EQ(PacketLossMeter().record_sample({.sent = 100, .received = 100, .reordered = 1}), false);
  EXPECT_EQ(PacketLossMeter().record_sample({.sent = 100, .lost = 10}), true);
  EXPECT_EQ(PacketLossMeter().record_sample({.received = 100, .reordered = 30}), true);
}

TEST(PacketLossMeterTest, LongQueueCountsAsLoss) {
  EXPECT_EQ(PacketLossMeter().record_sample({.sent = 100, .queueing_delay = 80ms}), true);
  EXPECT_EQ(PacketLossMeter().record_sample({.sent = 100, .queueing_delay = 45ms}), false);
  EXPECT_EQ(PacketLossMeter().record_sample({.received = 100, .queueing_delay = 80ms}), false);
}

TEST(PacketLossMeterTest, HostsThatOnlySendDoNotHideOutboundLoss) {
  PacketLossMeter meter;
  EXPECT_EQ(meter.record_sample({.sent = 5, .lost = 1, .received = 100}), false);
  EXPECT_FALSE(meter.has_sent_enough());
  EXPECT_EQ(select_worse_loss({7, 3}, {3, 3}).active_host_count, 3);
  EXPECT_EQ(select_worse_loss({7, 6}, {3, 2}).active_host_count, 7);
  // One lossy host may be faulty itself.
  EXPECT_EQ(select_worse_loss({7, 4}, {1, 1}).active_host_count, 7);
}

TEST(PacketLossMeterTest, ConnectionsToOneHostCountOnce) {
  HostLossTally tally;
  tally.add_connection("10.0.0.1:7000", true);
  tally.add_connection("10.0.0.1:7001", true);
  tally.add_connection("10.0.0.1:7002", false);
  tally.add_connection("10.0.0.2:7000", false);
  EXPECT_EQ(tally.get_loss().active_host_count, 2);
  EXPECT_EQ(tally.get_loss().lossy_host_count, 1);
}

}  // namespace
}  // namespace epochgraph
