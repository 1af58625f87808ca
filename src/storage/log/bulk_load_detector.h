// Tells a bulk load from a live stream by the graph's growth. Growth is measured against the
// epochs' timestamps, so a replica that catches up with a live stream is not mistaken for a load.
// See journal/bulk-load-speed.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace epochgraph::storage {

// One epoch of one replica.
struct AppliedEpochSample {
  std::int64_t growth = 0;      // See Partition::take_growth.
  TimestampMs interval_ms = 0;  // From the timestamp of the preceding epoch.
  Duration delay{};             // From its delivery to the end of its apply.
};

class BulkLoadDetector {
 public:
  static constexpr Duration kWindow = 500ms;
  static constexpr std::int64_t kMinGrowthPerSecond = 8000;  // Of one replica.
  static constexpr Duration kMinOverloadDelay = 50ms;

  void record_epoch(const AppliedEpochSample& sample, MonotonicTime now) {
    window_.growth += sample.growth;
    window_.interval_ms += sample.interval_ms;
    window_.delay = std::max(window_.delay, sample.delay);
    if (now < window_end_) return;
    is_loading_ = window_.growth > kMinGrowthPerSecond / 1000 * window_.interval_ms;
    is_overloaded_ = is_loading_ && (is_overloaded_ || window_.delay >= kMinOverloadDelay);
    window_ = {};
    window_end_ = now + kWindow;
  }

  bool is_loading() const { return is_loading_; }
  // True from the first window in which apply falls behind a load until the load ends.
  bool is_overloaded() const { return is_overloaded_; }

 private:
  AppliedEpochSample window_;  // The sums, and the longest delay.
  MonotonicTime window_end_;
  bool is_loading_ = false;
  bool is_overloaded_ = false;
};

}  // namespace epochgraph::storage
