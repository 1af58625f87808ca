// Changes nodes and their properties, with their undo records and index entries.
#pragma once

#include <span>
#include <string>

#include "graph/store.h"
#include "model/record.h"

namespace epochgraph::graph_internal {

class NodeWriter {
 public:
  explicit NodeWriter(Store& store) : store_(store) {}

  // Merges `updates`, which are sorted by property, into a live owned node. Moves `record`.
  void merge_properties(NodeRecord*& record, std::span<const PropertyUpdate> updates);
  // Deletes the node in every role, and its edges from all lists.
  // Returns true if this partition owns the node and it was live.
  bool delete_node(const NodeKey& key);

 private:
  // Ends the record's ownership of the string of `old`.
  void record_change(NodeRecord& record, const PropertyUpdate& old, const Scalar& value);

  Store& store_;
  std::string properties_;
};

}  // namespace epochgraph::graph_internal
