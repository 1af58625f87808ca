// Loads one checkpoint file in a pipeline of workers: one reads and verifies the file, one feeds
// the CheckpointLoader, and others make its memory resident, which can take longer than both.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>

#include "io/event_loop.h"
#include "storage/recovery/checkpoint_file.h"

namespace epochgraph::storage {

struct LoadedCheckpoint {
  CheckpointHeader header;
  std::unique_ptr<Partition> partition;
};

using CheckpointLoadHandler = absl::AnyInvocable<void(Result<LoadedCheckpoint>)>;

// Calls `handler` once, from a later task.
void start_checkpoint_load(EventLoop& loop, FileSystem& file_system, std::string path,
                           std::size_t thread_count, CheckpointLoadHandler handler);

}  // namespace epochgraph::storage
