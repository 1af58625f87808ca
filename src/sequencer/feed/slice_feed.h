// Serves storage servers' subscriptions (rpc/log_messages.h) from the committed log.
// Ownership: the constructor's arguments outlive the feed.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "base/metric_writer.h"
#include "rpc/server_context.h"
#include "sequencer/feed/delivery_schedule.h"
#include "sequencer/feed/slice_cache.h"
#include "sequencer/settings.h"

namespace epochgraph {

class SliceFeed {
 public:
  SliceFeed(const ServerContext& context, const EpochHistory& history, SliceCache& cache,
            const SequencerSettings& settings, LatencyHistogram& delivery_latency);

  void set_topology(const Topology& topology) { schedule_.set_topology(topology); }
  void add_subscription(ServerId server, Subscribe request);
  void remove_subscription(ServerId server, std::uint64_t subscription_id);
  void remove_server(ServerId server);
  void record_consumption(ServerId server, const std::vector<SubscriptionProgress>& progress);
  // True if `server` claims an epoch that this member does not have yet, so that its hash chain,
  // and with it the meaning of its reports, is unverified.
  bool is_ahead(ServerId server) const;
  bool has_subscription(ServerId server) const;
  // The leader to which the subscribers should report directly, if any.
  void set_report_target(std::optional<ServerId> leader) { report_target_ = leader; }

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

  struct Subscription {
    std::vector<PartitionId> partitions;
    std::uint64_t window_bytes = 0;
    EpochPosition position;                                           // Of the last epoch sent.
    std::deque<std::pair<Epoch, std::uint64_t>> unconsumed_messages;  // Last epoch and size.
    std::uint64_t unconsumed_bytes = 0;
    MonotonicTime report_time;
    MonotonicTime keepalive_time;
    std::optional<MonotonicTime> slicing_start_time;  // While it waits for the SliceCache.
    std::optional<PartTransfer> transfer;             // Of the epoch after `position`.
  };

  // Sends DeliveryPending if it is due.
  void send_keepalive(const Key& key, Subscription& subscription, MonotonicTime now);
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
  LatencyHistogram& delivery_latency_;
  const std::uint64_t max_epoch_bytes_;  // Of one epoch's slices in an EpochDelivery.
  DeliverySchedule schedule_;
  std::optional<ServerId> report_target_;
  std::map<Key, Subscription> subscriptions_;
};

}  // namespace epochgraph
