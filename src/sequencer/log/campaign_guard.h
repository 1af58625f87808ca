// Keeps a member from leading with a log that lacks epochs which storage servers have applied.
// Raft alone ensures that only while at most one failure domain has old disks, and without the
// operator's override. Otherwise such a leader would replace acknowledged epochs, although a
// sequencer that is down may still have them.
// If the recovering and the absent voters are a majority, all of them may have lost a committed
// epoch. The member then leads only after the replicas have shown that its log has every closed
// one. If they have lost their logs, the log may predate any move of replicas, so every storage
// server must show that.
// Ownership: the constructor's arguments outlive the guard.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "raft/member.h"
#include "rpc/message_types.h"
#include "rpc/position_message.h"
#include "sequencer/log/epoch_history.h"
#include "sequencer/log/replica_census.h"
#include "sequencer/membership/peer_exchange.h"

namespace epochgraph {

// From a member without a leader to the other voters. A storage server
// may not know them, and one that waits for memory reports to a single member.
struct ForwardedProgress {
  static constexpr MessageType kType = MessageType::kForwardedProgress;
  ServerId server;
  ProgressReport report;
};

class CampaignGuard {
 public:
  CampaignGuard(raft::Member& raft, const EpochHistory& history, const PeerExchange& peers,
                const ServerContext& context, MonotonicTime now);

  // `position` is committed.
  void record_subscription(ServerId server, EpochPosition position, MonotonicTime now);
  void record_report(ServerId server, const ProgressReport& report, MonotonicTime now);
  // True if the other voters need ForwardedProgress and ForwardedPosition.
  bool should_forward_reports() const;
  // True if `subscription` must go unanswered. A replica that is refilled without a leader would
  // pass for one that never had the log's missing epochs.
  bool should_ignore(const Subscribe& subscription) const;
  // Call before Member::check_timeouts, and again if that has made the member forget its leader.
  void update_restriction(MonotonicTime now);
  // What an election has been waiting for, and the remedies.
  std::vector<std::string> describe_waits(MonotonicTime now) const;

 private:
  struct Subscription {
    EpochPosition position;
    MonotonicTime time;
  };

  // The state after the entries up to `index`, committed or not.
  struct ScannedPrefix {
    raft::LogIndex index = 0;
    raft::Term term = 0;
    std::vector<EpochPosition> positions;  // From an applied entry on.
    CatalogPtr catalog;
    raft::NonceHistory nonces;  // Only the records after that applied entry.
    // The first of those entries whose catalog has cluster version 4 or later.
    std::optional<Epoch> fourth_version_epoch;
    Epoch closed_epoch;  // The newest that those entries record.
  };

  // An epoch that two storage servers have and the scanned log lacks; one server suffices if
  // partitions have one replica. A single server with a foreign disk must not prevent elections.
  std::optional<Epoch> find_missing_epoch() const;
  // Compares positions, since neither the number of entries nor an epoch's number identifies a
  // prefix: a close record adds no epoch, and an uncommitted entry may have been replaced.
  bool has_position(const EpochPosition& position) const;
  // Returns true once scanned_ has reached the log's end. After a reboot the history is only that
  // of the snapshot, so it may predate moves of replicas.
  bool scan_log();
  // Tells the member what the applied and the scanned entries prove to be committed.
  void update_quorum_rule();
  void update_active_voter_requirement(MonotonicTime now);
  ReplicaState get_member_state(ServerId member) const;
  std::string describe_servers(const UnverifiedPartition& unverified) const;

  raft::Member& raft_;
  const EpochHistory& history_;
  const PeerExchange& peers_;
  const ServerContext& context_;
  // Until then, a running storage server may not have subscribed at this member yet.
  const MonotonicTime settling_end_time_;
  std::map<ServerId, Subscription> subscriptions_;  // Only those ahead of the history.
  // These four are empty while the member has a leader.
  ReplicaCensus census_;
  std::optional<ScannedPrefix> scanned_;
  std::optional<UnverifiedPartition> unverified_;
  std::optional<UnverifiedPartition> unverified_servers_;
  std::optional<Epoch> missing_epoch_;  // Applied by storage servers, and not in the log.
  bool is_scan_pending_ = false;
  MonotonicTime last_leader_time_;  // Or that of the start.
  MonotonicTime next_verification_time_;
  MonotonicTime next_log_time_;
};

}  // namespace epochgraph
