// Follows the log for a fixed group of replicas: receives epochs from one sequencer, checks the
// hash chain, and passes each epoch to the WAL and to an applier at the same time.
// It moves to the next member when its member fails. It moves for any other reason, such as a
// member that lags or the return of the preferred one, only after a trial subscription has shown
// that the other member is not behind.
// Threads: the event loop's.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "rpc/abandoned_subscriptions.h"
#include "storage/hosting_catalog.h"
#include "storage/log/delivery_lag_monitor.h"
#include "storage/log/epoch_applier.h"
#include "storage/log/report_receivers.h"
#include "storage/log/wal_appender.h"
#include "storage/spill_queue.h"

namespace epochgraph::storage {

struct SubscriptionDependencies {
  StorageContext& context;
  const HostingCatalog& hosting;
  ReplicaSet& replica_set;
  WalAppender& wal;
  StorageEvents& events;
};

class Subscription {
 public:
  // Subscribes at `member` from `after`, which no replica precedes. `replicas` may be empty, to
  // follow only the catalog.
  Subscription(const SubscriptionDependencies& dependencies,
               const std::vector<ReplicaPtr>& replicas, EpochPosition after, ServerId member);
  // Subscribes for a partition whose state at `after` is still being copied, and buffers the epochs
  // until attach_replica. It closes itself if they fit neither on the disk nor in memory.
  Subscription(const SubscriptionDependencies& dependencies, PartitionId partition,
               EpochPosition after, ServerId member);

  bool is_awaiting_replica(PartitionId partition) const;
  // Requires is_awaiting_replica, and that `replica` is at the constructor's `after`.
  void attach_replica(ReplicaPtr replica);

  // These ignore the messages of other subscriptions.
  void handle_delivery(EpochDelivery& delivery);
  void handle_part(const SlicePart& part);
  void handle_pending(const DeliveryPending& pending);
  void handle_refusal(const SubscriptionRefusal& refusal);
  void handle_connection_loss(ServerId peer);
  // Tries another member if this subscription has nothing to do although a newer epoch exists.
  void suspect_member();

  // Accepts no more epochs. The replicas may join another subscription once is_finished().
  void close_subscription();
  bool is_closed() const { return is_closed_; }
  bool is_finished() const { return is_closed_ && applier_.is_idle(); }
  // Set, and the subscription is closed, if no member's log reaches back to get_position().
  const std::optional<EpochPosition>& get_oldest_log_position() const {
    return oldest_log_position_;
  }

  bool is_caught_up() const { return is_caught_up_; }
  const std::vector<ReplicaPtr>& get_replicas() const { return applier_.get_replicas(); }
  // Of the last epoch received.
  EpochPosition get_position() const { return position_; }
  ServerId get_member() const { return link_.member; }
  // Releases flow control for what is applied and synced. Called after each WAL sync.
  void update_consumed_epoch();
  // Adds this subscription to `report`, and its members to `receivers`.
  void append_progress(ProgressReport& report, ReportReceivers& receivers) const;

 private:
  // The SliceParts of one epoch that have arrived so far.
  struct PartialEpoch {
    Epoch epoch;
    std::uint32_t part_count = 0;
    std::uint64_t byte_count = 0;
    std::vector<std::pair<PartitionId, std::string>> slices;
  };
  struct MemberLink {
    ServerId member;
    std::uint64_t id = 0;
    MonotonicTime start_time;  // Or that of its last DeliveryPending.
    PartialEpoch partial_epoch;
    std::optional<ServerId> leader;  // See EpochDelivery::leader.
  };
  struct UnconsumedEpoch {
    Epoch epoch;
    WalPosition required_position;  // Must be synced first; zero for an empty epoch.
    std::uint64_t record_bytes = 0;
  };

  Subscription(const SubscriptionDependencies& dependencies, std::vector<ReplicaPtr> replicas,
               std::vector<PartitionId> partitions, EpochPosition after, ServerId member);

  MemberLink open_link(ServerId member);
  void close_link(const MemberLink& link);
  // Subscribes again at the same member, after a lost message.
  void reopen_link();
  ServerId get_next_member(ServerId member) const;
  void switch_to_next_member();
  void start_trial(ServerId member);
  // Unless a trial is running, or an epoch is arriving in parts, which a trial cannot take over.
  void try_next_member();
  // Call before the epochs of `delivery` are accepted. True if they are late through no fault of
  // this server's apply and WAL, and a trial is due.
  bool check_delivery_lag(const EpochDelivery& delivery);
  std::uint64_t count_unconsumed_bytes() const;
  // True if bytes of an incomplete message have arrived from the link's member within the timeout.
  bool is_receiving(const MemberLink& link) const;
  void handle_timer();
  // True if `delivery` answers a link that has timed out, and continues `position_`.
  bool can_accept_late_delivery(const EpochDelivery& delivery) const;
  // Returns false, and ends the link, if the WAL record of `epoch` would take the disk space of the
  // next checkpoints, unless the epoch cannot close without this server.
  bool try_charge_disk(Epoch epoch, std::uint64_t epoch_bytes, const EpochDelivery& delivery);
  // Returns false, and ends the link, if `epoch` has an upsert and less than half of the memory
  // reserve is available, or 7/8 beside a sequencer, unless the epoch cannot close without this
  // server. The throttle protects
  // only a majority, and the other roles of this process need that memory.
  bool try_admit_upserts(const DeliveredEpoch& epoch, const PartialEpoch& partial,
                         const EpochDelivery& delivery);
  // True if `epoch` was deferred, and has not closed since.
  bool is_blocking_close(Epoch epoch, const EpochDelivery& delivery) const;
  // The timer subscribes again.
  void pause_link();
  // Returns false, and ends the link, if the copies of an epoch of `epoch_bytes` do not fit in
  // memory, where `buffered_bytes` of it are already. The timer subscribes again once they fit.
  bool try_charge_epoch(std::uint64_t epoch_bytes, std::uint64_t buffered_bytes);
  // Returns false if it stopped the server.
  bool accept_epoch(DeliveredEpoch epoch, PartialEpoch partial);
  // Passes an encoded LoggedEpoch to the WAL and to the applier.
  void submit_record(std::string bytes);
  // Submits buffered records up to the window, or closes the subscription if memory or disk space
  // is short.
  void drain_buffer();
  bool has_disk_space(std::uint64_t byte_count) const;
  void mark_serving_replicas();
  void handle_applied();

  SubscriptionDependencies dependencies_;
  StorageContext& context_;
  std::vector<PartitionId> partitions_;
  EpochApplier applier_;
  EpochPosition position_;
  Epoch consumed_epoch_;
  std::uint64_t consumed_bytes_ = 0;
  std::deque<UnconsumedEpoch> unconsumed_epochs_;
  // Epochs up to `position_` that the WAL and the applier lack. They count as consumed.
  std::optional<SpillQueue> buffered_records_;  // Present while buffering and not closed.
  bool is_buffering_ = false;  // Until a replica is attached and the buffer is empty.
  Epoch member_closed_epoch_;
  bool is_paused_ = false;
  std::uint64_t awaited_memory_bytes_ = 0;  // While paused.
  Epoch deferred_epoch_;                    // The committed epoch at the last deferral.

  MemberLink link_;
  std::optional<MemberLink> trial_link_;
  AbandonedSubscriptions abandoned_links_;
  ServerId last_trial_member_;
  MonotonicTime last_trial_time_;
  MonotonicTime last_activity_time_;
  DeliveryLagMonitor lag_monitor_{context_.loop.get_time(), context_.loop.get_wall_time()};
  MonotonicTime trial_win_time_ = MonotonicTime::min();
  MonotonicTime min_return_time_ = MonotonicTime::min();  // To the preferred member.
  // Both count from the last accepted epoch.
  std::size_t failed_member_count_ = 0;
  int local_timeout_count_ = 0;  // Since the last epoch.
  std::optional<EpochPosition> oldest_refused_position_;

  std::optional<EpochPosition> oldest_log_position_;
  bool is_caught_up_ = false;
  bool is_closed_ = false;
  OwnedTimer timer_;
};

}  // namespace epochgraph::storage
