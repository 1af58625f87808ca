// Serves storage servers' subscriptions (rpc/log_messages.h) from the log.
// Ownership: the constructor's arguments outlive the feed.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "rpc/server_context.h"
#include "sequencer/feed/delivery_schedule.h"
#include "sequencer/feed/slice_cache.h"
#include "sequencer/metrics.h"
#include "sequencer/settings.h"

namespace epochgraph {

class SliceFeed {
 public:
  SliceFeed(const ServerContext& context, const EpochHistory& history, SliceCache& cache,
            const SequencerSettings& settings, SequencerCounters& counters);

  void set_topology(const Topology& topology);
  void set_leader(std::optional<ServerId> leader) { leader_ = leader; }
  void add_subscription(ServerId server, Subscribe request);
  void remove_subscription(ServerId server, std::uint64_t subscription_id);
  void remove_server(ServerId server);
  void record_report(ServerId server, const ProgressReport& report);
  bool has_subscription(ServerId server) const;
  // False if `server` claims an epoch that this member does not have, so that its hash chain, and
  // with it the meaning of `report`, is unverified.
  bool is_report_verified(ServerId server, const ProgressReport& report) const;

  // Sends each subscriber one message, if its window and the schedule allow. Returns the time at
  // which more can be sent, or MonotonicTime::max().
  MonotonicTime send_epochs(Epoch closed_epoch);
  std::size_t get_subscription_count() const { return subscriptions_.size(); }

 private:
  using Key = std::pair<ServerId, std::uint64_t>;  // The server and the subscription_id.

  // The progress of an epoch that is sent as SliceParts.
  struct PartTransfer {
    std::shared_ptr<const SliceCache::Slices> slices;
    std::size_t partition_index = 0;  // In Subscription::partitions.
    SlicedRecords::Cursor cursor;
    std::uint32_t part_count = 0;
    std::uint64_t byte_count = 0;
  };

  struct Preview {
    EpochPosition position;
    std::uint64_t byte_count = 0;
  };

  struct Subscription {
    bool is_window_low(std::uint64_t used_bytes) const { return used_bytes >= window_bytes / 2; }
    void record_delivery(const EpochPosition& last_position, std::uint64_t byte_count);

    std::vector<PartitionId> partitions;
    std::uint64_t window_bytes = 0;
    EpochPosition position;  // Of the last committed epoch sent.
    std::deque<std::pair<Epoch, std::uint64_t>> unconsumed_messages;  // Last epoch and size.
    std::uint64_t unconsumed_bytes = 0;
    MonotonicTime report_time;
    MonotonicTime keepalive_time;
    std::optional<MonotonicTime> slicing_start_time;   // While it waits for the SliceCache.
    std::optional<PartTransfer> transfer;              // Of the epoch after `position`.
    std::deque<Preview> previews;                      // They continue `position`.
    MonotonicTime notice_time = MonotonicTime::max();  // When a CommitNotice of `position` is due.
  };

  // slice_feed_previews.cc
  CommitNotice make_notice(const EpochPosition& position, Epoch closed_epoch) const;
  void announce_commits(Epoch closed_epoch);
  // Confirms the committed previews and sends new ones. Returns the subscription's notice_time.
  MonotonicTime update_previews(const Key& key, Subscription& subscription, Epoch closed_epoch);
  // Returns true if it sent any.
  bool send_previews(const Key& key, Subscription& subscription);

  // slice_feed.cc
  std::optional<ServerId> get_report_receiver() const {
    return allows_direct_reports_ ? leader_ : std::nullopt;
  }
  // Sends DeliveryPending if it is due.
  void send_keepalive(const Key& key, Subscription& subscription, MonotonicTime now);
  bool contains_position(const EpochPosition& position) const;
  // Returns false after refusing the subscription.
  bool verify_position(const Key& key, const Subscription& subscription);
  // The earliest time to send the subscription's next epoch, which must exist.
  MonotonicTime compute_due_time(const Subscription& subscription, Epoch closed_epoch) const;
  // Returns false if the next epoch's slices are not ready.
  bool send_delivery(const Key& key, Subscription& subscription, Epoch closed_epoch);
  // Returns false if subscription.transfer has no part left.
  bool send_part(const Key& key, Subscription& subscription);

  const ServerContext& context_;
  const EpochHistory& history_;
  SliceCache& cache_;
  SequencerCounters& counters_;
  const std::uint64_t max_epoch_bytes_;  // Of one epoch's slices in an EpochDelivery.
  DeliverySchedule schedule_;
  std::optional<ServerId> leader_;
  bool allows_direct_reports_ = false;
  std::map<ServerId, MonotonicTime> direct_report_times_;  // If its last report had a DirectRoute.
  raft::LogIndex announced_index_ = 0;
  std::map<Key, Subscription> subscriptions_;
};

}  // namespace epochgraph
