// Pre-votes and elections of Member.
#include <algorithm>
#include <utility>

#include "raft/member.h"

namespace epochgraph::raft {
namespace {

constexpr unsigned kMaxBackoffExponent = 3;
// A candidate repeats its pre-vote within two thirds of an election timeout.
constexpr int kMaxPreVoteGapTimeouts = 4;
// A smaller group cannot outvote an old disk.
constexpr std::size_t kMinRedundantVoterCount = 3;

}  // namespace

Duration Member::draw_delay(Duration minimum, Duration spread) {
  const auto range = static_cast<std::uint64_t>(spread.count()) + 1;
  return minimum + Duration(static_cast<Duration::rep>(random_() % range));
}

void Member::reset_election_deadline() {
  // The first retry is as fast as the first attempt; a slow disk or network then gets more time.
  const unsigned exponent = std::min(failed_election_count_ / 2, kMaxBackoffExponent);
  const Duration timeout = options_.election_timeout * (1U << exponent);
  election_deadline_ = now_ + draw_delay(timeout, timeout / 3);
}

void Member::forget_leader() {
  leader_.reset();
  election_deadline_ =
      now_ + draw_delay(options_.election_timeout / 32, options_.election_timeout / 4);
}

bool Member::may_campaign() const {
  if (now_ < earliest_campaign_time_) return false;
  if (failure_ || has_withdrawn_ || (log_.get_last_index() == 0 && !hard_state_.may_begin_log))
    return false;
  // The candidate may need this member's vote, because its log has an uncommitted change of voters
  // that this member's later log lacks. Only this member can then win.
  if (has_refused_candidate_) return true;
  // A member whose removal is not yet committed may hold the only log that can win.
  const LogIndex change_index = log_.get_last_voter_change();
  const LogIndex settled_index = change_index > commit_index_ ? change_index - 1 : commit_index_;
  return std::ranges::count(log_.get_voters(), self_.member) != 0 ||
         std::ranges::count(log_.get_voters(settled_index), self_.member) != 0;
}

bool Member::has_small_group() const { return log_.get_voters().size() < kMinRedundantVoterCount; }

std::vector<ServerId> Member::list_required_non_voters() const {
  const std::vector<ServerId>& voters = log_.get_voters();
  std::vector<ServerId> members;
  if (!has_small_group()) return members;
  std::ranges::copy_if(members_.configured_members, std::back_inserter(members), [&](ServerId id) {
    return id != self_.member && std::ranges::count(voters, id) == 0;
  });
  return members;
}

bool Member::has_current_nonces() const {
  return !members_.applied_index || (!is_recovering_ && *members_.applied_index >= commit_index_);
}

bool Member::has_superseded_vote(ServerId member) const {
  const auto found = voter_nonces_.find(member);
  return found != voter_nonces_.end() && members_.may_be_superseded({member, found->second});
}

bool Member::record_pre_vote(Incarnation candidate) {
  if (!is_trusted_log_unproven_) return true;
  const auto [entry, is_first] = pre_vote_series_.try_emplace(candidate.member);
  PreVoteSeries& series = entry->second;
  // A candidate that was paused or cut off knows as little as one that has just started.
  if (is_first || series.nonce != candidate.nonce ||
      now_ - series.last_time > kMaxPreVoteGapTimeouts * options_.election_timeout) {
    series = {candidate.nonce, now_};
  }
  series.last_time = now_;
  return now_ - series.first_time >= trusted_vote_delay_;
}

void Member::start_campaign(bool is_pre_vote) {
  leader_.reset();
  if (is_pre_vote && campaign_ && !campaign_->is_pre_vote) overdue_election_ = campaign_;
  Campaign campaign{.is_pre_vote = is_pre_vote};
  if (!is_pre_vote && campaign_) campaign.nonces = campaign_->nonces;
  if (is_pre_vote) {
    election_deadline_ =
        now_ + draw_delay(options_.election_timeout / 3, options_.election_timeout / 3);
  } else {
    adopt_term(hard_state_.term + 1);
    hard_state_.voted_for = self_;
    reset_election_deadline();
    ++failed_election_count_;
  }
  campaign_ = std::move(campaign);
  std::vector<ServerId> receivers =
      is_pre_vote ? list_required_non_voters() : std::vector<ServerId>();
  std::ranges::copy(log_.get_voters(), std::back_inserter(receivers));
  for (const ServerId voter : members_.get_previous_voters(log_, commit_index_)) {
    if (std::ranges::count(receivers, voter) == 0) receivers.push_back(voter);
  }
  for (const ServerId voter : receivers) {
    if (voter == self_.member) continue;
    send_message(voter, VoteRequest{{hard_state_.term, self_.nonce},
                                    is_pre_vote,
                                    log_.get_last_index(),
                                    log_.get_last_term()});
  }
  if (is_pre_vote) {
    if (record_pre_vote(self_)) record_vote(*campaign_, self_.member, get_header());
  } else {
    votes_after_next_write_.push_back(
        {self_.member,
         VoteReply{get_header(), hard_state_.term, self_.nonce, has_lost_log(), false, true}});
  }
}

bool Member::may_lack_committed_entries(absl::FunctionRef<bool(ServerId)> is_present) const {
  if (is_trusted_ || is_awaiting_first_entry()) return false;
  const auto has_intact_log = [&](ServerId member) {
    return is_present(member) && !lost_log_members_.contains(member);
  };
  return 2 * std::ranges::count_if(log_.get_voters(), has_intact_log) <
         std::ssize(log_.get_voters());
}

void Member::end_campaigns() {
  campaign_.reset();
  overdue_election_.reset();
}

bool Member::has_won_campaign(Campaign& campaign) {
  std::map<ServerId, Support>& votes = campaign.votes;
  // The candidate's own vote arrives once its term is durable.
  if (votes[self_.member] == Support::kNone ||
      !has_quorum([&](ServerId member) { return votes[member]; })) {
    return false;
  }
  const auto is_active = [&](ServerId member) { return votes[member] == Support::kActive; };
  const auto has_voted = [&](ServerId member) { return votes[member] != Support::kNone; };
  if (!campaign.is_pre_vote) return true;
  if (restriction_ == CampaignRestriction::kNoElection ||
      (restriction_ == CampaignRestriction::kAllVoters &&
       !std::ranges::all_of(log_.get_voters(), has_voted))) {
    return false;
  }
  if (may_lack_committed_entries(has_voted) &&
      (requires_intact_logs_ || !std::ranges::all_of(log_.get_voters(), has_voted))) {
    return false;
  }
  if (requires_active_voters_ &&
      2 * std::ranges::count_if(log_.get_voters(), is_active) < std::ssize(log_.get_voters())) {
    return false;
  }
  return std::ranges::all_of(log_.get_voters(), is_active) ||
         std::ranges::all_of(list_required_non_voters(), has_voted);
}

void Member::record_vote(Campaign& campaign, ServerId voter, const MessageHeader& header) {
  if (campaign.is_pre_vote) campaign.nonces[voter] = header.nonce;
  const auto known = campaign.nonces.find(voter);
  const bool is_recovering =
      header.is_recovering ||
      (voter != self_.member &&
       (!has_current_nonces() || members_.may_be_superseded({voter, header.nonce})));
  if (is_recovering && (known == campaign.nonces.end() || known->second != header.nonce)) {
    return;
  }
  std::map<ServerId, Support>& votes = campaign.votes;
  votes[voter] = std::max(votes[voter], to_support(true, is_recovering));
  if (!has_won_campaign(campaign)) return;
  if (campaign.is_pre_vote) {
    start_campaign(false);
    return;
  }
  end_campaigns();
  failed_election_count_ = 0;
  voter_nonces_.clear();
  leader_ = self_.member;
  replicator_.emplace(log_, options_, members_, self_, has_current_nonces());
  update_followers();
}

void Member::process_message(ServerId sender, const VoteRequest& request) {
  const auto candidate_log = std::pair(request.last_term, request.last_index);
  const auto own_log = std::pair(log_.get_last_term(), log_.get_last_index());
  // A learner of a small group only confirms that the group has not grown. It cannot campaign, so
  // its uncommitted entries must not prevent the election.
  const std::vector<ServerId>& voters = log_.get_voters();
  const bool is_small_group_learner =
      request.is_pre_vote && voters.size() < kMinRedundantVoterCount &&
      std::ranges::count(voters, sender) != 0 && std::ranges::count(voters, self_.member) == 0;
  const bool is_eligible = request.header.term == hard_state_.term &&
                           (candidate_log >= own_log || is_small_group_learner);
  VoteReply reply{get_header(),   request.header.term, request.header.nonce,
                  has_lost_log(), request.is_pre_vote, false};
  if (request.last_index > 0) candidate_log_time_ = now_;

  if (request.is_pre_vote) {
    const bool has_live_leader =
        is_leader() || (leader_ && now_ - leader_contact_time_ < options_.election_timeout * 3 / 4);
    // A further term would void the vote, however slow the disk is.
    const bool is_storing_vote =
        !votes_after_next_write_.empty() || !votes_after_current_write_.empty();
    reply.is_granted = record_pre_vote({sender, request.header.nonce}) && is_eligible &&
                       !has_live_leader && !is_storing_vote;
    if (has_live_leader) follower_.early_pre_vote = {sender, request};
    if (!has_live_leader && candidate_log < own_log && !is_small_group_learner)
      has_refused_candidate_ = true;
    if (reply.is_granted && (!campaign_ || candidate_log > own_log || sender < self_.member)) {
      // Yielding to one candidate avoids most split votes.
      if (campaign_ && campaign_->is_pre_vote) campaign_.reset();
      election_deadline_ = std::max(election_deadline_, now_ + options_.election_timeout / 8);
    }
    send_message(sender, reply);
    return;
  }

  const Incarnation candidate{sender, request.header.nonce};
  reply.is_granted = is_eligible && hard_state_.voted_for.value_or(candidate) == candidate;
  if (!reply.is_granted) {
    send_message(sender, reply);
    return;
  }
  hard_state_.voted_for = candidate;
  is_hard_state_dirty_ = true;
  reset_election_deadline();
  votes_after_next_write_.push_back({sender, reply});
}

void Member::process_message(ServerId sender, const VoteReply& reply) {
  if (reply.request_term != hard_state_.term || reply.request_nonce != self_.nonce) return;
  voter_nonces_[sender] = reply.header.nonce;
  if (reply.has_lost_log) {
    lost_log_members_.insert(sender);
  } else {
    lost_log_members_.erase(sender);
  }
  if (!reply.is_granted) return;
  if (campaign_ && reply.is_pre_vote == campaign_->is_pre_vote) {
    record_vote(*campaign_, sender, reply.header);
  } else if (overdue_election_ && !reply.is_pre_vote &&
             restriction_ != CampaignRestriction::kNoElection) {
    record_vote(*overdue_election_, sender, reply.header);
  }
}

void Member::process_message(ServerId sender, const Resignation& resignation) {
  if (resignation.header.term != hard_state_.term || leader_ != sender) return;
  follower_.has_leader_resigned = true;
  forget_leader();
  if (resignation.successor == self_.member) {
    election_deadline_ = now_;
  } else if (resignation.successor) {
    // The successor's two rounds of votes may take longer than the shortest delay.
    election_deadline_ += options_.election_timeout / 4;
    if (const auto early = std::exchange(follower_.early_pre_vote, std::nullopt);
        early && early->first == resignation.successor) {
      process_message(early->first, early->second);
    }
  }
}

}  // namespace epochgraph::raft
