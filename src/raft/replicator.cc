#include "raft/replicator.h"

#include <algorithm>
#include <utility>

namespace epochgraph::raft {
namespace {

bool contains_offset(const SnapshotPart& part, std::uint64_t offset) {
  return offset >= part.offset && offset < part.get_end_offset();
}

}  // namespace

Replicator::Replicator(Log& log, const Options& options, const MemberTable& members,
                       Incarnation leader, bool has_current_nonces)
    : log_(log),
      options_(options),
      members_(members),
      leader_(leader),
      first_index_(log.get_last_index() + 1),
      has_current_nonces_(has_current_nonces) {
  update_activation_indexes();
}

void Replicator::set_followers(const std::vector<ServerId>& followers, MonotonicTime now) {
  std::erase_if(followers_,
                [&](const auto& known) { return std::ranges::count(followers, known.first) == 0; });
  for (const ServerId id : followers) {
    followers_.try_emplace(id, Follower{.next_index = log_.get_last_index() + 1,
                                        .rewind_index = log_.get_last_index(),
                                        .reply_time = now,
                                        .next_heartbeat_time = now});
  }
}

std::vector<ServerId> Replicator::get_followers() const {
  std::vector<ServerId> ids;
  ids.reserve(followers_.size());
  for (const auto& [id, follower] : followers_) ids.push_back(id);
  return ids;
}

bool Replicator::is_caught_up(ServerId follower, LogIndex index, MonotonicTime now) const {
  const auto found = followers_.find(follower);
  return found != followers_.end() && found->second.nonce &&
         !counts_as_recovering(follower, found->second) && found->second.durable_index >= index &&
         now - found->second.reply_time < options_.election_timeout;
}

std::optional<ServerId> Replicator::find_successor(std::span<const ServerId> candidates,
                                                   MonotonicTime now) const {
  std::optional<ServerId> successor;
  LogIndex min_index = 0;
  for (const ServerId voter : log_.get_voters()) {
    if (std::ranges::count(candidates, voter) == 0 || !is_caught_up(voter, min_index, now))
      continue;
    successor = voter;
    min_index = followers_.at(voter).durable_index + 1;
  }
  return successor;
}

bool Replicator::counts_as_recovering(ServerId id, const Follower& follower) const {
  return follower.is_recovering || !has_current_nonces_ ||
         (follower.nonce && members_.may_be_superseded({id, *follower.nonce}));
}

LogIndex Replicator::choose_activation_index(const Incarnation& incarnation,
                                             LogIndex first_known_index) const {
  if (members_.applied_index.value_or(first_index_) < first_index_) return 0;
  if (!members_.requires_recorded_nonce) return first_known_index;
  const bool is_latest = members_.is_recorded(incarnation) && !members_.is_superseded(incarnation);
  return is_latest ? log_.get_last_index() + 1 : 0;
}

void Replicator::update_activation_indexes() {
  if (members_.applied_index >= first_index_) has_current_nonces_ = true;
  if (activation_index_ == 0) activation_index_ = choose_activation_index(leader_, first_index_);
  for (auto& [id, follower] : followers_) {
    if (follower.nonce && follower.activation_index == 0) {
      follower.activation_index =
          choose_activation_index({id, *follower.nonce}, follower.rejoin_index);
    }
  }
}

std::vector<Incarnation> Replicator::list_unrecorded_incarnations() const {
  std::vector<Incarnation> incarnations;
  const auto add_if_new = [&](const Incarnation& incarnation) {
    if (!members_.is_recorded(incarnation) && !members_.is_superseded(incarnation))
      incarnations.push_back(incarnation);
  };
  add_if_new(leader_);
  for (const auto& [id, follower] : followers_) {
    if (follower.nonce) add_if_new({id, *follower.nonce});
  }
  return incarnations;
}

bool Replicator::needs_activation_entry(bool is_leader_recovering) const {
  return (is_leader_recovering && activation_index_ > log_.get_last_index()) ||
         std::ranges::any_of(followers_, [&](const auto& entry) {
           return entry.second.is_recovering &&
                  entry.second.activation_index > log_.get_last_index();
         });
}

Replicator::Follower* Replicator::record_reply(ServerId sender, const MessageHeader& header,
                                               MonotonicTime now) {
  const auto found = followers_.find(sender);
  if (found == followers_.end()) return nullptr;
  Follower& follower = found->second;
  if (follower.nonce != header.nonce) {
    // Another incarnation may have another disk, so nothing known about the last one applies.
    follower.nonce = header.nonce;
    follower.is_recovering = header.is_recovering;
    follower.rejoin_index = log_.get_last_index() + 1;
    follower.rejoin_round = read_round_ + 1;
    follower.activation_index =
        choose_activation_index({sender, header.nonce}, follower.rejoin_index);
    follower.matched_index = 0;
    follower.durable_index = 0;
    follower.confirmed_round = 0;
    follower.snapshot_index = 0;
  }
  follower.is_recovering = follower.is_recovering && header.is_recovering;
  follower.reply_time = now;
  return &follower;
}

void Replicator::handle_reply(ServerId sender, const AppendReply& reply, MonotonicTime now) {
  if (reply.matched_index > log_.get_last_index() || reply.durable_index > reply.matched_index) {
    return;
  }
  Follower* follower = record_reply(sender, reply.header, now);
  if (follower == nullptr) return;
  follower->confirmed_round = std::max(follower->confirmed_round, reply.read_round);
  if (reply.matched_index > follower->matched_index) follower->advance_time = now;
  follower->matched_index = std::max(follower->matched_index, reply.matched_index);
  follower->durable_index = std::max(follower->durable_index, reply.durable_index);
  if (reply.rejected_generation == follower->generation) {
    ++follower->generation;
    follower->rewind_index = log_.find_last_index(reply.hint_index, reply.hint_term);
    follower->next_index = follower->rewind_index + 1;
    follower->is_probing = true;
    // A follower behind the base rejects every heartbeat, so repeating one at once would spin.
    if (follower->rewind_index >= log_.get_base().index) follower->next_heartbeat_time = now;
  }
  if (follower->matched_index + 1 >= follower->next_index) {
    follower->next_index = follower->matched_index + 1;
    follower->is_probing = false;
  }
}

void Replicator::handle_reply(ServerId sender, const SnapshotReply& reply, MonotonicTime now) {
  Follower* follower = record_reply(sender, reply.header, now);
  if (follower == nullptr || reply.index != follower->snapshot_index ||
      reply.received_bytes == follower->snapshot_offset) {
    return;
  }
  follower->snapshot_offset = reply.received_bytes;
  follower->advance_time = now;
  follower->next_chunk_time = now;
  follower->chunk_attempt_count = 0;
}

template <typename Predicate>
bool Replicator::has_quorum_with(const LeaderState& leader, bool includes_leader,
                                 Predicate predicate) const {
  return members_.has_quorum(log_, leader.commit_index, [&](ServerId voter) {
    if (voter == leader.id) return to_support(includes_leader, leader.header.is_recovering);
    const Follower& follower = followers_.at(voter);
    const bool is_recovering = counts_as_recovering(voter, follower);
    return to_support(predicate(follower, is_recovering), is_recovering);
  });
}

LogIndex Replicator::compute_commit_index(const LeaderState& leader) const {
  LogIndex commit_index = leader.commit_index;
  const auto consider_index = [&](LogIndex index) {
    if (index > commit_index && index >= first_index_ &&
        has_quorum_with(leader, leader.durable_index >= index,
                        [&](const Follower& other, bool is_recovering) {
                          return other.durable_index >= index &&
                                 (!is_recovering || index >= other.rejoin_index);
                        })) {
      commit_index = index;
    }
  };
  consider_index(leader.durable_index);
  for (const auto& [id, follower] : followers_) consider_index(follower.durable_index);
  return commit_index;
}

LogIndex Replicator::compute_needed_index(MonotonicTime since) const {
  LogIndex index = log_.get_last_index();
  for (const auto& [id, follower] : followers_) {
    if (follower.snapshot_index != 0 && follower.advance_time > since)
      index = std::min(index, follower.matched_index);
  }
  return std::max(index, log_.get_base().index);
}

bool Replicator::has_recent_quorum(const LeaderState& leader, MonotonicTime now) const {
  return has_quorum_with(leader, true, [&](const Follower& follower, bool) {
    return now - follower.reply_time < 2 * options_.election_timeout;
  });
}

UplinkSample Replicator::sample_uplink(const LeaderState& leader, MonotonicTime now) const {
  LogIndex received_index = leader.commit_index;
  LogIndex max_received_index = 0;
  for (const auto& [id, follower] : followers_) {
    const LogIndex index = follower.matched_index;
    max_received_index = std::max(max_received_index, index);
    const auto has_index = [&](const Follower& other, bool) {
      return other.matched_index >= index;
    };
    if (index > received_index && has_quorum_with(leader, true, has_index)) received_index = index;
  }
  return {log_.get_last_index(), received_index, log_.get_bytes_after(received_index),
          has_quorum_with(leader, true,
                          [&](const Follower& follower, bool) {
                            return now - follower.reply_time < 4 * options_.heartbeat_interval;
                          }),
          max_received_index};
}

std::uint64_t Replicator::request_read_round() {
  is_round_requested_ = true;
  return read_round_ + 1;
}

std::uint64_t Replicator::request_piggybacked_round(MonotonicTime now) {
  if (!piggyback_deadline_) piggyback_deadline_ = now + options_.max_piggyback_delay;
  return read_round_ + 1;
}

bool Replicator::start_due_round(const LeaderState& leader, MonotonicTime now) {
  const bool has_new_entry =
      std::exchange(offered_index_, log_.get_last_index()) < log_.get_last_index();
  const auto is_finished = [&](std::uint64_t round) {
    return round == 0 || is_round_confirmed(leader, round);
  };
  // One round at a time bounds the message rate by the round trip, whatever the request rate.
  const bool is_urgent = is_round_requested_ && is_finished(urgent_round_);
  const bool is_due = piggyback_deadline_ &&
                      (has_new_entry || (now >= *piggyback_deadline_ && is_finished(read_round_)));
  if (!is_urgent && !is_due) return false;
  ++read_round_;
  piggyback_deadline_.reset();
  if (!std::exchange(is_round_requested_, false)) return false;
  urgent_round_ = read_round_;
  return true;
}

void Replicator::advance_notice_index(LogIndex commit_index, MonotonicTime now) {
  while (last_commit_index_ < commit_index) {
    if (deferred_notice_indexes_.erase(++last_commit_index_) == 0) {
      notice_index_ = last_commit_index_;
    } else if (notice_index_ + 1 == last_commit_index_) {
      notice_deadline_ = now + options_.max_piggyback_delay;
    }
  }
  if (now >= notice_deadline_) notice_index_ = last_commit_index_;
}

bool Replicator::is_round_confirmed(const LeaderState& leader, std::uint64_t round) const {
  return has_quorum_with(leader, true, [&](const Follower& follower, bool is_recovering) {
    return follower.confirmed_round >= round && (!is_recovering || round >= follower.rejoin_round);
  });
}

void Replicator::append_messages(const LeaderState& leader, MonotonicTime now,
                                 std::vector<OutgoingMessage>& messages) {
  const bool has_urgent_round = start_due_round(leader, now);
  advance_notice_index(leader.commit_index, now);

  for (auto& [id, follower] : followers_) {
    const bool is_bypass_due =
        now >= follower.next_bypass_time || follower.sent_round < read_round_;
    if (is_bypass_due && count_bytes_sent_after(follower, follower.matched_index) >
                             options_.heartbeat_bypass_bytes) {
      follower.next_bypass_time = now + options_.heartbeat_interval;
      follower.sent_round = read_round_;
      messages.push_back({id, Heartbeat{leader.header, leader.commit_index, read_round_}});
    }
    // The reply to entries waits for their write, so an urgent round needs an empty request too.
    const bool needs_empty_request = has_urgent_round && follower.sent_round < read_round_;
    for (auto entries = collect_entries(follower); !entries.empty();
         entries = collect_entries(follower)) {
      messages.push_back({id, make_request(leader, follower, std::move(entries), now)});
    }
    const bool is_responsive = now - follower.reply_time < options_.election_timeout;
    const bool has_update =
        needs_empty_request || follower.sent_round < read_round_ ||
        follower.sent_commit_index < std::min(notice_index_, leader.commit_index);
    if (now >= follower.next_heartbeat_time || (has_update && is_responsive)) {
      messages.push_back({id, make_request(leader, follower, {}, now)});
    }
    if (follower.next_index <= log_.get_base().index && is_responsive) {
      if (auto chunk = make_chunk(leader, follower, now)) messages.push_back({id, *chunk});
    } else {
      follower.snapshot_part.reset();
      follower.needs_snapshot_part = false;
    }
  }
}

std::optional<std::uint64_t> Replicator::get_needed_snapshot_offset() const {
  for (const auto& [id, follower] : followers_) {
    if (follower.needs_snapshot_part) return follower.snapshot_offset;
  }
  return std::nullopt;
}

void Replicator::provide_snapshot_part(const SnapshotPart& part) {
  for (auto& [id, follower] : followers_) {
    if (!follower.needs_snapshot_part || follower.snapshot_index != part.prefix.index) continue;
    if (follower.snapshot_offset >= part.total_bytes) follower.snapshot_offset = 0;
    if (!contains_offset(part, follower.snapshot_offset)) continue;
    follower.snapshot_part = part;
    follower.needs_snapshot_part = false;
  }
}

std::uint64_t Replicator::count_bytes_sent_after(const Follower& follower, LogIndex index) const {
  const LogIndex settled_index = std::max({index, follower.rewind_index, log_.get_base().index});
  if (settled_index + 1 >= follower.next_index) return 0;
  return log_.get_bytes_after(settled_index) - log_.get_bytes_after(follower.next_index - 1);
}

std::uint64_t Replicator::get_entry_bytes(LogIndex index) const {
  return log_.get_bytes_after(index - 1) - log_.get_bytes_after(index);
}

void Replicator::set_windows(const std::map<ServerId, std::uint64_t>& windows) {
  for (auto& [id, follower] : followers_) {
    const auto found = windows.find(id);
    follower.window_bytes = found == windows.end()
                                ? kUnlimitedWindowBytes
                                : std::max(found->second, options_.max_message_bytes);
  }
}

std::vector<ServerId> Replicator::list_blocked_followers() const {
  std::vector<ServerId> ids;
  for (const auto& [id, follower] : followers_) {
    if (follower.next_index > log_.get_base().index &&
        follower.next_index <= log_.get_last_index() &&
        get_entry_bytes(follower.next_index) > follower.window_bytes) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<Entry> Replicator::collect_entries(const Follower& follower) {
  std::vector<Entry> entries;
  if (follower.is_probing || follower.next_index <= log_.get_base().index) return entries;
  const std::uint64_t in_flight_bytes = count_bytes_sent_after(follower, follower.durable_index);
  if (in_flight_bytes >= options_.max_in_flight_bytes) return entries;

  std::uint64_t byte_count = 0;
  for (LogIndex index = follower.next_index;
       index <= log_.get_last_index() && byte_count < options_.max_message_bytes; ++index) {
    if (in_flight_bytes + byte_count + get_entry_bytes(index) > follower.window_bytes) break;
    std::optional<Entry> entry = log_.find_entry(index);
    if (!entry) break;
    byte_count += entry->payload.get_size();
    entries.push_back(std::move(*entry));
  }
  return entries;
}

AppendRequest Replicator::make_request(const LeaderState& leader, Follower& follower,
                                       std::vector<Entry> entries, MonotonicTime now) const {
  const LogIndex previous_index = std::max(follower.next_index - 1, log_.get_base().index);
  follower.next_index += entries.size();
  follower.sent_round = read_round_;
  follower.sent_commit_index = leader.commit_index;
  follower.next_heartbeat_time = now + options_.heartbeat_interval;
  return {.header = leader.header,
          .previous_index = previous_index,
          .previous_term = log_.get_term(previous_index),
          .entries = std::move(entries),
          .commit_index = leader.commit_index,
          .read_round = read_round_,
          .generation = follower.generation,
          .rejoin_index = follower.is_recovering ? follower.activation_index : 0,
          .rejoin_nonce = follower.is_recovering ? follower.nonce.value_or(0) : 0};
}

std::optional<SnapshotChunk> Replicator::make_chunk(const LeaderState& leader, Follower& follower,
                                                    MonotonicTime now) {
  if (follower.snapshot_index != log_.get_base().index) {
    follower.snapshot_index = log_.get_base().index;
    follower.snapshot_offset = 0;
    follower.snapshot_part.reset();
    follower.next_chunk_time = now;
    follower.chunk_attempt_count = 0;
  }
  const std::optional<SnapshotPart>& part = follower.snapshot_part;
  follower.needs_snapshot_part = !part || !contains_offset(*part, follower.snapshot_offset);
  if (follower.needs_snapshot_part || now < follower.next_chunk_time) return std::nullopt;
  // Backs off, because a chunk on a slow link is late rather than lost.
  constexpr unsigned kMaxBackoffExponent = 3;
  follower.next_chunk_time =
      now + options_.election_timeout *
                (1 << std::min(follower.chunk_attempt_count++, kMaxBackoffExponent));
  const std::string_view bytes = part->bytes.get_view().substr(
      follower.snapshot_offset - part->offset, options_.max_message_bytes);
  return SnapshotChunk{leader.header, part->prefix, part->total_bytes, follower.snapshot_offset,
                       SharedBytes(std::string(bytes))};
}

}  // namespace epochgraph::raft
