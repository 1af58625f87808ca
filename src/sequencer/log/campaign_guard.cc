#include "sequencer/log/campaign_guard.h"

#include <fmt/ranges.h>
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
// Longer than an ordinary election.
constexpr Duration kMinReportedWait = 3s;
constexpr std::uint64_t kMaxScannedBytes = std::uint64_t{8} << 20;  // Per iteration.

}  // namespace

CampaignGuard::CampaignGuard(raft::Member& raft, const EpochHistory& history, MonotonicTime now)
    : raft_(raft),
      history_(history),
      settling_end_time_(raft.is_awaiting_first_entry()
                             ? now
                             : now + kSubscriptionPeriod * std::ssize(raft.get_log().get_voters())),
      last_leader_time_(now),
      next_verification_time_(now),
      next_log_time_(now + kSubscriptionLifetime) {}

void CampaignGuard::record_subscription(ServerId server, EpochPosition position,
                                        MonotonicTime now) {
  subscriptions_[server] = {position.epoch, now};
  if (!raft_.get_leader()) census_.record_position(server, position, now);
}

void CampaignGuard::record_report(ServerId server, const ProgressReport& report,
                                  MonotonicTime now) {
  if (!raft_.get_leader()) census_.record_report(server, report, now);
}

bool CampaignGuard::should_forward_reports() const {
  // The catalog of epoch 0 is the configuration file's, which does not know the cluster's version.
  return !raft_.get_leader() && scanned_ && scanned_->positions.back().epoch != Epoch() &&
         scanned_->catalog->cluster_version >= kThirdClusterVersion;
}

bool CampaignGuard::scan_log() {
  raft::Log& log = raft_.get_log();
  // A snapshot is being installed.
  if (history_.get_last_index() < log.get_base().index ||
      history_.get_last_index() > log.get_last_index()) {
    return false;
  }
  if (!scanned_ || scanned_->index < history_.get_last_index() ||
      !log.contains_entry(scanned_->index, scanned_->term)) {
    scanned_ = {history_.get_last_index(),
                log.get_term(history_.get_last_index()),
                {history_.get_state().position},
                history_.get_state().catalog};
  }
  for (std::uint64_t byte_count = 0; scanned_->index < log.get_last_index();) {
    if (byte_count >= kMaxScannedBytes) return false;
    const std::optional<raft::Entry> stored = log.find_entry(scanned_->index + 1);
    if (!stored) return false;
    byte_count += stored->payload.get_size();
    ++scanned_->index;
    scanned_->term = stored->term;
    const std::string_view payload = stored->payload.get_view();
    Result<EpochEntry> entry = decode_from_string<EpochEntry>(payload);
    if (!entry) continue;  // Applying it stops the member with the reason.
    scanned_->positions.push_back(
        {entry->epoch, compute_chain_hash(scanned_->positions.back().chain_hash, payload)});
    if (auto& catalog = entry->catalog)
      scanned_->catalog = std::make_shared<const Catalog>(*std::move(catalog));
  }
  return true;
}

void CampaignGuard::update_active_voter_requirement(MonotonicTime now) {
  if (raft_.get_leader()) {
    census_.clear_reports();
    scanned_.reset();
    last_leader_time_ = now;
    next_log_time_ = now + kSubscriptionLifetime;
  }
  if (raft_.get_leader() || raft_.is_awaiting_first_entry() || !scan_log()) {
    unverified_.reset();
    return raft_.require_active_voters(!raft_.is_awaiting_first_entry());
  }
  if (now < next_verification_time_) return;
  next_verification_time_ = now + kVerificationInterval;
  unverified_ =
      census_.find_unverified_partition(scanned_->catalog->topology, scanned_->positions, now);
  raft_.require_active_voters(unverified_.has_value());
  if (now < next_log_time_ || !has_log_reached(compute_applied_epoch())) return;
  if (const std::optional<std::string> description = describe_wait(now)) {
    next_log_time_ = now + kLogInterval;
    spdlog::warn("{}", *description);
  }
}

std::optional<std::string> CampaignGuard::describe_wait(MonotonicTime now) const {
  if (!unverified_ || !scanned_ || scanned_->positions.back().epoch == Epoch() ||
      now - last_leader_time_ < kMinReportedWait) {
    return std::nullopt;
  }
  std::vector<std::string> groups;
  const auto add_group = [&](std::string_view label, const std::vector<ServerId>& servers) {
    std::vector<std::string> names;
    for (const ServerId id : servers) {
      const ServerDescriptor* server = scanned_->catalog->topology.find_server(id);
      names.push_back(server != nullptr ? server->name : fmt::format("node number {}", id));
    }
    if (!names.empty()) groups.push_back(fmt::format("{}: {}", label, fmt::join(names, ", ")));
  };
  add_group("down or loading", unverified_->silent_servers);
  add_group("empty", unverified_->empty_servers);
  add_group("ahead of the log", unverified_->ahead_servers);
  return fmt::format(
      "while most sequencers are recovering or down, the election waits for replicas of partition "
      "{} to show that the log has their epochs ({}); {}",
      unverified_->partition, fmt::join(groups, "; "),
      unverified_->ahead_servers.empty()
          ? "start the nodes that are down, on empty disks if theirs are lost, or run "
            "trust-sequencer on half of the sequencers or more if their disks are current"
          : "start the sequencer that has the epochs, or restore a backup if none does");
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
