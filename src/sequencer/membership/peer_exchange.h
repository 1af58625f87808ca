// What members tell each other outside Raft: their clocks, their state and their subscribers'
// reports. The leader gets a report at once, because acknowledgements wait for the entry that
// records a close. The other members get it within 30 ms (100 ms if the storage servers report
// directly to the leader), or at once while no leader is known, so each can close epochs and trim
// its log by itself.
// Ownership: the constructor's arguments outlive the object.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "raft/restart_record.h"
#include "rpc/message_types.h"
#include "rpc/server_context.h"
#include "sequencer/clock/epoch_clock.h"
#include "sequencer/clock/member_clock.h"
#include "sequencer/feed/progress_table.h"

namespace epochgraph {

struct PeerClock {
  TimestampMs filtered_time = 0;  // See MemberClock::get_filtered_time.
  TimestampMs wall_time = 0;
  std::int64_t recent_step_ms = 0;
};

struct PeerUpdate {
  static constexpr MessageType kType = MessageType::kPeerUpdate;
  // For a receiver whose log does not yet name the sender. Empty if the sender's does not either.
  std::string address;
  PeerClock clock;
  bool is_recovering = false;
  Epoch committed_epoch;
  Epoch closed_epoch;
  std::vector<StorageReport> reports;
  // From cluster version 5 on. Without predecessors, it only fills the position before the next.
  TrailingField<raft::StartAncestry> ancestry;
  TrailingField<TimestampMs> measured_time;  // See MemberClock::get_measured_time.
};

struct ForwardedStatistics {
  static constexpr MessageType kType = MessageType::kForwardedStatistics;
  ServerId server;
  ReplicaStatistics statistics;
};

class PeerExchange {
 public:
  PeerExchange(const ServerContext& context, const EpochHistory& history, ProgressTable& progress,
               const MemberClock& clock)
      : context_(context), history_(history), progress_(progress), clock_(clock) {}

  // True if the storage servers should send their reports to the leader, not through a member.
  bool uses_direct_reports() const { return uses_direct_reports_; }
  // Call when the history's catalog changes.
  void adopt_catalog();
  // For the following updates.
  void set_ancestry(std::optional<raft::StartAncestry> ancestry) {
    ancestry_ = std::move(ancestry);
  }
  // A report from a storage server itself.
  void handle_report(StorageReport report);
  void handle_update(ServerId sender, PeerUpdate update);
  // Sends an update, if one is due, to `members` and to every other member that sends updates, so
  // that a leader gets the clocks of followers that do not know it yet. Returns the next due time.
  MonotonicTime send_updates(const std::vector<ServerId>& members, std::optional<ServerId> leader,
                             bool is_recovering);

  // Absent unless the clocks of a majority of `voters` are known. If the wall clocks decide, it is
  // also absent while the unknown ones could change the result.
  std::optional<GroupTime> compute_group_time(const std::vector<ServerId>& voters) const;
  // The latest MemberClock::get_measured_time of the other members, also of those that have stopped
  // or rebooted since.
  std::optional<TimestampMs> estimate_measured_time() const;
  // `epoch_time` is the time that a new epoch would have. All zero for a member that is down.
  ClockStatus get_clock_status(ServerId member, TimestampMs epoch_time) const;
  SequencerStatus get_peer_status(ServerId peer) const;
  // Also those that neither the log nor the configuration names.
  std::vector<ServerId> list_running_peers() const;

 private:
  struct Peer {
    PeerClock clock;
    MonotonicTime receive_time;
    SequencerStatus status;
    TimestampMs epoch_time = 0;  // Of the last committed epoch, at `receive_time`.
    // Until then, an update cannot set the estimate of the clock back.
    MonotonicTime backlog_end_time = MonotonicTime::min();
  };

  struct ReportQueue {
    std::vector<StorageReport> reports;
    MonotonicTime send_time = MonotonicTime::min();  // Of the last update.
  };

  void send_reports(ReportQueue& queue, const std::set<ServerId>& receivers, bool is_recovering);
  std::optional<PeerClock> estimate_clock(ServerId member) const;
  // Whether the voters that are not heard could take the majority's wall time past `wall_time`.
  bool may_be_late(const std::vector<ServerId>& voters, TimestampMs wall_time) const;
  const ServerDescriptor* find_server(ServerId id) const;

  const ServerContext& context_;
  const EpochHistory& history_;
  ProgressTable& progress_;
  const MemberClock& clock_;
  std::map<ServerId, Peer> peers_;
  // Each member's last measured time, minus this loop's time at its arrival.
  std::map<ServerId, std::int64_t> measured_offsets_ms_;
  bool uses_direct_reports_ = false;
  std::optional<raft::StartAncestry> ancestry_;
  ReportQueue leader_queue_;
  ReportQueue broadcast_queue_;
  mutable MonotonicTime next_warning_time_ = MonotonicTime::min();
};

}  // namespace epochgraph
