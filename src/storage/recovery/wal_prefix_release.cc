#include "storage/recovery/wal_prefix_release.h"

#include "storage/recovery/batch_producer.h"
#include "storage/recovery/checkpoint_file.h"

namespace epochgraph::storage {
namespace {

constexpr WorkBudget kBatchBudget = 30'000;

Status write_checkpoint_batches(const Replica& replica, Epoch epoch, CheckpointFileWriter& file) {
  SliceWriter write_slice = make_checkpoint_slice_writer(replica, epoch);
  for (bool is_last = false; !is_last;) {
    std::string batch;
    is_last = write_slice(batch, kBatchBudget);
    RETURN_IF_ERROR(file.append_batch(batch));
  }
  return file.commit_checkpoint();
}

}  // namespace

Result<std::uint64_t> release_wal_prefix(const StorageContext& context,
                                         std::span<const ReplicaPtr> replicas, Epoch horizon,
                                         WriteAheadLog& log, WalPosition replayed_position) {
  const std::string directory = context.get_checkpoint_directory();
  WalPosition needed_position = replayed_position;
  std::uint64_t checkpoint_bytes = 0;
  for (const ReplicaPtr& replica : replicas) {
    const RetainedEpoch retained = replica->find_retained_epoch(horizon);
    if (retained.position.epoch > replica->get_checkpoint().position.epoch) {
      CheckpointFileWriter file(context.file_system, directory,
                                {replica->get_id(), retained.position});
      if (Status status = write_checkpoint_batches(*replica, retained.position.epoch, file);
          !status) {
        // The next start removes the file if this fails.
        (void)file.abandon_checkpoint();
        return status.get_error();
      }
      replica->record_checkpoint(retained);
    }
    const RetainedEpoch& checkpoint = replica->get_checkpoint();
    if (checkpoint.position.epoch < replica->get_applied_epoch())
      needed_position = std::min(needed_position, checkpoint.wal_position);
    checkpoint_bytes += read_checkpoint_size(context.file_system, directory,
                                             {replica->get_id(), checkpoint.position});
  }
  RETURN_IF_ERROR(log.trim_prefix(needed_position.next_index));
  return checkpoint_bytes;
}

}  // namespace epochgraph::storage
