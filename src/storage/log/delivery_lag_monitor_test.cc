#include "storage/log/delivery_lag_monitor.h"

#include <gtest/gtest.h>

namespace epochgraph::storage {
namespace {

class DeliveryLagMonitorTest : public testing::Test {
 protected:
  // Delivers an epoch every 100 ms, while epoch time advances by `step_ms`.
  int count_trials(Duration duration, std::int64_t step_ms) {
    int trial_count = 0;
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 100ms)
      trial_count += monitor_.record_delivery(timestamp_ += step_ms, now_) ? 1 : 0;
    return trial_count;
  }

  MonotonicTime now_;
  TimestampMs timestamp_ = 1'000'000'000;
  DeliveryLagMonitor monitor_{now_, timestamp_};
};

TEST_F(DeliveryLagMonitorTest, EachNewLagStartsATrialAtOnce) {
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(count_trials(10s, 100), 0);
    EXPECT_EQ(count_trials(1500ms, 50), 1);
    EXPECT_EQ(count_trials(100ms, 850), 0);
  }
}

TEST_F(DeliveryLagMonitorTest, TrialsThatDoNotHelpBecomeRare) {
  EXPECT_EQ(count_trials(70s, 50), 7);
  EXPECT_LE(count_trials(640s, 50), 10);
}

TEST_F(DeliveryLagMonitorTest, ConstantOffsetOfTheClocksEndsTheTrials) {
  timestamp_ -= 3'600'000;
  EXPECT_EQ(count_trials(200s, 100), 8);
  EXPECT_EQ(count_trials(1000s, 100), 0);
  EXPECT_EQ(count_trials(1500ms, 50), 1);
}

TEST_F(DeliveryLagMonitorTest, CatchingUpStartsAtMostOneTrial) {
  timestamp_ -= 100'000;
  EXPECT_LE(count_trials(100s, 200), 1);
}

}  // namespace
}  // namespace epochgraph::storage
