// The checkpoints and the WAL of one stopped storage node, without the node.
// Errors are thrown as ErrorException. Threads: one.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/posix_file_system.h"
#include "storage/log/logged_epoch.h"
#include "wal/write_ahead_log.h"

namespace epochgraph {

class StoredReplicas {
 public:
  struct ReplicaFiles {
    std::string checkpoint_path;  // Empty if the WAL has the replica from epoch 0 on.
    EpochPosition first_position;
    EpochPosition last_position;
    // False if the node may have synced later epochs: its WAL is corrupt, empty or has a gap, or
    // the checkpoint precedes the commit of a bulk load.
    bool has_intact_wal = false;
  };

  // Verifies all files in `storage_directory`. A corrupt checkpoint counts as missing, and a
  // corrupt WAL as empty, with a warning on standard error.
  explicit StoredReplicas(std::string storage_directory);

  const std::string& get_directory() const { return directory_; }
  // Omits a replica without any epoch.
  const std::map<PartitionId, ReplicaFiles>& get_replicas() const { return replicas_; }

  void visit_records(absl::FunctionRef<void(const storage::LoggedEpoch&)> visitor) const;
  // Replays the replica's epochs up to `max_epoch`, which must not precede its checkpoint.
  std::unique_ptr<storage::Replica> load_replica(PartitionId partition, Epoch max_epoch);

 private:
  void verify_checkpoints();
  std::unique_ptr<Partition> load_checkpoint(const std::string& path);

  PosixFileSystem file_system_;
  const std::string directory_;
  std::unique_ptr<WriteAheadLog> log_;  // Null if it is corrupt.
  std::map<PartitionId, ReplicaFiles> replicas_;
};

}  // namespace epochgraph
