#include "sequencer/leader/uncommitted_epoch_tracker.h"

#include <algorithm>

namespace epochgraph {
namespace {

// Shorter than the 5 s after which a driver abandons a silent gateway.
constexpr Duration kGatewayTimeout = 1s;
constexpr Duration kExpiryInterval = 100ms;

}  // namespace

void UncommittedEpochTracker::record_probe(ServerId gateway, const FreshnessProbe& probe,
                                           MonotonicTime now) {
  if (!probe.uncommitted_epoch.value) return;
  is_tracked_ = true;
  reported_epoch_ = std::max(reported_epoch_, *probe.uncommitted_epoch.value);
  probe_times_[gateway] = now;
}

void UncommittedEpochTracker::record_connection_loss(ServerId peer, Epoch committed_epoch) {
  if (probe_times_.erase(peer) > 0 && assumed_epoch_) assumed_epoch_ = committed_epoch;
}

std::optional<Epoch> UncommittedEpochTracker::compute_epoch(Epoch committed_epoch,
                                                            MonotonicTime now) {
  if (!assumed_epoch_) assumed_epoch_ = committed_epoch;
  if (!is_tracked_) return std::nullopt;
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kExpiryInterval;
    const auto is_silent = [&](const auto& entry) { return now - entry.second >= kGatewayTimeout; };
    if (std::erase_if(probe_times_, is_silent) > 0) assumed_epoch_ = committed_epoch;
  }
  return std::max(*assumed_epoch_, reported_epoch_);
}

}  // namespace epochgraph
