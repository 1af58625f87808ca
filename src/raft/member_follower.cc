// The follower's part of Member: receiving entries and snapshots.
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "raft/member.h"

namespace epochgraph::raft {

bool Member::accept_leader(ServerId sender, const MessageHeader& header) {
  if (header.term < hard_state_.term) {
    // Only the term matters. Any other reply could be mistaken for progress in the newer term.
    send_message(sender, VoteReply{.header = get_header()});
    return false;
  }
  if (is_leader()) {
    failure_ =
        fmt::format("members {} and {} both lead term {}", self_.member, sender, header.term);
    return false;
  }
  // A resignation overtakes queued entries, which must not delay the election.
  if (follower_.has_leader_resigned) return false;
  end_campaigns();
  failed_election_count_ = 0;
  voter_nonces_.clear();
  has_refused_candidate_ = false;
  is_trusted_ = false;
  if (is_on_other_host(sender)) members_.ignores_failure_domains = false;
  leader_ = sender;
  follower_.reply_receiver = sender;
  leader_contact_time_ = now_;
  reset_election_deadline();
  return true;
}

AppendReply& Member::schedule_reply(Duration max_delay) {
  if (!follower_.pending_reply) {
    follower_.pending_reply.emplace();
    follower_.reply_deadline = MonotonicTime::max();
  }
  follower_.reply_deadline = std::min(follower_.reply_deadline, now_ + max_delay);
  return *follower_.pending_reply;
}

void Member::process_message(ServerId sender, AppendRequest& request) {
  if (!accept_leader(sender, request.header)) return;
  const bool is_in_sequence = !is_recovering_ && follower_.matched_index > 0 &&
                              request.previous_index == follower_.matched_index;
  if (is_in_sequence && request.entries.empty() && request.read_round <= follower_.read_round &&
      std::min(request.commit_index, follower_.matched_index) > commit_index_) {
    return follow_commit_index(request.commit_index);
  }
  AppendReply& reply = schedule_reply(
      is_in_sequence && !request.entries.empty() ? options_.max_piggyback_delay : Duration());
  follower_.read_round = std::max(follower_.read_round, request.read_round);
  if (request.rejoin_nonce == self_.nonce && follower_.rejoin_index == 0) {
    follower_.rejoin_index = request.rejoin_index;
  }

  // Entries below the base are committed, so they equal the leader's.
  const LogIndex base_index = log_.get_base().index;
  if (request.previous_index < base_index ||
      log_.contains_entry(request.previous_index, request.previous_term)) {
    append_leader_entries(request);
  } else if (request.generation >= reply.rejected_generation) {
    reply.rejected_generation = request.generation;
    reply.hint_index = log_.find_last_index(request.previous_index, request.previous_term);
    reply.hint_term = log_.get_term(std::max(reply.hint_index, base_index));
  }
  follow_commit_index(request.commit_index);
  if (is_trusted_log_unproven_ && commit_index_ >= request.commit_index &&
      log_.get_term(commit_index_) == hard_state_.term)
    is_trusted_log_unproven_ = false;
}

void Member::process_message(ServerId sender, const Heartbeat& heartbeat) {
  if (!accept_leader(sender, heartbeat.header)) return;
  schedule_reply();
  follower_.read_round = std::max(follower_.read_round, heartbeat.read_round);
  follow_commit_index(heartbeat.commit_index);
}

void Member::follow_commit_index(LogIndex leader_commit_index) {
  commit_index_ = std::max(commit_index_, std::min(leader_commit_index, follower_.matched_index));
  check_rejoin();
}

void Member::append_leader_entries(AppendRequest& request) {
  LogIndex index = request.previous_index;
  for (Entry& entry : request.entries) {
    ++index;
    if (index < log_.get_base().index || log_.contains_entry(index, entry.term)) continue;
    if (index <= commit_index_) {
      failure_ = fmt::format("the leader of term {} contradicts the committed entry {}",
                             hard_state_.term, index);
      return;
    }
    log_.truncate_after(index - 1);
    written_index_ = std::min(written_index_, index - 1);
    durable_index_ = std::min(durable_index_, index - 1);
    log_.append_entry(std::move(entry));
    // See DiskWrite::incomplete_snapshot.
    follower_.snapshot = {};
    follower_.snapshot_bytes.clear();
  }
  follower_.matched_index = std::max(follower_.matched_index, index);
}

void Member::process_message(ServerId sender, const SnapshotChunk& chunk) {
  if (!accept_leader(sender, chunk.header)) return;
  const LogPrefix& prefix = chunk.prefix;
  if (prefix.index > commit_index_ && !log_.contains_entry(prefix.index, prefix.term)) {
    std::string& bytes = follower_.snapshot_bytes;
    SnapshotPart& snapshot = follower_.snapshot;
    if (snapshot.prefix.index != prefix.index) {
      snapshot = {prefix, chunk.total_bytes};
      bytes.clear();
    }
    // The leader repeats a chunk that a slow disk has no room for.
    if (chunk.offset == snapshot.offset + bytes.size() &&
        bytes.size() < options_.max_in_flight_bytes) {
      const bool is_disk_behind = bytes.size() >= options_.max_message_bytes;
      bytes.append(chunk.bytes.get_view());
      // Delaying the reply keeps the buffer small without a timeout on the leader.
      if (is_disk_behind && snapshot.offset + bytes.size() < chunk.total_bytes) {
        follower_.waiting_snapshot_sender = sender;
        return;
      }
    }
    if (const std::uint64_t received_bytes = snapshot.offset + bytes.size();
        received_bytes < chunk.total_bytes) {
      send_message(sender, SnapshotReply{get_header(), prefix.index, received_bytes});
      return;
    }
    install_snapshot(take_snapshot_part());
  }
  follower_.matched_index = std::max(follower_.matched_index, prefix.index);
  schedule_reply();
}

SnapshotPart Member::take_snapshot_part() {
  SnapshotPart part = follower_.snapshot;
  part.bytes = SharedBytes(std::exchange(follower_.snapshot_bytes, {}));
  follower_.snapshot.offset = part.get_end_offset();
  return part;
}

void Member::install_snapshot(SnapshotPart last_part) {
  log_ = Log(last_part.prefix);
  commit_index_ = last_part.prefix.index;
  written_index_ = last_part.prefix.index;
  durable_index_ = 0;
  follower_.snapshot = {};
  has_installed_snapshot_ = true;
  unwritten_snapshot_ = std::move(last_part);
}

}  // namespace epochgraph::raft
