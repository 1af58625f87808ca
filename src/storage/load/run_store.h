// A server's durable parts of the runs of one bulk load: a RunFile for each of its partitions, and
// one for kReplicatedSliceId. Parts that arrive close together share a segment and a sync.
// Threads: the event loop's. Files change only on WorkerQueue::kBulk, in the order of the calls.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "storage/load/run_file.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

struct StoredRuns {
  std::shared_ptr<RunFile> file;                    // Null while it is being opened.
  std::map<std::uint64_t, format::StoredRun> runs;  // The durable ones, by number.
  format::RunTotals totals;
  std::uint64_t byte_count = 0;
};

class RunStore {
 public:
  using Callback = absl::AnyInvocable<void(const Status&)>;

  // `on_change` runs after a file was opened and after parts became durable.
  RunStore(StorageContext& context, Epoch begin_epoch, Task on_change);

  // Finds the runs that an earlier process has stored.
  void open_partition(PartitionId partition);
  // Removes the partition's file.
  void remove_partition(PartitionId partition);
  // Null for a partition that was not opened, or was removed.
  const StoredRuns* find_runs(PartitionId partition) const;
  std::vector<std::string> list_paths() const;
  // From now on, a partition with `run_count` runs takes no other. An extra run would make the
  // file useless, also after the commit.
  void set_max_run_count(std::uint64_t run_count) { max_run_count_ = run_count; }
  // The runs that all partitions have.
  std::vector<format::StoredRun> list_common_runs() const;

  // Calls `callback`, possibly at once, when all `parts` are durable. Fails with kSequenceConflict
  // if a number has another checksum, with kLimitExceeded if the disk or the memory is full, and
  // with a retryable error if the store is busy.
  void store_parts(std::span<const DeliveredRunPart> parts, Callback callback);

 private:
  struct PartitionState : StoredRuns {
    std::vector<OwnedRunPart> buffered_parts;
    std::map<std::uint64_t, format::StoredRun> unsynced_runs;  // Buffered, or being written.
    TaskScope scope;
  };
  struct Waiter {
    std::vector<std::pair<PartitionId, std::uint64_t>> parts;
    Callback callback;
  };

  Status check_buffer_memory(std::span<const DeliveredRunPart> parts);
  Status check_part(const DeliveredRunPart& part) const;
  void schedule_flush();
  void flush_buffers();
  void write_segment(PartitionState& state);
  void finish_flush();

  StorageContext& context_;
  const Epoch begin_epoch_;
  Task on_change_;
  std::map<PartitionId, PartitionState> partitions_;
  std::vector<Waiter> buffered_waiters_;
  std::vector<Waiter> flushing_waiters_;
  std::uint64_t buffered_bytes_ = 0;
  std::uint64_t max_file_bytes_ = 0;
  std::optional<std::uint64_t> max_run_count_;
  bool is_flushing_ = false;
  std::optional<Error> flush_error_;
  OwnedTimer flush_timer_;
  TaskScope scope_;
};

// Removes the run files of the loads that began up to `max_epoch`, except `kept_paths`. Blocks on
// the disk. Returns true if a later load has files.
Result<bool> remove_run_files(FileSystem& file_system, const std::string& storage_directory,
                              Epoch max_epoch, std::span<const std::string> kept_paths);

}  // namespace epochgraph::storage
