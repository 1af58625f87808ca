// The purge of a dropped time property moves rows within their lists, on each replica at another
// time. A cursor therefore names the order of rows to which its key refers.
#pragma once

#include <map>

#include "graph/memory/undo_log.h"
#include "model/schema.h"

namespace epochgraph::graph_internal {

// True if `type` exists, and its time property is dropped.
bool has_dropped_time(const EdgeTypeDefinition& type);

class EdgeOrderHistory {
 public:
  // Equal on all replicas, and at all epochs that have them.
  static constexpr std::uint64_t kTimeOrder = 0;
  static constexpr std::uint64_t kPurgedOrder = 1;

  // Only the first call of each counts.
  void begin_purge(EdgeTypeId type, UndoPosition position);
  void finish_purge(EdgeTypeId type, UndoPosition position);
  // Makes every epoch have kPurgedOrder, because no key of `type` has a time.
  void skip_purge(EdgeTypeId type) { purges_[type] = {kBeforeAll, kBeforeAll, kPurgedOrder}; }

  // For an epoch within a purge, it is a number that no other replica has.
  std::uint64_t find_order(EdgeTypeId type, UndoPosition epoch_end) const;

 private:
  struct Purge {
    UndoPosition begin;
    UndoPosition end;
    std::uint64_t order;
  };

  std::map<EdgeTypeId, Purge> purges_;
};

}  // namespace epochgraph::graph_internal
