// A running sequencer. Handlers only record their input; run_iteration then does all resulting
// work once for each iteration of the event loop, which batches it under load.
#pragma once

#include <memory>
#include <optional>

#include "base/metrics.h"
#include "sequencer/admission/headroom_exchange.h"
#include "sequencer/admission/stream_state_pager.h"
#include "sequencer/feed/gateway_feed.h"
#include "sequencer/feed/slice_feed.h"
#include "sequencer/leader/leader.h"
#include "sequencer/log/campaign_guard.h"
#include "sequencer/log/log_trimmer.h"
#include "sequencer/log/raft_driver.h"
#include "sequencer/membership/handover_policy.h"

namespace epochgraph {

class SequencerMember {
 public:
  // `state` is that at the base of the stored log. The references outlive the member.
  SequencerMember(const ServerContext& context, const SequencerSettings& settings,
                  std::unique_ptr<LogStore> store, raft::StoredState stored_state,
                  ReplicatedState state, LogBinding* binding);

  const raft::Member& get_raft() const { return raft_; }
  void set_restart_file(VolatileFile* file) { driver_.set_restart_file(file); }
  bool is_waiting_for_disk_space() const { return driver_.is_waiting_for_disk_space(); }
  bool is_disk_stalled() const;
  void withdraw_candidacy();
  void collect_metrics(MetricSamples& samples) const;

 private:
  // sequencer_member.cc
  template <typename Message, typename Handler>
  void register_handler(Handler handler);
  void register_storage_handlers();
  void register_gateway_handlers();
  // Handles `Request` in its plain and its relayed form. A leader calls
  // `handler(Leader&, const GatewayRoute&, Request&)`.
  template <typename Request, typename Handler>
  void register_leader_request(Handler handler);
  template <typename Request>
  void forward_to_leader(ServerId leader, const RelayedRequest<Request>& relayed);
  void forward_statistics(ServerId server, ReplicaStatistics statistics);
  void schedule_iteration();
  void schedule_wakeup(MonotonicTime time);
  void run_iteration();
  void run_periodic_work(MonotonicTime now);
  // Sends the feed, and then the replies to probes, which may name its epochs.
  void update_gateways();
  void maintain_caches();
  // Returns null unless this member leads the current term.
  Leader* update_leader();
  // Decodes a leader's snapshot from the disk, and then replaces the history.
  void install_snapshot();
  Status apply_committed_entries(MonotonicTime now);
  bool is_time_unconfirmed() const;
  void adopt_catalog();
  LeaderHint get_hint() const { return {raft_.get_term(), raft_.get_leader()}; }

  // sequencer_identity.cc
  void configure_group();
  // Tells Raft the members that an old log may not name.
  void update_known_members();
  // Does nothing below cluster version 5, where a leader may not know the predecessors of a start.
  void present_ancestry();
  // Call when the history has applied a snapshot, or an entry with identity records.
  void adopt_identity_records();
  void report_applied_index();
  // True while this member has no log id, so that its peers' epochs may be those of another log.
  bool may_receive_foreign_epochs() const;
  void update_log_binding(MonotonicTime now);

  // sequencer_status.cc
  ClusterStatusReply make_status() const;
  void add_clock_status(ClusterStatusReply& status) const;
  // The time that a new epoch would have.
  TimestampMs estimate_epoch_time() const;

  const ServerContext& context_;
  const SequencerSettings& settings_;
  LogBinding* const binding_;  // May be null.
  SequencerCounters counters_;
  RaftDriver driver_;
  raft::Member& raft_;
  EpochHistory history_;
  ProgressTable progress_;
  HeadroomExchange headroom_{context_, history_, progress_};
  MemberClock clock_;
  PeerExchange peers_;
  SliceCache slice_cache_;
  SliceFeed slice_feed_;
  GatewayFeed gateway_feed_;
  HistoryFiles history_files_{context_, history_};
  LogTrimmer trimmer_;
  StreamStatePager stream_state_pager_;
  CampaignGuard campaign_guard_{raft_, history_, peers_, context_, context_.loop.get_time()};
  HandoverPolicy handover_{context_, raft_};
  std::optional<Leader> leader_;

  CatalogPtr adopted_catalog_;
  std::vector<ServerId> sequencers_;
  // Set once this incarnation has rejoined and applied the committed log.
  bool has_caught_up_ = false;
  // While set, the history is behind the log's base, so only Raft runs.
  bool is_installing_snapshot_ = false;
  bool is_iteration_scheduled_ = false;
  TimerId wakeup_timer_;
  std::optional<MonotonicTime> wakeup_time_;
  MonotonicTime next_health_time_;
  MonotonicTime next_trim_time_;
  MonotonicTime next_claim_time_;
  raft::LogIndex known_commit_index_ = 0;
};

}  // namespace epochgraph
