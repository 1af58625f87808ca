// Runs the production code of `restore` against an empty cluster: alone, in shards, or beside
// another run with the same or another backup. Runs are killed, aborted and repeated. Meanwhile a
// reader checks that each answer is from the empty cluster or from one whole backup.
#pragma once

#include <deque>

#include "tests/simulation/backup/backup_workload.h"
#include "tools/shard.h"

namespace epochgraph::simulation {

// The arguments outlive the workload, and the scheduler runs no task after its destruction.
class RestoreWorkload {
 public:
  RestoreWorkload(Simulator& simulator, SimulatedCluster& cluster, GatewayApis& apis,
                  History& history, CoverageCounts& counts)
      : simulator_(simulator),
        random_(simulator.random),
        cluster_(cluster),
        apis_(apis),
        history_(history),
        counts_(counts) {}

  // `old_history` is that of the cluster from which `backups` were taken.
  void start_restores(const std::vector<FinishedBackup>& backups, const History& old_history);
  bool is_running() const;
  // Call after the restores. From now on the History continues that of the restored backup.
  void adopt_restored_history();
  const BackupManifest& get_restored_manifest() const { return restored_->backup.manifest; }
  // Without faults: checks that a changed replay and the old cluster's epochs are refused.
  void start_final_check();
  const std::string& get_last_error() const { return last_error_; }

 private:
  struct Candidate {
    const FinishedBackup& backup;
    History history;  // Its violation counts only if this backup is the restored one.
  };

  void start_operator(Candidate& first_candidate, Shard shard, bool may_abort);
  // Returns false if the run has failed or was killed.
  bool run_restore(Candidate& candidate, Shard shard, Duration kill_delay);
  bool run_abort();
  void run_reader();
  void check_reply(const SentQuery& sent, const Result<QueryResponse>& reply);

  Simulator& simulator_;
  Random& random_;
  SimulatedCluster& cluster_;
  GatewayApis& apis_;
  History& history_;
  CoverageCounts& counts_;
  std::deque<Candidate> candidates_;
  Candidate* restored_ = nullptr;
  Epoch last_old_epoch_;
  bool has_begun_abort_ = false;
  bool is_history_adopted_ = false;
  std::string last_error_;
  std::deque<ClientProcess> processes_;
};

}  // namespace epochgraph::simulation
