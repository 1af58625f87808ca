// Runs the production code of `backup` beside the other workloads, kills some runs, and checks each
// manifest against the History. The files are real ones, in a temporary directory.
#pragma once

#include "io/temporary_directory.h"
#include "tests/simulation/gateway_apis.h"
#include "tools/backup/backup_files.h"

namespace epochgraph::simulation {

struct FinishedBackup {
  std::string directory;
  BackupManifest manifest;
};

// The arguments outlive the workload.
class BackupWorkload {
 public:
  BackupWorkload(Simulator& simulator, GatewayApis& apis, History& history, CoverageCounts& counts)
      : simulator_(simulator),
        random_(simulator.random),
        apis_(apis),
        history_(history),
        counts_(counts) {}

  // Takes one or two backups, spread over about `duration`.
  void start_backups(Duration duration);
  bool is_running() const { return process_ && !process_->get_exit_status(); }
  const std::vector<FinishedBackup>& get_backups() const { return backups_; }

 private:
  // Returns false if the run has failed or was killed.
  bool run_backup(const std::string& directory);
  void check_manifest(const BackupManifest& manifest, Epoch min_epoch);

  Simulator& simulator_;
  Random& random_;
  GatewayApis& apis_;
  History& history_;
  CoverageCounts& counts_;
  std::optional<TemporaryDirectory> parent_directory_;
  std::vector<FinishedBackup> backups_;
  std::optional<ClientProcess> process_;
};

}  // namespace epochgraph::simulation
