// One member of a Raft group, with pre-vote, check-quorum and recovery from an old or empty disk.
// It does no I/O: its driver passes in messages and time, and takes out messages and disk writes.
//
// Every incarnation starts as recovering, and counts less in quorums (raft/quorum.h). It becomes
// active once it durably holds a committed entry that a leader appended after seeing its nonce.
// The exception is a start that a RestartRecord shows to have forgotten nothing.
// Two processes may run as one member. The driver therefore records nonces in the log, and an
// incarnation that the log has superseded counts as recovering again (raft/member_table.h).
// The member appends no entries by itself: a leader's driver must append one after the election,
// and regularly afterwards.
//
// Threads: one. Invariant: entries up to the commit index never change.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "raft/log.h"
#include "raft/options.h"
#include "raft/replicator.h"

namespace epochgraph::raft {

// What a member finds on its disk.
struct StoredState {
  HardState hard_state;
  Log log;
  bool is_trusted = false;  // The operator's override: the member starts as active.
  std::optional<RestartRecord> restart_record;  // The previous start's last one.
  // An earlier start found the log empty, corrupt or behind the restart record, and the member has
  // not rejoined since. The log may thus lack entries that the member has acknowledged.
  bool has_lost_log = false;
};

// To be made durable in the order of the fields.
struct DiskWrite {
  std::optional<HardState> hard_state;
  // The last part of a snapshot, which then replaces the whole log.
  std::optional<SnapshotPart> snapshot;
  LogIndex first_index = 0;  // `entries` replace the log from here on.
  std::vector<Entry> entries;
  // Continues the previous part, unless its offset is 0. It need not be durable before the last
  // part. A write of entries ends an incomplete snapshot.
  std::optional<SnapshotPart> incomplete_snapshot;
  // For StoredState::has_lost_log. If true, it is made durable before the other fields.
  bool has_lost_log = false;
};

// What the driver demands of an election, beyond a quorum.
enum class CampaignRestriction : std::uint8_t { kNone, kAllVoters, kNoElection };

class Member {
 public:
  Member(Incarnation self, StoredState stored, const Options& options, MonotonicTime now);
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;

  // Call before any other input, and at least every few milliseconds.
  void advance_time(MonotonicTime now) { now_ = now; }
  // Call after the messages that have arrived, so that a late timer does not depose a leader.
  void check_timeouts();
  void handle_message(ServerId sender, Message message);
  // A broken connection to the leader shortens the wait for the next election.
  void handle_connection_loss(ServerId peer);
  // Before a planned stop. A leader resigns in favour of its most advanced follower. The member
  // still votes and stores entries, but never campaigns again.
  void withdraw_candidacy();
  // Applies to this member's own pre-votes.
  void restrict_campaigns(CampaignRestriction restriction) { restriction_ = restriction; }
  void delay_campaigns(MonotonicTime end_time) { earliest_campaign_time_ = end_time; }
  // After a start with the operator's override, the member supports a pre-vote, its own too, only
  // once that candidate has campaigned for `delay`. The candidate's driver has that long to
  // restrict it.
  void delay_trusted_votes(Duration delay) { trusted_vote_delay_ = delay; }
  // If set, a pre-vote also needs an active voter in every majority. Such a voter holds each
  // committed entry, however many of the other disks are old.
  void require_active_voters(bool is_required) { requires_active_voters_ = is_required; }
  // True if the voters that have lost their logs or are not `is_present` are a majority, so that
  // they alone may have committed entries. A pre-vote then needs all voters.
  bool may_lack_committed_entries(absl::FunctionRef<bool(ServerId)> is_present) const;
  // If set, no pre-vote succeeds while may_lack_committed_entries holds for its voters.
  void require_intact_logs(bool is_required) { requires_intact_logs_ = is_required; }
  // True if a candidate with a non-empty log has asked for a vote since `time`.
  bool has_seen_log_since(MonotonicTime time) const { return candidate_log_time_ >= time; }

  // A driver that keeps it stores it before it sends the result of take_messages.
  RestartRecord get_restart_record() const;
  std::vector<OutgoingMessage> take_messages();
  // Returns nullopt until the previous write is complete. A leader's messages do not wait for it.
  std::optional<DiskWrite> take_write();
  void complete_write();
  // Set from take_write until complete_write.
  std::optional<MonotonicTime> get_write_start_time() const { return write_start_time_; }
  // True if a snapshot from the leader has become the log's base since the last call. It replaces
  // the state machine's state, and is on the disk once get_durable_index() is not 0.
  bool take_installed_snapshot() { return std::exchange(has_installed_snapshot_, false); }
  // Set if the leader contradicts a committed entry, which takes more than one old disk.
  const std::optional<std::string>& get_failure() const { return failure_; }

  // The driver may read and cache entries, and trim those that are committed and durable.
  Log& get_log() { return log_; }
  const Log& get_log() const { return log_; }
  Term get_term() const { return hard_state_.term; }
  LogIndex get_commit_index() const { return commit_index_; }
  LogIndex get_durable_index() const { return durable_index_; }
  std::optional<ServerId> get_leader() const { return leader_; }
  bool is_leader() const { return replicator_.has_value(); }
  bool is_recovering() const { return is_recovering_; }
  bool is_awaiting_first_entry() const {
    return hard_state_.may_begin_log && log_.get_last_index() == 0;
  }

  // Non-voters that a leader also replicates to.
  void set_learners(std::vector<ServerId> learners);

  void set_failure_domains(FailureDomains domains) {
    members_.failure_domains = std::move(domains);
  }
  const FailureDomains& get_quorum_domains() const { return members_.get_quorum_domains(); }
  // See MemberTable for both.
  void allow_five_of_six() { members_.allows_five_of_six = true; }
  void record_proven_commit_index(LogIndex index) {
    members_.proven_commit_index = std::max(members_.proven_commit_index, index);
  }
  bool has_quorum(absl::FunctionRef<Support(ServerId)> get_support) const {
    return members_.has_quorum(log_, commit_index_, get_support);
  }
  void set_configured_members(std::vector<ServerId> members) {
    members_.configured_members = std::move(members);
  }
  // The configured members that must answer before this one campaigns. A group of one or two has
  // no voter to spare, so an old disk from before the group grew could otherwise form a quorum.
  std::vector<ServerId> list_required_non_voters() const;
  bool has_small_group() const;

  // Replaces the nonces that the state machine has recorded. If they supersede this incarnation,
  // the member starts another, as recovering, and returns true.
  bool set_recorded_nonces(NonceHistory nonces);
  // Empty unless this incarnation has predecessors. A driver that passes it to the other members
  // also passes it to this one, before it sets the recorded nonces.
  std::optional<StartAncestry> get_ancestry() const;
  void record_ancestry(ServerId member, StartAncestry ancestry) {
    members_.ancestries[member] = std::move(ancestry);
  }
  // True if the log supersedes the incarnation that has cast the last vote of `member`.
  bool has_superseded_vote(ServerId member) const;
  // Those in the rest of the log. Call before the votes of a campaign arrive.
  void set_unapplied_nonces(NonceHistory nonces) { members_.unapplied_nonces = std::move(nonces); }
  // A driver that records nonces calls this at the start, and after it has applied entries.
  void set_applied_index(LogIndex index, bool requires_recorded_nonce);

  // Why this member's last leadership ended.
  std::string_view get_resignation_reason() const { return resignation_reason_; }

  // The remaining calls are for a leader only.
  // `voters`, if not empty, differs from the current voters by at most one member, and requires
  // can_change_voters().
  LogIndex append_entry(SharedBytes payload, std::vector<ServerId> voters = {});
  bool can_change_voters() const;
  // As of the last check_timeouts.
  UplinkState get_uplink_state() const { return uplink_state_; }
  // Starts a handover to one of `candidates`, unless none has an entry of this term, or the member
  // has recently done so, or `requires_tenure` and it has just been elected. Returns the successor
  // if it has started one.
  std::optional<ServerId> resign_for_slow_link(std::span<const ServerId> candidates,
                                               bool requires_tenure);
  // Resigns once `successor`, a voter that has caught up, has the last entry, and at the latest
  // after half an election timeout.
  void resign_in_favor_of(ServerId successor);
  // The driver appends no entries meanwhile, since a voter with a longer log refuses the successor.
  bool is_handing_over() const { return handover_.has_value(); }
  bool is_round_confirmed(std::uint64_t round) const;
  Replicator& get_replicator();
  const Replicator& get_replicator() const;

 private:
  // A pre-vote or an election in progress.
  struct Campaign {
    bool is_pre_vote = true;
    std::map<ServerId, Support> votes;
    std::map<ServerId, std::uint64_t> nonces;  // Of the members that granted the pre-vote.
  };
  // What a follower knows about the leader of the current term.
  struct FollowerState {
    LogIndex matched_index = 0;
    LogIndex rejoin_index = 0;
    std::uint64_t read_round = 0;
    std::optional<AppendReply> pending_reply;
    MonotonicTime reply_deadline;  // Of `pending_reply`.
    ServerId reply_receiver;
    // The received bytes that the driver has not taken are `snapshot_bytes`, at `snapshot.offset`.
    SnapshotPart snapshot;
    std::optional<ServerId>
        waiting_snapshot_sender;  // Gets its reply once `snapshot_bytes` is taken.
    std::string snapshot_bytes;
    bool has_leader_resigned = false;
    // The last pre-vote that arrived while the leader was live, and its sender. That of a
    // successor may overtake the resignation.
    std::optional<std::pair<ServerId, VoteRequest>> early_pre_vote;
  };
  struct Handover {
    ServerId successor;
    MonotonicTime deadline;
  };

  // member.cc
  void continue_record(const RestartRecord& record);
  void check_indexes() const;
  MessageHeader get_header() const { return {hard_state_.term, self_.nonce, is_recovering_}; }
  bool has_lost_log() const { return lost_log_members_.contains(self_.member); }
  LeaderState get_leader_state() const;
  LogIndex get_acknowledged_index() const;
  RestartRecord describe_stored_state() const;
  void send_message(ServerId receiver, Message message);
  void adopt_term(Term term);
  void update_followers();
  void advance_commit_index();
  void check_rejoin();
  void try_finish_handover();
  bool is_on_other_host(ServerId member) const;
  void resign_leadership(std::string_view reason, std::optional<ServerId> successor = std::nullopt);
  void process_message(ServerId sender, const AppendReply& reply);
  void process_message(ServerId sender, const SnapshotReply& reply);

  // member_election.cc
  Duration draw_delay(Duration minimum, Duration spread);
  void reset_election_deadline();
  bool has_current_nonces() const;
  bool has_won_campaign(Campaign& campaign);
  void end_campaigns();
  void forget_leader();
  bool may_campaign() const;
  // Records a pre-vote of `candidate`. Returns false if delay_trusted_votes forbids supporting it.
  bool record_pre_vote(Incarnation candidate);
  void start_campaign(bool is_pre_vote);
  void record_vote(Campaign& campaign, ServerId voter, const MessageHeader& header);
  void process_message(ServerId sender, const VoteRequest& request);
  void process_message(ServerId sender, const VoteReply& reply);
  void process_message(ServerId sender, const Resignation& resignation);

  // member_follower.cc
  bool accept_leader(ServerId sender, const MessageHeader& header);
  // take_messages returns the reply after at most `max_delay`.
  AppendReply& schedule_reply(Duration max_delay = {});
  void append_leader_entries(AppendRequest& request);
  void follow_commit_index(LogIndex leader_commit_index);
  SnapshotPart take_snapshot_part();
  void install_snapshot(SnapshotPart last_part);
  void process_message(ServerId sender, AppendRequest& request);
  void process_message(ServerId sender, const Heartbeat& heartbeat);
  void process_message(ServerId sender, const SnapshotChunk& chunk);

  Incarnation self_;
  // The recorded nonce whose restart record this incarnation continues.
  std::optional<std::uint64_t> continued_nonce_;
  std::vector<std::uint64_t> predecessors_;  // See StartAncestry.
  const Options options_;
  std::mt19937_64 random_;
  MonotonicTime now_;

  HardState hard_state_;
  Log log_;
  LogIndex commit_index_;
  bool is_recovering_;
  bool has_withdrawn_ = false;
  bool is_trusted_;  // Until the group has had a working leader.
  // From a trusted start until the log has reached a working leader's commit index. A leader may
  // fail just after its first message.
  bool is_trusted_log_unproven_;
  Duration trusted_vote_delay_{};
  struct PreVoteSeries {
    std::uint64_t nonce = 0;
    MonotonicTime first_time;
    MonotonicTime last_time;
  };
  std::map<ServerId, PreVoteSeries>
      pre_vote_series_;  // By candidate, while is_trusted_log_unproven_.
  // The members whose last vote had VoteReply::has_lost_log, and this one while it would.
  std::set<ServerId> lost_log_members_;
  std::map<ServerId, std::uint64_t> voter_nonces_;  // Of each member's last VoteReply.
  bool requires_intact_logs_ = false;
  MonotonicTime candidate_log_time_ = MonotonicTime::min();
  CampaignRestriction restriction_ = CampaignRestriction::kNone;
  MonotonicTime earliest_campaign_time_ = MonotonicTime::min();
  bool requires_active_voters_ = false;
  // Since it last followed a leader, it has refused a candidate whose log is behind its own.
  bool has_refused_candidate_ = false;
  std::vector<ServerId> learners_;
  MemberTable members_;
  std::optional<std::string> failure_;

  std::optional<ServerId> leader_;
  MonotonicTime leader_contact_time_;
  MonotonicTime election_deadline_;
  unsigned failed_election_count_ = 0;
  std::optional<Campaign> campaign_;
  // This term's election after its timeout. It can still be won, until a pre-vote succeeds.
  std::optional<Campaign> overdue_election_;
  FollowerState follower_;
  std::optional<Replicator> replicator_;
  std::optional<Handover> handover_;  // Only with `replicator_`.
  UplinkMonitor uplink_monitor_{options_};
  UplinkState uplink_state_ = UplinkState::kHealthy;
  std::string_view resignation_reason_;  // A literal.

  // durable_index_ <= written_index_, the last entry that was handed to the driver.
  LogIndex written_index_;
  LogIndex durable_index_;
  bool is_hard_state_dirty_ = false;
  std::optional<SnapshotPart> unwritten_snapshot_;
  bool has_installed_snapshot_ = false;
  std::optional<MonotonicTime> write_start_time_;
  bool is_hard_state_in_write_ = false;
  // The disk's state after the write in progress, and after the last complete one.
  RestartRecord written_state_;
  RestartRecord durable_state_;

  std::vector<OutgoingMessage> messages_;
  // Granted votes, the member's own included, wait for the write of the hard state.
  std::vector<OutgoingMessage> votes_after_next_write_;
  std::vector<OutgoingMessage> votes_after_current_write_;
};

}  // namespace epochgraph::raft
