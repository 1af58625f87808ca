// The newest epoch that a Bolt client may have read without getting a bookmark. Gateways report it
// in their probes. If a report may have been lost, with its gateway or with an earlier leader, the
// newest committed epoch replaces it.
#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "rpc/gateway_messages.h"

namespace epochgraph {

class UncommittedEpochTracker {
 public:
  void record_probe(ServerId gateway, const FreshnessProbe& probe, MonotonicTime now);
  void record_connection_loss(ServerId peer, Epoch committed_epoch);
  // For a reply to a probe. `committed_epoch` includes the epochs of all earlier terms. Returns
  // nothing until a gateway has reported an epoch.
  std::optional<Epoch> compute_epoch(Epoch committed_epoch, MonotonicTime now);

 private:
  bool is_tracked_ = false;
  std::optional<Epoch> assumed_epoch_;  // Absent until the term's first reply.
  Epoch reported_epoch_;
  std::map<ServerId, MonotonicTime> probe_times_;  // Of the gateways whose probes have the field.
  MonotonicTime next_expiry_time_ = MonotonicTime::min();
};

}  // namespace epochgraph
