// Detects that a leader's own link cannot carry the log: its followers answer heartbeats, but a
// modest amount of entries takes long to reach them. A single large entry is no evidence, because
// it takes long on any link, and a change of leader would discard it.
#pragma once

#include <optional>
#include <utility>

#include "raft/messages.h"
#include "raft/options.h"

namespace epochgraph::raft {

enum class UplinkState : std::uint8_t {
  kHealthy,
  kSlowToQuorum,  // Some follower receives in time, so the others may be slow themselves.
  kSlowToAll,
};

struct UplinkSample {
  LogIndex last_index = 0;
  LogIndex received_index = 0;  // A quorum has received the log up to here.
  std::uint64_t unreceived_bytes = 0;
  bool is_quorum_responsive = false;
  LogIndex max_received_index = 0;  // Of any follower.
};

class UplinkMonitor {
 public:
  explicit UplinkMonitor(const Options& options) : options_(options) {}

  // Call every few milliseconds while leading.
  UplinkState record_sample(const UplinkSample& sample, MonotonicTime now) {
    const Duration gap = now - std::exchange(sample_time_, now);
    const bool is_new_leader = gap > options_.election_timeout;
    if (is_new_leader) tenure_end_time_ = now + kMinTenure;
    // A stall of either side's process says nothing about the link.
    if (!sample.is_quorum_responsive || gap > 2 * options_.heartbeat_interval ||
        (transfer_ && sample.received_index >= transfer_->last_index)) {
      transfer_.reset();
    }
    if (!transfer_ && sample.unreceived_bytes > options_.heartbeat_bypass_bytes &&
        sample.unreceived_bytes <= kMaxTransferBytes) {
      transfer_ = {sample.last_index, now};
    }
    if (!transfer_ || now - transfer_->start_time <= 5 * options_.heartbeat_interval)
      return UplinkState::kHealthy;
    return sample.max_received_index < transfer_->last_index ? UplinkState::kSlowToAll
                                                             : UplinkState::kSlowToQuorum;
  }

  bool may_resign(bool requires_tenure, MonotonicTime now) const {
    return now >= min_resignation_time_ && (!requires_tenure || now >= tenure_end_time_);
  }
  void record_resignation(MonotonicTime now) { min_resignation_time_ = now + kResignationInterval; }

 private:
  static constexpr std::uint64_t kMaxTransferBytes = 4 << 20;
  // These two bound the elections when every member's link is slow.
  static constexpr Duration kMinTenure = 10s;
  static constexpr Duration kResignationInterval = 300s;

  struct Transfer {
    LogIndex last_index = 0;
    MonotonicTime start_time;
  };

  const Options& options_;
  std::optional<Transfer> transfer_;
  MonotonicTime sample_time_;
  MonotonicTime tenure_end_time_;
  MonotonicTime min_resignation_time_;
};

}  // namespace epochgraph::raft
