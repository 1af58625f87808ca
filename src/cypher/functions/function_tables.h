// The definitions of the scalar functions, by topic. Internal to this module.
#pragma once

#include <vector>

#include "cypher/functions/functions.h"

namespace epochgraph {

using FunctionArguments = std::span<const Value>;

std::vector<FunctionDefinition> list_collection_functions();
std::vector<FunctionDefinition> list_conversion_functions();
std::vector<FunctionDefinition> list_graph_functions();
std::vector<FunctionDefinition> list_math_functions();
std::vector<FunctionDefinition> list_string_functions();
std::vector<FunctionDefinition> list_temporal_functions();

// The functions that stand for syntax other than a call. A query cannot name them.
inline constexpr std::string_view kSubscriptFunction = "<subscript>";  // (subject, index or key)
inline constexpr std::string_view kSliceFunction = "<slice>";          // (list, start, end)
inline constexpr std::string_view kMergeMapsFunction = "<merge>";      // (map, overriding map)
// The Expression::name of the CASE that tests the subject of a map projection for null.
inline constexpr std::string_view kMapProjectionName = "<map projection>";
inline constexpr std::string_view kConcatenateFunction = "<concatenate>";  // a || b
// (value, BinaryOperator, value, ...): a < b <= c, with each operand evaluated once.
inline constexpr std::string_view kComparisonChainFunction = "<chain>";
// Added to an operator of the chain whose operands must pass check_comparable_operands.
inline constexpr std::int64_t kCheckedComparisonBit = 0x100;
// Added to an IN instead, if each element must pass that check as an operand of `=`.
inline constexpr std::int64_t kCheckedElementsBit = 0x200;
// (value, description): the value, unless it is a float.
inline constexpr std::string_view kRejectFloatFunction = "<no_float>";
// nullIf(), for arguments that must pass check_comparable_operands.
inline constexpr std::string_view kCheckedNullIfFunction = "<nullIf>";
// (value, bits of ComparableTypes, description[, member types]): the value, if
// check_comparable_value and check_comparable_members accept it.
inline constexpr std::string_view kCheckComparableFunction = "<check>";
// (list): the distinct nodes that occur in its element ids, of nodes or of edges. They may not
// exist.
inline constexpr std::string_view kElementNodesFunction = "<element_nodes>";
// (node, edges, hop count): the path from the node along the edges, as one list [node, edge, node,
// ...] for each hop count of edges.
inline constexpr std::string_view kRepetitionsFunction = "<repetitions>";

}  // namespace epochgraph
