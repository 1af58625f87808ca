// Chooses the epoch, the replicas and the sequencer state of a backup from stopped nodes' files.
// Errors are thrown as ErrorException. Threads: one.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "rpc/metadata/restore_record.h"
#include "sequencer/log/replicated_state.h"
#include "tools/recovery/known_history.h"
#include "tools/recovery/logged_positions.h"
#include "tools/recovery/stored_replicas.h"

namespace epochgraph {

struct StoppedNode {
  std::string data_directory;
  ServerId id;
};

class RecoveryPlan {
 public:
  // `nodes` belong to one cluster. Fails if their files do not make up one graph.
  explicit RecoveryPlan(const std::vector<StoppedNode>& nodes);

  // The last epoch before the first one that is known to be incomplete.
  Epoch get_epoch() const { return epoch_; }
  const std::optional<IncompleteEpoch>& get_first_incomplete_epoch() const {
    return first_incomplete_epoch_;
  }
  // The catalog of get_epoch().
  const Catalog& get_catalog() const { return *partitions_.catalog; }
  // Not after get_epoch(). Absent if no sequencer has a usable state.
  const std::optional<ReplicatedState>& get_sequencer_state() const { return sequencer_state_; }
  // What the WALs add to get_sequencer_state(), up to get_epoch().
  const LoggedPositions& get_logged_positions() const { return *logged_positions_; }
  // The names of the nodes with a replica that is absent from the directories, or damaged.
  const std::set<std::string>& get_missing_nodes() const { return missing_nodes_; }
  const HistoryChain& get_history_chain() const { return history_chain_; }
  // Each names a cause for which the graph may lack acknowledged events.
  const std::vector<std::string>& get_loss_causes() const { return loss_causes_; }
  // Covers every epoch that restores into the cluster and its predecessors have lost.
  std::vector<EpochGap> list_epoch_gaps() const;

  // At get_epoch(), or at its last epoch if that is earlier.
  std::unique_ptr<storage::Replica> load_replica(PartitionId partition);

 private:
  struct StorageNode {
    StorageNode(ServerId server_id, std::string directory)
        : id(server_id), files(std::move(directory)) {}

    ServerId id;
    StoredReplicas files;
  };

  void read_positions();
  void select_replicas();
  // Records the replicas in `topology` that are absent from storage_nodes_.
  void check_replica_counts(const Topology& topology);
  void find_incomplete_wal_epoch();
  void record_incomplete_epoch(const IncompleteEpoch& incomplete);
  void select_sequencer_state(const std::vector<StoppedNode>& nodes);
  void read_logged_positions();
  void check_restore_is_complete();
  void find_old_disks();
  void add_loss_cause(std::string cause);

  std::deque<StorageNode> storage_nodes_;
  CommittedPositions positions_;
  HistoryChain history_chain_;
  std::map<PartitionId, StoredReplicas*> selected_replicas_;
  PartitionEpochs partitions_;
  Epoch epoch_;
  // The newest horizon, checkpoint or snapshot. A healthy partition's files have long had it.
  Epoch horizon_;
  Epoch closed_epoch_;
  std::optional<IncompleteEpoch> first_incomplete_epoch_;
  std::optional<ReplicatedState> sequencer_state_;
  std::optional<LoggedPositions> logged_positions_;
  std::set<std::string> missing_nodes_;
  std::vector<std::string> loss_causes_;
};

}  // namespace epochgraph
