// Chooses the epoch of a backup and keeps it readable. Errors are thrown as ErrorException.
#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "tools/api_client.h"
#include "tools/backup/backup_files.h"

namespace epochgraph {

RestoreStatus fetch_restore_status(ApiClient& client, Duration retry_duration);
// The gateway's view, which is current after fetch_restore_status.
ClusterVersion fetch_cluster_version(ApiClient& client, Duration retry_duration);

// Returns the epoch that is newest now, once it is closed, with its schema and the states of its
// streams, and no files. Fails during a restore. `includes_sources` needs cluster version 3.
BackupManifest fetch_closed_snapshot(ApiClient& client, Duration retry_duration,
                                     bool includes_sources);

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
  void renew_lease(ApiClient& client, const std::stop_token& stop_token);

  const std::uint64_t lease_id_;
  const Epoch epoch_;
  std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  std::set<PartitionId> partitions_;  // Guarded by mutex_.
  std::vector<std::jthread> renewal_threads_;
};

}  // namespace epochgraph
