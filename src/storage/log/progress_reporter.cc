#include "storage/log/progress_reporter.h"

#include <algorithm>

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
         has_changed(report.subscriptions, sent.subscriptions,
                     &SubscriptionProgress::consumed_epoch);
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
  if (!report_timer_.is_running() || has_state_change(report_, sent_report_)) {
    send_report(true);
  } else if (has_epoch_change(report_, sent_report_)) {
    send_report(!can_delay_member_report());
  }
}

bool ProgressReporter::can_delay_member_report() const {
  return report_.direct_route && !report_.direct_route->is_window_low && !report_.headroom &&
         context_.loop.get_time() < member_report_time_ + kFallbackReportInterval;
}

void ProgressReporter::build_report() {
  report_.replicas.clear();
  report_.subscriptions.clear();
  report_.direct_route.reset();
  members_.clear();
  append_replicas(report_.replicas);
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

void ProgressReporter::send_report(bool includes_members) {
  if (members_.empty()) {
    const std::vector<ServerId>& sequencers = hosting_.get_sequencers();
    members_.push_back(sequencers[fallback_member_index_++ % sequencers.size()]);
  }
  ++report_.report_number;
  const std::optional<DirectRoute>& route = report_.direct_route;
  if (route) context_.messenger.send_message(route->leader, report_);
  const MonotonicTime now = context_.loop.get_time();
  if (includes_members) {
    for (const ServerId member : members_) {
      if (!route || member != route->leader) context_.messenger.send_message(member, report_);
    }
    member_report_time_ = now;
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

void ProgressReporter::send_statistics() {
  ReplicaStatistics statistics{.digests = std::exchange(digests_, {})};
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    const std::vector<IndexStatistics> indexes = replica->get_partition().take_index_statistics();
    // A replica that is catching up applies faster than events arrive.
    if (!replica->is_serving()) continue;
    statistics.indexes.insert(statistics.indexes.end(), indexes.begin(), indexes.end());
  }
  if (members_.empty() || statistics.digests.empty()) return;
  context_.messenger.send_message(members_.front(), statistics);
}

}  // namespace epochgraph::storage
