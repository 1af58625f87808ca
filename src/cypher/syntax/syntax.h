// The parser's output: a query as it is written, with names unresolved. Internal to this module.
// Every `offset` is a byte offset into the query text.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

struct PathSyntax;
struct QuerySyntax;

// Operands are as in ExpressionKind, where it has the same kind.
enum class SyntaxKind : std::uint8_t {
  kLiteral,
  kParameter,  // $name
  kVariable,   // name
  kProperty,   // operands[0].name
  kLabelTest,  // operands[0]:operands[1]
  kList,
  kMap,            // The keys are `names`.
  kMapProjection,  // operands[0]{operands[1]}, which is a kMap; `has_star` for `.*`.
  kUnary,
  kBinary,
  kComparisonChain,  // Two or more `operators` between the operands.
  kAnd,
  kOr,
  kCase,
  kSimpleCase,
  kFunction,           // name([DISTINCT] operands), or with `has_star`, name(*).
  kListComprehension,  // The variable is `name`.
  kQuantifier,         // The variable is `name`.
  kReduce,             // The variable is `name`, the accumulator names[0].
  kExists,
  kCount,
  kCollect,
  kPatternPredicate,  // A subquery of one MATCH, which may not introduce variables.
};

// A label expression is a tree of kVariable (a label), kAnd, kOr, kUnary (!) and kLiteral (%).
struct ExpressionSyntax {
  SyntaxKind kind = SyntaxKind::kLiteral;
  std::uint32_t offset = 0;
  std::vector<ExpressionSyntax> operands;
  Value literal;
  std::string name;
  std::vector<std::string> names;
  std::vector<BinaryOperator> operators;
  UnaryOperator unary_operator = UnaryOperator::kNot;
  Quantifier quantifier = Quantifier::kAll;
  bool is_distinct = false;
  bool has_star = false;
  std::shared_ptr<const QuerySyntax> subquery;

  // Equal for two expressions of one query that are written alike.
  std::uint32_t shape_id = 0;
  std::uint32_t depth = 0;
  bool has_aggregate = false;  // Outside subqueries.
};

// What node patterns and edge patterns have in common.
struct ElementSyntax {
  std::uint32_t offset = 0;
  std::optional<std::string> variable;
  std::optional<ExpressionSyntax> labels;
  std::optional<ExpressionSyntax> properties;  // A kMap.
  std::optional<ExpressionSyntax> predicate;
};

struct EdgeSyntax {
  ElementSyntax element;
  PatternDirection direction = PatternDirection::kBoth;
  std::optional<VariableLength> variable_length;  // Only the lengths are set.
  // A quantified path pattern or relationship. `variable_length` then counts repetitions.
  std::shared_ptr<const PathSyntax> repeated_path;
};

struct PathSyntax {
  std::uint32_t offset = 0;
  std::optional<std::string> variable;
  PathSelector selector = PathSelector::kAll;
  std::vector<ElementSyntax> nodes;
  std::vector<EdgeSyntax> edges;
  std::vector<ExpressionSyntax> predicates;  // Of parenthesized path patterns.
};

struct MatchSyntax {
  bool is_optional = false;
  std::vector<PathSyntax> paths;
  std::optional<ExpressionSyntax> predicate;
};

struct UnwindSyntax {
  ExpressionSyntax list;
  std::string variable;
};

struct ItemSyntax {
  ExpressionSyntax expression;
  std::string name;  // The alias, the variable that it is or projects, or else its text.
};

struct SortKeySyntax {
  ExpressionSyntax expression;
  bool is_descending = false;
};

// WITH or RETURN.
struct ProjectionSyntax {
  std::uint32_t offset = 0;
  bool is_return = false;
  bool is_distinct = false;
  bool has_star = false;
  std::vector<ItemSyntax> items;
  std::vector<SortKeySyntax> sort_keys;
  std::optional<ExpressionSyntax> skip;
  std::optional<ExpressionSyntax> limit;
  std::optional<ExpressionSyntax> predicate;
};

// [OPTIONAL] CALL [(variables)] { ... }
struct CallSyntax {
  bool is_optional = false;
  bool has_scope_clause = false;  // Otherwise a leading WITH imports the variables.
  bool has_star = false;
  std::vector<std::string> variables;
  ExpressionSyntax body;  // A kCollect, of any number of columns.
};

using ClauseSyntax = std::variant<MatchSyntax, UnwindSyntax, ProjectionSyntax, CallSyntax>;

struct BranchSyntax {
  std::uint32_t offset = 0;
  std::vector<ClauseSyntax> clauses;
};

struct QuerySyntax {
  QueryMode mode = QueryMode::kExecute;
  std::vector<BranchSyntax> branches;
  bool is_distinct = false;
};

}  // namespace epochgraph
