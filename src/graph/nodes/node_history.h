// The old values of node properties, as undo records.
// Invariant: at most one record of a property follows the end of the applied epoch.
#pragma once

#include <string>
#include <utility>

#include "graph/memory/undo_index.h"
#include "graph/nodes/node_record.h"

namespace epochgraph::graph_internal {

class NodeHistory {
 public:
  // The key is a created_position and a property. Chains are short, because a read walks one for
  // each property.
  using Index = UndoIndex<std::pair<UndoPosition, PropertyId>, 32>;

  // Called before a property changes from `old`. Appends an undo record and returns true, unless no
  // epoch can see `old`. `applied_end` is the end of the applied epoch.
  bool save_old_value(UndoLog& log, NodeRecord& record, const PropertyUpdate& old,
                      UndoPosition applied_end);
  // The value after the changes that precede `end`.
  Scalar get_property(const UndoLog& log, const NodeRecord& record, PropertyId property,
                      UndoPosition end) const {
    return record.undo.head < end ? record.get_latest_property(property)
                                  : find_old_value(log, record, property, end);
  }

  Index index;

 private:
  Scalar find_old_value(const UndoLog& log, const NodeRecord& record, PropertyId property,
                        UndoPosition end) const;

  std::string payload_;
};

}  // namespace epochgraph::graph_internal
