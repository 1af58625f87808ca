// Turns the batches of a copy into a partition and its checkpoint file, in a pipeline: one worker
// joins the sections and feeds the CheckpointLoader, while another one appends to the file.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>
#include <string>

#include "storage/recovery/checkpoint_file.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class TransferSink {
 public:
  // Receives the partition once its checkpoint is durable, and null for all earlier batches. May
  // destroy the sink, and must after an error.
  using StoredHandler = absl::AnyInvocable<void(Result<std::unique_ptr<Partition>>)>;

  TransferSink(StorageContext& context, const CheckpointHeader& header,
               std::uint32_t section_count);

  void store_batch(std::uint32_t section_index, std::string batch, StoredHandler handler);
  // Removes the incomplete file, and frees the memory on a worker. Only the destructor may follow.
  void abandon_copy();

 private:
  struct WorkerState;
  struct LoadedBatches;
  struct QueuedBatch {
    std::uint32_t section_index;
    std::string bytes;
    StoredHandler handler;
  };

  void load_next_batch();
  void handle_loaded(Result<LoadedBatches> loaded);

  EventLoop& loop_;
  std::shared_ptr<WorkerState> state_;
  std::deque<QueuedBatch> queue_;  // The first is being loaded.
  TaskScope scope_;
};

}  // namespace epochgraph::storage
