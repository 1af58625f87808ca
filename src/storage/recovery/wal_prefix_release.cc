#include "storage/recovery/wal_prefix_release.h"

#include "storage/recovery/checkpoint_file.h"

namespace epochgraph::storage {

Result<std::uint64_t> release_wal_prefix(const StorageContext& context,
                                         std::span<const ReplicaPtr> replicas, Epoch horizon,
                                         WriteAheadLog& log, WalPosition replayed_position) {
  const std::string directory = context.get_checkpoint_directory();
  WalPosition needed_position = replayed_position;
  std::uint64_t checkpoint_bytes = 0;
  for (const ReplicaPtr& replica : replicas) {
    const RetainedEpoch retained = replica->find_retained_epoch(horizon);
    if (retained.position.epoch > replica->get_checkpoint().position.epoch) {
      // A replay writes no WAL, so its checkpoint may take the last free bytes.
      RETURN_IF_ERROR(write_checkpoint_file(context.file_system, directory,
                                            {replica->get_id(), retained.position},
                                            replica->get_partition(), /*disk=*/nullptr));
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
