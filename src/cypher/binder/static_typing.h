// Inference of static types. Every result is an upper bound on the types that occur at run time,
// except that the sum of no durations is the integer 0. Internal to this module.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// The type of `null`, and the identity of unite_types.
StaticType make_empty_type();
StaticType get_literal_type(const Value& value);
StaticType unite_types(const StaticType& left, const StaticType& right);
StaticType make_list_type(const StaticType& element);
StaticType get_element_type(const StaticType& list);
// `key` is a map's key or a list's index. Returns nullopt if the members are unknown.
std::optional<StaticType> find_member_type(const StaticType& container, const std::string& key);

// True if no non-null value of `actual` has one of the `expected` types.
inline bool is_mismatch(TypeSet actual, TypeSet expected) {
  return !actual.is_empty() && !actual.intersects(expected);
}
// True if the mismatch is certain whatever the schema, so that it is an error before execution.
inline bool is_static_error(const StaticType& actual, TypeSet expected) {
  return !actual.defers_errors && is_mismatch(actual.types, expected);
}
// True if a non-null value of `types` is always a node or an edge.
inline bool is_graph_element(TypeSet types) {
  return !types.is_empty() && types.is_subset_of(ValueType::kNode | ValueType::kEdge);
}

// The types that the labels and edge types of `subject` declare for a property; empty if none does.
TypeSet get_declared_types(const StaticType& subject, std::string_view name, const Schema& schema);
// The type of properties(subject).
StaticType get_properties_type(const StaticType& subject, const Schema& schema);
// The types per key of a node, an edge or a map. Empty if the keys are unknown.
std::map<std::string, TypeSet> list_key_types(const StaticType& subject, const Schema& schema);
// Refines the type of `subscript`, which is subject[key], by the schema.
StaticType infer_keyed_type(const Expression& subscript, const Schema& schema);
// The type of startNode(edge) or endNode(edge).
StaticType infer_endpoint_type(const StaticType& edge, bool is_start, const Schema& schema);
StaticType infer_path_type(const PathPattern& path, const Schema& schema);

// Returns nullopt if the operand types are a static error.
std::optional<StaticType> infer_operator_type(BinaryOperator binary_operator,
                                              const StaticType& left, const StaticType& right);
StaticType infer_function_type(const FunctionDefinition& function,
                               std::span<const Expression> arguments);
StaticType infer_aggregate_type(const AggregateCall& call);
StaticType infer_list_type(std::span<const Expression> elements);
StaticType infer_map_type(std::span<const std::string> keys, std::span<const Expression> values);
StaticType infer_reduce_type(const Expression& reduce);

}  // namespace epochgraph
