// Between the sequencers and storage servers, for replicas whose digests have no majority.
#pragma once

#include <vector>

#include "rpc/log_messages.h"
#include "rpc/message_types.h"

namespace epochgraph {

// The replica's digest differs from a peer's, and nothing shows which is right. The replica must
// answer nothing until its server restarts, and so loads it from its disk again.
struct DisputeNotice {
  static constexpr MessageType kType = MessageType::kDisputeNotice;
  ReplicaDigest reported;
};

// The source of a copy whose sections came from several peers; from cluster version 4 on.
inline constexpr ServerId kSeveralCopySources{0};

struct CopyOrigin {
  PartitionId partition;
  ServerId source;
};

// The sender's replicas that were copied from a peer, until the samples have covered them. Such a
// replica has its source's damage too. Sent to every member about once a second.
struct CopyOrigins {
  static constexpr MessageType kType = MessageType::kCopyOrigins;
  std::vector<CopyOrigin> origins;
};

}  // namespace epochgraph
