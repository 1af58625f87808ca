// The first part of one replica's replay, on several threads: the epochs up to the final horizon,
// whose versions nobody reads. It ends early if memory is short. Until it has finished, the replica
// has no nodes, and must be neither published nor checkpointed.
// Threads: one at a time calls it, and no other thread uses the replica meanwhile.
#pragma once

#include <optional>
#include <span>

#include "graph/replay/sharded_applier.h"
#include "storage/recovery/replay_batch.h"
#include "storage/storage_settings.h"

namespace epochgraph::storage {

// For a replica whose checkpoint has a graph of `graph_bytes`, and its share of the server's CPUs.
std::uint32_t count_replay_threads(const StorageSettings& settings, std::uint64_t graph_bytes,
                                   std::size_t cpu_count);

class ParallelReplay {
 public:
  // `replica` has applied no epoch since it was loaded. `thread_count` is at least 2.
  ParallelReplay(ReplicaPtr replica, std::uint32_t thread_count, MemoryGuard& guard)
      : replica_(std::move(replica)), thread_count_(thread_count), guard_(guard) {}

  std::uint32_t get_thread_count() const { return thread_count_; }
  bool is_finished() const { return is_finished_; }

  // Advances `cursor` to the end of `batch`, or finishes at the first epoch that it cannot apply.
  void apply_batch(const ReplayBatch& batch, ReplayBatch::Cursor& cursor);
  void finish_replay();

 private:
  // Returns false, and applies nothing, if the entries may not fit in memory.
  bool try_apply_entries(std::span<const ReplayBatch::Entry* const> entries,
                         std::uint64_t byte_count);

  const ReplicaPtr replica_;
  const std::uint32_t thread_count_;
  MemoryGuard& guard_;
  std::optional<ShardedApplier> applier_;  // Present from the first epoch until the end.
  std::uint64_t epoch_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace epochgraph::storage
