// The sequencer leader during one term: it gathers batches and commands, seals them as epochs, and
// answers gateways when they commit.
// Ownership: everything in LeaderDependencies outlives the leader. All calls except
// redirect_requests require that the Raft member still leads this term.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "raft/member.h"
#include "rpc/server_context.h"
#include "sequencer/admission/batch_queue.h"
#include "sequencer/admission/catch_up_pacer.h"
#include "sequencer/admission/command_reply_cache.h"
#include "sequencer/admission/epoch_suppressions.h"
#include "sequencer/admission/throttle.h"
#include "sequencer/feed/digest_comparer.h"
#include "sequencer/indexes/index_backfill.h"
#include "sequencer/leader/catalog_tuner.h"
#include "sequencer/leader/load_changes.h"
#include "sequencer/log/epoch_pacer.h"
#include "sequencer/membership/identity_records.h"
#include "sequencer/membership/peer_exchange.h"
#include "sequencer/membership/version_poll.h"
#include "sequencer/metrics.h"

namespace epochgraph {

struct LeaderDependencies {
  const ServerContext& context;
  const SequencerSettings& settings;
  raft::Member& raft;
  const EpochHistory& history;
  const ProgressTable& progress;
  const PeerExchange& peers;
  SequencerCounters& counters;
};

class Leader : private LeaderDependencies {
 public:
  explicit Leader(const LeaderDependencies& dependencies);

  void handle_batch(const GatewayRoute& route, SubmitBatch batch);
  void handle_command(const GatewayRoute& route, SubmitCommand command);
  void handle_probe(const GatewayRoute& route, const FreshnessProbe& probe);
  void handle_statistics(ServerId server, const ReplicaStatistics& statistics);
  void handle_copy_origins(ServerId server, const CopyOrigins& copies) {
    for (const CopyOrigin& origin : copies.origins) digests_.record_copy_origin(server, origin);
  }
  void handle_version(ServerId server, const VersionReply& reply) {
    version_poll_.record_reply(server, reply);
  }
  void handle_index_page(IndexPage page) { backfill_.handle_page(std::move(page)); }
  void handle_edge_page(EdgePageReply reply) { tuner_.handle_page(std::move(reply)); }
  void handle_hub_statistics(const HubStatistics& statistics) {
    tuner_.record_statistics(statistics, history.get_catalog());
  }
  // Call after each entry that the history applies.
  void handle_commit();

  // Does all work that is due. Returns the time of the next seal, if it waits for nothing else.
  std::optional<MonotonicTime> run_pending_work();
  // Answers every waiting request with kNotLeader.
  void redirect_requests(const LeaderHint& hint);

  raft::Term get_term() const { return term_; }
  // Empty unless a batch has recently waited for the throttle.
  std::string get_throttle_reason() const;
  const DigestComparer& get_digests() const { return digests_; }
  std::uint64_t get_held_bytes() const { return batches_.get_held_bytes(); }
  Duration get_epoch_interval() const { return pacer_.get_interval(); }

 private:
  struct WaitingRequest {
    RequestOrigin origin;
    std::string stream;  // Empty for a command.
    std::uint64_t skipped_count = 0;
    std::optional<ReplaySums> replay_sums;
    std::vector<std::uint32_t> suppressed_indexes;  // See SuppressionReport.
  };
  struct OpenEpoch {
    std::vector<AdmittedBatch> batches;
    std::vector<MetadataUpdate> metadata;
    std::optional<Catalog> catalog;
    std::vector<ServerId> voters;
    Epoch min_epoch;
    TimestampMs min_timestamp = 0;
    std::vector<WaitingRequest> requests;
    std::uint64_t byte_count = 0;
    std::uint64_t broadcast_byte_count = 0;  // An estimate of what slicing adds.
    MonotonicTime first_admission_time;
    std::uint64_t position_byte_count = 0;
    EpochSuppressions suppressions;
  };
  struct SealedEpoch {
    raft::LogIndex index = 0;
    Epoch epoch;
    std::vector<WaitingRequest> requests;
    MonotonicTime seal_time;
  };
  struct WaitingProbe {
    RequestOrigin origin;
    std::uint64_t round = 0;
    raft::LogIndex index = 0;
  };
  struct WaitingCommand {
    RequestOrigin origin;
    Command command;
  };

  // leader.cc
  LeaderHint get_hint() const { return {term_, context.server_id}; }
  // True once the history includes every entry of earlier terms, and one of this term.
  bool is_ready() const { return history.get_last_index() >= first_index_; }
  bool load_last_entry();
  std::uint64_t get_end_offset() const;
  // The size below which a batch may add data.
  std::uint64_t get_growth_bytes() const;
  void update_limits(MonotonicTime now);
  void admit_batches(MonotonicTime now);
  // Adds the next page of a promotion to `entry` if there is room, and charges it like a batch.
  void admit_pages(EpochEntry& entry);
  Epoch get_open_epoch() const { return std::max(last_epoch_ + 1, open_.min_epoch); }
  bool has_open_content() const;
  bool is_epoch_full() const;
  // True if a member waits for the open epoch to rejoin.
  bool has_rejoin_content() const;
  // Returns the open epoch's timestamp, and adds the changes of its TimeState to its metadata.
  TimestampMs advance_time(const GroupTime& group, MonotonicTime now);
  // The version whose formats the open epoch may use.
  ClusterVersion get_log_version() const;
  // Makes the catalog changes that the open epoch's records require.
  void adapt_catalog_to_records(MonotonicTime now);
  bool seal_epoch(MonotonicTime now);
  void record_closed_epochs(MonotonicTime now);
  void answer_probes();
  void send_reply(AddressedReply reply);

  // leader_commands.cc
  const Catalog& get_open_catalog() const { return open_.catalog ? *open_.catalog : *catalog_; }
  void execute_commands();
  Status execute_command(const ExtendSchema& command);
  Status execute_command(const UpdateMetadata& command);
  Status execute_command(const AdvancePositions& command);
  Status execute_command(const AddServer& command);
  Status execute_command(const DrainServer& command);
  Status execute_command(const RemoveServer& command);
  Status execute_command(const RebalanceReplicas& command);
  Status execute_command(const ConfirmTime& command);
  // Requires that `command` has passed its checks.
  void admit_positions(const AdvancePositions& command);
  Status change_topology(absl::FunctionRef<Status(Topology&)> change);
  bool is_member_caught_up(ServerId member) const;
  void update_follower_windows(MonotonicTime now);
  // Adds the changes that the leader makes by itself to the open epoch.
  void plan_changes(MonotonicTime now);
  void undo_splits_of_deleted_nodes();
  // Makes the open epoch set kWindowBudgetKey to what every sequencer can hold.
  void plan_window_budget();
  // kThrottled if `catalog` and those of the retained epochs would take too much of a node's
  // memory.
  Status check_catalog_memory(const Catalog& catalog, bool excludes_reserve = false) const;
  // kThrottled if the empty structures that each replica keeps for what `catalog` adds to the open
  // schema would take too much of a node's memory.
  Status check_replica_schema_memory(const Catalog& catalog) const;
  // For the catalog of a move or of a split node's delete.
  Status check_spare_catalog_memory() const;
  // Fails if `records` would end a split, and the catalog of that change does not fit.
  Status check_split_deletes(std::string_view records) const;

  // leader_loads.cc
  // See is_load_epoch.
  bool is_loading() const;
  Status execute_command(const ChangeLoad& command);
  Status admit_load_positions(const format::StoredLoad& load, const CommitLoad& commit);
  void record_load_activity();
  void abort_idle_load();

  const raft::Term term_;
  const raft::LogIndex first_index_;
  PendingMetadata metadata_;
  BatchQueue batches_;
  Throttle throttle_;
  EpochPacer pacer_;
  CatchUpPacer catch_up_pacer_;
  CatalogTuner tuner_;
  IndexBackfill backfill_{context};
  BatchCostEstimator page_cost_estimator_;
  AnnouncedRuns announced_runs_;
  DigestComparer digests_;
  VersionPoll version_poll_;
  std::optional<MonotonicTime> rebalance_start_time_;
  IdentityRecorder identities_;

  // Of the log's last entry, committed or not.
  bool is_last_entry_loaded_ = false;
  Epoch last_epoch_;
  EpochClock clock_;
  CatalogPtr catalog_;  // Valid once is_ready().

  // Holding a batch copies it and so does sealing. A large one gets an iteration for each.
  bool has_received_large_batch_ = false;
  OpenEpoch open_;
  std::deque<SealedEpoch> sealed_;
  std::deque<WaitingCommand> commands_;
  CommandReplyCache command_replies_;
  std::deque<WaitingProbe> probes_;
  raft::LogIndex recorded_closed_index_ = first_index_;
  IngestLimits limits_;
  std::optional<MonotonicTime> limit_time_;
  MonotonicTime next_planning_time_;
  const MonotonicTime start_time_ = context.loop.get_time();
  MonotonicTime commit_time_ = start_time_;  // Of the last commit.
  MonotonicTime next_window_time_ = start_time_;
  std::optional<std::pair<IngestLimit, MonotonicTime>> last_throttle_;
};

}  // namespace epochgraph
