#include "tools/recovery/recovery_plan.h"

#include <fmt/ranges.h>

#include <filesystem>
#include <limits>

#include "tools/backup/restore.h"
#include "tools/recovery/stored_log.h"

namespace epochgraph {
namespace {

std::optional<format::StoredPositionSlice> decode_position_slice(
    const storage::LoggedEpoch& record) {
  const std::string_view bytes = record.find_slice(kPositionSliceId);
  if (bytes.empty()) return {};
  return get_or_throw(decode_from_string<format::StoredPositionSlice>(bytes));
}

}  // namespace

RecoveryPlan::RecoveryPlan(const std::vector<StoppedNode>& nodes) {
  for (const auto& [data_directory, id] : nodes) {
    const std::string directory = data_directory + "/storage";
    if (std::filesystem::exists(directory + "/diverged")) {
      throw_error(ErrorCode::kDataLoss,
                  "{} has the file `diverged`; omit this directory, or remove that file if the "
                  "node's log says that its hash chain contradicted a sequencer with an old disk",
                  directory);
    }
    if (std::filesystem::exists(directory)) storage_nodes_.emplace_back(id, directory);
  }
  read_positions();
  select_replicas();
  check_replica_counts(get_catalog().topology);
  find_incomplete_wal_epoch();
  select_sequencer_state(nodes);
  read_logged_positions();
  check_restore_is_complete();
  find_old_disks();

  for (PartitionId partition; partition.value < partitions_.last_epochs.size(); ++partition) {
    const Epoch last_epoch = partitions_.last_epochs[partition.value];
    if (last_epoch >= horizon_) continue;
    add_loss_cause(fmt::format("partition {} ends at epoch {}, but other files are trimmed to {}",
                               partition, last_epoch, horizon_));
  }
  if (first_incomplete_epoch_ && first_incomplete_epoch_->epoch <= closed_epoch_) {
    add_loss_cause(fmt::format("partition {} lacks its changes of epoch {}, which was closed",
                               first_incomplete_epoch_->partition, first_incomplete_epoch_->epoch));
  }
}

void RecoveryPlan::read_positions() {
  for (const StorageNode& node : storage_nodes_) {
    const std::string& directory = node.files.get_directory();
    std::vector<EpochPosition> node_positions;
    for (const auto& [partition, replica] : node.files.get_replicas()) {
      positions_.add_position(replica.first_position, directory);
      node_positions.push_back(replica.first_position);
      horizon_ = std::max(horizon_, replica.first_position.epoch);
    }
    node.files.visit_records([&](const storage::LoggedEpoch& record) {
      positions_.add_position(record.epoch.previous, directory);
      positions_.add_position(record.epoch.position, directory);
      positions_.add_timestamp(record.epoch.position.epoch, record.epoch.timestamp, directory);
      node_positions.insert(node_positions.end(), {record.epoch.previous, record.epoch.position});
      horizon_ = std::max(horizon_, record.horizon);
    });
    history_chain_.add_directory(directory, node_positions);
  }
  closed_epoch_ = horizon_;
}

void RecoveryPlan::select_replicas() {
  std::map<PartitionId, Epoch> last_epochs;
  for (StorageNode& node : storage_nodes_) {
    for (const auto& [partition, replica] : node.files.get_replicas()) {
      if (replica.last_position.epoch < last_epochs[partition]) continue;
      // The checkpoint of a recent copy may be after the last epoch of another partition.
      if (replica.last_position.epoch == last_epochs[partition] &&
          replica.first_position.epoch >=
              selected_replicas_.at(partition)->get_replicas().at(partition).first_position.epoch) {
        continue;
      }
      last_epochs[partition] = replica.last_position.epoch;
      selected_replicas_[partition] = &node.files;
    }
  }
  if (last_epochs.empty()) throw_error(ErrorCode::kNotFound, "no directory has a replica");
  const auto [oldest_partition, min_epoch] =
      *std::ranges::min_element(last_epochs, {}, [](const auto& entry) { return entry.second; });
  epoch_ = min_epoch;
  partitions_.catalog =
      load_replica(oldest_partition)->get_partition().get_latest_snapshot().get_catalog();

  for (PartitionId partition; partition.value < get_catalog().get_partition_count(); ++partition) {
    if (!last_epochs.contains(partition)) {
      throw_error(ErrorCode::kNotFound, "no directory has a replica of partition {}", partition);
    }
    partitions_.last_epochs.push_back(last_epochs[partition]);
    epoch_ = std::max(epoch_, last_epochs[partition]);
    const StoredReplicas::ReplicaFiles& files =
        selected_replicas_.at(partition)->get_replicas().at(partition);
    if (files.first_position.epoch <= min_epoch) continue;
    throw_error(ErrorCode::kDataLoss,
                "the partitions have no epoch in common: partition {} ends at epoch {}, and {} is "
                "of epoch {}",
                oldest_partition, min_epoch, files.checkpoint_path, files.first_position.epoch);
  }
}

void RecoveryPlan::check_replica_counts(const Topology& topology) {
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    const std::vector<ServerId>& replicas = topology.partitions[partition.value].replicas;
    std::vector<std::string_view> missing_names;
    for (const ServerId id : replicas) {
      const bool is_present = std::ranges::any_of(storage_nodes_, [&](const StorageNode& node) {
        const auto replica = node.files.get_replicas().find(partition);
        return node.id == id && replica != node.files.get_replicas().end() &&
               replica->second.has_intact_wal;
      });
      if (!is_present) missing_names.push_back(topology.find_server(id)->name);
    }
    for (const std::string_view name : missing_names) missing_nodes_.emplace(name);
    if (2 * missing_names.size() <= replicas.size()) continue;
    add_loss_cause(
        fmt::format("a majority of the replicas of partition {} is missing or damaged: {}",
                    partition, fmt::join(missing_names, ", ")));
  }
}

void RecoveryPlan::find_incomplete_wal_epoch() {
  for (const StorageNode& node : storage_nodes_) {
    node.files.visit_records([&](const storage::LoggedEpoch& record) {
      const DeliveredEpoch& epoch = record.epoch;
      if (epoch.position.epoch <= partitions_.get_min_epoch()) return;
      // The replicas of a later placement may have closed further epochs.
      if (epoch.catalog) check_replica_counts(epoch.catalog->topology);
      if (first_incomplete_epoch_ && epoch.position.epoch >= first_incomplete_epoch_->epoch) return;
      const auto position_slice = decode_position_slice(record);
      for (PartitionId partition; partition.value < partitions_.last_epochs.size(); ++partition) {
        if (position_slice && position_slice->is_changed(partition) &&
            partitions_.last_epochs[partition.value] < epoch.position.epoch) {
          return record_incomplete_epoch({epoch.position.epoch, partition});
        }
      }
      // Before cluster version 3, only slicing the records again shows what the epoch changes.
      std::vector<std::string_view> record_sequences;
      for (const PartitionSlice& slice : epoch.slices) {
        // The replicated slice may hold a backfill, which does not change the owners of its nodes.
        if (!position_slice && slice.partition != kReplicatedSliceId)
          record_sequences.push_back(slice.records);
      }
      if (const auto partition = partitions_.find_incomplete_partition(
              epoch.position.epoch, epoch.catalog.has_value(), record_sequences)) {
        record_incomplete_epoch({epoch.position.epoch, *partition});
      }
    });
  }
}

void RecoveryPlan::record_incomplete_epoch(const IncompleteEpoch& incomplete) {
  if (first_incomplete_epoch_ && first_incomplete_epoch_->epoch <= incomplete.epoch) return;
  first_incomplete_epoch_ = incomplete;
  epoch_ = std::min(epoch_, Epoch(incomplete.epoch.value - 1));
}

void RecoveryPlan::select_sequencer_state(const std::vector<StoppedNode>& nodes) {
  for (const StoppedNode& node : nodes) {
    if (!std::filesystem::exists(node.data_directory + "/sequencer")) continue;
    // The log may continue with epochs that change no partition, such as those of noops.
    const Epoch max_epoch =
        Epoch(first_incomplete_epoch_ ? first_incomplete_epoch_->epoch.value - 1
                                      : std::numeric_limits<std::uint64_t>::max());
    StoredLog log = read_stored_log(node.data_directory, positions_, partitions_, max_epoch);
    history_chain_.add_directory(node.data_directory + "/sequencer", log.committed_positions);
    horizon_ = std::max(horizon_, log.snapshot_epoch);
    closed_epoch_ = std::max(closed_epoch_, log.closed_epoch);
    // All logs have the same committed entries, so no earlier log's state includes this epoch.
    if (log.first_incomplete_epoch) record_incomplete_epoch(*log.first_incomplete_epoch);
    if (log.state &&
        (!sequencer_state_ || log.state->position.epoch > sequencer_state_->position.epoch)) {
      sequencer_state_ = std::move(log.state);
      epoch_ = std::max(epoch_, sequencer_state_->position.epoch);
    }
  }
}

void RecoveryPlan::check_restore_is_complete() {
  const auto& logged = logged_positions_->get_positions();
  if (logged.contains(std::string(kRestoreCompletionStream)) ||
      (sequencer_state_ &&
       sequencer_state_->get_stream(kRestoreCompletionStream).get_position() > 0)) {
    return;
  }
  if (sequencer_state_ && sequencer_state_->metadata.find_value(kRestoreRecordKey)) {
    return add_loss_cause(
        fmt::format("a restore was incomplete at epoch {}, the last in a sequencer's log",
                    sequencer_state_->position.epoch));
  }
  // No other stream advances until the completion, which a WAL of cluster version 3 omits.
  if (!logged.empty() && std::ranges::all_of(logged, [](const auto& entry) {
        return is_restore_stream(entry.first);
      })) {
    add_loss_cause(
        fmt::format("a restore was incomplete at epoch {}, and no WAL has its completion",
                    logged.begin()->second.epoch));
  }
}

// An epoch closes only after a majority of each changed partition's replicas has synced it. If a
// majority ends before it, at least one of these disks is old, and may have lost later epochs too.
void RecoveryPlan::find_old_disks() {
  const Catalog& catalog = get_catalog();
  std::vector<Epoch> closed_changes(catalog.get_partition_count());
  for (const StorageNode& node : storage_nodes_) {
    node.files.visit_records([&](const storage::LoggedEpoch& record) {
      const Epoch epoch = record.epoch.position.epoch;
      // Other epochs may have had other replicas.
      if (epoch <= catalog.version || epoch > std::min(closed_epoch_, epoch_)) return;
      const auto slice = decode_position_slice(record);
      for (PartitionId partition; slice && partition.value < closed_changes.size(); ++partition) {
        if (slice->is_changed(partition))
          closed_changes[partition.value] = std::max(closed_changes[partition.value], epoch);
      }
    });
  }
  for (PartitionId partition; partition.value < closed_changes.size(); ++partition) {
    std::map<ServerId, Epoch> last_epochs;
    for (const StorageNode& node : storage_nodes_) {
      const auto replica = node.files.get_replicas().find(partition);
      if (replica == node.files.get_replicas().end() || !replica->second.has_intact_wal) continue;
      last_epochs[node.id] = std::max(last_epochs[node.id], replica->second.last_position.epoch);
    }
    const std::vector<ServerId>& replicas = catalog.topology.partitions[partition.value].replicas;
    std::vector<std::string_view> names;
    for (const ServerId id : replicas) {
      if (last_epochs.contains(id) && last_epochs[id] < closed_changes[partition.value])
        names.push_back(catalog.topology.find_server(id)->name);
    }
    if (2 * names.size() <= replicas.size()) continue;
    add_loss_cause(fmt::format(
        "the replicas of partition {} on {} lack the closed epoch {}, so one of these disks is old",
        partition, fmt::join(names, ", "), closed_changes[partition.value]));
  }
}

std::vector<EpochGap> RecoveryPlan::list_epoch_gaps() const {
  if (sequencer_state_) {
    const raft::SharedBytes* record = sequencer_state_->metadata.find_value(kRestoreRecordKey);
    // Only a cluster without producers' streams begins, cancels or replaces a restore.
    bool is_final = sequencer_state_->position.epoch >= epoch_;
    sequencer_state_->streams.visit_entries([&](const std::string& name, const StreamState&) {
      is_final |= name == kRestoreCompletionStream || !is_restore_stream(name);
    });
    if (is_final)
      return record ? decode_restore_record(record->get_view()).gaps : std::vector<EpochGap>();
  }
  if (epoch_.value < kMinEpochJump) return {};
  // Only the sequencers stored which earlier epochs were lost, so all count as lost.
  const std::optional<format::StoredLoad>& load = get_catalog().load;
  return {{Epoch(), load ? load->begin_epoch : logged_positions_->get_first_event_epoch()}};
}

// An epoch with a position slice precedes the first incomplete one only if every partition has its
// changes, so no position is ahead of the graph.
void RecoveryPlan::read_logged_positions() {
  LoggedPositions& logged = logged_positions_.emplace(
      sequencer_state_ ? sequencer_state_->position.epoch : Epoch(), epoch_);
  const auto add_catalog = [&](const Catalog& catalog) {
    logged.add_cluster_version(catalog.version, catalog.cluster_version);
  };
  add_catalog(get_catalog());
  if (sequencer_state_) add_catalog(*sequencer_state_->catalog);
  for (const StorageNode& node : storage_nodes_) {
    node.files.visit_records([&](const storage::LoggedEpoch& record) {
      const DeliveredEpoch& epoch = record.epoch;
      if (epoch.catalog) add_catalog(*epoch.catalog);
      const auto slice = decode_position_slice(record);
      logged.add_epoch(epoch.previous.epoch, epoch.position.epoch, slice ? &*slice : nullptr);
    });
  }
}

void RecoveryPlan::add_loss_cause(std::string cause) {
  if (std::ranges::count(loss_causes_, cause) == 0) loss_causes_.push_back(std::move(cause));
}

std::unique_ptr<storage::Replica> RecoveryPlan::load_replica(PartitionId partition) {
  return selected_replicas_.at(partition)->load_replica(partition, epoch_);
}

}  // namespace epochgraph
