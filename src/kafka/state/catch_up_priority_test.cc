#include "kafka/state/catch_up_priority.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(CatchUpPriorityTest, IsLiveOnlyWhileTheTopicGrowsTooFastForBackfill) {
  CatchUpPriority catch_up;
  OffsetTotals totals{0, 1'000'000};
  MonotonicTime now;
  const auto run_interval = [&](std::int64_t saved_count, std::int64_t produced_count) {
    totals.saved_offset += saved_count;
    totals.end_offset += produced_count;
    now += CatchUpPriority::kSampleInterval;
    EXPECT_TRUE(catch_up.is_sample_due(now));
    catch_up.add_sample(totals, now);
    return catch_up.get_priority();
  };
  EXPECT_EQ(run_interval(0, 0), IngestPriority::kBackfill);
  EXPECT_EQ(run_interval(300, 100), IngestPriority::kBackfill);
  EXPECT_EQ(run_interval(300, 290), IngestPriority::kLive);
  EXPECT_EQ(run_interval(5000, 290), IngestPriority::kLive);
  EXPECT_EQ(run_interval(5000, 100), IngestPriority::kBackfill);
}

}  // namespace
}  // namespace epochgraph
