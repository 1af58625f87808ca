// Decides from the replies to probes whether a gateway's requests go to the leader directly or
// through a follower (rpc/relay_messages.h). One term, one selector.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace epochgraph {

class RelaySelector {
 public:
  // A route counts as failed once it has delivered no reply for `timeout` while another one has.
  explicit RelaySelector(Duration timeout) : timeout_(timeout) {}

  void record_direct_reply(std::uint64_t probe_id, MonotonicTime now);
  void record_relayed_reply(ServerId follower, std::uint64_t probe_id, MonotonicTime now);

  MonotonicTime get_last_reply_time() const {
    return std::max(direct_reply_time_, candidate_reply_time_);
  }
  // The follower that relays probes, in addition to those on the direct link.
  std::optional<ServerId> get_candidate() const { return candidate_; }
  // The candidate, while the direct link counts as failed.
  std::optional<ServerId> get_relay() const { return failure_time_ ? candidate_ : std::nullopt; }

 private:
  Duration timeout_;
  std::uint64_t direct_probe_id_ = 0;  // The newest that was answered on the direct link.
  MonotonicTime direct_reply_time_;
  std::optional<ServerId> candidate_;
  MonotonicTime candidate_reply_time_;
  std::optional<MonotonicTime> first_relayed_time_;  // Since the last direct reply.
  std::optional<MonotonicTime> failure_time_;  // When the direct link was last found to be silent.
};

}  // namespace epochgraph
