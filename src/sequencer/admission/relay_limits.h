// Bounds the memory that a follower uses for the batches that it relays to the leader.
#pragma once

#include "rpc/server_context.h"

namespace epochgraph {

// The queue to the leader exceeds this by at most one batch.
inline constexpr std::size_t kMaxRelayQueueBytes = std::size_t{8} << 20;

// Fails with kThrottled unless this member can queue `byte_count` more bytes for `leader`.
Status check_relay_capacity(const ServerContext& context, ServerId leader, std::size_t byte_count);

}  // namespace epochgraph
