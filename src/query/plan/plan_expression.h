// An expression after planning: it reads slots of a frame instead of variables and parameters.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// Indexes a Frame. The slot of a variable is its VariableId; the planner's own slots follow.
using Slot = std::uint32_t;
inline constexpr Slot kNoSlot = std::numeric_limits<Slot>::max();

// The current row: one value per slot of the whole plan. Only the live slots are meaningful.
using Frame = std::vector<Value>;

enum class Opcode : std::uint8_t {
  // As the ExpressionKind of the same name, with `slot` for its variable.
  kLiteral,
  kSlot,
  kProperty,
  kHasLabel,
  kList,
  kMap,
  kUnary,
  kBinary,
  kAnd,
  kOr,
  kCase,
  kSimpleCase,
  kFunction,
  kListComprehension,
  kQuantifier,
  kReduce,

  // `slot`, or operands[0] if it is null: a constant whose error is raised only when it is used.
  kConditionalConstant,
  kMemberOf,          // operands[0] IN operands[1], where many rows may test the same list.
  kDistinctElements,  // The list operands[0] without nulls and duplicates.
  kIntId,             // The id of the node operands[0], whose label has int ids.
  kNodeKey,     // The node of labels[0] with the id operands[0]; false if no id can equal that.
  kNodeKeys,    // The distinct nodes of `labels` whose id is in the list operands[0].
  kPath,        // From the node operands[0] along the other operands: edges and lists of edges.
  kAppendEdge,  // The list operands[0] plus the edge operands[1], in front if `is_reversed`.
  kEndpoints,   // The [left, right] pairs with which the edge operands[0] matches `direction`.

  // operands[1] with the random sequence of the seed operands[0]. A row that is evaluated again
  // after a suspension would otherwise favour the values for which it needs none.
  kSeeded,

  // These can suspend the row, because they need data that the current server may not have.
  kLoadNode,     // operands[0], loaded if it is a node. `name` is the only property read, if set.
  kMaterialize,  // operands[0] with every node in it loaded.
  kSubquery,     // The result of `subplan` for its argument slots. `slot` is Subplan::call_id.
  // The edge lists of the shortest paths from operands[0] to operands[1]. operands[2] and [3] give
  // the forward and backward edges of the node in `slot`, or only its degree if that exceeds
  // `accumulator`. operands[4] is a list of the edges, and lists of edges, that the paths avoid.
  // operands[5], if present, gives one value per path of the length in `accumulator`: its edges, or
  // null if a predicate rejects it.
  kShortestPaths,
  // The pairs [target, edge list] of the shortest paths from operands[0] to a set of targets, with
  // the edges in reverse order if `is_reversed`. operands[1] is null, or a list of counts: only as
  // many nearest targets as their sum are needed, and those that tie with them. operands[2] to [4]
  // are as above. operands[5] lists at most kMinTestedTargetCount targets, and [6] all of them.
  // operands[7] tells whether the node in `slot`, which has one of `labels`, is a target.
  kNearestPaths,
};

// From this number of targets, a search first tests the nodes near its source.
inline constexpr std::int64_t kMinTestedTargetCount = 1024;

struct ShortestPathOptions {
  std::uint32_t min_length = 1;
  std::uint32_t max_length = 0;
  bool finds_all = false;
};

struct PlanExpression {
  Opcode opcode = Opcode::kLiteral;
  UnaryOperator unary_operator = UnaryOperator::kNot;
  BinaryOperator binary_operator = BinaryOperator::kEqual;
  Quantifier quantifier = Quantifier::kAll;
  PatternDirection direction = PatternDirection::kBoth;
  bool is_reversed = false;
  bool stops_at_miss = false;  // For kReduce: a subquery may read the accumulator.
  Slot slot = kNoSlot;
  Slot accumulator = kNoSlot;
  std::uint32_t subplan = 0;
  Value literal;
  std::vector<PlanExpression> operands;
  const FunctionDefinition* function = nullptr;
  std::string name;
  std::vector<std::string> keys;
  std::vector<LabelId> labels;
  std::vector<EdgeTypeId> edge_types;
  ShortestPathOptions shortest_path;
};

inline PlanExpression make_literal(Value value) { return {.literal = std::move(value)}; }
inline PlanExpression make_int_literal(std::int64_t value) {
  return make_literal(Value::make_int(value));
}
inline PlanExpression make_slot_reference(Slot slot) {
  return {.opcode = Opcode::kSlot, .slot = slot};
}

template <typename... Operands>
PlanExpression make_operation(Opcode opcode, Operands... operands) {
  PlanExpression expression{.opcode = opcode};
  (expression.operands.push_back(std::move(operands)), ...);
  return expression;
}

inline PlanExpression make_unary(UnaryOperator unary_operator, PlanExpression operand) {
  PlanExpression expression = make_operation(Opcode::kUnary, std::move(operand));
  expression.unary_operator = unary_operator;
  return expression;
}

inline PlanExpression make_binary(PlanExpression left, BinaryOperator binary_operator,
                                  PlanExpression right) {
  PlanExpression expression = make_operation(Opcode::kBinary, std::move(left), std::move(right));
  expression.binary_operator = binary_operator;
  return expression;
}

template <typename... Arguments>
PlanExpression make_function_call(std::string_view name, Arguments... arguments) {
  PlanExpression expression = make_operation(Opcode::kFunction, std::move(arguments)...);
  expression.function = find_function(name);
  return expression;
}

// True for a `=~` that the binder has turned into a call of kComparisonChainFunction.
bool is_checked_regex_match(const PlanExpression& expression);

// True if the work of `expression` may far exceed one copy of its inputs. Only a filter, an
// assignment or UNWIND can pass a long evaluation from a storage server to the coordinator, so
// planners put such an expression nowhere else.
bool may_run_long(const PlanExpression& expression);

inline bool may_suspend(const PlanExpression& expression) {
  if (expression.opcode >= Opcode::kLoadNode) return true;
  for (const PlanExpression& operand : expression.operands) {
    if (may_suspend(operand)) return true;
  }
  return false;
}

}  // namespace epochgraph
