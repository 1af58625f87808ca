#include "storage/log/bulk_load_detector.h"

#include <gtest/gtest.h>

namespace epochgraph::storage {
namespace {

class BulkLoadDetectorTest : public testing::Test {
 protected:
  // Applies epochs whose timestamps are 20 ms apart, for two windows.
  void apply_epochs(std::int64_t growth_per_epoch, Duration delay, Duration step = 20ms) {
    for (const MonotonicTime end = now_ + 2 * BulkLoadDetector::kWindow; now_ < end;) {
      detector_.record_epoch({growth_per_epoch, 20, delay}, now_ += step);
    }
  }

  BulkLoadDetector detector_;
  MonotonicTime now_;
};

TEST_F(BulkLoadDetectorTest, OverloadLastsFromFirstDelayUntilGrowthEnds) {
  apply_epochs(1000, 5ms);
  EXPECT_TRUE(detector_.is_loading());
  EXPECT_FALSE(detector_.is_overloaded());
  apply_epochs(1000, 100ms);
  EXPECT_TRUE(detector_.is_overloaded());
  apply_epochs(1000, 5ms);
  EXPECT_TRUE(detector_.is_overloaded());
  apply_epochs(0, 100ms);
  EXPECT_FALSE(detector_.is_loading());
  EXPECT_FALSE(detector_.is_overloaded());
}

TEST_F(BulkLoadDetectorTest, CatchUpWithLiveStreamIsNoLoad) {
  apply_epochs(30, 1s, 100us);
  EXPECT_FALSE(detector_.is_loading());
  EXPECT_FALSE(detector_.is_overloaded());
}

}  // namespace
}  // namespace epochgraph::storage
