// The binder's output: a query with every name resolved and every scoping rule checked.
//
// Each variable has one id in the whole query, subqueries included, and exactly one clause or
// expression assigns it, so a row can be an array indexed by VariableId. `WITH a AS b` reuses a's
// id. WITH and RETURN are lowered to the primitive clauses below. No clause drops a variable from
// scope explicitly: one that nothing reads later is dead.
//
// Threads: contains Values, so it stays on the thread that bound it.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/strong_integer.h"
#include "cypher/binder/comparable_types.h"
#include "cypher/binder/type_set.h"
#include "cypher/functions/aggregates.h"
#include "cypher/functions/functions.h"
#include "cypher/functions/operators.h"
#include "cypher/value/value.h"
#include "model/schema.h"

namespace epochgraph {

// Indexes BoundQuery::variables.
using VariableId = StrongInteger<struct VariableIdTag, std::uint32_t>;

struct StaticType {
  TypeSet types = kAnyType;
  // If the value is a list, the types of its elements.
  TypeSet element_types = kAnyType;
  // If the value or a list element is a node or an edge, what it may be; if it is a path, what its
  // nodes and edges may be. Sorted; nullopt is any.
  std::optional<std::vector<LabelId>> labels;
  std::optional<std::vector<EdgeTypeId>> edge_types;
  std::optional<std::vector<LabelId>> endpoint_labels;  // Of the edge's two nodes.
  // As `labels` and `edge_types`, but as the patterns name them, before inference narrowed them.
  std::optional<std::vector<LabelId>> written_labels;
  std::optional<std::vector<EdgeTypeId>> written_edge_types;
  // Follows from a property's declared type, or from `element` or `members`. As in Neo4j, such a
  // value causes a type error only at run time, and only where it is not null.
  bool defers_errors = false;
  // The value, or each list element, is an `id` property.
  bool is_id = false;
  // The value, or each list element, is read with a stored key, as in `k IN keys(n) | n[k]`. It
  // ranges over properties of different types by intent.
  bool has_stored_key = false;
  // The value is a map of a node's or an edge's properties, perhaps with written entries.
  bool is_property_map = false;
  // The stored data that the value derives from, such as `the property "at"`. Empty if it depends
  // only on literals and parameters.
  std::string source;

  // Further detail, or null if it is unknown: the type of elements that are lists or maps, and the
  // type per key of a map or per index of a list. A member that is absent is null.
  std::shared_ptr<const StaticType> element;
  std::shared_ptr<const std::map<std::string, StaticType>> members;
  std::size_t nested_type_count = 0;  // In `element` and `members`, at any depth.
  // Such detail was omitted for its size, at any depth, so only a value shows its members' types.
  bool has_omitted_types = false;
};

struct VariableInfo {
  std::string name;  // For EXPLAIN. Not unique; empty for an anonymous variable.
  StaticType type;
};

struct Subquery;

// What each kind uses besides `type`. A list operand that is null gives null.
enum class ExpressionKind : std::uint8_t {
  kLiteral,    // literal
  kParameter,  // parameter_index
  kVariable,   // variable
  kProperty,   // operands[0].name: get_property(), which needs a node's data.
  kHasLabel,   // operands[0] is a node with one of `labels` or an edge with one of `edge_types`.
  kList,       // [operands...]
  kMap,        // {keys[i]: operands[i]}
  kUnary,      // unary_operator operands[0]
  kBinary,     // operands[0] binary_operator operands[1]
  kAnd,        // Two or more operands.
  kOr,         // Two or more operands.
  kCase,       // operands: (condition, result)..., default
  // operands: subject, (value compared by `=`, result)..., default. If `function` is set, it is
  // kComparisonChainFunction, and each comparison must pass check_comparable_operands.
  kSimpleCase,
  kFunction,           // call_function(*function, operands)
  kListComprehension,  // [variable IN operands[0] WHERE operands[1] | operands[2]]
  kQuantifier,         // quantifier(variable IN operands[0] WHERE operands[1])
  kReduce,             // reduce(accumulator = operands[1], variable IN operands[0] | operands[2])
  kExists,             // subquery: EXISTS {} and pattern predicates.
  kCount,              // subquery: COUNT {}
  kCollect,            // subquery with one result variable: COLLECT {} and pattern comprehensions.
};

struct Expression {
  ExpressionKind kind = ExpressionKind::kLiteral;
  StaticType type;
  std::vector<Expression> operands;

  Value literal;
  std::uint32_t parameter_index = 0;  // Indexes BoundQuery::parameter_names.
  VariableId variable;
  VariableId accumulator;
  std::string name;
  std::vector<std::string> keys;
  std::vector<LabelId> labels;         // Sorted.
  std::vector<EdgeTypeId> edge_types;  // Sorted.
  UnaryOperator unary_operator = UnaryOperator::kNot;
  BinaryOperator binary_operator = BinaryOperator::kEqual;
  Quantifier quantifier = Quantifier::kAll;
  // Marks the list that the binder makes for an OPTIONAL CALL. It is neither null nor empty.
  bool is_optional_rows = false;
  const FunctionDefinition* function = nullptr;
  std::shared_ptr<const Subquery> subquery;
};

// The ids of the variables that `expression` reads and does not assign itself, sorted.
std::vector<std::uint32_t> list_free_variables(const Expression& expression);

// A variable may occur in several node patterns of a clause; `labels` is then the same in each.
struct NodePattern {
  VariableId variable;
  // Assigned before this clause. It may then be null, which matches nothing, or (if its static
  // type allows) no node, which is a type error.
  bool is_bound = false;
  // The node must have one of these: the written labels, narrowed by the endpoints that the schema
  // allows. Sorted. Empty if nothing can match.
  std::vector<LabelId> labels;
};

// Relative to the written order: kOutgoing is (nodes[i])-->(nodes[i + 1]).
enum class PatternDirection : std::uint8_t { kOutgoing, kIncoming, kBoth };

struct Repetition;

// Greater bounds are clamped to this.
inline constexpr std::uint32_t kMaxPathLength = (1U << 31) - 1;

// The lengths count edges.
struct VariableLength {
  std::uint32_t min_length = 1;
  std::optional<std::uint32_t> max_length;  // May be below min_length: nothing matches.
  // Every edge of the path, assigned to `edge_variable`, satisfies all `edge_predicates`. They read
  // no other variable of this clause.
  VariableId edge_variable;
  std::vector<Expression> edge_predicates;
  std::shared_ptr<const Repetition> repetition;  // Set for a quantified path pattern.
};

struct EdgePattern {
  // An edge, or for a variable length the list of edges in written order. Occurs once per clause.
  VariableId variable;
  bool is_bound = false;  // As in NodePattern. Never set with a variable length.
  PatternDirection direction = PatternDirection::kBoth;
  // The edge must have one of these. Sorted. Empty if no edge can match.
  std::vector<EdgeTypeId> edge_types;
  std::optional<VariableLength> variable_length;

  const Repetition* find_repetition() const {
    return variable_length ? variable_length->repetition.get() : nullptr;
  }
};

enum class PathSelector : std::uint8_t { kAll, kShortest, kAllShortest };

struct PathPattern {
  std::optional<VariableId> path_variable;
  // Other than kAll: exactly one edge pattern, of variable length, with min_length 0 or 1.
  PathSelector selector = PathSelector::kAll;
  std::vector<NodePattern> nodes;
  std::vector<EdgePattern> edges;  // edges[i] joins nodes[i] and nodes[i + 1].
  // 0 unless the planner has merged clauses. Paths with different numbers may share edges.
  std::uint32_t clause_number = 0;
};

// Outside its quantified path pattern, a name is the list of its values in each repetition.
struct GroupVariable {
  VariableId variable;
  VariableId singleton;  // The node or edge of Repetition::path.
  Expression list;       // Reads the pattern's left node and its list of edges.
};

// The edges of a quantified path pattern are consecutive matches of `path`. A predicate inside the
// pattern is one of the clause, with a quantifier for each singleton variable that it reads:
//   all(tuple IN <repetitions>(left node, edges, hop count) WHERE all(a IN [tuple[0]] WHERE ...))
struct Repetition {
  PathPattern path;  // Without bound variables or variable lengths.
  // The group variable of a sole edge is not among these: it is the pattern's list of edges.
  std::vector<GroupVariable> group_variables;
  std::vector<VariableId> singletons;  // The nodes and edges of `path`, alternating.
  VariableId tuple_variable;
};

// No edge is matched twice within one clause.
struct MatchClause {
  bool is_optional = false;
  std::vector<PathPattern> paths;
  // The conjuncts of WHERE and of the patterns' property maps: {id: $x} is `n.id = $x`.
  std::vector<Expression> predicates;
  // The index in `predicates` of the first conjunct of WHERE, until the optimizer changes them.
  std::size_t where_index = 0;
};

// Null gives no row, and any other value that is not a list gives one.
struct UnwindClause {
  Expression list;
  VariableId variable;
};

struct Assignment {
  VariableId variable;
  Expression expression;
};

// Adds variables to each row. No expression reads a variable that this clause assigns.
struct ProjectClause {
  std::vector<Assignment> assignments;
};

struct AggregateCall {
  VariableId variable;
  AggregateFunction function = AggregateFunction::kCountRows;
  bool is_distinct = false;
  std::vector<Expression> arguments;  // None for count(*); two for a percentile; otherwise one.
};

// One row per distinct `keys`; without keys, exactly one row. Afterwards only the keys, the
// aggregates and a subquery's imported variables are read.
struct AggregateClause {
  std::vector<VariableId> keys;
  std::vector<AggregateCall> aggregates;
};

// Afterwards only `keys` and a subquery's imported variables are read.
struct DistinctClause {
  std::vector<VariableId> keys;
};

struct SortKey {
  Expression expression;
  bool is_descending = false;
};

struct OrderClause {
  std::vector<SortKey> keys;
};

// SKIP and LIMIT. The expressions read no variable and no graph; see convert_to_row_count.
struct SliceClause {
  std::optional<Expression> skip;
  std::optional<Expression> limit;
};

// Keeps the rows for which every conjunct is true.
struct FilterClause {
  std::vector<Expression> predicates;
};

using Clause = std::variant<MatchClause, UnwindClause, ProjectClause, AggregateClause,
                            DistinctClause, OrderClause, SliceClause, FilterClause>;

// Starts from one row, which in a subquery holds the imported variables.
struct SingleQuery {
  std::vector<Clause> clauses;
  // One per column; an id may repeat. Empty in a subquery without RETURN.
  std::vector<VariableId> result_variables;
};

struct UnionQuery {
  std::vector<SingleQuery> branches;  // One without UNION.
  bool is_distinct = false;           // UNION without ALL.
};

struct Subquery {
  UnionQuery query;
  // Every outer variable that it reads, nested subqueries included. Sorted.
  std::vector<VariableId> imported_variables;
};

// A stored value is compared with a parameter.
struct ParameterCheck {
  std::uint32_t parameter_index = 0;
  ComparableTypes types;
  std::string description;  // Of the stored value.
  Value member_types;       // See check_comparable_members.
};

enum class QueryMode : std::uint8_t { kExecute, kExplain, kProfile };

// A temporal constructor returns the current time for a map that has only this key.
inline constexpr std::string_view kTimeZoneKey = "timezone";

// When a query reads the current time.
enum class ClockUsage : std::uint8_t {
  kNone,
  kWithZoneMap,  // If a computed argument turns out to be such a map.
  kAlways,
};

struct BoundQuery {
  QueryMode mode = QueryMode::kExecute;
  UnionQuery query;
  std::vector<std::string> column_names;
  std::vector<VariableInfo> variables;
  std::vector<std::string> parameter_names;
  std::vector<ParameterCheck> parameter_checks;
  ClockUsage clock_usage = ClockUsage::kNone;
  // The offset and the name of each property read that the schema makes always null.
  std::vector<std::pair<std::uint32_t, std::string>> null_property_reads;
};

}  // namespace epochgraph
