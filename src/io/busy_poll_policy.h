// Decides whether an event loop polls before it sleeps. A wake-up takes 40 to 150 microseconds,
// and may put the thread on a busy CPU. See journal/design/workers.md.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace epochgraph {

class BusyPollPolicy {
 public:
  // Zero unless the recent waits were short, so a lightly loaded loop spends no CPU time on polls.
  Duration get_poll_duration() const {
    return mean_wait_ < kMaxMeanWait ? kPollDuration : Duration();
  }
  // `wait` includes the poll.
  void record_wait(Duration wait) {
    mean_wait_ += (std::min(wait, 4 * kMaxMeanWait) - mean_wait_) / 8;
  }

 private:
  static constexpr Duration kPollDuration = 100us;
  static constexpr Duration kMaxMeanWait = 200us;

  Duration mean_wait_ = kMaxMeanWait;
};

}  // namespace epochgraph
