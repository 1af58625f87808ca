// Runs the maintenance of a server's replicas on other threads, in rounds of about a millisecond,
// and supplies the replicas with memory regions.
// Threads: the event loop's.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "storage/replica.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class MaintenanceScheduler {
 public:
  // Both arguments outlive this object. `replica_count` is that of the server.
  MaintenanceScheduler(StorageContext& context, const std::atomic<std::size_t>& replica_count);

  // Acts on the needs that the replica's writer has published.
  void start_maintenance(const ReplicaPtr& replica);
  void remove_replica(const ReplicaPtr& replica);
  // Requires count > 0.
  void set_thread_limit(std::size_t count) { thread_limit_ = count; }

 private:
  struct RoundResult {
    std::size_t started_count = 0;  // The replicas at the front of the round that had a turn.
    bool has_progressed = false;
  };

  void supply_region(const ReplicaPtr& replica);
  void start_rounds();
  // Any thread.
  RoundResult run_round(std::span<const ReplicaPtr> replicas) const;
  void finish_round(std::span<const ReplicaPtr> replicas, RoundResult result);

  StorageContext& context_;
  const std::atomic<std::size_t>& replica_count_;
  std::set<PartitionId> partitions_awaiting_region_;
  std::deque<ReplicaPtr> queue_;
  std::set<const Replica*> scheduled_replicas_;  // In `queue_` or in a round.
  std::size_t round_count_ = 0;
  std::size_t thread_limit_ = 1;
  MonotonicTime busy_start_time_;  // Since then, some replica has always been scheduled.
  OwnedTimer start_timer_;
};

}  // namespace epochgraph::storage
