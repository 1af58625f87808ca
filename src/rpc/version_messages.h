// How the sequencer leader learns which cluster versions the servers support. Every release must
// understand these two messages, so they never change.
#pragma once

#include <cstdint>

#include "format/cluster_version.h"
#include "rpc/message_types.h"
#include "rpc/messenger.h"

namespace epochgraph {

struct VersionRequest {
  static constexpr MessageType kType = MessageType::kVersionRequest;
  std::uint64_t request_id = 0;
};

struct VersionReply {
  static constexpr MessageType kType = MessageType::kVersionReply;
  std::uint64_t request_id = 0;
  ClusterVersion newest_version = 0;
};

// Every server calls this once, whatever its roles.
inline void serve_version_requests(Messenger& messenger,
                                   ClusterVersion newest_version = kNewestClusterVersion) {
  messenger.register_handler<VersionRequest>(
      [&messenger, newest_version](ServerId leader, const VersionRequest& request) {
        messenger.send_message(leader, VersionReply{request.request_id, newest_version});
      });
}

}  // namespace epochgraph
