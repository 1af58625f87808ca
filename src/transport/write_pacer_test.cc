#include "transport/write_pacer.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

// Writes to `peer_count` peers as often as the pacer allows, and returns the final interval.
Duration measure_saturated_interval(WritePacer& pacer, std::size_t peer_count) {
  MonotonicTime now(1h);
  for (int round = 0; round < 1000; ++round) {
    now = std::max(now, pacer.get_release_time());
    pacer.record_writes(now, peer_count);
  }
  return pacer.get_release_time() - now;
}

TEST(WritePacerTest, NothingWaitsWithinTheBudget) {
  WritePacer pacer(50us, 1ms, 0);
  for (MonotonicTime now(1h); now < MonotonicTime(1h + 1s); now += 10ms) {
    for (const std::size_t peer_count : {1, 3, 60}) {
      ASSERT_LE(pacer.get_release_time(), now);
      pacer.record_writes(now, peer_count);
    }
  }
}

TEST(WritePacerTest, DelayGrowsWithThePeerCountUpToTheLimit) {
  for (const auto& [peer_count, expected_interval] : {std::pair(4, 200us), {60, 1000us}}) {
    WritePacer pacer(50us, 1ms, 0);
    EXPECT_EQ(measure_saturated_interval(pacer, peer_count), expected_interval);
  }
  WritePacer disabled_pacer(0us, 1ms, 0);
  EXPECT_EQ(measure_saturated_interval(disabled_pacer, 60), 0us);
}

TEST(WritePacerTest, BudgetAppliesOnlyToABusyLoopOrASlowNetwork) {
  const auto measure_interval = [](int busy_percent, Duration round_trip_time) {
    WritePacer pacer(50us, 1ms, 50);
    pacer.record_round_trip(round_trip_time);
    for (Duration elapsed{}; elapsed < 1s; elapsed += 1ms) {
      pacer.record_idle_time(MonotonicTime(elapsed), elapsed * (100 - busy_percent) / 100);
    }
    return measure_saturated_interval(pacer, 4);
  };
  EXPECT_EQ(measure_interval(40, 50us), 0us);
  EXPECT_EQ(measure_interval(60, 50us), 200us);
  EXPECT_EQ(measure_interval(10, 5ms), 200us);
}

TEST(WritePacerTest, SlowNetworkRaisesTheLimit) {
  for (const auto& [round_trip_time, expected_interval] :
       {std::pair(1ms, 1ms), {6ms, 3ms}, {80ms, 4ms}}) {
    WritePacer pacer(50us, 1ms, 0);
    pacer.record_round_trip(round_trip_time);
    EXPECT_EQ(measure_saturated_interval(pacer, 300), expected_interval);
  }
}

}  // namespace
}  // namespace epochgraph
