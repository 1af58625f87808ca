// A recursive descent parser. It never backtracks: where the grammar is ambiguous, it looks ahead
// over matched brackets, so its time is linear in the query. Internal to this module.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cypher/syntax/syntax.h"
#include "cypher/syntax/token_cursor.h"

namespace epochgraph {

// In the whole query, subqueries included.
inline constexpr std::size_t kMaxClauseCount = 1000;
inline constexpr std::size_t kMaxNodePatternCount = 1000;

// Failures are thrown as ErrorException.
class Parser {
 public:
  // `text` outlives the parser.
  Parser(std::string_view text, const SyntaxLimits& limits)
      : cursor_(text, limits.max_query_bytes), max_depth_(limits.max_expression_depth) {}

  QuerySyntax parse_statement();
  // Names a form of expression in the parsed text that release 0.2.1 refuses. Empty if it has none.
  std::string_view get_extended_syntax() const { return extended_syntax_; }

 private:
  enum class Precedence : std::uint8_t {
    kOr,
    kXor,
    kAnd,
    kNot,
    kComparison,
    kPredicate,  // IN, IS NULL and the string operators.
    kSum,
    kProduct,
    kPower,
    kSign,
  };

  // Bounds the parser's recursion.
  class NestingGuard {
   public:
    explicit NestingGuard(Parser& parser);
    NestingGuard(const NestingGuard&) = delete;
    ~NestingGuard() { --parser_.nesting_depth_; }

   private:
    Parser& parser_;
  };

  // parser.cc
  QuerySyntax parse_union(bool requires_return);
  BranchSyntax parse_branch(bool requires_return);
  MatchSyntax parse_match_body();
  ProjectionSyntax parse_projection();
  // ORDER BY, SKIP and LIMIT.
  void parse_modifiers(ProjectionSyntax& projection);
  void skip_query_options();
  ItemSyntax parse_item(bool requires_alias);
  std::optional<ExpressionSyntax> parse_optional_part(std::string_view keyword);
  void reject_unsupported_clause() const;
  void count_clause();

  // call_parser.cc
  CallSyntax parse_call_clause(bool is_optional);

  // case_parser.cc
  ExpressionSyntax parse_case();
  ExpressionSyntax parse_case_end(ExpressionSyntax expression);
  ExpressionSyntax parse_simple_case(std::uint32_t offset);
  // Parses a test that starts with its operator, such as `> 5`, if there is one.
  std::optional<ExpressionSyntax> parse_when_comparison(const ExpressionSyntax& subject);
  ExpressionSyntax make_equality(ExpressionSyntax left, ExpressionSyntax right);
  // The index of the first condition that holds when `variable` is `subject`. Replaces each
  // condition by its index.
  ExpressionSyntax make_branch_index(ExpressionSyntax subject, const std::string& variable,
                                     std::vector<ExpressionSyntax>& conditions);

  // pattern_parser.cc
  bool is_at_path_pattern(std::size_t distance) const;
  PathSyntax parse_path();
  PathSyntax parse_juxtaposition();
  PathSyntax parse_path_factor(bool& is_quantified);
  bool is_at_path_quantifier() const;
  EdgeSyntax parse_path_quantifier(PathSyntax repeated_path);
  ElementSyntax make_anonymous_node();
  ElementSyntax parse_node();
  EdgeSyntax parse_edge();
  void parse_element_start(ElementSyntax& element);
  void parse_element_end(ElementSyntax& element);
  std::optional<std::uint32_t> parse_length();
  VariableLength parse_variable_length();
  ExpressionSyntax parse_labels();
  ExpressionSyntax parse_label_operation(SyntaxKind kind);
  ExpressionSyntax parse_label_term();

  // expression_parser.cc
  ExpressionSyntax parse_expression(Precedence min_precedence = Precedence::kOr);
  ExpressionSyntax parse_prefix(Precedence min_precedence);
  bool parse_infix(ExpressionSyntax& left, Precedence min_precedence);
  std::optional<BinaryOperator> accept_comparison();
  ExpressionSyntax parse_comparisons(ExpressionSyntax left, BinaryOperator first_operator);
  ExpressionSyntax parse_is_test(ExpressionSyntax subject);
  ExpressionSyntax parse_postfix(ExpressionSyntax subject);
  ExpressionSyntax parse_subscript(ExpressionSyntax subject);
  ExpressionSyntax parse_number(bool is_negative);
  ExpressionSyntax start_expression(SyntaxKind kind) const;
  ExpressionSyntax wrap_expression(SyntaxKind kind, ExpressionSyntax operand) const;
  // Computes the derived fields. `subquery_text` identifies the subquery, if there is one.
  ExpressionSyntax finish_expression(ExpressionSyntax expression,
                                     std::string_view subquery_text = {});
  ExpressionSyntax make_literal(Value value);
  ExpressionSyntax make_variable(std::string name, std::uint32_t offset);
  void check_depth(std::size_t depth) const;

  // atom_parser.cc
  ExpressionSyntax parse_atom();
  ExpressionSyntax parse_named_atom();
  ExpressionSyntax parse_call();
  void parse_trim_arguments(ExpressionSyntax& call);
  ExpressionSyntax parse_map();
  ExpressionSyntax parse_map_projection(ExpressionSyntax subject);
  ExpressionSyntax parse_brackets();
  ExpressionSyntax parse_list_comprehension(std::optional<std::size_t> separator_index);
  ExpressionSyntax parse_quantifier(Quantifier quantifier);
  ExpressionSyntax parse_reduce();
  void parse_iteration(ExpressionSyntax& expression);
  ExpressionSyntax parse_subquery(SyntaxKind kind);
  ExpressionSyntax parse_pattern_predicate();
  ExpressionSyntax parse_pattern_comprehension(std::size_t separator_index);
  ExpressionSyntax parse_shortest_path_call();
  // Builds the subquery `MATCH match [RETURN result]`.
  ExpressionSyntax make_match_subquery(SyntaxKind kind, std::uint32_t offset, MatchSyntax match,
                                       std::optional<ExpressionSyntax> result);
  ExpressionSyntax finish_subquery(SyntaxKind kind, std::uint32_t offset, QuerySyntax query);

  TokenCursor cursor_;
  std::size_t max_depth_;
  std::size_t nesting_depth_ = 0;
  std::size_t clause_count_ = 0;
  std::size_t node_pattern_count_ = 0;
  std::string_view extended_syntax_;
  // The tokens that may be the `|` of a comprehension, and so never continue a label expression.
  std::vector<std::size_t> separator_indexes_;
  absl::flat_hash_map<std::string, std::uint32_t> shape_ids_;
};

}  // namespace epochgraph
