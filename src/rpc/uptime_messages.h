// How a gateway compares its monotonic clock with another server's. Since cluster version 3.
#pragma once

#include <cstdint>
#include <string>

#include "rpc/message_types.h"
#include "rpc/server_context.h"

namespace epochgraph {

struct UptimeRequest {
  static constexpr MessageType kType = MessageType::kUptimeRequest;
  std::uint64_t requester_id = 0;
  std::uint64_t round = 0;
  Duration send_time{};  // On the requester's clock.
};

struct UptimeReply {
  static constexpr MessageType kType = MessageType::kUptimeReply;
  UptimeRequest request;
  std::string boot_id;
  Duration uptime{};
};

// Every event loop of a server calls this once, whatever its roles.
inline void serve_uptime_requests(const ServerContext& context) {
  context.messenger.register_handler<UptimeRequest>(
      [&loop = context.loop, &messenger = context.messenger](ServerId sender,
                                                             const UptimeRequest& request) {
        const BootTime time = loop.get_boot_time();
        messenger.send_message(sender,
                               UptimeReply{request, std::string(time.boot_id), time.uptime});
      });
}

}  // namespace epochgraph
