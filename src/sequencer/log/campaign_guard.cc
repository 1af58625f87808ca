#include "sequencer/log/campaign_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"

namespace epochgraph {
namespace {

// Without a leader, a storage server subscribes at each member in turn. This outlasts one round.
constexpr Duration kSubscriptionLifetime = 6s;
constexpr Duration kSubscriptionPeriod = kSubscriptionTimeout * 3 / 2;  // Per member, at most.
constexpr Duration kLogInterval = 10s;
constexpr Duration kVerificationInterval = 5ms;

}  // namespace

CampaignGuard::CampaignGuard(raft::Member& raft, const EpochHistory& history, MonotonicTime now)
    : raft_(raft),
      history_(history),
      settling_end_time_(raft.is_awaiting_first_entry()
                             ? now
                             : now + kSubscriptionPeriod * std::ssize(raft.get_log().get_voters())),
      next_verification_time_(now),
      next_log_time_(now + kSubscriptionLifetime) {}

void CampaignGuard::record_subscription(ServerId server, const Subscribe& request,
                                        MonotonicTime now) {
  const Subscription subscription{request.after.epoch, now};
  subscriptions_[server] = subscription;
  for (const PartitionId partition : request.partitions) {
    replica_subscriptions_[partition][server] = subscription;
  }
}

std::optional<PartitionId> CampaignGuard::find_unverified_partition(MonotonicTime now) {
  // The history may predate a move of replicas, so only their number is taken from it.
  const std::vector<PartitionPlacement>& placements = history_.get_catalog().topology.partitions;
  for (PartitionId partition; partition.value < placements.size(); ++partition) {
    std::size_t covered_count = 0;
    std::size_t empty_count = 0;
    bool has_replica_ahead = false;
    for (const auto& [server, subscription] : replica_subscriptions_[partition]) {
      if (now - subscription.time > kSubscriptionLifetime) continue;
      if (subscription.epoch == Epoch()) {
        ++empty_count;
      } else if (has_log_reached(subscription.epoch)) {
        ++covered_count;
      } else {
        has_replica_ahead = true;
      }
    }
    // A closed epoch is on a majority. An empty replica may have lost it, so it counts only if no
    // replica is left that could have it.
    const std::size_t replica_count = placements[partition.value].replicas.size();
    if (2 * covered_count < replica_count &&
        (has_replica_ahead || covered_count + empty_count < replica_count)) {
      return partition;
    }
  }
  return std::nullopt;
}

void CampaignGuard::update_active_voter_requirement(MonotonicTime now) {
  if (raft_.get_leader() || raft_.is_awaiting_first_entry()) {
    if (raft_.get_leader()) {
      replica_subscriptions_.clear();
      next_log_time_ = now + kSubscriptionLifetime;
    }
    return raft_.require_active_voters(!raft_.is_awaiting_first_entry());
  }
  if (now < next_verification_time_) return;
  next_verification_time_ = now + kVerificationInterval;
  const std::optional<PartitionId> partition = find_unverified_partition(now);
  raft_.require_active_voters(partition.has_value());
  if (!partition || !raft_.is_recovering() || now < next_log_time_ ||
      !has_log_reached(compute_applied_epoch())) {
    return;
  }
  next_log_time_ = now + kLogInterval;
  spdlog::warn(
      "too few replicas of partition {} have shown that this sequencer's log has their epochs; if "
      "most sequencers are recovering, an election waits for the storage nodes",
      *partition);
}

void CampaignGuard::update_restriction(MonotonicTime now) {
  std::erase_if(subscriptions_, [&](const auto& entry) {
    return entry.second.epoch <= history_.get_last_epoch() ||
           now - entry.second.time > kSubscriptionLifetime;
  });
  update_active_voter_requirement(now);
  const Epoch applied_epoch = compute_applied_epoch();
  if (has_log_reached(applied_epoch)) {
    // With all votes, no sequencer has a longer log to wait for.
    const bool is_settling =
        now < settling_end_time_ && history_.get_last_index() == history_.get_first_index();
    return raft_.restrict_campaigns(is_settling ? raft::CampaignRestriction::kAllVoters
                                                : raft::CampaignRestriction::kNone);
  }
  raft_.restrict_campaigns(raft::CampaignRestriction::kNoElection);
  if (now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  spdlog::error(
      "storage nodes have applied epoch {}, which this sequencer's log lacks, so it does not lead; "
      "start the sequencer that has it, or restore a backup if none does",
      applied_epoch);
}

Epoch CampaignGuard::compute_applied_epoch() const {
  Epoch newest_epoch;
  Epoch second_epoch;
  for (const auto& [server, subscription] : subscriptions_) {
    second_epoch = std::max(second_epoch, std::min(newest_epoch, subscription.epoch));
    newest_epoch = std::max(newest_epoch, subscription.epoch);
  }
  const std::vector<PartitionPlacement>& partitions = history_.get_catalog().topology.partitions;
  return !partitions.empty() && partitions.front().replicas.size() == 1 ? newest_epoch
                                                                        : second_epoch;
}

bool CampaignGuard::has_log_reached(Epoch epoch) {
  raft::Log& log = raft_.get_log();
  // Each entry adds at least one epoch, and a restore adds many.
  const raft::LogIndex last_index = log.get_last_index();
  if (epoch <= history_.get_last_epoch() + (last_index - history_.get_last_index())) return true;
  if (last_index == log.get_base().index) return false;
  if (const std::pair last_entry(last_index, log.get_last_term()); decoded_entry_ != last_entry) {
    // A follower that is catching up need not decode each entry.
    if (raft_.get_leader()) return false;
    const std::optional<raft::Entry> stored = log.find_entry(last_index);
    if (!stored) return false;
    const Result<EpochEntry> entry = decode_from_string<EpochEntry>(stored->payload.get_view());
    decoded_entry_ = last_entry;
    decoded_epoch_ = entry ? entry->epoch : Epoch();
  }
  return epoch <= decoded_epoch_;
}

}  // namespace epochgraph
