// Keeps every replica in one subscription. A replica that is behind gets a subscription of its
// own, so that it delays no other, and subscriptions that have caught up are merged: the steady
// state is one message, one write and one sync per epoch for the whole server.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <vector>

#include "storage/log/subscription.h"

namespace epochgraph::storage {

class LogFollower {
 public:
  // Receives a replica, now in no subscription, for which the log starts only at `oldest_epoch`.
  using TrimmedHandler = absl::AnyInvocable<void(const ReplicaPtr& replica, Epoch oldest_epoch)>;

  LogFollower(const SubscriptionDependencies& dependencies, TrimmedHandler on_trimmed);

  // Starts one subscription for each distinct position among `replicas`.
  void follow_replicas(const std::vector<ReplicaPtr>& replicas);
  // Starts one subscription for all of `replicas`, so that the WAL has each replicated slice once.
  void follow_replicas_together(std::vector<ReplicaPtr> replicas);
  // Receives the epochs after `position` while the state of `partition` at it is being copied, so
  // that the sequencers need not keep them. It replaces an earlier buffer of the partition.
  void start_buffering(PartitionId partition, EpochPosition position);
  void stop_buffering(PartitionId partition);
  // Gives the finished copy its buffered epochs. Returns false if there is no such buffer.
  bool try_attach_replica(const ReplicaPtr& replica);
  // Merges subscriptions, and removes dropped and trimmed replicas from them. Must not be called
  // from a StorageEvents handler.
  void regroup_subscriptions();

  void handle_delivery(EpochDelivery& delivery);
  void handle_part(const SlicePart& part);
  void handle_pending(const DeliveryPending& pending);
  void handle_refusal(const SubscriptionRefusal& refusal);
  void handle_connection_loss(ServerId peer);
  void handle_wal_sync();
  // Called when a read has waited in vain for an epoch of `partition`.
  void suspect_member(PartitionId partition);
  bool has_caught_up_subscription() const;
  // Adds the subscriptions to `report`, and their members to `members`.
  void append_progress(ProgressReport& report, ReportReceivers& receivers) const;

 private:
  void start_subscription(const std::vector<ReplicaPtr>& replicas, ServerId member);
  void replace_closed_subscriptions();

  SubscriptionDependencies dependencies_;
  TrimmedHandler on_trimmed_;
  std::vector<std::unique_ptr<Subscription>> subscriptions_;
  // Where a server without partitions continues to follow the catalog.
  EpochPosition newest_position_;
};

}  // namespace epochgraph::storage
