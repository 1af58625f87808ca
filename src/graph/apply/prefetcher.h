// Overlaps the cache misses of several lookups. Each lookup is a chain of dependent loads (hash
// directory, slot, node, branches, block), so a caller advances all of its lookups by one link in
// turn.
#pragma once

#include <optional>
#include <span>

#include "graph/snapshot.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

// The way from the root of an EdgeTree to the block of one key.
struct TreeDescent {
  void start_descent(EdgeTree tree, bool is_removal);
  // Prefetches the next link. Returns false if there is none.
  bool advance_descent(const EdgeKey& key, bool is_removal);

  EdgeBranch* branch = nullptr;
  bool has_children = false;  // The children of `branch` have been prefetched.
};

// The node, and the edge in it, that a record will change.
// It refers to no node record or block, so it stays valid while records are applied.
// Maintenance invalidates it, because it frees branches and list indexes.
struct PrefetchTarget {
  // What the next advance_prefetch prefetches.
  enum class Stage : std::uint8_t {
    kDirectory,
    kSlot,
    kRecord,
    kRoot,
    kListIndex,
    kIndexDirectories,
    kIndexBlocks,
    kEdgeTime,
    kTree,
    kDone
  };

  const NodeTable* table = nullptr;
  NodeKey node;
  std::optional<AdjacencyKey> list;
  EdgeKey edge;  // Selects the block of `list`. The list's index may supply its time.
  bool is_removal = false;
  Stage stage = Stage::kDirectory;
  const ListIndex* index = nullptr;
  TreeDescent list_descent;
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
