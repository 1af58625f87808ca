// How much earlier a query must time out while the event loop is short of CPU time.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace epochgraph {

class OverloadMargin {
 public:
  // A timer has fired `delay` late.
  void record_timer_delay(Duration delay, MonotonicTime now) {
    if (delay < get_peak_delay(now)) return;
    peak_delay_ = delay;
    peak_time_ = now;
  }

  // The loop's delay applies twice: before it reads a request, and before it sends the reply.
  Duration compute_margin(Duration timeout, MonotonicTime now) const {
    return std::min(2 * get_peak_delay(now), timeout / 2);
  }

 private:
  static constexpr Duration kPeakLifetime = 1s;

  Duration get_peak_delay(MonotonicTime now) const {
    return now - peak_time_ < kPeakLifetime ? peak_delay_ : Duration();
  }

  Duration peak_delay_{};
  MonotonicTime peak_time_;
};

}  // namespace epochgraph
