#include "gateway/status/overload_meter.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr std::uint64_t kFailureShareDivisor = 64;
constexpr std::uint64_t kMinFailureCount = 2;
// A pause of 1 s affects fewer windows.
constexpr int kMinFailingWindowCount = 4;
// An overload is reported for this long, so that all gateways learn of a marginal one.
constexpr Duration kMinOverloadDuration = 2s;

}  // namespace

void OverloadMeter::record_counts(const RequestCounts& counts, MonotonicTime now) {
  const RequestCounts previous = std::exchange(previous_counts_, counts).value_or(counts);
  const std::uint64_t failure_count = counts.failure_count - previous.failure_count;
  const bool is_failing =
      failure_count >= kMinFailureCount &&
      failure_count * kFailureShareDivisor >= counts.total_count - previous.total_count;
  failing_window_count_ =
      is_failing ? std::min(failing_window_count_ + 1, kMinFailingWindowCount) : 0;
  if (failing_window_count_ == kMinFailingWindowCount)
    overload_end_time_ = now + kMinOverloadDuration;
}

}  // namespace epochgraph
