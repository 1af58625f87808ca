#include "query/execution/graph_values.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "cypher/value/comparison.h"

namespace epochgraph {

Value test_labels(const Value& element, std::span<const LabelId> labels,
                  std::span<const EdgeTypeId> edge_types) {
  if (element.is_null()) return {};
  if (element.is_edge()) {
    return Value::make_bool(std::ranges::binary_search(edge_types, element.get_edge().type));
  }
  require_type(element, ValueType::kNode);
  return Value::make_bool(std::ranges::binary_search(labels, element.get_node_key().label));
}

Value get_distinct_elements(const Value& list) {
  std::vector<Value> elements;
  if (!list.is_null()) {
    absl::flat_hash_set<Value, ValueHash, ValueEquivalence> seen;
    for (const Value& element : get_list_elements(list)) {
      if (!element.is_null() && seen.insert(element).second) elements.push_back(element);
    }
  }
  return Value::make_list(std::move(elements));
}

Value make_node_reference(const Catalog& catalog, LabelId label, const Value& id) {
  if (id.is_null()) return {};
  const std::optional<Scalar> scalar =
      convert_to_scalar(id, catalog.schema.get_label(label).id_type);
  return scalar ? Value::make_node(catalog.make_key(label, *scalar)) : Value::make_bool(false);
}

Value make_node_references(const Catalog& catalog, std::span<const LabelId> labels,
                           const Value& ids) {
  const Value distinct_ids = get_distinct_elements(ids);
  check_value_size(distinct_ids.get_elements().size() * labels.size() * sizeof(Value));
  std::vector<Value> nodes;
  for (const Value& id : distinct_ids.get_elements()) {
    for (const LabelId label : labels) {
      Value node = make_node_reference(catalog, label, id);
      if (node.is_node()) nodes.push_back(std::move(node));
    }
  }
  return Value::make_list(std::move(nodes));
}

Value build_path(std::span<const Value> parts) {
  require_type(parts[0], ValueType::kNode);
  std::vector<Value> elements{parts[0]};
  for (const Value& part : parts.subspan(1)) {
    for (const Value& edge : part.is_list() ? part.get_elements() : std::span(&part, 1)) {
      Value next_node = get_opposite_node(edge, elements.back());
      elements.push_back(edge);
      elements.push_back(std::move(next_node));
    }
  }
  return Value::make_path(std::move(elements));
}

Value append_edge(const Value& edges, Value edge, bool is_reversed) {
  const std::span<const Value> previous = get_list_elements(edges);
  std::vector<Value> elements;
  elements.reserve(previous.size() + 1);
  elements.assign(previous.begin(), previous.end());
  elements.insert(is_reversed ? elements.begin() : elements.end(), std::move(edge));
  return Value::make_list(std::move(elements));
}

Value list_endpoints(const Value& edge, PatternDirection direction) {
  if (edge.is_null()) return {};
  require_type(edge, ValueType::kEdge);
  const EdgeData& data = edge.get_edge();
  const bool is_self_loop = data.from.get_node_key() == data.to.get_node_key();
  std::vector<Value> pairs;
  if (direction != PatternDirection::kIncoming) {
    pairs.push_back(Value::make_list({data.from, data.to}));
  }
  if (direction == PatternDirection::kIncoming ||
      (direction == PatternDirection::kBoth && !is_self_loop)) {
    pairs.push_back(Value::make_list({data.to, data.from}));
  }
  return Value::make_list(std::move(pairs));
}

}  // namespace epochgraph
