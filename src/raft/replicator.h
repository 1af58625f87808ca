// What a leader knows about its followers during one term, and what it sends them.
// Ownership: `log`, `options` and `members` outlive the replicator.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "raft/log.h"
#include "raft/member_table.h"
#include "raft/options.h"
#include "raft/quorum.h"
#include "raft/uplink_monitor.h"

namespace epochgraph::raft {

// The leader's own part in quorums and messages.
struct LeaderState {
  ServerId id;
  MessageHeader header;
  LogIndex durable_index = 0;
  LogIndex commit_index = 0;
};

class Replicator {
 public:
  // `has_current_nonces` says whether `members` had every committed nonce at the election.
  Replicator(Log& log, const Options& options, const MemberTable& members, Incarnation leader,
             bool has_current_nonces);

  // The index of this term's first entry.
  LogIndex get_first_index() const { return first_index_; }
  void set_followers(const std::vector<ServerId>& followers, MonotonicTime now);
  std::vector<ServerId> get_followers() const;
  // True if `follower` is active, responsive and durably holds the log up to `index`.
  bool is_caught_up(ServerId follower, LogIndex index, MonotonicTime now) const;
  // The active, responsive voter of `candidates` with the longest durable log.
  std::optional<ServerId> find_successor(std::span<const ServerId> candidates,
                                         MonotonicTime now) const;

  // Bounds the bytes that each listed follower has been sent and has not made durable, and lifts
  // the bounds of the others. A larger entry reaches the follower only within a snapshot.
  void set_windows(const std::map<ServerId, std::uint64_t>& windows);
  // Those whose next entry exceeds their window.
  std::vector<ServerId> list_blocked_followers() const;

  // Call after a change of the MemberTable.
  void update_activation_indexes();
  // The entry whose commit makes the leader active; 0 while there is none.
  LogIndex get_activation_index() const { return activation_index_; }
  // Of the leader and its followers.
  std::vector<Incarnation> list_unrecorded_incarnations() const;
  // True if a recovering member waits for the next entry.
  bool needs_activation_entry(bool is_leader_recovering) const;

  void handle_reply(ServerId sender, const AppendReply& reply, MonotonicTime now);
  void handle_reply(ServerId sender, const SnapshotReply& reply, MonotonicTime now);
  void append_messages(const LeaderState& leader, MonotonicTime now,
                       std::vector<OutgoingMessage>& messages);

  LogIndex compute_commit_index(const LeaderState& leader) const;
  bool has_recent_quorum(const LeaderState& leader, MonotonicTime now) const;
  UplinkSample sample_uplink(const LeaderState& leader, MonotonicTime now) const;

  // Returns a round that begins after this call.
  std::uint64_t request_read_round();
  // The same, but the round waits up to max_piggyback_delay for the next entry.
  std::uint64_t request_piggybacked_round(MonotonicTime now);
  // The followers learn that the uncommitted entry `index` is committed with the next request, or
  // after max_piggyback_delay.
  void defer_commit_notice(LogIndex index) { deferred_notice_indexes_.insert(index); }
  bool is_round_confirmed(const LeaderState& leader, std::uint64_t round) const;

  // Set while a follower waits for this offset of the snapshot at the log's base.
  std::optional<std::uint64_t> get_needed_snapshot_offset() const;
  // The log after this index is needed by a follower that was sent a snapshot, and has advanced
  // after `since`. Trimming past it would restart that follower's copy.
  LogIndex compute_needed_index(MonotonicTime since) const;
  void provide_snapshot_part(const SnapshotPart& part);

 private:
  static constexpr std::uint64_t kUnlimitedWindowBytes = ~std::uint64_t{0};

  struct Follower {
    std::optional<std::uint64_t> nonce;
    bool is_recovering = false;
    // The first entry and the first read round since `nonce` is known.
    LogIndex rejoin_index = 0;
    std::uint64_t rejoin_round = 0;
    LogIndex activation_index = 0;  // The entry whose commit makes it active, or 0.
    LogIndex matched_index = 0;
    LogIndex durable_index = 0;
    LogIndex next_index = 0;
    LogIndex rewind_index = 0;  // Entries up to here are not in flight.
    std::uint64_t window_bytes = kUnlimitedWindowBytes;
    std::uint64_t generation = 1;
    bool is_probing = false;  // No entries are sent until next_index is confirmed.
    std::uint64_t confirmed_round = 0;
    std::uint64_t sent_round = 0;
    LogIndex sent_commit_index = 0;
    MonotonicTime reply_time;
    std::optional<MonotonicTime> advance_time;  // Of matched_index or snapshot_offset.
    MonotonicTime next_heartbeat_time;
    MonotonicTime next_bypass_time;  // Of the next Heartbeat message.
    LogIndex snapshot_index = 0;
    std::uint64_t snapshot_offset = 0;
    std::optional<SnapshotPart> snapshot_part;  // Contains `snapshot_offset`.
    bool needs_snapshot_part = false;
    MonotonicTime next_chunk_time;
    unsigned chunk_attempt_count = 0;
  };

  Follower* record_reply(ServerId sender, const MessageHeader& header, MonotonicTime now);
  bool counts_as_recovering(ServerId id, const Follower& follower) const;
  // `first_known_index` is the first entry since the nonce is known. Returns 0 if there is none
  // yet.
  LogIndex choose_activation_index(const Incarnation& incarnation,
                                   LogIndex first_known_index) const;
  // Calls `predicate(follower, is_recovering)`.
  template <typename Predicate>
  bool has_quorum_with(const LeaderState& leader, bool includes_leader, Predicate predicate) const;
  // Returns true if it has started a round that a request waits for.
  bool start_due_round(const LeaderState& leader, MonotonicTime now);
  void advance_notice_index(LogIndex commit_index, MonotonicTime now);
  std::uint64_t count_bytes_sent_after(const Follower& follower, LogIndex index) const;
  std::uint64_t get_entry_bytes(LogIndex index) const;
  std::vector<Entry> collect_entries(const Follower& follower);
  AppendRequest make_request(const LeaderState& leader, Follower& follower,
                             std::vector<Entry> entries, MonotonicTime now) const;
  std::optional<SnapshotChunk> make_chunk(const LeaderState& leader, Follower& follower,
                                          MonotonicTime now);

  Log& log_;
  const Options& options_;
  const MemberTable& members_;
  const Incarnation leader_;
  LogIndex first_index_;
  bool has_current_nonces_;
  LogIndex activation_index_ = 0;
  std::map<ServerId, Follower> followers_;
  std::uint64_t read_round_ = 0;
  bool is_round_requested_ = false;
  std::uint64_t urgent_round_ = 0;                   // The last one of request_read_round.
  std::optional<MonotonicTime> piggyback_deadline_;  // Of the start of the next round.
  LogIndex offered_index_ = 0;                       // The last index at the last append_messages.

  std::set<LogIndex> deferred_notice_indexes_;  // Uncommitted.
  LogIndex notice_index_ = first_index_ - 1;    // A lower sent_commit_index causes a request.
  LogIndex last_commit_index_ = notice_index_;
  MonotonicTime notice_deadline_;  // When notice_index_ becomes last_commit_index_.
};

}  // namespace epochgraph::raft
