#include "kafka/client/stall_detector.h"

#include <algorithm>

#include "kafka/state/source_records.h"

namespace epochgraph {
namespace {

// Above the fetch client's socket.timeout.ms.
constexpr Duration kMaxTimeout = 64s;
constexpr Duration kTimeoutLifetime = 10min;
// In the rest of a longer interval, the reader was blocked or paused, or the brokers were down.
constexpr Duration kMaxCheckInterval = 500ms;
// For the fetch of a transaction that has committed just before the timeout.
constexpr Duration kGracePeriod = 500ms;

}  // namespace

Status StallDetector::check_progress(
    std::span<const PartitionProgress> progress, const PartitionOffsets& end_offsets,
    absl::FunctionRef<Result<PartitionOffsets>()> fetch_stable_offsets, MonotonicTime now) {
  const Duration interval = std::min(now - std::exchange(check_time_, now), kMaxCheckInterval);
  if (now > timeout_expiry_) timeout_ = kMinTimeout;
  partitions_.resize(progress.size());
  std::optional<Result<PartitionOffsets>> stable_offsets;
  for (std::size_t index = 0; index < progress.size(); ++index) {
    Partition& partition = partitions_[index];
    const std::int64_t next_offset = progress[index].next_offset;
    if (partition.progress != progress[index] || get_offset(end_offsets, index) <= next_offset) {
      partition = {progress[index]};
      continue;
    }
    partition.idle_time += interval;
    if (partition.is_readable) {
      if (partition.idle_time > timeout_ + kGracePeriod) return record_stall(index, now);
    } else if (partition.idle_time >= timeout_) {
      if (!stable_offsets) stable_offsets = fetch_stable_offsets();
      RETURN_IF_ERROR(*stable_offsets);
      partition.is_readable = get_offset(**stable_offsets, index) > next_offset;
      partition.idle_time = partition.is_readable ? timeout_ : Duration();
    }
  }
  return {};
}

Error StallDetector::record_stall(std::size_t partition, MonotonicTime now) {
  is_extending_timeout_ = timeout_ < kMaxTimeout;
  timeout_ = std::min(2 * timeout_, kMaxTimeout);
  timeout_expiry_ = now + kTimeoutLifetime;
  return make_error(ErrorCode::kUnavailable,
                    "partition {} has delivered nothing for {} ms, although it extends past offset "
                    "{}; the source connects again",
                    partition, partitions_[partition].idle_time / 1ms,
                    partitions_[partition].progress.next_offset);
}

}  // namespace epochgraph
