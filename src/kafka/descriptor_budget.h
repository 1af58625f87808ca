// Keeps librdkafka's sockets and pipes from taking the descriptors that files and clients need.
// A consumer opens its descriptors over a few seconds, so recent starts count with an estimate.
// Threads: one.
#pragma once

#include <deque>

#include "base/result.h"
#include "base/time.h"

namespace epochgraph {

// A consumer of three brokers has about 50.
inline constexpr std::size_t kDescriptorsPerConsumer = 128;

class DescriptorBudget {
 public:
  explicit DescriptorBudget(std::size_t descriptors_per_consumer)
      : descriptors_per_consumer_(descriptors_per_consumer) {}

  // Fails with kLimitExceeded unless one more consumer fits.
  Status check_capacity(MonotonicTime now);
  void record_start(MonotonicTime now) { start_times_.push_back(now); }

 private:
  const std::size_t descriptors_per_consumer_;
  std::deque<MonotonicTime> start_times_;  // Ascending.
};

}  // namespace epochgraph
