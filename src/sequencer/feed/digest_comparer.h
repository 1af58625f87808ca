// Compares the digests that the replicas of each partition report for the same epoch.
#pragma once

#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "rpc/dispute_messages.h"

namespace epochgraph {

struct DivergedReplica {
  ServerId server;
  ReplicaDigest digest;
};

class DigestComparer {
 public:
  // Returns the servers that contradict a majority of `placement.replicas`. Only digests of the
  // same kind and version are compared. Without a majority, it returns none, and lists the
  // partition until a majority has agreed on a full cycle of samples.
  std::vector<DivergedReplica> record_digest(ServerId server, const ReplicaDigest& digest,
                                             const PartitionPlacement& placement);
  // The replicas that record_digest has found to disagree without a majority since the last call.
  std::vector<DivergedReplica> take_disputed_replicas() {
    return std::exchange(disputed_replicas_, {});
  }
  // A graph hash of the copy on `server` then adds no vote to an equal one of its source.
  void record_copy_origin(ServerId server, const CopyOrigin& origin);
  // The partitions without a majority, each with the last epoch at which that was seen.
  std::map<PartitionId, Epoch> list_disputed_partitions() const;

 private:
  struct Dispute {
    Epoch epoch;
    std::size_t agreed_sample_count = 0;  // Since then.
  };
  struct Origin {
    ServerId source;
    std::size_t remaining_sample_count = 0;  // Unless it is renewed, or the partition is disputed.
  };
  using ServerDigests = std::map<ServerId, std::uint64_t>;
  using Series = std::tuple<PartitionId, DigestKind, std::uint32_t>;
  std::map<Series, std::map<Epoch, ServerDigests>> series_;
  std::map<PartitionId, Dispute> disputes_;
  std::map<std::pair<PartitionId, ServerId>, Origin> origins_;
  std::vector<DivergedReplica> disputed_replicas_;
};

}  // namespace epochgraph
