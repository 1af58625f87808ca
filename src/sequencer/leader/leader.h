// The sequencer leader during one term: it admits batches to the open epoch, seals it, and answers
// the gateways when it commits.
// Ownership: everything in LeaderDependencies outlives the leader. All calls except
// redirect_requests require that the Raft member still leads this term.
#pragma once

#include <optional>

#include "sequencer/admission/backfill_limiter.h"
#include "sequencer/admission/batch_queue.h"
#include "sequencer/admission/catch_up_pacer.h"
#include "sequencer/admission/command_reply_cache.h"
#include "sequencer/admission/divided_batch.h"
#include "sequencer/admission/throttle.h"
#include "sequencer/feed/digest_comparer.h"
#include "sequencer/leader/catalog_planner.h"
#include "sequencer/leader/command_executor.h"
#include "sequencer/leader/probe_queue.h"
#include "sequencer/log/epoch_pacer.h"
#include "sequencer/membership/identity_records.h"
#include "sequencer/requests/request_queue.h"

namespace epochgraph {

class Leader : private LeaderDependencies {
 public:
  explicit Leader(const LeaderDependencies& dependencies);

  void handle_batch(const GatewayRoute& route, SubmitBatch batch);
  void handle_command(const GatewayRoute& route, SubmitCommand command);
  void handle_probe(const GatewayRoute& route, const FreshnessProbe& probe) {
    probes_.add_probe(route, probe);
  }
  void handle_connection_loss(ServerId peer) { probes_.handle_connection_loss(peer); }
  void handle_statistics(ServerId server, const ReplicaStatistics& statistics);
  void handle_copy_origins(ServerId server, const CopyOrigins& copies) {
    for (const CopyOrigin& origin : copies.origins) digests_.record_copy_origin(server, origin);
  }
  // Receives the servers' other replies and statistics.
  CatalogPlanner& get_planner() { return planner_; }
  const Outages& get_outages() const { return planner_.get_outages(); }
  // Call after each entry that the history applies.
  void handle_commit();

  // Does all work that is due. Returns the time of the next seal, if it waits for nothing else.
  std::optional<MonotonicTime> run_pending_work();
  // Answers the probes that a quorum has confirmed.
  void answer_probes();
  // Answers every waiting request with kNotLeader.
  void redirect_requests(const LeaderHint& hint);

  raft::Term get_term() const { return term_; }
  // Empty unless a batch has recently waited for the throttle.
  std::string get_throttle_reason() const;
  const DigestComparer& get_digests() const { return digests_; }
  std::uint64_t get_held_bytes() const { return batches_.get_held_bytes(); }
  // True while an epoch with content waits for its commit, its close or the record of that.
  bool is_save_pending() const {
    return pacer_.get_content_epoch() > history.get_state().closed_epoch;
  }
  Duration get_epoch_interval() const { return pacer_.get_interval(); }

 private:
  static constexpr std::uint64_t kBatchHeaderBytes = 16;

  // leader.cc
  LeaderHint get_hint() const { return {term_, context.server_id}; }
  // True once the history includes every entry of earlier terms and one of this term, and has
  // cluster version 3 or later.
  bool is_ready() const { return history.get_last_index() >= ready_index_; }
  // Raises a stored cluster of version 1 or 2 to version 3 in the open epoch. It needs no poll,
  // because the handshake refuses every server that lacks version 3.
  void raise_stored_version();
  bool load_last_entry();
  std::uint64_t get_end_offset() const;
  // The size below which a batch may add data.
  std::uint64_t get_growth_bytes() const;
  // Fails, and records the throttle's reason, if that size is 0.
  Status check_growth();
  void update_follower_windows(MonotonicTime now);
  void update_limits(MonotonicTime now);
  // Adds the next page of a promotion to `entry` if there is room, and charges it like a batch.
  void admit_pages(EpochEntry& entry);
  bool has_open_content() const;
  // True if a member waits for the open epoch to rejoin.
  bool has_rejoin_content() const;
  // Returns the open epoch's timestamp, and adds the changes of its TimeState to its metadata.
  TimestampMs advance_time(const GroupTime& group, MonotonicTime now);
  // The version whose formats the open epoch may use.
  ClusterVersion get_log_version() const;
  bool seal_epoch(MonotonicTime now);
  void append_close_record();
  void record_closed_epochs(MonotonicTime now);
  void send_reply(AddressedReply reply);

  // leader_admission.cc
  void record_arrival(const SubmitBatch& batch);
  BatchRoom compute_room() const;
  // Records the throttle's reason if that is why it returns false.
  bool may_admit_batch(MonotonicTime now);
  void admit_batches(MonotonicTime now);
  // While the throttle admits no batch, admits the query requests that add nothing to the log.
  void admit_repeated_requests(MonotonicTime now);
  void expire_requests(MonotonicTime now);
  bool has_waiting_backfill() const;
  void admit_backfill(std::uint64_t byte_count, MonotonicTime now);
  // Adds about `byte_count` bytes of divided_batch_ to the open epoch, and returns their number.
  std::uint64_t add_backfill_part(std::uint64_t byte_count, MonotonicTime now);
  // True if a waiting command must not come between the parts of a batch.
  bool is_command_awaiting_backfill() const;
  // Also answers the batch's sender when the open epoch commits.
  void add_request(AdmittedBatch batch, MonotonicTime now, bool has_request_outcomes = false);
  void add_batch(AdmittedBatch batch, MonotonicTime now);

  const raft::Term term_;
  const raft::LogIndex first_index_;
  raft::LogIndex ready_index_ = first_index_;
  LogTail tail_;
  BatchQueue batches_;
  Throttle throttle_;
  EpochPacer pacer_;
  CatchUpPacer catch_up_pacer_;
  BackfillLimiter backfill_limiter_;
  std::optional<DividedBatch> divided_batch_;  // Unfinished.
  CatalogMemoryChecker memory_checker_;
  CommandExecutor commands_;
  RequestQueue requests_{*this, tail_, batches_, memory_checker_};
  CatalogPlanner planner_;
  ProbeQueue probes_;
  BatchCostEstimator page_cost_estimator_;
  DigestComparer digests_;
  IdentityRecorder identities_;
  CommandReplyCache command_replies_;

  bool is_last_entry_loaded_ = false;
  // Holding a batch copies it and so does sealing. A large one gets an iteration for each.
  bool has_received_large_batch_ = false;
  raft::LogIndex recorded_closed_index_ = first_index_;
  IngestLimits limits_;
  std::optional<MonotonicTime> limit_time_;
  const MonotonicTime start_time_ = context.loop.get_time();
  MonotonicTime commit_time_ = start_time_;  // Of the last commit.
  // From then on, the last sealed epoch has an outdated time, so no probe confirms it.
  MonotonicTime time_expiry_ = start_time_;
  MonotonicTime next_window_time_ = start_time_;
  std::optional<std::pair<IngestLimit, MonotonicTime>> last_throttle_;
};

}  // namespace epochgraph
