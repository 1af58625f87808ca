#include "gateway/view/relay_selector.h"

namespace epochgraph {
namespace {

// The direct link must work for this long, because each failure repeats all unanswered requests.
constexpr Duration kRecoveryDelay = 1s;

}  // namespace

void RelaySelector::record_direct_reply(std::uint64_t probe_id, MonotonicTime now) {
  direct_probe_id_ = std::max(direct_probe_id_, probe_id);
  direct_reply_time_ = now;
  first_relayed_time_.reset();
  if (failure_time_ && now - *failure_time_ < kRecoveryDelay) return;
  failure_time_.reset();
  candidate_.reset();
}

void RelaySelector::record_relayed_reply(ServerId follower, std::uint64_t probe_id,
                                         MonotonicTime now) {
  if (probe_id <= direct_probe_id_ && !failure_time_) return;
  if (!candidate_ || now - candidate_reply_time_ >= timeout_) candidate_ = follower;
  if (candidate_ != follower) return;
  candidate_reply_time_ = now;
  if (probe_id <= direct_probe_id_) return;
  // A leader that was paused answers on all routes at once, in any order.
  if (!first_relayed_time_) first_relayed_time_ = now;
  if (now - *first_relayed_time_ >= timeout_) failure_time_ = now;
}

}  // namespace epochgraph
