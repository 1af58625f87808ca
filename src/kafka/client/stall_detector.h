// Finds a partition that delivers nothing although the brokers report unread offsets, whatever has
// stopped the fetch client. It does no I/O.
//
// A fetch over a slow link looks the same, so each stall doubles the timeout.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "kafka/state/source_definition.h"

namespace epochgraph {

struct PartitionProgress {
  std::int64_t next_offset = 0;
  std::uint64_t fetched_bytes = 0;  // Includes aborted messages, which do not move `next_offset`.

  bool operator==(const PartitionProgress&) const = default;
};

class StallDetector {
 public:
  void start_session() {
    partitions_.clear();
    is_extending_timeout_ = false;
  }
  // Call for each new sample of `end_offsets`, after all prefetched entries have been polled. Fails
  // if a partition has stalled, or with the error of `fetch_stable_offsets`, which gives the ends
  // below the open transactions.
  Status check_progress(std::span<const PartitionProgress> progress,
                        const PartitionOffsets& end_offsets,
                        absl::FunctionRef<Result<PartitionOffsets>()> fetch_stable_offsets,
                        MonotonicTime now);
  // Whether this session has stalled, and the next one gets a longer timeout.
  bool is_extending_timeout() const { return is_extending_timeout_; }

 private:
  static constexpr Duration kMinTimeout = 2s;

  struct Partition {
    PartitionProgress progress;
    Duration idle_time{};
    bool is_readable = false;  // Its stable offset was past `progress` at the timeout.
  };

  Error record_stall(std::size_t partition, MonotonicTime now);

  std::vector<Partition> partitions_;
  Duration timeout_ = kMinTimeout;
  MonotonicTime check_time_;
  MonotonicTime timeout_expiry_;
  bool is_extending_timeout_ = false;
};

}  // namespace epochgraph
