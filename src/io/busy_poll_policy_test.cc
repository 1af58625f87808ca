#include "io/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(BusyPollPolicyTest, PollsOnlyWhileWaitsAreShort) {
  BusyPollPolicy policy;
  EXPECT_EQ(policy.get_poll_duration(), 0us);
  for (int count = 0; count < 20; ++count) policy.record_wait(60us);
  policy.record_wait(1s);
  EXPECT_GT(policy.get_poll_duration(), 0us);
  policy.record_wait(1ms);
  EXPECT_EQ(policy.get_poll_duration(), 0us);
}

}  // namespace
}  // namespace epochgraph
