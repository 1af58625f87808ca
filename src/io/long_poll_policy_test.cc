#include "io/long_poll_policy.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

class LongPollPolicyTest : public testing::Test {
 protected:
  // Returns the share of `duration` in which the loop polled.
  double run_for(Duration duration) {
    Duration poll_time{};
    for (Duration elapsed{}; elapsed < duration; elapsed += LongPollPolicy::kInterval) {
      const bool is_polling = policy_.should_poll();
      SchedulingSample sample{.loaded_loop_count = 1,
                              .wake_up_count = 400,
                              .late_wake_up_count = late_count_,
                              .spare_cpu_count = spare_cpu_count_ - (is_polling ? 0.75 : 0),
                              .withheld_share = withheld_share_};
      if (is_polling) sample.poll_time = LongPollPolicy::kInterval;
      sample.stolen_poll_time = sample.poll_time * stolen_percent_ / 100;
      poll_time += sample.poll_time;
      policy_.record_sample(sample, 0.5);
    }
    return std::chrono::duration<double>(poll_time) / duration;
  }

  LongPollPolicy policy_{4};
  std::size_t late_count_ = 40;
  double spare_cpu_count_ = 4;
  int stolen_percent_ = 0;
  double withheld_share_ = 0.09;
};

TEST_F(LongPollPolicyTest, PollsOnlyWhileWakeUpsAreLate) {
  late_count_ = 12;
  EXPECT_EQ(run_for(10s), 0);
  late_count_ = 40;
  run_for(250ms);
  EXPECT_EQ(run_for(10s), 1);
  late_count_ = 12;
  EXPECT_EQ(run_for(10s), 1);
  late_count_ = 6;
  run_for(2s);
  EXPECT_EQ(run_for(10s), 0);
}

TEST_F(LongPollPolicyTest, WakeUpsThatOnlyTheOwnLoadDelaysStartNoPolling) {
  withheld_share_ = 0.004;
  EXPECT_EQ(run_for(10s), 0);
  EXPECT_EQ(policy_.get_check_interval(), 5ms);
  withheld_share_ = 0.09;
  run_for(1s);
  EXPECT_EQ(run_for(10s), 1);
  withheld_share_ = 0.004;
  run_for(6s);
  EXPECT_EQ(run_for(10s), 0);
}

TEST_F(LongPollPolicyTest, QuietHostIsCheckedOftenOnlyAfterAStall) {
  late_count_ = 4;
  run_for(1s);
  EXPECT_EQ(policy_.get_check_interval(), 5ms);
  policy_.record_sample({1, 100, 1, {}, {}, 4, true}, 0.5);
  EXPECT_EQ(run_for(1s), 0);
  EXPECT_EQ(policy_.get_check_interval(), 1ms);
  run_for(1s);
  EXPECT_EQ(policy_.get_check_interval(), 5ms);
}

TEST_F(LongPollPolicyTest, NeverStartsWithoutSpareCpus) {
  spare_cpu_count_ = 0.9;
  EXPECT_EQ(run_for(60s), 0);
  EXPECT_EQ(policy_.get_check_interval(), 1ms);
  spare_cpu_count_ = 0.1;
  EXPECT_EQ(run_for(1s), 0);
  EXPECT_EQ(policy_.get_check_interval(), 25ms);
}

TEST_F(LongPollPolicyTest, LargeHostNeedsMoreSpareCpusAndEachLoopItsOwn) {
  LongPollPolicy policy(16);
  const auto is_polling_after = [&](std::size_t loop_count, double spare_count) {
    policy.record_sample({loop_count, 400, 40, {}, {}, spare_count, false, 0.09}, 0.5);
    return policy.should_poll();
  };
  EXPECT_FALSE(is_polling_after(1, 2.2));
  EXPECT_TRUE(is_polling_after(1, 3));
  EXPECT_FALSE(is_polling_after(3, 3));
  EXPECT_TRUE(is_polling_after(3, 4));
  EXPECT_FALSE(is_polling_after(3, 1.5));
}

TEST_F(LongPollPolicyTest, RarelyRetriesIfPollingTakesTheLastSpareCpu) {
  spare_cpu_count_ = 1.1;
  EXPECT_LT(run_for(300s), 0.02);
  spare_cpu_count_ = 4;
  run_for(33s);
  EXPECT_EQ(run_for(10s), 1);
}

TEST_F(LongPollPolicyTest, RarelyRetriesIfTheHypervisorAlsoStopsRunningThreads) {
  stolen_percent_ = 15;
  EXPECT_LT(run_for(300s), 0.02);
}

}  // namespace
}  // namespace epochgraph
