// Chooses the epoch of a backup and keeps it readable. Errors are thrown as ErrorException.
#pragma once

#include <mutex>
#include <set>

#include "io/thread_runtime.h"
#include "tools/api_client.h"
#include "tools/backup/backup_files.h"

namespace epochgraph {

RestoreStatus fetch_restore_status(ApiClient& client, Duration retry_duration);
// At least the version that was committed before the call, or at `known_epoch` if that is given.
ClusterVersion fetch_cluster_version(ApiClient& client, Duration retry_duration,
                                     std::optional<Epoch> known_epoch = std::nullopt);
// Fails below cluster version 3, where a node may run a release before 0.2.1.
void check_cluster_is_supported(ApiClient& client, Duration retry_duration,
                                std::optional<Epoch> known_epoch = std::nullopt);

// Returns the epoch that is newest now, once it is closed, with its schema and the states of its
// streams, and no files. Fails during a restore.
BackupManifest fetch_closed_snapshot(ApiClient& client, Duration retry_duration,
                                     bool includes_sources);
// Describes a change by which the snapshot `current` no longer has the graph, schema, sources and
// query sets of the backup `saved`. Added definitions and a resumed source are no such change.
std::optional<std::string> find_snapshot_change(const BackupManifest& saved,
                                                const BackupManifest& current);

// Keeps `epoch` and all later epochs readable for as long as it exists. A gateway does not confirm
// that a renewal has reached the replicas, so each URL gets them, from a thread of its own.
class BackupLease {
 public:
  BackupLease(const ClientOptions& options, Epoch epoch,
              const std::vector<PartitionId>& partitions);
  ~BackupLease();

  // Lets the partition collect its garbage again. Threads: any.
  void release_partition(PartitionId partition);

 private:
  Status send_lease(ApiClient& client);
  void renew_lease(ApiClient& client);

  const std::uint64_t lease_id_;
  const Epoch epoch_;
  std::mutex mutex_;
  const std::unique_ptr<ConditionVariable> stop_condition_ =
      get_thread_runtime().create_condition_variable();
  bool is_stopped_ = false;           // Guarded by mutex_.
  std::set<PartitionId> partitions_;  // Guarded by mutex_.
  std::vector<std::unique_ptr<Thread>> renewal_threads_;
};

}  // namespace epochgraph
