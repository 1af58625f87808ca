// Dispatch, disk writes, rejoining and the leader's part of Member.
#include "raft/member.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/defect.h"

namespace epochgraph::raft {

Member::Member(Incarnation self, StoredState stored, const Options& options, MonotonicTime now)
    : self_{self.member, begin_lineage(self.nonce)},
      options_(options),
      random_(self.nonce),
      now_(now),
      hard_state_(stored.hard_state),
      log_(std::move(stored.log)),
      commit_index_(log_.get_base().index),
      is_recovering_(!stored.is_trusted && !is_defect_injected(Defect::kOrdinaryVoteAfterRollback)),
      is_trusted_(stored.is_trusted),
      is_trusted_log_unproven_(stored.is_trusted),
      written_index_(log_.get_last_index()),
      durable_index_(log_.get_last_index()) {
  members_.ignores_failure_domains = stored.is_trusted;
  durable_state_ = describe_stored_state();
  if (const auto& record = stored.restart_record;
      record && record->is_satisfied_by(hard_state_, log_)) {
    // The override begins a new lineage, because the log may supersede that of the record.
    if (!stored.is_trusted) continue_record(*record);
    is_recovering_ = false;
    commit_index_ = std::max(commit_index_, record->commit_index);
  }
  const bool is_log_incomplete =
      log_.get_last_index() == 0 ||
      (stored.restart_record && !stored.restart_record->has_last_entry_in(log_));
  if (is_recovering_ &&
      (stored.has_lost_log || (is_log_incomplete && !hard_state_.may_begin_log))) {
    lost_log_members_.insert(self_.member);
  }
  if (hard_state_.term < log_.get_last_term()) adopt_term(log_.get_last_term());
  forget_leader();
}

void Member::continue_record(const RestartRecord& record) {
  continued_nonce_ = record.nonce;
  predecessors_ = record.unrecorded_nonces.value.value_or(std::vector<std::uint64_t>());
  do {
    self_.nonce = continue_lineage(record.nonce, random_());
  } while (std::ranges::count(predecessors_, self_.nonce) != 0);
}

std::optional<StartAncestry> Member::get_ancestry() const {
  if (predecessors_.empty()) return std::nullopt;
  return StartAncestry{self_.nonce, predecessors_};
}

void Member::check_timeouts() {
  uplink_state_ = UplinkState::kHealthy;
  if (!is_leader()) {
    // A member whose disk is busy could not store its vote, and would only raise the term.
    if (now_ >= election_deadline_ && !write_start_time_ && may_campaign()) start_campaign(true);
    return;
  }
  if (handover_) return try_finish_handover();
  const bool is_disk_stalled = write_start_time_ && commit_index_ > durable_index_ &&
                               now_ - *write_start_time_ >= options_.disk_stall_timeout;
  const bool is_removed =
      can_change_voters() && std::ranges::count(log_.get_voters(), self_.member) == 0;
  if (is_disk_stalled) return resign_leadership("its disk has stalled");
  if (is_removed) return resign_leadership("it is no longer a voter");
  if (!get_replicator().has_recent_quorum(get_leader_state(), now_))
    return resign_leadership("no quorum answers");
  uplink_state_ =
      uplink_monitor_.record_sample(get_replicator().sample_uplink(get_leader_state(), now_), now_);
}

std::optional<ServerId> Member::resign_for_slow_link(std::span<const ServerId> candidates,
                                                     bool requires_tenure) {
  const std::optional<ServerId> successor = get_replicator().find_successor(candidates, now_);
  if (!successor || handover_ || !uplink_monitor_.may_resign(requires_tenure, now_) ||
      !get_replicator().is_caught_up(*successor, get_replicator().get_first_index(), now_)) {
    return std::nullopt;
  }
  uplink_monitor_.record_resignation(now_);
  resign_in_favor_of(*successor);
  return successor;
}

void Member::resign_in_favor_of(ServerId successor) {
  if (!handover_) handover_ = {successor, now_ + options_.election_timeout / 2};
  try_finish_handover();
}

void Member::try_finish_handover() {
  const auto [successor, deadline] = handover_.value();
  if (now_ < deadline && !get_replicator().is_caught_up(successor, log_.get_last_index(), now_))
    return;
  resign_leadership("it has handed over", successor);
  // Its log is the longest, so it would win again.
  election_deadline_ += 3 * options_.election_timeout;
}

void Member::handle_message(ServerId sender, Message message) {
  if (failure_) return;
  std::visit(
      [&](auto& alternative) {
        if (alternative.header.term > hard_state_.term) adopt_term(alternative.header.term);
        process_message(sender, alternative);
      },
      message);
}

void Member::handle_connection_loss(ServerId peer) {
  if (leader_ == peer && !is_leader()) forget_leader();
}

void Member::withdraw_candidacy() {
  has_withdrawn_ = true;
  end_campaigns();
  if (!is_leader()) return;
  // The successor wins only if its log is as long as that of each voter.
  replicator_->append_messages(get_leader_state(), now_, messages_);
  resign_leadership("it is stopping", replicator_->find_successor(log_.get_voters(), now_));
}

RestartRecord Member::describe_stored_state() const {
  return {.term = hard_state_.term,
          .voted_for = hard_state_.voted_for,
          .last_index = log_.get_last_index(),
          .last_term = log_.get_last_term()};
}

RestartRecord Member::get_restart_record() const {
  RestartRecord record = durable_state_;
  // Only a recorded nonce is superseded if the member meanwhile runs on another host.
  const bool is_recorded = !members_.applied_index || members_.is_recorded(self_);
  record.is_active = !is_recovering_ && !failure_ && (is_recorded || continued_nonce_);
  // An unrecorded start must not advance the restart count: a machine with rolled-back memory
  // could otherwise pass the recorded count by restarting.
  record.nonce = is_recorded ? self_.nonce : continued_nonce_.value_or(self_.nonce);
  if (!is_recorded && continued_nonce_) {
    std::vector<std::uint64_t>& nonces = record.unrecorded_nonces.value.emplace(predecessors_);
    nonces.push_back(self_.nonce);
    if (nonces.size() > kMaxPredecessorCount) nonces.erase(nonces.begin());
  }
  record.commit_index = std::min(commit_index_, durable_index_);
  return record;
}

void Member::check_indexes() const {
  const LogIndex last_index = log_.get_last_index();
  GRAPH_CHECK(durable_index_ <= written_index_ && written_index_ <= last_index,
              "the durable, written and last indexes {}, {} and {} do not ascend", durable_index_,
              written_index_, last_index);
  GRAPH_CHECK(log_.get_base().index <= commit_index_ && commit_index_ <= last_index,
              "commit index {} is outside [{}, {}]", commit_index_, log_.get_base().index,
              last_index);
  GRAPH_CHECK(log_.get_last_term() <= hard_state_.term, "the log has term {} in term {}",
              log_.get_last_term(), hard_state_.term);
}

std::vector<OutgoingMessage> Member::take_messages() {
  check_indexes();
  if (replicator_) replicator_->append_messages(get_leader_state(), now_, messages_);
  if (follower_.pending_reply && now_ >= follower_.reply_deadline) {
    std::optional<AppendReply> reply = std::exchange(follower_.pending_reply, std::nullopt);
    reply->header = get_header();
    reply->read_round = follower_.read_round;
    reply->matched_index = follower_.matched_index;
    reply->durable_index = std::min(follower_.matched_index, get_acknowledged_index());
    send_message(follower_.reply_receiver, *reply);
  }
  return std::exchange(messages_, {});
}

std::optional<DiskWrite> Member::take_write() {
  check_indexes();
  const bool has_snapshot_part = follower_.snapshot_bytes.size() >= options_.max_message_bytes;
  const bool has_changes = has_snapshot_part || is_hard_state_dirty_ || unwritten_snapshot_ ||
                           written_index_ < log_.get_last_index();
  if (write_start_time_ || !has_changes) return std::nullopt;
  DiskWrite write{.snapshot = std::exchange(unwritten_snapshot_, std::nullopt),
                  .first_index = written_index_ + 1,
                  .has_lost_log = has_lost_log()};
  if (has_snapshot_part) {
    const SnapshotPart& part = write.incomplete_snapshot.emplace(take_snapshot_part());
    if (const auto sender = std::exchange(follower_.waiting_snapshot_sender, std::nullopt)) {
      send_message(*sender, SnapshotReply{get_header(), part.prefix.index, part.get_end_offset()});
    }
  }
  is_hard_state_in_write_ = std::exchange(is_hard_state_dirty_, false);
  if (is_hard_state_in_write_) write.hard_state = hard_state_;
  while (written_index_ < log_.get_last_index()) {
    std::optional<Entry> entry = log_.find_entry(++written_index_);
    GRAPH_CHECK(entry, "entry {} was evicted before it was written", written_index_);
    write.entries.push_back(std::move(*entry));
  }
  votes_after_current_write_ = std::exchange(votes_after_next_write_, {});
  write_start_time_ = now_;
  written_state_ = describe_stored_state();
  return write;
}

void Member::complete_write() {
  GRAPH_CHECK(write_start_time_, "member {} has no write in progress", self_.member);
  write_start_time_.reset();
  durable_state_ = written_state_;
  if (!unwritten_snapshot_) durable_index_ = written_index_;
  if (is_hard_state_in_write_ && !votes_after_current_write_.empty()) reset_election_deadline();
  for (OutgoingMessage& vote : std::exchange(votes_after_current_write_, {})) {
    if (vote.receiver == self_.member) {
      process_message(self_.member, std::get<VoteReply>(vote.message));
    } else {
      messages_.push_back(std::move(vote));
    }
  }
  if (is_leader()) {
    advance_commit_index();
  } else if (follower_.matched_index > 0) {
    check_rejoin();
    schedule_reply();
  }
}

void Member::set_learners(std::vector<ServerId> learners) {
  learners_ = std::move(learners);
  if (is_leader()) update_followers();
}

bool Member::set_recorded_nonces(NonceHistory nonces) {
  members_.nonces = std::move(nonces);
  if (!members_.is_superseded(self_)) return false;
  if (is_leader()) resign_leadership("a later start has superseded it");
  self_.nonce = begin_lineage(random_());
  continued_nonce_.reset();
  predecessors_.clear();
  is_recovering_ = true;
  follower_.rejoin_index = 0;
  end_campaigns();
  return true;
}

void Member::set_applied_index(LogIndex index, bool requires_recorded_nonce) {
  members_.applied_index = index;
  members_.requires_recorded_nonce = requires_recorded_nonce;
  if (!is_leader()) return;
  if (index >= get_replicator().get_first_index()) members_.unapplied_nonces.clear();
  get_replicator().update_activation_indexes();
  check_rejoin();
}

LogIndex Member::append_entry(SharedBytes payload, std::vector<ServerId> voters) {
  GRAPH_CHECK(is_leader(), "append_entry on a member that is not the leader");
  const bool has_voters = !voters.empty();
  GRAPH_CHECK(!has_voters || can_change_voters(), "a change of voters is in progress");
  // The first entry names the voters, so that later members need not know the initial ones.
  if (log_.get_last_index() == 0) voters = log_.get_voters();
  log_.append_entry({hard_state_.term, std::move(voters), std::move(payload)});
  if (has_voters) update_followers();
  return log_.get_last_index();
}

bool Member::can_change_voters() const {
  return commit_index_ >= get_replicator().get_first_index() &&
         commit_index_ >= log_.get_last_voter_change();
}

bool Member::is_round_confirmed(std::uint64_t round) const {
  return get_replicator().is_round_confirmed(get_leader_state(), round);
}

Replicator& Member::get_replicator() {
  return const_cast<Replicator&>(std::as_const(*this).get_replicator());
}

const Replicator& Member::get_replicator() const {
  GRAPH_CHECK(replicator_, "member {} is not the leader", self_.member);
  return *replicator_;
}

LeaderState Member::get_leader_state() const {
  return {self_.member, get_header(), get_acknowledged_index(), commit_index_};
}

LogIndex Member::get_acknowledged_index() const {
  return is_defect_injected(Defect::kAcknowledgeBeforeSync) ? log_.get_last_index()
                                                            : durable_index_;
}

void Member::send_message(ServerId receiver, Message message) {
  messages_.push_back({receiver, std::move(message)});
}

void Member::adopt_term(Term term) {
  if (is_leader()) resignation_reason_ = "a later term has begun";
  GRAPH_CHECK(term > hard_state_.term, "term {} does not exceed term {}", term, hard_state_.term);
  hard_state_.term = term;
  hard_state_.voted_for.reset();
  is_hard_state_dirty_ = true;
  if (is_leader()) reset_election_deadline();
  replicator_.reset();
  handover_.reset();
  end_campaigns();
  leader_.reset();
  follower_ = {};
}

void Member::update_followers() {
  std::vector<ServerId> followers = log_.get_voters();
  followers.insert(followers.end(), learners_.begin(), learners_.end());
  std::ranges::copy(members_.get_previous_voters(log_, commit_index_),
                    std::back_inserter(followers));
  std::erase(followers, self_.member);
  get_replicator().set_followers(followers, now_);
}

bool Member::is_on_other_host(ServerId member) const {
  return !is_colocated(members_.failure_domains, &MemberLocation::host, member, self_.member);
}

void Member::advance_commit_index() {
  if (members_.ignores_failure_domains &&
      std::ranges::any_of(log_.get_voters(), [&](ServerId voter) {
        return is_on_other_host(voter) && get_replicator().is_caught_up(voter, commit_index_, now_);
      })) {
    members_.ignores_failure_domains = false;
  }
  const LogIndex index = get_replicator().compute_commit_index(get_leader_state());
  GRAPH_CHECK(index >= commit_index_, "the commit index decreases from {} to {}", commit_index_,
              index);
  commit_index_ = index;
  if (commit_index_ >= get_replicator().get_first_index())
    is_trusted_ = is_trusted_log_unproven_ = false;
  check_rejoin();
}

void Member::check_rejoin() {
  const LogIndex rejoin_index =
      replicator_ ? replicator_->get_activation_index() : follower_.rejoin_index;
  if (rejoin_index == 0 || std::min(commit_index_, durable_index_) < rejoin_index) return;
  is_recovering_ = false;
  lost_log_members_.erase(self_.member);
  if (std::exchange(hard_state_.may_begin_log, false)) is_hard_state_dirty_ = true;
}

void Member::resign_leadership(std::string_view reason, std::optional<ServerId> successor) {
  resignation_reason_ = reason;
  for (const ServerId follower : get_replicator().get_followers()) {
    send_message(follower, Resignation{get_header(), successor});
  }
  replicator_.reset();
  handover_.reset();
  leader_.reset();
  reset_election_deadline();
}

void Member::process_message(ServerId sender, const AppendReply& reply) {
  if (!replicator_ || reply.header.term != hard_state_.term) return;
  replicator_->handle_reply(sender, reply, now_);
  advance_commit_index();
}

void Member::process_message(ServerId sender, const SnapshotReply& reply) {
  if (!replicator_ || reply.header.term != hard_state_.term) return;
  replicator_->handle_reply(sender, reply, now_);
}

}  // namespace epochgraph::raft
