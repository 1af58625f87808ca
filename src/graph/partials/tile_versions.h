// The merged tiles of key ranges, as they were at earlier positions of the list's log. A read that
// is older than the tiles starts from the nearest version, so the reads of a busy list revert each
// change about once, and not once each. See journal/design/hot-partition.md.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "graph/memory/undo_log.h"
#include "graph/partials/tile_tree.h"

namespace epochgraph::graph_internal {

struct TileVersionId {
  EdgeKey begin_key;
  EdgeKey end_key;
  UndoPosition position = kBeforeAll;  // The version includes the changes before it.
  auto operator<=>(const TileVersionId&) const = default;
};

struct TileVersion {
  // Of all edges of the key range. Null if there are none, or if no read has needed it.
  std::unique_ptr<EdgeAggregate> aggregate;
  WindowRanges ranges;  // As in TileNode, also without `aggregate`.
};

class TileVersions {
 public:
  using Entry = std::pair<const TileVersionId, TileVersion>;

  // The versions of the key range of `id` that are next before and after its position, or null.
  // Valid until the next add_version.
  std::array<const Entry*, 2> find_neighbors(const TileVersionId& id) const;
  // Removes the first added versions while a limit is exceeded.
  void add_version(const TileVersionId& id, TileVersion version);
  // Removes the first added versions while they precede `position`.
  void trim_versions(UndoPosition position);
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  void remove_first_version();

  absl::btree_map<TileVersionId, TileVersion> versions_;
  std::list<TileVersionId> ids_;  // In the order of their addition.
  std::size_t byte_count_ = 0;
};

}  // namespace epochgraph::graph_internal
