// For tests: minimal stand-ins for a storage server and a gateway, which follow the protocols and
// record what the sequencers send them.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "format/position_slice.h"
#include "model/record.h"
#include "rpc/gateway_messages.h"
#include "rpc/hub_messages.h"
#include "rpc/server_context.h"

namespace epochgraph {

// Subscribes to every partition, and reports progress for those that its catalog assigns to it.
class FakeStorage {
 public:
  explicit FakeStorage(ServerContext& context)
      : context_(context),
        catalog_(*context.initial_catalog),
        member_index_(context.server_id.value) {
    context_.messenger.register_handler<EpochDelivery>(
        [this](ServerId, const EpochDelivery& delivery) { handle_delivery(delivery); });
    context_.messenger.register_handler<SubscriptionRefusal>(
        [this](ServerId, const SubscriptionRefusal& refusal) {
          if (refusal.subscription_id == subscription_id_) last_failure = refusal.failure;
        });
    context_.messenger.register_handler<DivergenceNotice>(
        [this](ServerId, const DivergenceNotice&) { has_diverged = true; });
    subscribe_at_next_member();
    run_timer();
  }

  void send_statistics(const ReplicaStatistics& statistics) {
    context_.messenger.send_message(member_, statistics);
  }
  void send_hub_statistics(const HubStatistics& statistics) {
    for (const ServerId member : catalog_.topology.get_sequencers())
      context_.messenger.send_message(member, statistics);
  }
  void propose_splits(const std::vector<NodeKey>& keys) {
    HubStatistics statistics;
    for (const NodeKey& key : keys) statistics.split_candidates.push_back({key, position.epoch});
    send_hub_statistics(statistics);
  }
  void subscribe_at_next_member() {
    const std::vector<ServerId> members = catalog_.topology.get_sequencers();
    member_ = members[++member_index_ % members.size()];
    subscription_id_ = context_.loop.generate_random();
    delivery_time_ = context_.loop.get_time();
    Subscribe request{subscription_id_, position};
    for (PartitionId partition; partition.value < catalog_.get_partition_count(); ++partition) {
      request.partitions.push_back(partition);
    }
    context_.messenger.send_message(member_, request);
  }

  EpochPosition position;
  TimestampMs timestamp = 0;
  std::vector<std::int64_t> node_ids;  // Of all records of all partitions.
  std::optional<SubscriptionFailure> last_failure;
  bool has_diverged = false;
  bool is_progressing = false;       // If set, its replicas hold a lease on the log.
  Duration apply_time_per_record{};  // If not 0, it sets `durable_epoch`.
  // If set, reported instead of the newest epoch.
  std::optional<Epoch> durable_epoch;
  std::optional<Epoch> restart_epoch;
  std::optional<Epoch> prepared_epoch;

 private:
  void handle_delivery(const EpochDelivery& delivery) {
    if (delivery.subscription_id != subscription_id_) return;
    for (const DeliveredEpoch& epoch : delivery.epochs) {
      if (epoch.previous != position) return subscribe_at_next_member();
      EXPECT_GT(epoch.timestamp, timestamp);
      position = epoch.position;
      timestamp = epoch.timestamp;
      if (epoch.catalog) catalog_ = *epoch.catalog;
      const std::size_t previous_record_count = node_ids.size();
      for (const PartitionSlice& slice : epoch.slices) {
        if (slice.partition == kPositionSliceId) continue;
        for (ByteReader reader(slice.records); !reader.is_at_end();) {
          Record record;
          ASSERT_TRUE(decode_record(reader.read_string(), record));
          node_ids.push_back(record.node.id.bits);
        }
      }
      if (apply_time_per_record != Duration()) delay_epoch(node_ids.size() - previous_record_count);
    }
    delivery_time_ = context_.loop.get_time();
    send_report();
  }

  void delay_epoch(std::size_t record_count) {
    const MonotonicTime now = context_.loop.get_time();
    if (!durable_epoch) durable_epoch = Epoch(position.epoch.value - 1);
    apply_end_time_ =
        std::max(apply_end_time_, now) + apply_time_per_record * static_cast<int>(record_count);
    context_.loop.start_timer(apply_end_time_ - now, [this, epoch = position.epoch] {
      durable_epoch = std::max(*durable_epoch, epoch);
      send_report();
    });
  }

  void send_report() {
    const Epoch epoch = position.epoch;
    ProgressReport report{incarnation_, ++report_number_, {}, {{subscription_id_, epoch}}};
    for (const PartitionId partition :
         catalog_.topology.get_hosted_partitions(context_.server_id)) {
      report.replicas.push_back({partition, ReplicaState::kServing, epoch,
                                 durable_epoch.value_or(epoch), restart_epoch.value_or(epoch),
                                 prepared_epoch.value_or(epoch)});
      report.replicas.back().is_progressing = is_progressing;
    }
    context_.messenger.send_message(member_, report);
  }

  void run_timer() {
    if (context_.loop.get_time() - delivery_time_ >= kSubscriptionTimeout) {
      subscribe_at_next_member();
    }
    send_report();
    context_.loop.start_timer(kMaxReportInterval / 2, [this] { run_timer(); });
  }

  ServerContext& context_;
  Catalog catalog_;
  std::size_t member_index_;
  ServerId member_;
  std::uint64_t subscription_id_ = 0;
  const std::uint64_t incarnation_ = context_.loop.get_time().time_since_epoch().count();
  std::uint64_t report_number_ = 0;
  MonotonicTime delivery_time_;
  MonotonicTime apply_end_time_ = MonotonicTime::min();
};

// Follows the feed, and keeps the replies to the requests that a test sends through it.
class FakeGateway {
 public:
  explicit FakeGateway(ServerContext& context)
      : catalog(*context.initial_catalog), context_(context) {
    Messenger& messenger = context_.messenger;
    messenger.register_handler<FeedUpdate>(
        [this](ServerId, const FeedUpdate& update) { handle_update(update); });
    messenger.register_handler<SubmitReply>(
        [this](ServerId, const SubmitReply& reply) { replies[reply.request_id] = reply; });
    messenger.register_handler<FreshnessReply>(
        [this](ServerId, const FreshnessReply& reply) { probe_replies[reply.probe_id] = reply; });
    messenger.register_handler<ClusterStatusReply>(
        [this](ServerId, const ClusterStatusReply& reply) { status = reply; });
    messenger.register_handler<LeaderAnnouncement>(
        [this](ServerId, const LeaderAnnouncement& announcement) { hint = announcement.hint; });
    subscribe_at_next_member();
    run_timer();
  }

  template <typename Message>
  void send_message(ServerId member, const Message& message) {
    context_.messenger.send_message(member, message);
  }

  Catalog catalog;
  std::optional<Epoch> epoch;
  TimestampMs timestamp = 0;  // Of `epoch`.
  Epoch first_epoch;
  ClusterVersion first_cluster_version = 0;
  Epoch closed_epoch;
  Epoch saved_epoch;
  Epoch horizon;
  ClusterHealth health;
  LeaderHint hint;
  std::map<std::string, std::uint64_t> positions;
  std::map<std::string, std::optional<std::string>> metadata;
  std::map<std::uint64_t, SubmitReply> replies;
  std::map<std::uint64_t, FreshnessReply> probe_replies;
  std::optional<ClusterStatusReply> status;

 private:
  void handle_update(const FeedUpdate& update) {
    if (update.subscription_id != subscription_id_) return;
    if (update.base) {
      first_epoch = update.base->epoch;
      apply_summary(*update.base);
      first_cluster_version = catalog.cluster_version;
    }
    if (update.previous_epoch != epoch) return subscribe_at_next_member();
    for (const EpochSummary& summary : update.epochs) apply_summary(summary);
    EXPECT_LE(update.closed_epoch, epoch);
    // The network may reorder one subscription's updates, but no member may go back on another.
    EXPECT_GE(update.closed_epoch, subscribed_closed_epoch_);
    EXPECT_LE(update.saved_epoch, update.closed_epoch);
    EXPECT_LE(update.horizon, update.saved_epoch);
    saved_epoch = std::max(saved_epoch, update.saved_epoch);
    closed_epoch = std::max(closed_epoch, update.closed_epoch);
    horizon = update.horizon;
    if (update.health) health = *update.health;
  }

  void apply_summary(const EpochSummary& summary) {
    epoch = summary.epoch;
    timestamp = summary.timestamp;
    update_time_ = context_.loop.get_time();
    if (summary.catalog) catalog = *summary.catalog;
    for (const auto& [stream, position] : summary.positions) positions[stream] = position;
    for (const auto& [key, value] : summary.metadata) metadata[key] = value;
  }

  void subscribe_at_next_member() {
    const std::vector<ServerId> members = catalog.topology.get_sequencers();
    subscription_id_ = context_.loop.generate_random();
    update_time_ = context_.loop.get_time();
    subscribed_closed_epoch_ = closed_epoch;
    send_message(members[member_index_++ % members.size()],
                 FeedSubscribe{subscription_id_, epoch, closed_epoch});
  }

  void run_timer() {
    if (context_.loop.get_time() - update_time_ >= kFeedTimeout) subscribe_at_next_member();
    context_.loop.start_timer(kFeedTimeout / 4, [this] { run_timer(); });
  }

  ServerContext& context_;
  std::size_t member_index_ = 0;
  std::uint64_t subscription_id_ = 0;
  Epoch subscribed_closed_epoch_;
  MonotonicTime update_time_;
};

}  // namespace epochgraph
