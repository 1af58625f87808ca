// The opcodes on nodes, edges and paths that need no graph data. An operand of a type that the
// planner rules out can still come from a malformed sub-request, and raises an error.
#pragma once

#include <span>
#include <vector>

#include "cypher/binder/bound_query.h"
#include "model/catalog.h"

namespace epochgraph {

// Each implements the Opcode that its comment names.
Value test_labels(const Value& element, std::span<const LabelId> labels,
                  std::span<const EdgeTypeId> edge_types);  // kHasLabel
Value get_distinct_elements(const Value& list);             // kDistinctElements
inline Value get_int_id(const Value& node) {
  if (!node.is_node()) return {};
  return Value::make_int(static_cast<std::int64_t>(node.get_node_key().low));
}  // kIntId
Value make_node_reference(const Catalog& catalog, LabelId label, const Value& id);  // kNodeKey
Value make_node_references(const Catalog& catalog, std::span<const LabelId> labels,
                           const Value& ids);                         // kNodeKeys
Value build_path(std::span<const Value> parts);                       // kPath
Value append_edge(const Value& edges, Value edge, bool is_reversed);  // kAppendEdge
Value list_endpoints(const Value& edge, PatternDirection direction);  // kEndpoints

}  // namespace epochgraph
