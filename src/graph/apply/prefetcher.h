// Overlaps the cache misses of several lookups. Each lookup is a chain of dependent loads (hash
// directory, slot, node, branches, block), so a caller advances all of its lookups by one link in
// turn.
#pragma once

#include <optional>
#include <span>

#include "graph/snapshot.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

// The node, and the edge in it, that a record will change.
// It refers to no node record and reads no block, so it stays valid while records are applied.
// Maintenance invalidates it, because it frees branches.
struct PrefetchTarget {
  // What the next advance_prefetch prefetches.
  enum class Stage : std::uint8_t { kDirectory, kSlot, kRecord, kRoot, kChildren, kChild, kDone };

  const NodeTable* table = nullptr;
  NodeKey node;
  std::optional<AdjacencyKey> list;
  EdgeKey edge;  // Selects the block of `list`.
  Stage stage = Stage::kDirectory;
  EdgeBranch* branch = nullptr;
};

// Reads what the previous call prefetched, and prefetches the next link.
void advance_prefetch(PrefetchTarget& target);

struct ScanTarget {
  const NodeTable* table;
  const PrefetchKey* key;
};
// Prefetches all links of all targets.
void prefetch_scans(std::span<const ScanTarget> targets);

}  // namespace epochgraph::graph_internal
