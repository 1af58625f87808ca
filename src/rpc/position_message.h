// What storage servers tell the checks of an election.
#pragma once

#include <algorithm>

#include "rpc/log_messages.h"
#include "rpc/message_types.h"

namespace epochgraph {

// A member without a leader forwards the position of a Subscribe to the other voters. A server
// also sends its own, since its subscriptions may be paused. Release 0.2.0 ignores the message.
struct ForwardedPosition {
  static constexpr MessageType kType = MessageType::kForwardedPosition;
  static constexpr MessageType kChannel = MessageType::kForwardedProgress;
  ServerId server;
  EpochPosition position;
};

// A server subscribes and copies only after it has replayed its WAL. Its earlier reports understate
// its epochs.
inline bool has_loaded_disk(const ProgressReport& report) {
  return !report.subscriptions.empty() ||
         std::ranges::any_of(report.replicas, [](const ReplicaProgress& replica) {
           return replica.copied_epoch != Epoch();
         });
}

}  // namespace epochgraph
