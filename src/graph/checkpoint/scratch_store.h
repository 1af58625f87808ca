// For building one partition on several threads. Each builds whole nodes in a scratch store, so the
// threads share only the insertion into the partition's tables.
#pragma once

#include <functional>
#include <memory>

#include "graph/snapshot.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

std::shared_ptr<Store> create_scratch_store(const Store& target);
// Moves everything that a ListLoader changes from `scratch` to `target`, with the memory.
void merge_scratch_store(const std::shared_ptr<Store>& scratch, Store& target);
// Builds the indexes, and makes all loaded nodes part of the applied epoch. `may_extend_indexes` is
// as in CheckpointLoader::Options.
void finish_loaded_store(Store& target,
                         const std::function<bool(std::uint64_t)>& may_extend_indexes);

// The result of a GraphHasher. Blocks; no other thread may change the partition.
std::uint64_t compute_graph_hash(const Snapshot& snapshot, std::size_t thread_count);

}  // namespace epochgraph::graph_internal
