#include "storage/log/progress_reporter.h"

#include <algorithm>

#include "rpc/dispute_messages.h"
#include "rpc/position_message.h"

namespace epochgraph::storage {
namespace {

// Above the idle epoch interval, so that an idle server sends only one report per epoch.
constexpr Duration kReportInterval = kMaxReportInterval - 10ms;
constexpr std::size_t kRecentDigestsPerReplica = 64;

// Compares `field` of the elements with equal indexes.
template <typename Element, typename Field>
bool has_changed(const std::vector<Element>& current, const std::vector<Element>& sent,
                 Field Element::* field) {
  return !std::ranges::equal(current, sent, {}, field, field);
}

bool has_state_change(const ProgressReport& report, const ProgressReport& sent) {
  return has_changed(report.replicas, sent.replicas, &ReplicaProgress::partition) ||
         has_changed(report.replicas, sent.replicas, &ReplicaProgress::state) ||
         has_changed(report.subscriptions, sent.subscriptions,
                     &SubscriptionProgress::subscription_id);
}

bool has_epoch_change(const ProgressReport& report, const ProgressReport& sent) {
  return has_changed(report.replicas, sent.replicas, &ReplicaProgress::durable_epoch) ||
         (!report.direct_route.value && has_changed(report.subscriptions, sent.subscriptions,
                                                    &SubscriptionProgress::consumed_epoch));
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
        send_report(true);
      }) {}

void ProgressReporter::report_changes() {
  build_report();
  if (!report_timer_.is_running() || has_state_change(report_, sent_report_) ||
      receivers_.window_number != sent_window_number_) {
    send_report(true);
  } else if (has_epoch_change(report_, sent_report_)) {
    send_report(!can_skip_members());
  }
}

bool ProgressReporter::can_skip_members() const {
  return report_.direct_route.value && !report_.headroom &&
         context_.loop.get_time() < member_report_time_ + kFallbackReportInterval;
}

void ProgressReporter::build_report() {
  report_.replicas.clear();
  report_.subscriptions.clear();
  report_.direct_route = {};
  receivers_.members.clear();
  receivers_.window_number = 0;
  append_replicas(report_.replicas);
  // The leader completes a move to a serving replica, after which the former host deletes its own.
  for (ReplicaProgress& replica : report_.replicas) {
    if (!hosting_.is_durably_hosted(replica.partition)) replica.state = ReplicaState::kRecovering;
  }
  append_subscriptions_(report_, receivers_);
}

void ProgressReporter::append_replicas(std::vector<ReplicaProgress>& replicas) const {
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    replicas.push_back(replica->get_progress());
  }
  for (const PartitionId partition : hosting_.get_hosted_partitions()) {
    if (replica_set_.find_replica(partition) == nullptr) replicas.push_back({partition});
  }
}

void ProgressReporter::send_report(bool includes_members) {
  if (receivers_.members.empty()) {
    const std::vector<ServerId>& sequencers = hosting_.get_sequencers();
    receivers_.members.push_back(sequencers[fallback_member_index_++ % sequencers.size()]);
  }
  ++report_.report_number;
  const std::optional<DirectRoute>& route = report_.direct_route.value;
  if (route) context_.messenger.send_message(route->leader, report_);
  const MonotonicTime now = context_.loop.get_time();
  if (includes_members) {
    for (const ServerId member : receivers_.members) {
      if (!route || member != route->leader) context_.messenger.send_message(member, report_);
    }
    member_report_time_ = now;
    sent_window_number_ = receivers_.window_number;
  }
  report_.headroom.reset();
  sent_report_ = report_;
  report_timer_.restart_timer(
      includes_members ? kReportInterval : member_report_time_ + kFallbackReportInterval - now);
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
  if (receivers_.members.empty() || newest.epoch == Epoch() || !has_loaded_disk(report_)) return;
  context_.messenger.send_message(receivers_.members.front(),
                                  ForwardedPosition{context_.server_id, newest});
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
  if (receivers_.members.empty() || statistics.digests.empty()) return;
  context_.messenger.send_message(receivers_.members.front(), statistics);
}

}  // namespace epochgraph::storage
