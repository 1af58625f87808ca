// Lets a gateway compare its view with that of a storage server or a sequencer.
// See gateway/query/age_verifier.h.
#pragma once

#include "base/time.h"
#include "rpc/messenger.h"

namespace epochgraph {

struct EpochTimeRequest {
  static constexpr MessageType kType = 15;
  std::uint64_t requester_id = 0;  // Differs between the sender's processes.
  Duration send_time{};            // On the sender's monotonic clock.
};

struct EpochTimeReply {
  static constexpr MessageType kType = 16;
  EpochTimeRequest request;
  TimestampMs epoch_time = 0;  // Of the newest epoch that the server has applied.
};

inline void serve_epoch_time(Messenger& messenger, absl::AnyInvocable<TimestampMs()> get_time) {
  messenger.register_handler<EpochTimeRequest>(
      [&messenger, get_time = std::move(get_time)](ServerId sender,
                                                   EpochTimeRequest&& request) mutable {
        messenger.send_message(sender, EpochTimeReply{request, get_time()});
      });
}

}  // namespace epochgraph
