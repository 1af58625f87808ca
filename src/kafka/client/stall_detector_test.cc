#include "kafka/client/stall_detector.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

class StallDetectorTest : public testing::Test {
 protected:
  // Returns the time until a check fails, or nothing if none does within `duration`.
  std::optional<Duration> run_checks(Duration duration, Duration interval = 100ms) {
    for (const MonotonicTime start_time = now; now - start_time < duration; now += interval) {
      ++progress[0].next_offset;
      progress[1].fetched_bytes += aborted_bytes_per_check;
      const auto fetch_stable_offsets = [&]() -> Result<PartitionOffsets> {
        return stable_offsets;
      };
      if (!detector.check_progress(progress, end_offsets, fetch_stable_offsets, now))
        return now - start_time;
    }
    return std::nullopt;
  }

  StallDetector detector;
  std::vector<PartitionProgress> progress{{0}, {5}};
  PartitionOffsets end_offsets{1'000'000, 6};
  PartitionOffsets stable_offsets = end_offsets;
  std::uint64_t aborted_bytes_per_check = 0;
  MonotonicTime now = MonotonicTime() + 1h;
};

TEST_F(StallDetectorTest, FindsOneStalledPartitionAndDoublesTheTimeout) {
  for (const Duration timeout : {2s, 4s, 8s, 16s, 32s, 64s, 64s}) {
    detector.start_session();
    EXPECT_EQ(run_checks(100s), timeout + 600ms);
    EXPECT_EQ(detector.is_extending_timeout(), timeout < 64s);
  }
  now += 11min;
  detector.start_session();
  EXPECT_EQ(run_checks(100s), 2600ms);
}

TEST_F(StallDetectorTest, IgnoresAPartitionAtItsEnd) {
  end_offsets[1] = 5;
  EXPECT_EQ(run_checks(100s), std::nullopt);
}

TEST_F(StallDetectorTest, IgnoresAnOpenTransactionUntilItCommits) {
  stable_offsets[1] = 5;
  EXPECT_EQ(run_checks(100s), std::nullopt);
  stable_offsets[1] = 6;
  EXPECT_NE(run_checks(3s), std::nullopt);
}

TEST_F(StallDetectorTest, CountsAbortedMessagesAsProgress) {
  aborted_bytes_per_check = 1;
  EXPECT_EQ(run_checks(100s), std::nullopt);
}

TEST_F(StallDetectorTest, IgnoresTheTimeOfAPause) { EXPECT_EQ(run_checks(80s, 20s), std::nullopt); }

}  // namespace
}  // namespace epochgraph
