#include "gateway/status/status_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "gateway/deadline.h"
#include "gateway/view/restore_state.h"
#include "rpc/certificate_validity.h"
#include "rpc/metadata/recovery_record.h"
#include "rpc/server_descriptor.h"
#include "rpc/waiting_work.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxListedNameCount = 10;
constexpr Duration kMaxHealthyLag = 2s;
// In the status, and in the metrics, where each stream has four series.
constexpr std::size_t kMaxListedStreamCount = 100;
// With a prefix, and among which the listed ones are selected.
constexpr std::size_t kMaxExaminedStreamCount = 1000;

std::string get_state_name(ReplicaState state) {
  if (state == ReplicaState::kServing) return "serving";
  return state == ReplicaState::kRecovering ? "recovering" : "down";
}

std::string join_names(std::vector<std::string> names) {
  if (names.size() > kMaxListedNameCount) {
    names[kMaxListedNameCount] = fmt::format("and {} more", names.size() - kMaxListedNameCount);
    names.resize(kMaxListedNameCount + 1);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

StreamSummary summarize_stream(const std::string& name, const StreamHistory& history,
                               const EpochTimeline& timeline, MonotonicTime now) {
  const Epoch saved_epoch = timeline.get_saved_epoch();
  StreamSummary stream{name, history.back().position, get_position_at(history, saved_epoch)};
  const auto unsaved = std::ranges::upper_bound(history, saved_epoch, {}, &StreamChange::epoch);
  if (unsaved != history.end())
    stream.lag_ms = convert_to_milliseconds(now - unsaved->receive_time);
  stream.idle_ms = convert_to_milliseconds(now - history.back().receive_time);
  return stream;
}

// Of the streams that advanced last, those with the most events. Short-lived streams then neither
// displace a main one nor keep creating series.
std::vector<const StreamHistories::value_type*> select_main_streams(const EpochTimeline& timeline) {
  auto streams = timeline.list_recent_streams(kMaxExaminedStreamCount);
  if (streams.size() <= kMaxListedStreamCount) return streams;
  std::ranges::stable_sort(streams, std::greater(),
                           [](const auto* entry) { return entry->second.back().position; });
  streams.resize(kMaxListedStreamCount);
  return streams;
}

// Without `prefix`, the main streams. As many with an error are added.
std::vector<StreamSummary> summarize_streams(const EpochTimeline& timeline,
                                             const Ingester::StreamErrors& errors,
                                             std::string_view prefix, MonotonicTime now) {
  const StreamHistories& histories = timeline.get_streams();
  std::set<std::string_view> names;
  if (prefix.empty()) {
    for (const auto* entry : select_main_streams(timeline)) {
      names.insert(entry->first);
    }
  } else {
    for (auto entry = histories.lower_bound(prefix);
         entry != histories.end() && entry->first.starts_with(prefix) &&
         names.size() < kMaxExaminedStreamCount;
         ++entry) {
      names.insert(entry->first);
    }
  }
  const std::size_t max_count = names.size() + kMaxListedStreamCount;
  for (const auto& [name, error] : errors) {
    if (name.starts_with(prefix) && names.size() < max_count) names.insert(name);
  }
  std::vector<StreamSummary> streams;
  for (const std::string_view name : names) {
    if (name.starts_with(kRestoreStreamPrefix)) continue;
    const auto entry = histories.find(name);
    streams.push_back(entry == histories.end()
                          ? StreamSummary{std::string(name)}
                          : summarize_stream(entry->first, entry->second, timeline, now));
    if (const auto error = errors.find(streams.back().name); error != errors.end()) {
      streams.back().last_error = error->second;
    }
  }
  return streams;
}

// Builds the parts of the summary that describe servers.
class ServerSummarizer {
 public:
  ServerSummarizer(const ClusterView& view, const ClusterReports& reports, ClusterSummary& summary)
      : view_(view), reports_(reports), summary_(summary) {}

  void add_servers() {
    add_sequencers();
    add_partitions();
    for (const ServerDescriptor& server : view_.get_topology().servers) {
      NodeSummary& node = summary_.nodes.emplace_back(NodeSummary{server.name});
      for (const std::string_view role : get_role_names(server)) node.roles.emplace_back(role);
      if (const auto report = reports_.servers.find(server.id);
          report != reports_.servers.end() && report->second.is_link_faulty) {
        summary_.problems.push_back(
            fmt::format("the network link of {} loses packets", server.name));
        worst_states_[server.id] = ReplicaState::kRecovering;
      }
      add_waiting_work(server);
      const auto state = worst_states_.find(server.id);
      node.state = get_state_name(state != worst_states_.end()           ? state->second
                                  : reports_.servers.contains(server.id) ? ReplicaState::kServing
                                                                         : ReplicaState::kDown);
      const auto version = reports_.versions.find(server.id);
      if (version != reports_.versions.end()) node.version = version->second;
    }
  }

 private:
  void add_waiting_work(const ServerDescriptor& server) {
    const auto report = reports_.servers.find(server.id);
    if (report == reports_.servers.end()) return;
    for (const MetricSample& sample : report->second.metrics) {
      const auto work = sample.labels.find(kWaitingWorkLabel);
      const auto resource = sample.labels.find(kWaitingResourceLabel);
      if (sample.name != kWaitingWorkMetric || work == sample.labels.end() ||
          resource == sample.labels.end()) {
        continue;
      }
      summary_.problems.push_back(fmt::format("node {} is low on {}: its {} waits", server.name,
                                              resource->second, work->second));
    }
  }

  // The sequencers take a while to notice a failure, and this gateway has just asked the server.
  // But the connection to a server that has never answered may still be opening.
  std::string resolve_state(ServerId server, ReplicaState reported_state) {
    ReplicaState state = reported_state;
    if (reports_.servers.contains(server)) {
      state = std::min(state, ReplicaState::kRecovering);
    } else if (reports_.versions.contains(server) ||
               reports_.disconnected_servers.contains(server) || !reports_.sequencer_status) {
      state = ReplicaState::kDown;
    }
    ReplicaState& worst_state = worst_states_.try_emplace(server, state).first->second;
    worst_state = std::max(worst_state, state);
    return get_state_name(state);
  }

  void add_sequencers() {
    std::map<ServerId, SequencerStatus> statuses;
    if (reports_.sequencer_status) {
      for (const SequencerStatus& member : reports_.sequencer_status->sequencers) {
        statuses[member.server] = member;
      }
    }
    for (const ServerId member : view_.get_topology().get_sequencers()) {
      const SequencerStatus& status = statuses[member];
      summary_.sequencers.push_back({view_.get_server_name(member),
                                     resolve_state(member, status.state), status.clock.skew_ms,
                                     status.clock.recent_step_ms});
    }
  }

  void add_partitions() {
    std::map<std::pair<PartitionId, ServerId>, ReplicaProgress> progress_by_replica;
    if (reports_.sequencer_status) {
      for (const ReplicaStatus& replica : reports_.sequencer_status->replicas) {
        progress_by_replica[{replica.progress.partition, replica.server}] = replica.progress;
      }
    }
    // Without a leader, what the sequencers know is absent or old. With one, a replica that it does
    // not hear is cut off from the log, although the replica may not have noticed.
    for (const auto& [server, report] : reports_.servers) {
      for (const ReplicaProgress& own_progress : report.replicas) {
        ReplicaProgress& progress = progress_by_replica[{own_progress.partition, server}];
        if (!reports_.sequencer_status || !view_.is_leader_responsive()) progress = own_progress;
        if (progress.state != ReplicaState::kDown) continue;
        progress.applied_epoch = own_progress.applied_epoch;
        progress.durable_epoch = own_progress.durable_epoch;
      }
    }
    for (const PartitionPlacement& placement : view_.get_topology().partitions) {
      const PartitionId id(static_cast<std::uint32_t>(summary_.partitions.size()));
      PartitionSummary& partition = summary_.partitions.emplace_back(PartitionSummary{id});
      for (const auto* servers : {&placement.replicas, &placement.learners}) {
        for (const ServerId server : *servers) {
          const ReplicaProgress& progress = progress_by_replica[{id, server}];
          partition.replicas.push_back(
              {view_.get_server_name(server), resolve_state(server, progress.state),
               progress.applied_epoch, progress.durable_epoch, servers == &placement.learners});
        }
      }
    }
  }

  const ClusterView& view_;
  const ClusterReports& reports_;
  ClusterSummary& summary_;
  std::map<ServerId, ReplicaState> worst_states_;
};

std::string describe_replicas(const PartitionSummary& partition) {
  std::vector<std::string> descriptions;
  for (const ReplicaSummary& replica : partition.replicas) {
    descriptions.push_back(
        fmt::format("{} {} at epoch {}", replica.node, replica.state, replica.durable_epoch));
  }
  return join_names(std::move(descriptions));
}

std::string describe_sequencers(const ClusterSummary& summary) {
  std::vector<std::string> descriptions;
  for (const SequencerSummary& member : summary.sequencers) {
    descriptions.push_back(fmt::format("{} {}", member.node, member.state));
  }
  return join_names(std::move(descriptions));
}

// Each cause precedes its effects, so the first entry names the nodes at fault in every phase of
// a failure: before the sequencers notice it, and after closing has stalled.
void list_problems(const ClusterFollower& follower, ClusterSummary& summary) {
  const ClusterView& view = follower.get_view();
  std::vector<std::string>& problems = summary.problems;
  if (const Status restore = check_restore_is_complete(view.get_timeline()); !restore) {
    problems.push_back(restore.get_error().message);
  }
  if (follower.get_timeline().get_metadata().find_value(kUnprovenPositionsKey)) {
    problems.push_back(
        fmt::format("a stream whose position the recovery did not prove accepts no events; {}",
                    kConfirmationRemedy));
  }
  const std::string symptom = view.describe_problem();
  const bool has_leader = !summary.leader.empty();
  if (!has_leader) problems.push_back(symptom + ": " + describe_sequencers(summary));
  if (const auto relay = follower.get_relay(); relay && has_leader) {
    problems.push_back(fmt::format("this gateway reaches the sequencer leader {} only through {}",
                                   summary.leader, view.get_server_name(*relay)));
  }
  if (const auto id = summary.blocking_partition; id && id->value < summary.partitions.size()) {
    problems.push_back(fmt::format("partition {} blocks closing: {}", *id,
                                   describe_replicas(summary.partitions[id->value])));
  }
  for (const std::string_view state : {"down", "recovering"}) {
    std::vector<std::string> names;
    for (const NodeSummary& node : summary.nodes) {
      if (node.state != state) continue;
      names.push_back(fmt::format("{} ({})", node.node, fmt::join(node.roles, ", ")));
    }
    if (!names.empty()) problems.push_back(fmt::format("{}: {}", state, join_names(names)));
  }
  if (has_leader && !symptom.empty()) problems.push_back(symptom);
  if (!summary.throttle_reason.empty()) {
    problems.push_back("ingestion is throttled: " + summary.throttle_reason);
  }
}

// A member that has stopped following the log still reports `serving`, but adds no fault tolerance.
void list_lagging_nodes(const ClusterView& view, const ClusterStatusReply& status,
                        MonotonicTime now, std::vector<std::string>& problems) {
  const TimelineView& timeline = view.get_timeline();
  std::map<ServerId, Epoch> oldest_epochs;
  const auto check_member = [&](ServerId server, ReplicaState state, Epoch epoch) {
    if (state != ReplicaState::kServing || epoch >= timeline.get_closed_epoch()) return;
    if (epoch + 1 >= timeline.get_horizon() &&
        now - timeline.find_entry_from(epoch + 1)->receive_time <= kMaxHealthyLag) {
      return;
    }
    Epoch& oldest_epoch = oldest_epochs.try_emplace(server, epoch).first->second;
    oldest_epoch = std::min(oldest_epoch, epoch);
  };
  for (const SequencerStatus& member : status.sequencers)
    check_member(member.server, member.state, member.committed_epoch);
  for (const auto& [server, is_learner, progress] : status.replicas) {
    if (!is_learner) check_member(server, progress.state, progress.durable_epoch);
  }
  std::vector<std::string> names;
  names.reserve(oldest_epochs.size());
  for (const auto& [server, epoch] : oldest_epochs)
    names.push_back(fmt::format("{} (at epoch {})", view.get_server_name(server), epoch));
  if (names.empty()) return;
  problems.push_back(fmt::format("lagging behind epoch {}: {}; check the disks and links",
                                 timeline.get_closed_epoch(), join_names(std::move(names))));
}

void list_expired_certificates(const ClusterView& view, const ClusterReports& reports,
                               std::vector<std::string>& problems) {
  const auto is_expired = [](const MetricSample& sample) {
    return sample.name == kCertificateValidityMetric && sample.value < 0;
  };
  std::vector<std::string> names;
  for (const auto& [server, report] : reports.servers) {
    if (std::ranges::any_of(report.metrics, is_expired))
      names.push_back(view.get_server_name(server));
  }
  if (names.empty()) return;
  problems.push_back(fmt::format(
      "expired certificate: {}; replace security.certificate_file, and restart those gateways",
      join_names(std::move(names))));
}

}  // namespace

ClusterSummary summarize_cluster(const ClusterFollower& follower, const FreshnessMonitor& freshness,
                                 const ClusterReports& reports,
                                 const Ingester::StreamErrors& stream_errors,
                                 std::string_view stream_prefix, MonotonicTime now) {
  const ClusterView& view = follower.get_view();
  const EpochTimeline& timeline = follower.get_timeline();
  ClusterSummary summary{.closed_epoch = timeline.get_closed_epoch(),
                         .committed_epoch = timeline.get_newest_epoch(),
                         .oldest_readable_epoch = timeline.get_horizon(),
                         .age_ms = freshness.find_closed_age_ms(now),
                         .streams = summarize_streams(timeline, stream_errors, stream_prefix, now),
                         .stream_count = timeline.get_streams().size(),
                         .cluster_version = timeline.get_newest_catalog()->cluster_version};
  if (view.is_leader_responsive()) summary.leader = view.get_server_name(*view.get_leader());
  if (reports.sequencer_status) {
    summary.blocking_partition = reports.sequencer_status->blocking_partition;
    summary.throttle_reason = reports.sequencer_status->throttle_reason;
  }
  ServerSummarizer(view, reports, summary).add_servers();
  list_problems(follower, summary);
  if (reports.sequencer_status && view.is_leader_responsive())
    list_lagging_nodes(view, *reports.sequencer_status, now, summary.problems);
  if (reports.sequencer_status) {
    std::ranges::copy(reports.sequencer_status->clock_problems,
                      std::back_inserter(summary.problems));
  }
  list_expired_certificates(view, reports, summary.problems);
  return summary;
}

void list_cold_nodes(const ClusterView& view, const ClusterReports& reports,
                     const std::set<ServerId>& cold_servers, ClusterSummary& summary) {
  std::vector<std::string> names;
  for (const ServerId server : cold_servers) {
    const auto node =
        std::ranges::find(summary.nodes, view.get_server_name(server), &NodeSummary::node);
    if (reports.servers.contains(server) && node != summary.nodes.end() && node->state == "serving")
      names.push_back(node->node);
  }
  if (names.empty()) return;
  summary.problems.push_back("building the aggregates of the query sets: " +
                             join_names(std::move(names)));
}

MetricSamples merge_metrics(const Topology& topology, const ClusterReports& reports,
                            bool is_local_only) {
  MetricSamples samples;
  for (const ServerDescriptor& server : topology.servers) {
    const auto report = reports.servers.find(server.id);
    const bool is_up = report != reports.servers.end();
    if (is_local_only && !is_up) continue;
    const std::size_t first_index = samples.size();
    MetricWriter writer(samples);
    writer.add_gauge("node_up", "Whether the node answered the request for its metrics.", is_up);
    if (is_up) {
      writer.add_gauge("build_info", "Always 1; the label is the node's version.", 1,
                       {{"version", report->second.version}});
      samples.insert(samples.end(), report->second.metrics.begin(), report->second.metrics.end());
    }
    for (MetricSample& sample : std::span(samples).subspan(first_index)) {
      sample.labels["node"] = server.name;
    }
  }
  return samples;
}

void write_view_metrics(const ClusterFollower& follower, const FreshnessMonitor& freshness,
                        MonotonicTime now, MetricWriter& writer) {
  const ClusterView& view = follower.get_view();
  const EpochTimeline& timeline = follower.get_timeline();
  writer.add_gauge("gateway_closed_epoch", "The newest closed epoch that the gateway knows.",
                   timeline.get_closed_epoch().value);
  writer.add_gauge("gateway_committed_epoch", "The newest committed epoch that the gateway knows.",
                   timeline.get_newest_epoch().value);
  const std::optional<std::int64_t> age_ms = freshness.find_closed_age_ms(now);
  writer.add_gauge(
      "closed_epoch_age_seconds", "Upper bound on the age of the closed epoch.",
      age_ms ? static_cast<double>(*age_ms) / 1000 : std::numeric_limits<double>::infinity());
  writer.add_gauge("leader_reachable", "Whether a sequencer leader confirms the gateway's probes.",
                   view.is_leader_responsive());
  writer.add_gauge("leader_relayed", "Whether the gateway reaches the leader through a follower.",
                   follower.get_relay().has_value());
  for (const StalledPartition& stalled : timeline.get_health().stalled_partitions) {
    writer.add_gauge("partition_stalled", "Present while the partition blocks closing.", 1,
                     {{"partition", std::to_string(stalled.partition.value)}});
  }
  for (const ImpairedReplica& replica : timeline.get_health().impaired_replicas) {
    writer.add_gauge(
        "replica_impaired", "Present while a replica is down, recovering or lagging.", 1,
        {{"partition", std::to_string(replica.partition.value)},
         {"replica", view.get_server_name(replica.server)},
         {"state",
          replica.state == ReplicaState::kServing ? "lagging" : get_state_name(replica.state)}});
  }
  for (const auto* entry : select_main_streams(timeline)) {
    const auto& [name, history] = *entry;
    if (name.starts_with(kRestoreStreamPrefix)) continue;
    const StreamSummary stream = summarize_stream(name, history, timeline, now);
    const MetricLabels labels = {{"stream", name}};
    writer.add_gauge("stream_accepted_position", "The stream's last accepted seq or offset.",
                     stream.accepted_seq, labels);
    writer.add_gauge("stream_acknowledged_position", "The stream's position at the closed epoch.",
                     stream.acknowledged_seq, labels);
    writer.add_gauge("stream_lag_seconds", "How long the oldest unacknowledged event has waited.",
                     static_cast<double>(stream.lag_ms) / 1000, labels);
    writer.add_gauge("stream_idle_seconds", "Time since the stream's last accepted event.",
                     static_cast<double>(stream.idle_ms) / 1000, labels);
  }
}

}  // namespace epochgraph
