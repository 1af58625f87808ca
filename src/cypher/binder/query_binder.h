// Turns a QuerySyntax into a BoundQuery. Internal to this module.
//
// Variable ids are allocated in increasing order, so "declared outside this construct" is "below
// the id that was next when it began". Every use of a variable is appended to `references_`; the
// part of that log which a construct wrote gives the variables that it reads.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <set>
#include <string>

#include "cypher/binder/bound_query.h"
#include "cypher/syntax/syntax.h"

namespace epochgraph {

inline constexpr std::size_t kMaxVariableCount = 4096;
// In the whole query. Each may add one to the depth of a predicate: see Repetition.
inline constexpr std::size_t kMaxGroupVariableCount = 128;
// Bounds the time spent copying scopes: the names in scope, summed over projections and subqueries.
inline constexpr std::size_t kMaxScopeEntryCount = 100'000;

// The StaticType::source of what derives from no particular property.
inline constexpr std::string_view kGraphSource = "the graph";

// Failures are thrown as ErrorException. Single use.
class QueryBinder {
 public:
  // The arguments outlive the binder.
  QueryBinder(std::string_view text, const Schema& schema,
              std::span<const FunctionDefinition> extra_functions = {})
      : text_(text), schema_(schema), extra_functions_(extra_functions) {}

  BoundQuery bind_statement(const QuerySyntax& syntax);

 private:
  // The names point into the syntax tree.
  using Scope = std::map<std::string_view, VariableId>;

  struct Reference {
    std::string_view name;  // Empty for a use that the binder introduced.
    VariableId variable;
    std::uint32_t offset = 0;
  };

  struct Column {
    std::string_view name;
    VariableId variable;
  };

  // What the binder knows of a variable besides its VariableInfo.
  struct VariableNotes {
    // Set while a later pattern than the declaring one restricts its written labels or edge types.
    std::optional<StaticType> narrowed_type;
    bool may_derive_from_parameter = false;
    bool is_volatile = false;  // Its expression calls rand().
    // Set if the variable is an alias of a parameter.
    std::optional<std::uint32_t> parameter_index;
    std::size_t subquery_depth = 0;             // Of its declaration.
    std::set<std::string> filtered_properties;  // See check_filtered_properties.
  };

  // An expression that a projection has computed. After aggregation or DISTINCT, an expression of
  // the same shape reads `variable` instead, unless one of its names now means something else.
  struct Substitution {
    VariableId variable;
    std::vector<Reference> references;
    // Only a variable's property or an aggregate may stand beside an aggregate.
    bool is_allowed_beside_aggregate = false;
  };
  using Substitutions = absl::flat_hash_map<std::uint32_t, Substitution>;  // By shape_id.

  using ColumnsByShape = absl::flat_hash_map<std::uint32_t, VariableId>;  // By shape_id.

  // The undo record of narrow_variable.
  struct NarrowingRecord {
    VariableId variable;
    std::optional<StaticType> previous_type;
  };

  // The state of binding one WITH or RETURN.
  struct ProjectionState {
    AggregateClause aggregation;
    Substitutions substitutions;
    // Withheld from `references_` until the grouping keys have been checked.
    std::vector<Reference> argument_references;
    bool is_beside_aggregate = false;
  };

  // binder.cc
  // A WITH at the start of a branch may import the variables of `importable`.
  UnionQuery bind_union(const QuerySyntax& syntax, const Scope& importable,
                        std::vector<std::string>& column_names);
  SingleQuery bind_branch(const BranchSyntax& syntax, const Scope& importable,
                          std::vector<Column>& columns);
  UnwindClause bind_unwind(const UnwindSyntax& syntax);
  // All clauses of the subquery see the variables of `visible`.
  Subquery bind_subquery_body(const QuerySyntax& syntax, Scope visible, const Scope& importable,
                              std::vector<std::string>& column_names);
  Expression bind_subquery(const ExpressionSyntax& syntax);
  VariableId add_variable(std::string_view name, StaticType type, std::uint32_t offset);
  VariableId get_next_variable() const;
  void count_scope_entries(std::uint32_t offset);
  VariableId declare_variable(std::string_view name, StaticType type, std::uint32_t offset);
  std::optional<VariableId> use_variable(std::string_view name, std::uint32_t offset);
  // The type of its VariableInfo, with the labels or edge types written up to the current clause.
  const StaticType& get_variable_type(VariableId variable) const;
  void narrow_variable(VariableId variable, StaticType type);
  // Reverts the records from `first_record` on, for the variables below `end_variable`.
  void revert_narrowing(std::size_t first_record, VariableId end_variable);
  Expression make_variable_expression(VariableId variable) const;
  [[noreturn]] void fail_at(std::uint32_t offset, std::string_view message) const;

  // call_binder.cc
  void bind_call_clause(const CallSyntax& syntax, std::vector<Clause>& clauses);
  void import_variables(const BranchSyntax& syntax, const Scope& importable);
  void pack_columns(SingleQuery& branch, std::uint32_t offset);

  // pattern_binder.cc
  MatchClause bind_match(const MatchSyntax& syntax);
  PathPattern declare_path(const PathSyntax& syntax, VariableId first_variable, MatchClause& match);
  NodePattern declare_node(const ElementSyntax& syntax, VariableId first_variable);
  EdgePattern declare_edge(const EdgeSyntax& syntax, MatchClause& match);
  void check_shortest_path(const PathSyntax& syntax, const PathPattern& path) const;
  void record_inferred_types(const MatchClause& match);
  void bind_path_predicates(const PathSyntax& syntax, PathPattern& path, VariableId first_variable,
                            std::vector<Expression>& predicates);
  void bind_element_predicates(const ElementSyntax& syntax, VariableId variable,
                               std::vector<Expression>& predicates);
  void bind_length_predicates(const ElementSyntax& syntax, EdgePattern& edge,
                              VariableId first_variable, std::vector<Expression>& predicates);
  void append_conjuncts(const ExpressionSyntax& syntax, std::vector<Expression>& conjuncts);

  // label_test_binder.cc
  using LabelTestVisitor = absl::FunctionRef<void(VariableId, const ExpressionSyntax& labels)>;
  // Visits the conjuncts of `condition` that test the label or edge type of a variable.
  void visit_label_tests(const ExpressionSyntax& condition, LabelTestVisitor visit) const;
  // Restricts the elements that `match` declares by the label tests among the conjuncts.
  void move_label_tests(const ExpressionSyntax& condition, MatchClause& match);
  // Likewise for the conditions inside `syntax`.
  void move_label_tests(const PathSyntax& syntax, MatchClause& match);
  void narrow_bound_variables(const MatchSyntax& syntax, const MatchClause& match);
  void narrow_by_label_tests(const ExpressionSyntax& condition);
  // For a clause that removes the rows which fail `conjuncts`: requires that the labels written
  // from `first_record` on, or tested by `predicate`, declare each property that such a clause has
  // compared.
  void check_filtered_properties(std::size_t first_record, std::span<const Expression> conjuncts,
                                 const std::optional<ExpressionSyntax>& predicate,
                                 std::uint32_t offset);

  // repetition_binder.cc
  EdgePattern declare_repetition(const EdgeSyntax& syntax, VariableId left_node);
  void bind_repetition_predicates(const EdgeSyntax& syntax, const EdgePattern& edge,
                                  VariableId left_node, std::vector<Expression>& predicates);
  Expression make_tuple_list(VariableId left_node, VariableId edges,
                             const Repetition& repetition) const;
  Expression make_tuple_element(const Repetition& repetition, std::size_t index) const;

  // projection_binder.cc
  std::vector<Column> bind_projection(const ProjectionSyntax& syntax, std::vector<Clause>& clauses);
  // The columns that a whole sort key or predicate may read by repeating their expression: volatile
  // ones if `is_grouped`, and the others if an alias shadows a variable, as in Neo4j. Requires the
  // scope before the projection.
  ColumnsByShape list_repeatable_columns(const ProjectionSyntax& syntax,
                                         std::span<const Column> columns, bool is_grouped) const;
  VariableId bind_item(const ItemSyntax& item, ProjectClause& project);
  void bind_aggregated_items(const ProjectionSyntax& syntax, std::span<Column> item_columns,
                             ProjectionState& state, std::vector<Clause>& clauses);
  Expression bind_aggregate(const ExpressionSyntax& syntax, AggregateFunction function);
  void bind_modifiers(const ProjectionSyntax& syntax, const ColumnsByShape& repeatable_columns,
                      std::vector<Clause>& clauses);
  std::optional<Expression> bind_row_count(const std::optional<ExpressionSyntax>& syntax,
                                           std::string_view clause_name);
  void add_substitution(ProjectionState& state, const ExpressionSyntax& syntax, VariableId variable,
                        std::size_t first_reference);
  std::optional<VariableId> find_substitution(const ExpressionSyntax& syntax);

  // expression_binder.cc
  Expression bind_expression(const ExpressionSyntax& syntax);
  Expression bind_operation(const ExpressionSyntax& syntax);
  Expression bind_typed(const ExpressionSyntax& syntax, TypeSet expected_types,
                        std::string_view description);
  Expression bind_condition(const ExpressionSyntax& syntax);
  Expression bind_variable(const ExpressionSyntax& syntax);
  Expression bind_parameter(const ExpressionSyntax& syntax);
  Expression bind_collection(const ExpressionSyntax& syntax);
  Expression bind_map_projection(const ExpressionSyntax& syntax);
  Expression bind_unary(const ExpressionSyntax& syntax);
  Expression bind_binary(const ExpressionSyntax& syntax);
  Expression bind_connective(const ExpressionSyntax& syntax);
  Expression bind_case(const ExpressionSyntax& syntax);
  Expression bind_call(const ExpressionSyntax& syntax);
  Expression bind_iteration(const ExpressionSyntax& syntax);
  bool may_derive_from_parameter(const Expression& expression) const;
  // At run time a whole float counts as an integer. This denies that to an `argument` that derives
  // from no parameter.
  void reject_float_argument(Expression& argument, std::string_view description) const;
  void fold_temporal_call(Expression& call, std::uint32_t offset) const;

  // schema_binder.cc
  std::vector<LabelId> resolve_labels(const std::optional<ExpressionSyntax>& syntax) const;
  std::vector<EdgeTypeId> resolve_edge_types(const std::optional<ExpressionSyntax>& syntax) const;
  void check_label_names(const ExpressionSyntax& syntax, TypeSet subject_types) const;
  Expression bind_label_test(const ExpressionSyntax& syntax);
  Expression make_property(Expression subject, const std::string& name, std::uint32_t offset);

  // comparison_binder.cc
  Expression make_binary(BinaryOperator binary_operator, Expression left, Expression right,
                         std::uint32_t offset);
  Expression bind_comparison_chain(const ExpressionSyntax& syntax);
  void check_simple_case(Expression& expression, std::uint32_t offset);
  // Returns false if only the values of both operands together can show a type error.
  bool check_comparison(BinaryOperator comparison, Expression& left, Expression& right,
                        std::uint32_t offset);
  void check_compared_value(const StaticType& stored, const std::string& description,
                            Expression& other, std::uint32_t offset, bool is_ordering = false);
  // Fails if `stored`, or a stored member or element of it, has two incomparable types.
  void require_single_type(const StaticType& stored, const std::string& description,
                           std::uint32_t offset) const;

  std::string_view text_;
  const Schema& schema_;
  std::span<const FunctionDefinition> extra_functions_;
  BoundQuery query_;
  std::vector<VariableNotes> notes_;  // Indexed by VariableId.
  std::vector<Reference> references_;
  std::vector<NarrowingRecord> narrowing_records_;
  std::vector<StaticType> column_types_;  // Of the union that was bound last.
  std::set<std::string> map_keys_;        // Of all maps that the text has written so far.
  absl::flat_hash_map<std::string_view, std::uint32_t> parameter_indexes_;
  std::deque<std::string> call_column_names_;  // Scopes also point into these.
  Scope scope_;
  Scope outer_scope_;  // What the current subquery imports; visible in all its clauses.
  ProjectionState* projection_ = nullptr;  // Set while substitutions apply.
  bool allows_aggregate_ = false;
  bool has_pattern_ = false;  // Aggregates and subqueries after a pattern derive from the graph.
  std::size_t volatile_call_count_ = 0;
  std::size_t subquery_count_ = 0;
  std::size_t subquery_depth_ = 0;
  std::size_t scope_entry_count_ = 0;
  std::size_t group_variable_count_ = 0;
};

Expression make_literal_expression(Value value);
// `name` is that of an existing function.
Expression make_call_expression(std::string_view name, std::vector<Expression> arguments);
// all(variable IN list WHERE condition)
Expression make_all_predicate(VariableId variable, Expression list, Expression condition);

template <typename... Operands>
std::vector<Expression> make_operands(Operands... operands) {
  std::vector<Expression> list;
  (list.push_back(std::move(operands)), ...);
  return list;
}

}  // namespace epochgraph
