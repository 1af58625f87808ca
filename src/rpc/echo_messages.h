// Measures a round trip. Every storage server answers at once.
#pragma once

#include "rpc/messenger.h"

namespace epochgraph {

struct EchoRequest {
  static constexpr MessageType kType = 8;
  std::int64_t send_time_ns = 0;  // On the sender's monotonic clock.
};

struct EchoReply {
  static constexpr MessageType kType = 9;
  std::int64_t send_time_ns = 0;
};

inline void answer_echo_requests(Messenger& messenger) {
  messenger.register_handler<EchoRequest>([&messenger](ServerId sender, EchoRequest request) {
    messenger.send_message(sender, EchoReply{request.send_time_ns});
  });
}

}  // namespace epochgraph
