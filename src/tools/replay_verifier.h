// Verifies the events of one input that the stream could not compare, by the sums in the replies.
// Threads: any.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "base/result.h"
#include "rpc/replay_sums.h"

namespace epochgraph {

struct RepeatedEvents {
  std::uint64_t first_seq = 0;
  std::uint64_t last_seq = 0;
  ReplaySums sums;
  bool is_compared = false;
};

class ReplayVerifier {
 public:
  // Call once for each request with repeated events, in any order. Fails with kSequenceConflict if
  // the sums show that the input differs from the stream.
  Status add_request(const RepeatedEvents& events);
  // True if an event was neither compared nor covered by an equal sum.
  bool has_unverified_events() const;

 private:
  mutable std::mutex mutex_;
  // `prefix_sum_` is over the input's events 1 to `prefix_seq_`.
  std::uint64_t prefix_seq_ = 0;
  std::uint64_t prefix_sum_ = 0;
  std::map<std::uint64_t, RepeatedEvents> later_requests_;  // By first_seq.
  std::uint64_t verified_seq_ = 0;
  std::uint64_t last_uncompared_seq_ = 0;
  // The input has two events for one seq, and the sum covers only the other one.
  bool has_uncompared_duplicate_ = false;
};

}  // namespace epochgraph
