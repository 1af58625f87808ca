// What the main loop of a storage server publishes to the threads that read its replicas, and what
// they publish in return. A read of a partition writes no cache line that another reader uses.
// Threads: the main loop's, unless a function says otherwise. Readers use it through a ReplicaView.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "graph/partials/warming_schedule.h"
#include "io/event_loop.h"
#include "storage/reads/reply_routes.h"
#include "storage/reads/scan_thread_limit.h"
#include "storage/replica.h"

namespace epochgraph::storage {

// A server's replicas at one moment. It keeps them alive.
struct ReplicaDirectory {
  // Returns nullptr if the partition has no state here.
  const Replica* find_replica(PartitionId partition) const {
    return partition.value < replicas.size() ? replicas[partition.value].get() : nullptr;
  }

  std::vector<ReplicaPtr> replicas;  // By PartitionId.
  std::vector<PartitionId> hosted_partitions;
};

class SharedReplicas {
 public:
  using LaggingHandler = absl::AnyInvocable<void(PartitionId)>;
  // Also receives the sub-request, with its query text.
  using AggregateUseHandler = absl::AnyInvocable<void(const AggregateUse&, std::string)>;
  static constexpr Epoch kNoPin{~std::uint64_t{0}};

  // `on_lagging` receives a partition for whose next epochs a read has waited in vain.
  SharedReplicas(EventLoop& main_loop, LaggingHandler on_lagging)
      : main_loop_(main_loop), on_lagging_(std::move(on_lagging)) {}

  void set_aggregate_use_handler(AggregateUseHandler handler) {
    on_aggregate_use_ = std::move(handler);
  }
  // `replica` is null if the partition's replica was dropped.
  void publish_replica(PartitionId partition, ReplicaPtr replica);
  void publish_hosted_partitions(std::vector<PartitionId> partitions);
  void record_cluster_epochs(Epoch closed_epoch, Epoch horizon);
  // Any thread. Wakes the readers that wait for an epoch.
  void notify_readers();
  // True if threads other than the main loop serve reads.
  bool has_reading_workers() const { return reader_limit_ > 1; }

  // Any thread. The newest values that any sequencer has sent.
  Epoch get_closed_epoch() const { return closed_epoch_; }
  Epoch get_horizon() const { return horizon_; }
  // Any thread. The caller holds the write latch of the partition whose versions it releases. A
  // reader pins before it latches, so its pin counts here or it finds the epoch released.
  Epoch get_min_pinned_epoch() const;

 private:
  friend class ReplicaView;

  static constexpr std::size_t kMaxReaderCount = 256;  // Each event loop has one reader.

  struct alignas(kCacheLineAlignment) ReaderState {
    std::atomic<Epoch> min_pinned_epoch = kNoPin;
    std::atomic<bool> awaits_progress = false;
    Task post_notification;  // Null if the state is unused. Guarded by mutex_.
  };

  ReaderState& register_reader(Task post_notification);
  void unregister_reader(ReaderState& state);

  EventLoop& main_loop_;
  LaggingHandler on_lagging_;
  AggregateUseHandler on_aggregate_use_;
  ReplyRoutes reply_routes_;
  ScanThreadLimit scan_thread_limit_;
  std::mutex mutex_;
  ReplicaDirectory directory_;  // Guarded by mutex_.
  alignas(kCacheLineAlignment) std::atomic<std::uint64_t> directory_version_ = 1;
  std::atomic<Epoch> closed_epoch_;
  std::atomic<Epoch> horizon_;
  std::atomic<std::size_t> reader_limit_ = 0;  // Above the index of every used state.
  std::array<ReaderState, kMaxReaderCount> readers_;
};

}  // namespace epochgraph::storage
