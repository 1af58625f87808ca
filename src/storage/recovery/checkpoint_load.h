// Loads one checkpoint file in a pipeline of workers: one reads and verifies the file, one feeds
// the CheckpointLoader, and others make its memory resident, which can take longer than both.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <optional>
#include <string>

#include "storage/recovery/checkpoint_file.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

struct LoadedCheckpoint {
  CheckpointHeader header;
  std::unique_ptr<Partition> partition;
};

using CheckpointLoadHandler = absl::AnyInvocable<void(Result<LoadedCheckpoint>)>;

// An upper estimate of a replica's memory and of the buffers of its load on several threads.
std::uint64_t estimate_load_bytes(std::uint64_t file_bytes);

// The options of a load whose buffers fit in a part of the reserve of `limit_bytes`, whatever the
// checkpoint. Below a limit of 2 GiB, it has one thread and no buffer.
CheckpointLoader::Options plan_bounded_load(std::uint64_t limit_bytes, std::size_t cpu_count);

// Calls `handler` once, from a later task. `load_count` loads run at once, and share the CPUs.
// Without it, the load has the options of plan_bounded_load. While the next batch does
// not fit in memory, the load waits, and calls `on_wait` periodically.
void start_checkpoint_load(StorageContext& context, std::string path,
                           std::optional<std::size_t> load_count, Task on_wait,
                           CheckpointLoadHandler handler);

}  // namespace epochgraph::storage
