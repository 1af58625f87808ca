// Loads the batches of a copy into a partition and appends them to its checkpoint file.
// Threads: WorkerQueue::kBulk, after construction.
#pragma once

#include <optional>

#include "graph/checkpoint/checkpoint_merger.h"
#include "storage/recovery/checkpoint_file.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class TransferSink {
 public:
  // Without a `section_count`, the batches are those of a whole checkpoint. `graph_bytes` is the
  // expected size of the copy, or 0. A large one is loaded on several threads, if memory is ample.
  TransferSink(StorageContext& context, const CheckpointHeader& header,
               std::optional<std::uint32_t> section_count, std::uint64_t graph_bytes);

  // `is_last` marks the last batch of all sections, for which this returns the durable partition,
  // and nullptr before. After a failure, each call fails.
  Result<std::unique_ptr<Partition>> store_batch(std::uint32_t section_index,
                                                 std::string_view batch, bool is_last);
  // The next start removes the file if this fails.
  void abandon_copy() { (void)file_.abandon_checkpoint(); }

 private:
  Status merge_batch(std::uint32_t section_index, std::string_view batch);
  Status append_batch(std::string_view batch);

  const CheckpointHeader header_;
  std::optional<CheckpointMerger> merger_;
  CheckpointFileWriter file_;
  CheckpointLoader loader_;
  Status status_;
};

}  // namespace epochgraph::storage
