// Restarts the replicas from the server's own disk: loads the checkpoints while it opens the WAL,
// then replays that, on workers and for all partitions in parallel. A corrupt file is treated as
// missing, which leaves an older state for the log or a peer to repair. If a partition has no peer,
// corruption stops the server instead. A large replica starts with a ParallelReplay. Each
// checkpoint has its own copy of the replicated properties. If all copies might not fit in memory,
// the checkpoints are deferred: each is loaded when the replay passes its epoch, and drops its copy
// before the next one is loaded. If an epoch of the WAL does not fit in memory, the replicas join
// the ReplicaSet early, and serve the epochs that they have while the replay waits and goes on in
// steps on the event loop. Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <memory>
#include <vector>

#include "storage/hosting_catalog.h"
#include "storage/recovery/checkpoint_load.h"
#include "storage/recovery/parallel_replay.h"
#include "storage/recovery/replay_batch.h"
#include "storage/replica_set.h"
#include "storage/scheduling.h"
#include "storage/storage_events.h"
#include "wal/write_ahead_log.h"

namespace epochgraph::storage {

class DiskRecovery {
 public:
  // Receives the open WAL and its end. Must not destroy this object.
  using Completion = absl::AnyInvocable<void(std::shared_ptr<WriteAheadLog>, WalPosition)>;

  DiskRecovery(StorageContext& context, HostingCatalog& hosting, ReplicaSet& replica_set,
               StorageEvents& events, Completion completion);

  // Blocks briefly on the disk and continues on the loop. At completion, every partition that was
  // hosted at the start, or whose data is on the disk, has a replica in the ReplicaSet.
  Status start_recovery();
  bool has_published_replicas() const { return has_published_replicas_; }

 private:
  // Succeeds if `error` is corruption that peers can repair for all of `partitions`.
  Status tolerate_corruption(const Error& error, const std::vector<PartitionId>& partitions);
  void open_wal();
  void handle_wal_error(const Error& error);
  void load_checkpoints();
  bool has_memory_for_all_checkpoints() const;
  void add_replica(PartitionId partition, ReplicaPtr replica);
  // Returns false if it has stopped the server.
  bool add_loaded_replica(PartitionId partition, Result<LoadedCheckpoint> loaded);
  void load_deferred_checkpoint();
  void finish_load();
  void read_final_horizon();
  // Replays the records at position_, once they are read.
  void read_wal_records();
  void start_wal_read();
  void replay_records(std::vector<std::string> records);
  void start_replay_tasks(PartitionId partition);
  // Null if one thread replays `replica`.
  std::shared_ptr<ParallelReplay> plan_parallel_replay(const ReplicaPtr& replica) const;
  // Starts tasks that finish them. Returns false if there is none.
  bool finish_parallel_replays();
  void finish_replay_task();
  void continue_replay();
  // Makes the replay release the WAL as it goes, if the disk is nearly full.
  void plan_wal_release();
  void release_replayed_wal();
  // Frees the memory that the recovery can do without. Requires that no task uses the replicas.
  void release_optional_memory();
  void publish_replica(const ReplicaPtr& replica);
  // One slice of the replay of last_batch_ to the published replicas.
  void replay_on_loop();

  StorageContext& context_;
  HostingCatalog& hosting_;
  ReplicaSet& replica_set_;
  StorageEvents& events_;
  Completion completion_;
  std::vector<PartitionId> partitions_;
  std::map<PartitionId, std::string> checkpoint_paths_;
  std::multimap<Epoch, PartitionId> deferred_checkpoints_;
  std::map<PartitionId, Result<LoadedCheckpoint>> early_checkpoints_;  // Until the WAL is open.
  std::vector<std::string> next_records_;  // Those at position_, if they were read ahead.
  bool is_reading_wal_ = false;
  bool needs_records_ = false;
  std::shared_ptr<const ReplayBatch> last_batch_;
  // Of the replicas that have not finished last_batch_.
  std::map<PartitionId, ReplayBatch::Cursor> cursors_;
  bool has_published_replicas_ = false;
  OwnedTimer replay_timer_;
  // Workers use them, so they join the ReplicaSet only after the replay.
  std::map<PartitionId, ReplicaPtr> replicas_;
  // Has each replica whose replay has begun. It is null unless that replay is still parallel.
  std::map<PartitionId, std::shared_ptr<ParallelReplay>> parallel_replays_;
  // Present for a replica that has grown in the replay, which may go on growing.
  std::map<PartitionId, std::vector<MemoryRegion>> spare_regions_;
  std::size_t pending_task_count_ = 0;
  std::shared_ptr<WriteAheadLog> log_;
  WalPosition position_;
  std::optional<std::uint64_t> next_release_offset_;  // For release_replayed_wal.
};

}  // namespace epochgraph::storage
