#include "tools/replay_verifier.h"

#include <algorithm>

namespace epochgraph {

Status ReplayVerifier::add_request(const RepeatedEvents& events) {
  const std::scoped_lock lock(mutex_);
  if (!events.is_compared) last_uncompared_seq_ = std::max(last_uncompared_seq_, events.last_seq);
  if (!later_requests_.emplace(events.first_seq, events).second && !events.is_compared)
    has_uncompared_duplicate_ = true;
  while (!later_requests_.empty() && later_requests_.begin()->first <= prefix_seq_ + 1) {
    const RepeatedEvents next = later_requests_.extract(later_requests_.begin()).mapped();
    if (next.first_seq <= prefix_seq_) {
      has_uncompared_duplicate_ = has_uncompared_duplicate_ || !next.is_compared;
      continue;
    }
    prefix_seq_ = next.last_seq;
    prefix_sum_ = (prefix_sum_ + next.sums.request_sum) % kReplaySumModulus;
    if (!next.sums.stream_sum) continue;
    if (*next.sums.stream_sum != prefix_sum_) {
      return make_error(ErrorCode::kSequenceConflict,
                        "SEQUENCE_CONFLICT: an event with a seq from {} to {} differs from the one "
                        "that the stream accepted",
                        verified_seq_ + 1, prefix_seq_);
    }
    verified_seq_ = prefix_seq_;
  }
  return {};
}

bool ReplayVerifier::has_unverified_events() const {
  const std::scoped_lock lock(mutex_);
  return has_uncompared_duplicate_ || last_uncompared_seq_ > verified_seq_;
}

}  // namespace epochgraph
