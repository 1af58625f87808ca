#include "storage/log/progress_reporter.h"

#include <algorithm>

#include "rpc/dispute_messages.h"
#include "rpc/position_message.h"

namespace epochgraph::storage {
namespace {

// Above the idle epoch interval, so that an idle server sends only one report per epoch.
constexpr Duration kReportInterval = kMaxReportInterval - 10ms;
constexpr std::size_t kRecentDigestsPerReplica = 64;

bool has_urgent_change(const ProgressReport& report, const ProgressReport& sent_report) {
  const auto is_same_replica = [](const ReplicaProgress& left, const ReplicaProgress& right) {
    return left.partition == right.partition && left.state == right.state &&
           left.durable_epoch == right.durable_epoch;
  };
  const auto is_same_subscription = [](const SubscriptionProgress& left,
                                       const SubscriptionProgress& right) {
    return left.subscription_id == right.subscription_id &&
           left.consumed_epoch == right.consumed_epoch;
  };
  return !std::ranges::equal(report.replicas, sent_report.replicas, is_same_replica) ||
         !std::ranges::equal(report.subscriptions, sent_report.subscriptions, is_same_subscription);
}

}  // namespace

ProgressReporter::ProgressReporter(StorageContext& context, const HostingCatalog& hosting,
                                   const ReplicaSet& replica_set,
                                   SubscriptionSource append_subscriptions)
    : context_(context),
      hosting_(hosting),
      replica_set_(replica_set),
      append_subscriptions_(std::move(append_subscriptions)),
      report_{.incarnation = context.loop.generate_random()},
      report_timer_(context.loop, [this] {
        build_report();
        send_report();
      }) {}

void ProgressReporter::report_changes() {
  build_report();
  if (!report_timer_.is_running() || has_urgent_change(report_, sent_report_)) send_report();
}

void ProgressReporter::build_report() {
  report_.replicas.clear();
  report_.subscriptions.clear();
  members_.clear();
  append_replicas(report_.replicas);
  // The leader completes a move to a serving replica, after which the former host deletes its own.
  for (ReplicaProgress& replica : report_.replicas) {
    if (!hosting_.is_durably_hosted(replica.partition)) replica.state = ReplicaState::kRecovering;
  }
  append_subscriptions_(report_, members_);
}

void ProgressReporter::append_replicas(std::vector<ReplicaProgress>& replicas) const {
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    replicas.push_back(replica->get_progress());
  }
  for (const PartitionId partition : hosting_.get_hosted_partitions()) {
    if (replica_set_.find_replica(partition) == nullptr) replicas.push_back({partition});
  }
}

void ProgressReporter::send_report() {
  if (members_.empty()) {
    const std::vector<ServerId>& sequencers = hosting_.get_sequencers();
    members_.push_back(sequencers[fallback_member_index_++ % sequencers.size()]);
  }
  ++report_.report_number;
  for (const ServerId member : members_) context_.messenger.send_message(member, report_);
  report_.headroom.reset();
  sent_report_ = report_;
  report_timer_.restart_timer(kReportInterval);
}

void ProgressReporter::record_digest(const ReplicaDigest& digest) {
  digests_.push_back(digest);
  recent_digests_.push_back(digest);
  while (recent_digests_.size() > kRecentDigestsPerReplica * replica_set_.get_replicas().size()) {
    recent_digests_.pop_front();
  }
}

bool ProgressReporter::has_reported_digest(const ReplicaDigest& digest) const {
  return std::ranges::find(recent_digests_, digest) != recent_digests_.end();
}

void ProgressReporter::send_position() {
  EpochPosition newest;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    if (replica->get_applied_epoch() > newest.epoch) newest = replica->get_position();
  }
  if (members_.empty() || newest.epoch == Epoch() || !has_loaded_disk(report_)) return;
  context_.messenger.send_message(members_.front(), ForwardedPosition{context_.server_id, newest});
}

void ProgressReporter::send_statistics() {
  send_position();
  ReplicaStatistics statistics{.digests = std::exchange(digests_, {})};
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    const std::vector<IndexStatistics> indexes = replica->lock_partition()->take_index_statistics();
    // A replica that is catching up applies faster than events arrive.
    if (!replica->is_serving()) continue;
    statistics.indexes.insert(statistics.indexes.end(), indexes.begin(), indexes.end());
  }
  CopyOrigins copies;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    if (const auto source = replica->get_copy_source())
      copies.origins.push_back({partition, *source});
  }
  for (const ServerId member : hosting_.get_sequencers()) {
    if (!copies.origins.empty()) context_.messenger.send_message(member, copies);
  }
  if (members_.empty() || statistics.digests.empty()) return;
  context_.messenger.send_message(members_.front(), statistics);
}

}  // namespace epochgraph::storage
