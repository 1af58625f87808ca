// Loads one checkpoint file in a pipeline of workers: one reads and verifies the file, one feeds
// the CheckpointLoader, and others make its memory resident, which can take longer than both.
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

// Calls `handler` once, from a later task. `load_count` loads run at once, and share the CPUs.
void start_checkpoint_load(StorageContext& context, std::string path, std::size_t load_count,
                           CheckpointLoadHandler handler);

}  // namespace epochgraph::storage
