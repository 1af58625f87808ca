// Functions of nodes, edges, paths and the epoch.
#include <absl/strings/str_split.h>

#include <bit>
#include <charconv>
#include <set>

#include "cypher/binder/comparable_types.h"
#include "cypher/functions/conversion.h"
#include "cypher/functions/function_tables.h"
#include "cypher/value/value_json.h"

namespace epochgraph {
namespace {

using enum ValueType;

Value get_labels(FunctionArguments arguments, const FunctionContext& context) {
  const LabelId label = arguments[0].get_node_key().label;
  return Value::make_list({Value::make_string(context.schema->get_label(label).name)});
}

Value get_edge_type(FunctionArguments arguments, const FunctionContext& context) {
  return Value::make_string(context.schema->get_edge_type(arguments[0].get_edge().type).name);
}

Value make_property_map(const Value& id, const std::vector<Value>& properties,
                        const std::vector<PropertyDefinition>& definitions) {
  std::vector<MapEntry> entries;
  if (!id.is_null()) entries.push_back({"id", id});
  for (const auto& [name, value] : list_properties(properties, definitions)) {
    entries.push_back({std::string(name), *value});
  }
  return Value::make_map(std::move(entries));
}

Value get_properties(FunctionArguments arguments, const FunctionContext& context) {
  const Value& subject = arguments[0];
  if (subject.is_map()) return subject;
  if (subject.is_edge()) {
    const EdgeData& edge = subject.get_edge();
    return make_property_map(edge.id, edge.properties,
                             context.schema->get_edge_type(edge.type).properties);
  }
  const NodeData& node = get_node_data(subject);
  return make_property_map(node.id, node.properties,
                           context.schema->get_label(node.key.label).properties);
}

Value get_keys(FunctionArguments arguments, const FunctionContext& context) {
  const Value map = get_properties(arguments, context);
  std::vector<Value> keys;
  for (const MapEntry& entry : map.get_entries()) keys.push_back(Value::make_string(entry.key));
  return Value::make_list(std::move(keys));
}

template <std::size_t kFirstIndex>
Value get_alternate_elements(FunctionArguments arguments, const FunctionContext&) {
  const std::span<const Value> path = arguments[0].get_elements();
  std::vector<Value> elements;
  for (std::size_t index = kFirstIndex; index < path.size(); index += 2) {
    elements.push_back(path[index]);
  }
  return Value::make_list(std::move(elements));
}

Value get_path_length(FunctionArguments arguments, const FunctionContext&) {
  return Value::make_int(std::ssize(arguments[0].get_elements()) / 2);
}

// A reference, since an endpoint may be loaded without its properties.
template <Value EdgeData::* kEndpoint>
Value get_endpoint(FunctionArguments arguments, const FunctionContext&) {
  return Value::make_node((arguments[0].get_edge().*kEndpoint).get_node_key());
}

Value get_element_id(FunctionArguments arguments, const FunctionContext&) {
  return Value::make_string(format_element_id(arguments[0]));
}

// The inverse of format_element_id. It also accepts some text that is no element id.
std::optional<NodeKey> parse_node_element_id(absl::string_view text) {
  NodeKey key;
  // Each number follows one other character.
  const auto try_parse = [&](auto& number, int base) {
    if (text.empty()) return false;
    const auto [end, error] =
        std::from_chars(text.data() + 1, text.data() + text.size(), number, base);
    text.remove_prefix(end - text.data());
    return error == std::errc();
  };
  const bool is_valid =
      try_parse(key.label.value, 10) && try_parse(key.high, 16) && try_parse(key.low, 16);
  return is_valid ? std::optional(key) : std::nullopt;
}

Value list_element_nodes(FunctionArguments arguments, const FunctionContext& context) {
  std::set<NodeKey> keys;
  for (const Value& id : arguments[0].get_elements()) {
    if (!id.is_string()) continue;
    const absl::string_view text(id.get_string().data(), id.get_string().size());
    for (const absl::string_view part : absl::StrSplit(text, absl::MaxSplits(':', 3))) {
      const std::optional<NodeKey> key = parse_node_element_id(part);
      if (key && key->label.value < context.schema->labels.size() &&
          (key->high == 0 || context.schema->get_label(key->label).id_type != ScalarType::kInt)) {
        keys.insert(*key);
      }
    }
  }
  std::vector<Value> nodes;
  nodes.reserve(keys.size());
  for (const NodeKey& key : keys) nodes.push_back(Value::make_node(key));
  return Value::make_list(std::move(nodes));
}

Value list_repetitions(FunctionArguments arguments, const FunctionContext&) {
  const auto tuple_size = static_cast<std::size_t>(arguments[2].get_int() * 2 + 1);
  std::vector<Value> tuples;
  std::vector<Value> tuple{arguments[0]};
  for (const Value& edge : arguments[1].get_elements()) {
    const Value node = get_opposite_node(edge, tuple.back());
    tuple.insert(tuple.end(), {edge, node});
    if (tuple.size() == tuple_size)
      tuples.push_back(Value::make_list(std::exchange(tuple, {node})));
  }
  return Value::make_list(std::move(tuples));
}

Value get_epoch(FunctionArguments, const FunctionContext& context) {
  return Value::make_int(static_cast<std::int64_t>(context.epoch.value));
}

Value get_age_ms(FunctionArguments, const FunctionContext& context) {
  return Value::make_int(context.age_ms);
}

Value check_comparable_argument(FunctionArguments arguments, const FunctionContext&) {
  check_comparable_value(arguments[0], std::bit_cast<ComparableTypes>(arguments[1].get_int()),
                         arguments[2].get_string());
  if (arguments.size() > 3) {
    check_comparable_members(arguments[0], arguments[3], arguments[2].get_string());
  }
  return arguments[0];
}

}  // namespace

std::string format_element_id(const Value& element) {
  if (element.is_node()) {
    const NodeKey key = element.get_node_key();
    return fmt::format("n{}-{:x}-{:x}", key.label, key.high, key.low);
  }
  const EdgeData& edge = element.get_edge();
  const Value id = convert_to_string(edge.id);
  return fmt::format("e{}:{}:{}:{}", edge.type, format_element_id(edge.from),
                     format_element_id(edge.to), id.is_null() ? "" : id.get_string());
}

std::vector<FunctionDefinition> list_graph_functions() {
  return {
      {"labels", {kNode}, kList, get_labels},
      {"type", {kEdge}, kString, get_edge_type},
      {.name = "properties",
       .parameter_types = {kNode | kEdge | kMap},
       .result_type = kMap,
       .implementation = get_properties,
       .needs_node_data = true},
      {.name = "keys",
       .parameter_types = {kNode | kEdge | kMap},
       .result_type = kList,
       .implementation = get_keys,
       .needs_node_data = true},
      {"nodes", {kPath}, kList, get_alternate_elements<0>},
      {"relationships", {kPath}, kList, get_alternate_elements<1>},
      {"length", {kPath}, kInt, get_path_length},
      {"startNode", {kEdge}, kNode, get_endpoint<&EdgeData::from>},
      {"endNode", {kEdge}, kNode, get_endpoint<&EdgeData::to>},
      {"elementId", {kNode | kEdge}, kString, get_element_id},
      {kElementNodesFunction, {kList}, kList, list_element_nodes},
      {kRepetitionsFunction, {kNode, kList, kInt}, kList, list_repetitions},
      {"epochgraph.epoch", {}, kInt, get_epoch},
      {"epochgraph.age_ms", {}, kInt, get_age_ms},
      {kCheckComparableFunction,
       {kAnyType, kInt, kString, kMap},
       kAnyType,
       check_comparable_argument,
       1},
  };
}

}  // namespace epochgraph
