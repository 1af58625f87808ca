// The status and the metrics of SequencerMember.
#include "rpc/metadata/unconfirmed_time.h"
#include "sequencer/log/vote_shortage.h"
#include "sequencer/membership/move_diagnosis.h"
#include "sequencer/membership/site_rules.h"
#include "sequencer/sequencer_member.h"

namespace epochgraph {

ClusterStatusReply SequencerMember::make_status() const {
  const MonotonicTime now = context_.loop.get_time();
  const Epoch closed_epoch = progress_.get_closed_epoch();
  ClusterStatusReply status{
      .hint = get_hint(),
      .committed_epoch = history_.get_last_epoch(),
      .closed_epoch = closed_epoch,
      .horizon = history_.get_state().horizon,
      .unclosed_bytes = raft_.get_log().get_bytes_after(history_.find_index(closed_epoch))};
  if (leader_) {
    status.throttle_reason = leader_->get_throttle_reason();
    status.held_bytes = leader_->get_held_bytes();
    // Gateways of all versions show this field's entries as problems.
    for (const auto& [partition, epoch] : leader_->get_digests().list_disputed_partitions()) {
      status.clock_problems.push_back(
          fmt::format("the replicas of partition {} have diverged at epoch {}, and no majority "
                      "agrees; restart their nodes if they are recovering",
                      partition, epoch));
    }
    std::ranges::move(
        describe_moves(history_.get_catalog().topology, progress_, leader_->get_outages(), now),
        std::back_inserter(status.clock_problems));
    std::ranges::move(describe_site_violations(history_.get_catalog().topology),
                      std::back_inserter(status.clock_problems));
    std::ranges::move(
        headroom_.get_location_votes().describe_differences(history_.get_catalog().topology, now),
        std::back_inserter(status.clock_problems));
  }
  if (const auto blocked = raft_.is_leader() ? raft_.get_replicator().list_blocked_followers()
                                             : std::vector<ServerId>();
      !blocked.empty()) {
    status.clock_problems.push_back(
        fmt::format("a sequencer lacks the memory for the next entry ({}), and lags until a "
                    "snapshot includes it; give it more memory",
                    join_server_names(history_.get_catalog().topology, blocked)));
  }
  std::ranges::move(campaign_guard_.describe_waits(now), std::back_inserter(status.clock_problems));
  const SequencerStatus own_status{
      context_.server_id, has_caught_up_ ? ReplicaState::kServing : ReplicaState::kRecovering,
      history_.get_last_epoch()};
  for (const ServerId member : sequencers_) {
    status.sequencers.push_back(member == context_.server_id ? own_status
                                                             : peers_.get_peer_status(member));
  }
  const std::vector<PartitionPlacement>& placements = history_.get_catalog().topology.partitions;
  for (PartitionId partition; partition.value < placements.size(); ++partition) {
    for (const ServerId server : placements[partition.value].replicas) {
      status.replicas.push_back({server, false, progress_.get_replica(partition, server, now)});
    }
    for (const ServerId server : placements[partition.value].learners) {
      status.replicas.push_back({server, true, progress_.get_replica(partition, server, now)});
    }
    if (progress_.is_stalled(partition, now) &&
        (!status.blocking_partition ||
         progress_.get_durable_index(partition) <
             progress_.get_durable_index(*status.blocking_partition))) {
      status.blocking_partition = partition;
    }
  }
  status.cluster_version = history_.get_catalog().cluster_version;
  add_clock_status(status);
  return status;
}

TimestampMs SequencerMember::estimate_epoch_time() const {
  const GroupTime group =
      peers_.compute_group_time(raft_.get_log().get_voters()).value_or(GroupTime());
  TimestampMs time = clock_.get_filtered_time();
  // The votes of members that are down follow the last epoch, which is old if there is no leader.
  if (group.majority_time && group.is_majority_running()) {
    time = *group.majority_time;
  } else if (time == kMinTimestampMs) {
    // This member has not measured the time since the last epoch.
    time = group.is_majority_running() ? group.min_wall_time : clock_.get_wall_time();
  }
  return std::max(history_.get_state().timestamp, time);
}

void SequencerMember::add_clock_status(ClusterStatusReply& status) const {
  const TimestampMs epoch_time = estimate_epoch_time();
  const TimeState state = read_time_state(PendingMetadata(history_.get_state()));
  if (state.offset_ms > 0) {
    status.clock_problems.push_back(fmt::format(
        "epoch time is unconfirmed and {} s behind most sequencers' clocks, so queries read at "
        "the time of the clocks, and expired edges stay in memory that much longer; {}",
        (state.offset_ms + 500) / 1000, kTimeConfirmationAdvice));
  } else if (state.is_unconfirmed) {
    status.clock_problems.push_back(
        fmt::format("epoch time is unconfirmed, so queries that read the current time fail; {}",
                    kTimeConfirmationAdvice));
  }
  for (SequencerStatus& member : status.sequencers) {
    member.clock = peers_.get_clock_status(member.server, epoch_time);
    const std::int64_t skew_ms = member.clock.skew_ms;
    // A skew that equals the time offset is reported above.
    if (std::min(std::abs(skew_ms), std::abs(skew_ms - state.offset_ms)) <= kMaxHealthySkewMs)
      continue;
    status.clock_problems.push_back(
        fmt::format("clock skew: the clock of sequencer {} is {} s {} epoch time ({})",
                    history_.get_catalog().topology.find_server(member.server)->name,
                    (std::abs(skew_ms) + 500) / 1000, skew_ms > 0 ? "ahead of" : "behind",
                    format_timestamp(std::min(epoch_time, kMaxTimestampMs))));
  }
}

void SequencerMember::collect_metrics(MetricSamples& samples) const {
  const auto add_gauge = [&](const std::string& name, const char* help, auto value) {
    samples.push_back({"sequencer_" + name, help, MetricType::kGauge, static_cast<double>(value)});
  };
  const auto add_counter = [&](const std::string& name, const char* help, std::uint64_t value) {
    samples.push_back(
        {"sequencer_" + name + "_total", help, MetricType::kCounter, static_cast<double>(value)});
  };
  const ClusterStatusReply status = make_status();
  const ClusterHealth health = progress_.compute_health(context_.loop.get_time());
  const auto count_replicas = [&](ReplicaState state) {
    return std::ranges::count(health.impaired_replicas, state, &ImpairedReplica::state);
  };
  add_gauge("is_leader", "1 if this member leads the group.", raft_.is_leader());
  add_gauge("is_recovering", "1 until this member has rejoined.", !has_caught_up_);
  add_gauge("term", "The current Raft term.", raft_.get_term());
  add_gauge("committed_epoch", "The newest committed epoch.", status.committed_epoch.value);
  add_gauge("closed_epoch", "The newest closed epoch.", status.closed_epoch.value);
  add_gauge("horizon_epoch", "The oldest readable epoch.", status.horizon.value);
  add_gauge("cluster_version", "The cluster version.", status.cluster_version);
  add_gauge("clock_skew_seconds", "This member's wall clock minus epoch time.",
            static_cast<double>(clock_.get_wall_time() - estimate_epoch_time()) / 1000);
  add_gauge("is_time_unconfirmed", "1 while epoch time is unconfirmed.", is_time_unconfirmed());
  add_gauge("log_bytes", "Size of the retained log.", raft_.get_log().get_bytes_after(0));
  add_gauge("unclosed_bytes", "Size of the log after the closed epoch.", status.unclosed_bytes);
  add_gauge("held_bytes", "Size of early and throttled batches.", status.held_bytes);
  add_gauge("is_throttling", "1 while batches are throttled.", !status.throttle_reason.empty());
  add_gauge("stalled_partitions", "Partitions whose majority makes no progress.",
            health.stalled_partitions.size());
  add_gauge("down_replicas", "Replicas that do not report.", count_replicas(ReplicaState::kDown));
  add_gauge("recovering_replicas", "Replicas that are catching up.",
            count_replicas(ReplicaState::kRecovering));
  const Topology& topology = history_.get_catalog().topology;
  const Outages outages = leader_ ? leader_->get_outages() : Outages();
  std::size_t lost_count = 0;
  for (const ServerId server : outages.lost_servers)
    lost_count += topology.get_hosted_partitions(server).size();
  add_gauge("lost_replicas", "Replicas that have been down for rebuild_delay_ms, on the leader.",
            lost_count);
  add_gauge("moving_replicas", "Replicas that are being rebuilt or moved.",
            std::ranges::count_if(topology.partitions, [](const auto& placement) {
              return !placement.learners.empty();
            }));
  add_gauge("is_rebuild_deferred", "1 on the leader while a wide outage defers rebuilds.",
            outages.defers_rebuilds());
  add_gauge("subscriptions", "Storage subscriptions at this member.",
            slice_feed_.get_subscription_count());
  add_gauge("streams", "Streams with a position.", history_.get_state().streams.get_size());
  add_gauge("request_ids", "Remembered ids of query requests with events.",
            history_.get_state().request_ids.get_id_count());
  const std::size_t replicated_count = history_.get_catalog().replicated_properties.size();
  add_gauge("replicated_indexes", "Indexes that every storage node holds.", replicated_count);
  add_gauge("local_indexes", "Indexes whose property costs a query a round to the node's owner.",
            count_indexes(history_.get_catalog().schema) - replicated_count);
  add_gauge("split_hubs", "Hubs that are split or being split.",
            history_.get_catalog().split_nodes.size());
  add_gauge("merging_hubs", "Split hubs whose edges are being copied to their owner.",
            history_.get_catalog().merging_node ? 1 : 0);
  add_gauge("epoch_interval_seconds", "The leader's current interval between epochs.",
            std::chrono::duration<double>(leader_ ? leader_->get_epoch_interval() : 0s).count());
  add_counter("elections_won", "Elections that this member won.", counters_.won_election_count);
  add_counter("committed_bytes", "Size of applied entries.", counters_.committed_byte_count);
  add_counter("admitted_batches", "Batches with new events.", counters_.admitted_batch_count);
  add_counter("throttled_batches", "Batches refused as throttled.",
              counters_.throttled_batch_count);
  add_counter("conflicting_batches", "Replays that differed from the accepted events.",
              counters_.conflicting_batch_count);
  add_counter("diverged_replicas", "Replicas stopped for a wrong digest.",
              counters_.diverged_replica_count);
  add_counter("corrupt_files", "Damaged files that were found while running.",
              driver_.get_corrupt_file_count());
  add_counter("installed_snapshots", "Snapshots received from a leader.",
              counters_.installed_snapshot_count);
  MetricWriter writer(samples);
  writer.add_histogram("sequencer_hold_seconds",
                       "Wait of a batch for its predecessors and the throttle.",
                       counters_.hold_latency);
  writer.add_histogram("sequencer_seal_seconds", "Time from an epoch's first batch to its seal.",
                       counters_.seal_latency);
  writer.add_histogram("sequencer_commit_seconds", "Time from an epoch's seal to its commit.",
                       counters_.commit_latency);
  writer.add_histogram(
      "sequencer_delivery_seconds",
      "Time from a commit on this member until it sends the slices to a storage node.",
      counters_.delivery_latency);
  writer.add_histogram("sequencer_close_seconds",
                       "Time from an epoch's commit to its close, on the leader.",
                       counters_.close_latency);
}

}  // namespace epochgraph
