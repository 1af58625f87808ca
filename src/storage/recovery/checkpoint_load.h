// Loads one checkpoint file in a pipeline of workers: one reads and verifies the file, one builds
// the partition, and others make its memory resident, which can take longer than both.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>

#include "storage/recovery/checkpoint_file.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

struct LoadedCheckpoint {
  CheckpointHeader header;
  std::unique_ptr<Partition> partition;
};

using CheckpointLoadHandler = absl::AnyInvocable<void(Result<LoadedCheckpoint>)>;

// Calls `handler` once, from a later task.
void start_checkpoint_load(StorageContext& context, std::string path,
                           CheckpointLoadHandler handler);

}  // namespace epochgraph::storage
