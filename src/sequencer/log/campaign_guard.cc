#include "sequencer/log/campaign_guard.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "sequencer/log/vote_shortage.h"
#include "sequencer/membership/identity_records.h"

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
constexpr const char* kMissingEpochRemedy =
    "start the sequencer that has the epochs, or use `epochgraph backup recover` if none does";

}  // namespace

CampaignGuard::CampaignGuard(raft::Member& raft, const EpochHistory& history,
                             const PeerExchange& peers, const ServerContext& context,
                             MonotonicTime now)
    : raft_(raft),
      history_(history),
      peers_(peers),
      context_(context),
      settling_end_time_(raft.is_awaiting_first_entry()
                             ? now
                             : now + kSubscriptionPeriod * std::ssize(raft.get_log().get_voters())),
      last_leader_time_(now),
      next_verification_time_(now),
      next_log_time_(now + kSubscriptionLifetime) {
  // A candidate cannot tell that a vote is trusted, so the voter makes it wait for subscriptions.
  // An old disk may know fewer voters than the configuration.
  const std::size_t member_count =
      std::max(raft.get_log().get_voters().size(),
               context.initial_catalog->topology.get_sequencers().size());
  raft.delay_trusted_votes(kSubscriptionPeriod * static_cast<int>(member_count));
}

void CampaignGuard::record_subscription(ServerId server, EpochPosition position,
                                        MonotonicTime now) {
  subscriptions_[server] = {position, now};
  if (!raft_.get_leader()) census_.record_position(server, position, now);
}

void CampaignGuard::record_report(ServerId server, const ProgressReport& report,
                                  MonotonicTime now) {
  if (!raft_.get_leader()) census_.record_report(server, report, now);
}

bool CampaignGuard::should_forward_reports() const {
  return !raft_.get_leader() && scanned_ && scanned_->positions.back().epoch != Epoch();
}

bool CampaignGuard::should_ignore(const Subscribe& subscription) const {
  return subscription.after.epoch == Epoch() && !raft_.get_leader() && raft_.get_commit_index() > 0;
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
    const EpochPosition previous = scanned_->positions.back();
    scanned_->positions.push_back(
        entry->is_close_record(previous.epoch)
            ? previous
            : EpochPosition{entry->epoch, compute_chain_hash(previous.chain_hash, payload)});
    for (const MetadataUpdate& update : entry->metadata)
      apply_nonce_update(update, scanned_->nonces);
    scanned_->closed_epoch = std::max(scanned_->closed_epoch, entry->closed_epoch);
    if (auto& catalog = entry->catalog) {
      if (!scanned_->fourth_version_epoch && catalog->cluster_version >= kFourthClusterVersion)
        scanned_->fourth_version_epoch = entry->epoch;
      scanned_->catalog = std::make_shared<const Catalog>(*std::move(catalog));
    }
  }
  return true;
}

void CampaignGuard::update_quorum_rule() {
  // The catalog of epoch 0 is the configuration file's.
  if (history_.get_last_epoch() != Epoch() &&
      history_.get_catalog().cluster_version >= kFourthClusterVersion) {
    raft_.allow_five_of_six();
  }
  if (!scanned_) return;
  // A leader records an epoch as closed only after it has applied that epoch.
  const Epoch committed_epoch = scanned_->closed_epoch;
  const std::vector<EpochPosition>& positions = scanned_->positions;
  const auto next_epoch =
      std::ranges::upper_bound(positions, committed_epoch, {}, &EpochPosition::epoch);
  if (next_epoch == positions.begin()) return;
  // The close records after that epoch repeat its position, and may be uncommitted.
  const auto first_unproven = std::next(
      std::ranges::lower_bound(positions, std::prev(next_epoch)->epoch, {}, &EpochPosition::epoch));
  raft_.record_proven_commit_index(scanned_->index -
                                   static_cast<raft::LogIndex>(positions.end() - first_unproven));
  if (scanned_->fourth_version_epoch && scanned_->fourth_version_epoch <= committed_epoch)
    raft_.allow_five_of_six();
}

void CampaignGuard::update_active_voter_requirement(MonotonicTime now) {
  if (raft_.get_leader()) {
    census_.clear_reports();
    scanned_.reset();
    last_leader_time_ = now;
    next_log_time_ = now + kSubscriptionLifetime;
  }
  const bool needs_scan = !raft_.get_leader() && !raft_.is_awaiting_first_entry();
  is_scan_pending_ = needs_scan && !scan_log();
  update_quorum_rule();
  if (!needs_scan || is_scan_pending_) {
    unverified_.reset();
    unverified_servers_.reset();
    raft_.require_intact_logs(true);
    return raft_.require_active_voters(!raft_.is_awaiting_first_entry());
  }
  raft_.set_unapplied_nonces(scanned_->nonces);
  if (now < next_verification_time_) return;
  next_verification_time_ = now + kVerificationInterval;
  unverified_ = census_.find_unverified_partition(*scanned_->catalog, scanned_->positions, now);
  raft_.require_active_voters(unverified_.has_value());
  unverified_servers_ =
      census_.find_unverified_servers(*scanned_->catalog, scanned_->positions, now);
  raft_.require_intact_logs(unverified_servers_.has_value());
  // update_restriction logs a missing epoch as an error.
  if (now < next_log_time_ || find_missing_epoch()) return;
  next_log_time_ = now + kLogInterval;
  for (const std::string& description : describe_waits(now)) spdlog::warn("{}", description);
}

ReplicaState CampaignGuard::get_member_state(ServerId member) const {
  if (member == context_.server_id)
    return raft_.is_recovering() ? ReplicaState::kRecovering : ReplicaState::kServing;
  const ReplicaState state = peers_.get_peer_status(member).state;
  // Such a member may not know that its vote counts as that of a recovering one.
  return state == ReplicaState::kServing && raft_.has_superseded_vote(member)
             ? ReplicaState::kRecovering
             : state;
}

std::string CampaignGuard::describe_servers(const UnverifiedPartition& unverified) const {
  std::vector<std::string> groups;
  const auto add_group = [&](std::string_view label, const std::vector<ServerId>& servers) {
    if (servers.empty()) return;
    groups.push_back(
        fmt::format("{}: {}", label, join_server_names(scanned_->catalog->topology, servers)));
  };
  add_group("down or loading", unverified.silent_servers);
  add_group("empty", unverified.empty_servers);
  add_group("ahead of the log", unverified.ahead_servers);
  return fmt::format("{}", fmt::join(groups, "; "));
}

std::vector<std::string> CampaignGuard::describe_waits(MonotonicTime now) const {
  if (!scanned_ || raft_.get_leader() || now - last_leader_time_ < kMinReportedWait) return {};
  const std::string own_name =
      join_server_names(context_.initial_catalog->topology, {&context_.server_id, 1});
  if (scanned_->positions.back().epoch == Epoch()) {
    // A member that has a log can tell more.
    if (raft_.has_seen_log_since(now - kMinReportedWait)) return {};
    return {
        fmt::format("sequencer {} has no log, and hears no member that has one; start such a "
                    "member, or use `epochgraph backup recover` if there is none",
                    own_name)};
  }
  std::vector<std::string> descriptions;
  const auto get_state = [&](ServerId member) { return get_member_state(member); };
  Topology topology = scanned_->catalog->topology;
  std::ranges::copy_if(context_.initial_catalog->topology.servers,
                       std::back_inserter(topology.servers), [&](const ServerDescriptor& server) {
                         return scanned_->catalog->topology.find_server(server.id) == nullptr;
                       });
  std::ranges::sort(topology.servers, {}, &ServerDescriptor::id);
  if (auto description = describe_vote_shortage(raft_, topology, get_state))
    descriptions.push_back(*std::move(description));

  const std::vector<ServerId>& voters = raft_.get_log().get_voters();
  const auto is_active = [&](ServerId id) { return get_state(id) == ReplicaState::kServing; };
  if (unverified_ && 2 * std::ranges::count_if(voters, is_active) < std::ssize(voters)) {
    descriptions.push_back(fmt::format(
        "while most sequencers are recovering or down, the election waits for replicas of "
        "partition {} to show that the log has their epochs ({}); {}",
        unverified_->partition, describe_servers(*unverified_),
        unverified_->ahead_servers.empty()
            ? "start the nodes that are down, on empty disks if theirs are lost, or run "
              "trust-sequencer on half of the sequencers or more if their disks are current"
            : kMissingEpochRemedy));
  } else if (missing_epoch_ && !is_scan_pending_) {
    descriptions.push_back(
        fmt::format("storage nodes have applied epoch {}, which the log of sequencer {} lacks; {}",
                    *missing_epoch_, own_name, kMissingEpochRemedy));
  } else if (unverified_servers_ &&
             raft_.may_lack_committed_entries([](ServerId) { return true; })) {
    descriptions.push_back(fmt::format(
        "most sequencers have lost their logs, so the election waits for every storage node to "
        "show that the remaining log has its epochs ({}); {}",
        describe_servers(*unverified_servers_),
        unverified_servers_->ahead_servers.empty()
            ? "start the nodes that are down, on empty disks if theirs are lost, or run "
              "trust-sequencer on the sequencer with the newest log if it has every acknowledged "
              "epoch"
            : kMissingEpochRemedy));
  }
  return descriptions;
}

void CampaignGuard::update_restriction(MonotonicTime now) {
  std::erase_if(subscriptions_, [&](const auto& entry) {
    return entry.second.position.epoch <= history_.get_last_epoch() ||
           now - entry.second.time > kSubscriptionLifetime;
  });
  update_active_voter_requirement(now);
  missing_epoch_ = find_missing_epoch();
  if (!missing_epoch_) {
    // With all votes, no sequencer has a longer log to wait for, and no unread record matters.
    const bool is_settling =
        now < settling_end_time_ && history_.get_last_index() == history_.get_first_index();
    return raft_.restrict_campaigns(is_settling || is_scan_pending_
                                        ? raft::CampaignRestriction::kAllVoters
                                        : raft::CampaignRestriction::kNone);
  }
  raft_.restrict_campaigns(raft::CampaignRestriction::kNoElection);
  if (now < next_log_time_ || is_scan_pending_) return;
  next_log_time_ = now + kLogInterval;
  spdlog::error(
      "storage nodes have applied epoch {}, which this sequencer's log lacks, so it does not lead; "
      "start the sequencer that has it, or use `epochgraph backup recover` if none does",
      *missing_epoch_);
}

std::optional<Epoch> CampaignGuard::find_missing_epoch() const {
  if (raft_.get_leader()) return std::nullopt;
  std::optional<Epoch> newest_epoch;
  std::optional<Epoch> second_epoch;
  for (const auto& [server, subscription] : subscriptions_) {
    const EpochPosition& position = subscription.position;
    if (has_position(position)) continue;
    second_epoch = std::max(second_epoch, std::min(newest_epoch, {position.epoch}));
    newest_epoch = std::max(newest_epoch, {position.epoch});
  }
  const std::vector<PartitionPlacement>& partitions = history_.get_catalog().topology.partitions;
  return !partitions.empty() && partitions.front().replicas.size() == 1 ? newest_epoch
                                                                        : second_epoch;
}

bool CampaignGuard::has_position(const EpochPosition& position) const {
  if (position.epoch <= history_.get_last_epoch()) return true;
  if (!scanned_) return false;
  const auto found =
      std::ranges::lower_bound(scanned_->positions, position.epoch, {}, &EpochPosition::epoch);
  return found != scanned_->positions.end() && *found == position;
}

}  // namespace epochgraph
