#include "gateway/query/load_control.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(HedgePolicy, DelayFollowsTheTailAndKeepsItsMinimum) {
  HedgePolicy policy{GatewaySettings()};
  for (int index = 0; index < 20'000; ++index) policy.record_latency(index % 10 == 0 ? 30ms : 8ms);
  EXPECT_NEAR(policy.get_delay() / 1ms, 60, 2);
  for (int index = 0; index < 20'000; ++index) policy.record_latency(index % 100 == 0 ? 30ms : 1ms);
  EXPECT_EQ(policy.get_delay(), 5ms);
}

// Eight servers answer in turn, of which `slow_count` take 150 ms, and the others 2 to 4 ms.
Duration record_reads(HedgePolicy& policy, std::uint32_t slow_count) {
  for (std::uint32_t index = 0; index < 40'000; ++index) {
    policy.record_latency(index % 8 < slow_count ? 150ms : 2ms + index % 3 * 1ms,
                          ServerId(index % 8 + 1));
  }
  return policy.get_delay();
}

TEST(HedgePolicy, DelayIgnoresAMinorityOfSlowServers) {
  HedgePolicy policy{GatewaySettings()};
  for (const std::uint32_t slow_count : {0, 1, 3})
    EXPECT_NEAR(record_reads(policy, slow_count) / 1ms, 8, 1) << slow_count;
  for (const std::uint32_t slow_count : {4, 8})
    EXPECT_NEAR(record_reads(policy, slow_count) / 1ms, 300, 10) << slow_count;
  EXPECT_NEAR(record_reads(policy, 1) / 1ms, 8, 1);
}

TEST(HedgePolicy, BudgetIsATenthOfTheReads) {
  HedgePolicy policy{GatewaySettings()};
  while (policy.take_token()) {
  }
  int hedge_count = 0;
  for (int index = 0; index < 1000; ++index) {
    policy.record_latency(1ms);
    hedge_count += policy.take_token() ? 1 : 0;
  }
  EXPECT_NEAR(hedge_count, 100, 1);
}

// A system that completes 20 queries per millisecond, each in at least `min_latency`, and is
// offered unlimited load with a timeout of 200 ms.
std::int64_t find_steady_limit(Duration min_latency, bool is_saturated = true,
                               Duration loop_delay = 0ms) {
  ConcurrencyLimit limit{GatewaySettings()};
  MonotonicTime now(1h);
  for (int step = 0; step < 100'000; ++step, now += 50us) {
    limit.record_loop_delay(loop_delay);
    if (is_saturated) limit.record_saturation();
    limit.record_execution(std::max<Duration>(min_latency, limit.get_limit() * 50us), 200ms, now);
  }
  return limit.get_limit();
}

TEST(ConcurrencyLimit, KeepsExecutionsNearHalfOfTheTimeout) {
  EXPECT_NEAR(find_steady_limit(200us), 2100, 400);
}

TEST(ConcurrencyLimit, LatencyWithAnotherCauseDoesNotLowerIt) {
  EXPECT_NEAR(find_steady_limit(80ms, true, 3ms), 2100, 400);
  EXPECT_EQ(find_steady_limit(140ms), 256);
}

TEST(ConcurrencyLimit, StaysLowWhileTheGatewayIsTheBottleneck) {
  EXPECT_EQ(find_steady_limit(200us, true, 5ms), 256);
}

TEST(ConcurrencyLimit, FallsToItsMinimumWhileQueriesTimeOut) {
  EXPECT_EQ(find_steady_limit(200ms), 32);
}

TEST(ConcurrencyLimit, EstimatesTheWaitOfAQueueFromTheCompletionRate) {
  ConcurrencyLimit limit{GatewaySettings()};
  for (int step = 0; step < 10'000; ++step) limit.record_execution(10ms, 200ms, MonotonicTime());
  EXPECT_NEAR(limit.estimate_wait(3 * limit.get_limit()) / 1us, 30'000, 100);
}

TEST(ConcurrencyLimit, IgnoresLatencyWhileItHoldsNothingBack) {
  EXPECT_EQ(find_steady_limit(150ms, false), ConcurrencyLimit(GatewaySettings()).get_limit());
}

}  // namespace
}  // namespace epochgraph
