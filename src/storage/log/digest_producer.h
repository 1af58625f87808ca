// Produces the digests that the sequencers compare between the replicas of a partition: that of
// the applied records at every digest epoch, and every few seconds a hash of a sample of the stored
// graph. The epoch's timestamp selects the sample, so replicas agree on it without a message.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <list>
#include <memory>

#include "graph/maintenance/graph_hasher.h"
#include "storage/replica_set.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {

class DigestProducer {
 public:
  using DigestHandler = absl::AnyInvocable<void(const ReplicaDigest&)>;

  DigestProducer(EventLoop& loop, const ReplicaSet& replica_set, DigestHandler handler);

  // `replica` has just applied a digest epoch.
  void handle_digest_epoch(const Replica& replica);

 private:
  struct HashJob {
    HashJob(const ReplicaPtr& replica, const Snapshot& snapshot, const GraphSample& sample)
        : epoch(snapshot.get_epoch()), pin(replica, epoch), hasher(snapshot, sample) {}

    Epoch epoch;
    EpochPin pin;
    GraphHasher hasher;
  };

  // The first job runs on another thread.
  void start_slices();
  void finish_slices(bool is_done);

  EventLoop& loop_;
  const ReplicaSet& replica_set_;
  DigestHandler handler_;
  std::list<std::shared_ptr<HashJob>> jobs_;  // At most one per replica. They take turns.
  OwnedTimer pause_timer_;
  TaskScope scope_;
};

}  // namespace epochgraph::storage
