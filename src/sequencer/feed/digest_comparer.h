// Compares the digests that the replicas of each partition report for the same epoch.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "rpc/log_messages.h"

namespace epochgraph {

struct DivergedReplica {
  ServerId server;
  ReplicaDigest digest;
};

class DigestComparer {
 public:
  // Returns the servers that contradict a majority of `placement.replicas`. Only digests of the
  // same kind and version are compared. Without a majority, it logs an error and returns none.
  std::vector<DivergedReplica> record_digest(ServerId server, const ReplicaDigest& digest,
                                             const PartitionPlacement& placement);

 private:
  using ServerDigests = std::map<ServerId, std::uint64_t>;
  using Series = std::tuple<PartitionId, DigestKind, std::uint32_t>;
  std::map<Series, std::map<Epoch, ServerDigests>> series_;
};

}  // namespace epochgraph
