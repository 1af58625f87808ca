// Keeps librdkafka's sockets and pipes from taking the descriptors that files and clients need.
// A consumer opens its descriptors over a few seconds, so recent starts count with an estimate.
// Threads: one.
#pragma once

#include <deque>

#include "base/result.h"
#include "base/time.h"

namespace epochgraph {

class DescriptorBudget {
 public:
  // Fails with kLimitExceeded unless one more consumer fits.
  Status check_capacity(MonotonicTime now);
  void record_start(MonotonicTime now) { start_times_.push_back(now); }

 private:
  std::deque<MonotonicTime> start_times_;  // Ascending.
};

}  // namespace epochgraph
