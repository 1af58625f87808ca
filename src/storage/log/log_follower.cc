#include "storage/log/log_follower.h"

#include <algorithm>
#include <map>

namespace epochgraph::storage {

LogFollower::LogFollower(const SubscriptionDependencies& dependencies, TrimmedHandler on_trimmed)
    : dependencies_(dependencies), on_trimmed_(std::move(on_trimmed)) {}

void LogFollower::follow_replicas(const std::vector<ReplicaPtr>& replicas) {
  std::map<Epoch, std::vector<ReplicaPtr>> groups;
  for (const ReplicaPtr& replica : replicas) {
    groups[replica->get_applied_epoch()].push_back(replica);
  }
  for (auto& [epoch, group] : groups) {
    start_subscription(group, dependencies_.hosting.get_preferred_sequencer());
  }
}

void LogFollower::follow_replicas_together(std::vector<ReplicaPtr> replicas) {
  std::erase_if(replicas, [](const ReplicaPtr& replica) { return replica->is_dropped(); });
  if (!replicas.empty())
    start_subscription(replicas, dependencies_.hosting.get_preferred_sequencer());
}

void LogFollower::start_buffering(PartitionId partition, EpochPosition position) {
  stop_buffering(partition);
  subscriptions_.push_back(std::make_unique<Subscription>(
      dependencies_, partition, position, dependencies_.hosting.get_preferred_sequencer()));
}

void LogFollower::stop_buffering(PartitionId partition) {
  for (const auto& subscription : subscriptions_) {
    if (subscription->is_awaiting_replica(partition)) subscription->close_subscription();
  }
}

bool LogFollower::try_attach_replica(const ReplicaPtr& replica) {
  for (const auto& subscription : subscriptions_) {
    if (!subscription->is_awaiting_replica(replica->get_id())) continue;
    subscription->attach_replica(replica);
    return true;
  }
  return false;
}

void LogFollower::start_subscription(const std::vector<ReplicaPtr>& replicas, ServerId member) {
  const EpochPosition after =
      replicas.empty()
          ? newest_position_
          : (*std::ranges::min_element(replicas, {}, &Replica::get_applied_epoch))->get_position();
  subscriptions_.push_back(std::make_unique<Subscription>(dependencies_, replicas, after, member));
  dependencies_.events.handle_progress();
}

void LogFollower::regroup_subscriptions() {
  const auto is_mergeable = [](const std::unique_ptr<Subscription>& subscription) {
    return subscription->is_caught_up() && !subscription->is_closed();
  };
  const bool should_merge = std::ranges::count_if(subscriptions_, is_mergeable) > 1;
  for (const auto& subscription : subscriptions_) {
    if ((should_merge && is_mergeable(subscription)) ||
        std::ranges::any_of(subscription->get_replicas(), &Replica::is_dropped)) {
      subscription->close_subscription();
    }
  }
  replace_closed_subscriptions();
  if (subscriptions_.empty() && dependencies_.hosting.get_hosted_partitions().empty()) {
    start_subscription({}, dependencies_.hosting.get_preferred_sequencer());
  }
}

void LogFollower::replace_closed_subscriptions() {
  // Subscriptions that were closed for a merge are replaced together.
  const bool is_merge_pending = std::ranges::any_of(subscriptions_, [](const auto& subscription) {
    return subscription->is_caught_up() && subscription->is_closed() &&
           !subscription->is_finished();
  });
  std::vector<ReplicaPtr> caught_up_replicas;
  std::vector<ReplicaPtr> lagging_replicas;
  ServerId member;
  for (std::unique_ptr<Subscription>& entry : subscriptions_) {
    if (!entry->is_finished() || (entry->is_caught_up() && is_merge_pending)) continue;
    const std::unique_ptr<Subscription> subscription = std::move(entry);
    const std::optional<EpochPosition>& oldest = subscription->get_oldest_log_position();
    const EpochPosition position = oldest.value_or(subscription->get_position());
    if (position.epoch > newest_position_.epoch) newest_position_ = position;
    for (const ReplicaPtr& replica : subscription->get_replicas()) {
      if (replica->is_dropped()) continue;
      if (oldest && replica->get_applied_epoch() < oldest->epoch) {
        on_trimmed_(replica, oldest->epoch);
      } else if (subscription->is_caught_up()) {
        caught_up_replicas.push_back(replica);
        member = subscription->get_member();
      } else {
        lagging_replicas.push_back(replica);
      }
    }
  }
  std::erase(subscriptions_, nullptr);
  if (!caught_up_replicas.empty()) start_subscription(caught_up_replicas, member);
  follow_replicas(lagging_replicas);
}

void LogFollower::handle_delivery(EpochDelivery& delivery) {
  for (const auto& subscription : subscriptions_) subscription->handle_delivery(delivery);
}

void LogFollower::handle_part(const SlicePart& part) {
  for (const auto& subscription : subscriptions_) subscription->handle_part(part);
}

void LogFollower::handle_pending(const DeliveryPending& pending) {
  for (const auto& subscription : subscriptions_) subscription->handle_pending(pending);
}

void LogFollower::handle_refusal(const SubscriptionRefusal& refusal) {
  for (const auto& subscription : subscriptions_) subscription->handle_refusal(refusal);
}

void LogFollower::handle_connection_loss(ServerId peer) {
  for (const auto& subscription : subscriptions_) subscription->handle_connection_loss(peer);
}

void LogFollower::handle_wal_sync() {
  for (const auto& subscription : subscriptions_) subscription->update_consumed_epoch();
}

void LogFollower::suspect_member(PartitionId partition) {
  for (const auto& subscription : subscriptions_) {
    const std::vector<ReplicaPtr>& replicas = subscription->get_replicas();
    if (std::ranges::find(replicas, partition, &Replica::get_id) != replicas.end()) {
      subscription->suspect_member();
    }
  }
}

bool LogFollower::has_caught_up_subscription() const {
  return std::ranges::any_of(subscriptions_, &Subscription::is_caught_up);
}

void LogFollower::append_progress(ProgressReport& report, ReportReceivers& receivers) const {
  for (const auto& subscription : subscriptions_) subscription->append_progress(report, receivers);
}

}  // namespace epochgraph::storage
