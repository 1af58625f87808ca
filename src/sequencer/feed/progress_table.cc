#include "sequencer/feed/progress_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

namespace epochgraph {
namespace {

constexpr Duration kDownTimeout = 4 * kMaxReportInterval;
constexpr Duration kStallTimeout = 250ms;
// A replica reports nothing while it applies one epoch, so a large epoch gets more time.
constexpr Duration kStallTimeoutPerByte = 200ns;
constexpr Duration kLagTimeout = 250ms;
// Above the lag that the throttle maintains by default, so that overload is not reported as a
// stall.
constexpr Duration kCatchUpLag = 1s;
// Allows for one late report. At peak, min_backlog_bytes lasts longer than this.
constexpr Duration kProgressTimeout = 600ms;
// A measurement can wait behind a worker's other tasks.
constexpr Duration kHeadroomTimeout = 5s;
constexpr Duration kLongBlockDuration = 15s;

const RecordedHeadroom* find_headroom(
    const absl::flat_hash_map<ServerId, RecordedHeadroom>& headrooms, ServerId server) {
  const auto found = headrooms.find(server);
  return found == headrooms.end() ? nullptr : &found->second;
}

}  // namespace

StorageReport make_storage_report(ServerId server, ProgressReport& report) {
  return {server, report.incarnation, report.report_number, std::move(report.replicas),
          report.headroom};
}

ProgressTable::ProgressTable(const EpochHistory& history, MonotonicTime now)
    : history_(history), start_time_(now) {}

bool ProgressTable::record_report(StorageReport report, MonotonicTime now) {
  const auto [found, is_new] = servers_.try_emplace(report.server);
  ServerEntry& entry = found->second;
  if (!is_new && entry.report.incarnation == report.incarnation &&
      entry.report.report_number > report.report_number) {
    return false;
  }
  std::ranges::sort(report.replicas, {}, &ReplicaProgress::partition);
  entry.report = std::move(report);
  entry.report_time = now;
  const auto is_blocked = [&](const ReplicaProgress& replica) {
    return !replica.is_progressing &&
           (replica.state != ReplicaState::kServing || is_lagging(replica.durable_epoch, now));
  };
  if (std::ranges::any_of(entry.report.replicas, is_blocked)) {
    entry.block_start_time = entry.block_start_time.value_or(now);
    if (now - *entry.block_start_time >= kLongBlockDuration) entry.long_block_time = now;
  } else {
    entry.block_start_time.reset();
  }
  if (const std::optional<HeadroomReport>& headroom = entry.report.headroom) {
    // The graph that a server is loading will be as large as before its restart.
    const RecordedHeadroom* previous = find_storage_headroom(entry.report.server);
    if (!headroom->is_loading || previous == nullptr || previous->is_loading) {
      storage_headrooms_[entry.report.server] = convert_headroom(*headroom, now);
    }
  }

  for (const ReplicaProgress& replica : entry.report.replicas) {
    if (replica.partition.value >= partitions_.size()) continue;
    PartitionProgress& progress = partitions_[replica.partition.value];
    if (replica.durable_epoch <= progress.durable_epoch) continue;
    const Epoch durable_epoch =
        compute_majority_epoch(replica.partition, &ReplicaProgress::durable_epoch, true, now);
    if (durable_epoch <= progress.durable_epoch) continue;
    const bool was_stalled = progress.is_catching_up || is_stalled(replica.partition, now);
    progress = {durable_epoch, now, was_stalled && is_far_behind(durable_epoch, now)};
  }
  return true;
}

void ProgressTable::recompute_partitions(MonotonicTime now) {
  partitions_.resize(get_placements().size(), {Epoch(), start_time_});
  for (PartitionId partition; partition.value < partitions_.size(); ++partition) {
    partitions_[partition.value].durable_epoch =
        compute_majority_epoch(partition, &ReplicaProgress::durable_epoch, true, now);
  }
}

void ProgressTable::advance_closed_epoch() {
  record_closed_epoch(history_.get_state().closed_epoch);
  if (partitions_.empty()) return;
  const auto slowest = std::ranges::min_element(partitions_, {}, &PartitionProgress::durable_epoch);
  record_closed_epoch(std::min(slowest->durable_epoch, history_.get_last_epoch()));
}

PartitionProgress ProgressTable::get_partition(PartitionId partition) const {
  const PartitionProgress& progress = partitions_[partition.value];
  return {std::max(progress.durable_epoch, closed_epoch_), progress.advance_time,
          progress.is_catching_up};
}

raft::LogIndex ProgressTable::get_durable_index(PartitionId partition) const {
  return history_.find_index(get_partition(partition).durable_epoch);
}

bool ProgressTable::is_stalled(PartitionId partition, MonotonicTime now) const {
  const PartitionProgress progress = get_partition(partition);
  if (now - progress.advance_time < kStallTimeout) return false;
  const raft::LogIndex index = history_.find_index(progress.durable_epoch);
  if (index == history_.get_last_index()) return false;
  const EpochRecord& awaited = history_.get_record(index + 1);
  const auto byte_count =
      static_cast<Duration::rep>(awaited.end_offset - history_.get_record(index).end_offset);
  return now - std::max(progress.advance_time, awaited.commit_time) >=
         kStallTimeout + byte_count * kStallTimeoutPerByte;
}

bool ProgressTable::is_progressing(PartitionId partition, MonotonicTime now) const {
  const std::vector<ServerId>& servers = get_placements()[partition.value].replicas;
  const auto progressing_count = std::ranges::count_if(servers, [&](ServerId server) {
    const ReplicaProgress replica = get_replica(partition, server, now);
    // A replica has no applied epoch while it is being loaded or copied.
    return replica.is_progressing && replica.applied_epoch != Epoch() &&
           get_silence(server, now) < kProgressTimeout;
  });
  return progressing_count > std::ssize(servers) / 2;
}

ReplicaProgress ProgressTable::get_replica(PartitionId partition, ServerId server,
                                           MonotonicTime now) const {
  const auto found = servers_.find(server);
  if (found == servers_.end()) return {partition, ReplicaState::kDown};
  const std::vector<ReplicaProgress>& replicas = found->second.report.replicas;
  const auto listed =
      std::ranges::lower_bound(replicas, partition, {}, &ReplicaProgress::partition);
  ReplicaProgress progress{partition, ReplicaState::kRecovering};
  if (listed != replicas.end() && listed->partition == partition) progress = *listed;
  if (now - found->second.report_time >= kDownTimeout) progress.state = ReplicaState::kDown;
  return progress;
}

bool ProgressTable::is_lagging(Epoch epoch, MonotonicTime now) const {
  if (epoch >= get_closed_epoch()) return false;
  const raft::LogIndex awaited_index =
      std::min(history_.find_index(epoch) + 1, history_.get_last_index());
  return now - history_.get_record(awaited_index).commit_time >= kLagTimeout;
}

bool ProgressTable::is_far_behind(Epoch epoch, MonotonicTime now) const {
  const raft::LogIndex index = history_.find_index(epoch);
  return index < history_.get_last_index() &&
         now - history_.get_record(index + 1).commit_time >= kCatchUpLag;
}

bool ProgressTable::is_caught_up(PartitionId partition, ServerId server, MonotonicTime now) const {
  const ReplicaProgress replica = get_replica(partition, server, now);
  return replica.state == ReplicaState::kServing &&
         replica.durable_epoch >= history_.get_catalog().version &&
         !is_lagging(replica.durable_epoch, now);
}

bool ProgressTable::is_reporting(ServerId server, MonotonicTime now) const {
  return servers_.contains(server) && get_silence(server, now) < kDownTimeout;
}

Duration ProgressTable::get_silence(ServerId server, MonotonicTime now) const {
  const auto found = servers_.find(server);
  return now - (found == servers_.end() ? start_time_ : found->second.report_time);
}

bool ProgressTable::has_blocked_replica(ServerId server, Duration max_age,
                                        MonotonicTime now) const {
  const auto found = servers_.find(server);
  return found != servers_.end() && found->second.long_block_time &&
         now - *found->second.long_block_time <= max_age;
}

ClusterHealth ProgressTable::compute_health(MonotonicTime now) const {
  const Epoch closed_epoch = get_closed_epoch();

  ClusterHealth health;
  for (PartitionId partition; partition.value < get_placements().size(); ++partition) {
    Epoch newest_durable_epoch = closed_epoch;
    for (const ServerId server : get_placements()[partition.value].replicas) {
      const ReplicaProgress replica = get_replica(partition, server, now);
      newest_durable_epoch = std::max(newest_durable_epoch, replica.durable_epoch);
      // A member that has just started has not yet heard from every live server.
      if (!servers_.contains(server) && now - start_time_ < kDownTimeout) continue;
      if (replica.state != ReplicaState::kServing || is_lagging(replica.applied_epoch, now)) {
        health.impaired_replicas.push_back({partition, server, replica.state});
      }
    }
    // Reads of epochs that it has yet to reach would otherwise wait until their deadlines.
    const PartitionProgress progress = get_partition(partition);
    if (is_stalled(partition, now) ||
        (progress.is_catching_up && is_far_behind(progress.durable_epoch, now))) {
      health.stalled_partitions.push_back({partition, newest_durable_epoch});
    }
  }
  return health;
}

Epoch ProgressTable::compute_majority_epoch(PartitionId partition, Epoch ReplicaProgress::* field,
                                            bool counts_down_replicas, MonotonicTime now) const {
  absl::InlinedVector<Epoch, 8> epochs;
  for (const ServerId server : get_placements()[partition.value].replicas) {
    const ReplicaProgress replica = get_replica(partition, server, now);
    const bool is_counted = counts_down_replicas || replica.state != ReplicaState::kDown;
    epochs.push_back(is_counted ? replica.*field : Epoch());
  }
  std::ranges::sort(epochs, std::greater<>());
  return epochs.empty() ? Epoch() : epochs[epochs.size() / 2];
}

Epoch ProgressTable::compute_common_epoch(Epoch ReplicaProgress::* field, MonotonicTime now) const {
  Epoch common_epoch = history_.get_last_epoch();
  for (PartitionId partition; partition.value < get_placements().size(); ++partition) {
    common_epoch = std::min(common_epoch, compute_majority_epoch(partition, field, false, now));
  }
  return common_epoch;
}

void ProgressTable::visit_replicas(
    MonotonicTime now, absl::FunctionRef<void(ServerId, const ReplicaProgress&)> visit) const {
  for (PartitionId partition; partition.value < get_placements().size(); ++partition) {
    const PartitionPlacement& placement = get_placements()[partition.value];
    for (const auto* servers : {&placement.replicas, &placement.learners}) {
      for (const ServerId server : *servers) visit(server, get_replica(partition, server, now));
    }
  }
}

RecordedHeadroom ProgressTable::convert_headroom(const HeadroomReport& report,
                                                 MonotonicTime now) const {
  // The lag of a minority is not charged, or a server that is catching up would stop ingestion.
  const Epoch base_epoch = std::max(report.epoch, get_closed_epoch());
  return {report.resources, history_.get_record(history_.find_index(base_epoch)).end_offset,
          report.is_loading ? now : now + kHeadroomTimeout, report.is_loading};
}

void ProgressTable::record_member_headroom(ServerId member, const HeadroomReport& report,
                                           MonotonicTime now) {
  member_headrooms_[member] = convert_headroom(report, now);
}

void ProgressTable::record_gateway_headroom(ServerId gateway, const Headroom& memory,
                                            MonotonicTime now) {
  gateway_headrooms_[gateway] = convert_headroom({.resources = {.memory = memory}}, now);
}

const RecordedHeadroom* ProgressTable::find_gateway_headroom(ServerId gateway) const {
  return find_headroom(gateway_headrooms_, gateway);
}

const RecordedHeadroom* ProgressTable::find_storage_headroom(ServerId server) const {
  return find_headroom(storage_headrooms_, server);
}

const RecordedHeadroom* ProgressTable::find_member_headroom(ServerId member) const {
  return find_headroom(member_headrooms_, member);
}

}  // namespace epochgraph
