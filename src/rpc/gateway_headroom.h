// The memory of a gateway's process, which limits schema changes and new streams.
#pragma once

#include "resources/resource_headroom.h"
#include "rpc/message_types.h"

namespace epochgraph {

// From a gateway to every sequencer, after each sample. Requires kFourthClusterVersion.
struct GatewayHeadroom {
  static constexpr MessageType kType = MessageType::kGatewayHeadroom;
  Headroom memory;
};

}  // namespace epochgraph
