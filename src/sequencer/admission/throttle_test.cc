#include "sequencer/admission/throttle.h"

#include <gtest/gtest.h>

#include <deque>

namespace epochgraph {
namespace {

constexpr std::uint64_t kMegabyte = 1'000'000;

// One partition behind a throttle, in steps of 1 ms. Rates are in megabytes per second.
struct Pipeline {
  // Returns the rate that was admitted.
  double run_for(Duration duration, std::uint64_t offered_rate, std::uint64_t apply_rate) {
    const std::uint64_t start_offset = end_offset;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      now += 1ms;
      applied_offsets.push_back(std::min(end_offset, applied_offsets.back() + apply_rate * 1000));
      if (applied_offsets.size() > report_delay_ms) applied_offsets.pop_front();
      const PartitionLoad load{applied_offsets.front(), apply_rate == 0};
      limit = throttle.compute_limit({&load, 1}, {0, end_offset, end_offset}, now);
      if (end_offset < limit.end_offset) end_offset += offered_rate * 1000;
    }
    return static_cast<double>(end_offset - start_offset) / 1000 /
           static_cast<double>(duration / 1ms);
  }
  std::uint64_t get_backlog() const { return end_offset - applied_offsets.front(); }

  std::size_t report_delay_ms = 10;
  SequencerSettings settings;
  Throttle throttle{settings};
  MonotonicTime now;
  std::uint64_t end_offset = 0;
  std::deque<std::uint64_t> applied_offsets{0};
  IngestLimit limit;
};

TEST(ThrottleTest, OverloadRunsAtCapacityWithTargetLag) {
  Pipeline pipeline;
  pipeline.run_for(5s, 100, 50);
  EXPECT_NEAR(pipeline.run_for(5s, 100, 50), 50, 1);
  EXPECT_NEAR(pipeline.get_backlog(), 25 * kMegabyte, kMegabyte);
  EXPECT_EQ(pipeline.limit.reason, ThrottleReason::kSlowPartition);
}

TEST(ThrottleTest, BacklogOfCostlyEventsIsBoundedByTime) {
  Pipeline pipeline;
  pipeline.run_for(5s, 10, 1);
  EXPECT_NEAR(pipeline.run_for(5s, 10, 1), 1, 0.05);
  EXPECT_LT(pipeline.get_backlog(), 1.1 * kMegabyte);
}

TEST(ThrottleTest, LatencyAboveTargetLagDoesNotStopIngestion) {
  Pipeline pipeline{.report_delay_ms = 700};
  pipeline.run_for(10s, 11, 50);
  EXPECT_DOUBLE_EQ(pipeline.run_for(10s, 11, 50), 11);
}

TEST(ThrottleTest, StallAndCatchUpDoNotThrottle) {
  Pipeline pipeline;
  pipeline.run_for(2s, 12, 50);
  EXPECT_DOUBLE_EQ(pipeline.run_for(10s, 12, 0), 12);
  EXPECT_DOUBLE_EQ(pipeline.run_for(5s, 12, 50), 12);
  EXPECT_LT(pipeline.get_backlog(), kMegabyte);
}

TEST(ThrottleTest, BacklogOfStallIsAppliedAtFullSpeedUnderContinuingLoad) {
  constexpr std::uint64_t kApplyRate = 5;
  for (const std::uint64_t offered_rate : {3, 4, 10}) {
    for (const Duration stall_duration : {1s, 7s, 20s, 70s}) {
      SCOPED_TRACE(fmt::format("{} MB/s, stall of {} s", offered_rate, stall_duration / 1s));
      Pipeline pipeline;
      pipeline.run_for(5s, offered_rate, kApplyRate);
      const std::uint64_t usual_backlog = std::max(pipeline.get_backlog(), 5 * kMegabyte);
      pipeline.run_for(stall_duration, offered_rate, 0);
      const std::uint64_t backlog = pipeline.get_backlog();
      const std::uint64_t applied_offset = pipeline.applied_offsets.back();
      pipeline.run_for(backlog / kApplyRate * 1us, offered_rate, kApplyRate);
      EXPECT_GT(pipeline.applied_offsets.back() - applied_offset, backlog / 100 * 99);
      pipeline.run_for(2s, offered_rate, kApplyRate);
      EXPECT_LT(pipeline.get_backlog(), usual_backlog + kMegabyte / 2);
      EXPECT_GT(pipeline.run_for(10s, offered_rate, kApplyRate),
                0.98 * static_cast<double>(std::min(offered_rate, kApplyRate)));
    }
  }
}

// At 50 MB/s, the window of the target lag is 25 MB, which exceeds min_backlog_bytes.
TEST(ThrottleTest, BacklogOfShortStallShrinksByATenthOfTheAppliedBytes) {
  Pipeline pipeline;
  pipeline.run_for(5s, 100, 50);
  pipeline.run_for(300ms, 100, 0);
  const std::uint64_t stall_backlog = pipeline.get_backlog();
  pipeline.run_for(1s, 100, 50);
  EXPECT_NEAR(pipeline.get_backlog(), stall_backlog + (25 - 5) * kMegabyte, kMegabyte);
  EXPECT_NEAR(pipeline.run_for(500ms, 100, 50), 45, 1);
  pipeline.run_for(1500ms, 100, 50);
  EXPECT_NEAR(pipeline.get_backlog(), 25 * kMegabyte, kMegabyte);
}

TEST(ThrottleTest, FastPartitionAdmitsTwoSecondsOfEventsDuringCatchUp) {
  for (const Duration stall_duration : {2s, 7s}) {
    SCOPED_TRACE(fmt::format("stall of {} s", stall_duration / 1s));
    Pipeline pipeline;
    pipeline.run_for(5s, 100, 50);
    pipeline.run_for(stall_duration, 100, 0);
    pipeline.run_for(pipeline.get_backlog() / 50 * 1us, 100, 50);
    EXPECT_NEAR(pipeline.get_backlog(), 100 * kMegabyte, 2 * kMegabyte);
    pipeline.run_for(1600ms, 100, 50);
    EXPECT_NEAR(pipeline.get_backlog(), 25 * kMegabyte, kMegabyte);
    EXPECT_NEAR(pipeline.run_for(5s, 100, 50), 50, 1);
  }
}

TEST(ThrottleTest, StopsAtLogSizeLimit) {
  Pipeline pipeline{.settings = {.max_log_bytes = 10 * kMegabyte}};
  pipeline.run_for(2s, 20, 50);
  EXPECT_EQ(pipeline.end_offset, 10 * kMegabyte);
  EXPECT_EQ(pipeline.limit.reason, ThrottleReason::kLogSize);
}

}  // namespace
}  // namespace epochgraph
