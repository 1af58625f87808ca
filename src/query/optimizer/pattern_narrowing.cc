#include "query/optimizer/pattern_narrowing.h"

#include <algorithm>

#include "cypher/binder/label_inference.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

using enum BinaryOperator;

constexpr std::int64_t kMaxLengthBound = 1 << 30;

// Evaluates a predicate that depends on nothing but the label or the edge type of one variable.
template <typename Id>
struct NameTest {
  static constexpr bool kIsEdge = std::is_same_v<Id, EdgeTypeId>;

  // Returns nullopt for any other predicate, and for one that is null.
  std::optional<bool> test_predicate(const Expression& predicate) const {
    const std::vector<Expression>& operands = predicate.operands;
    if (predicate.kind == ExpressionKind::kHasLabel && is_variable(operands[0], variable)) {
      if constexpr (kIsEdge) {
        return std::ranges::binary_search(predicate.edge_types, id);
      } else {
        return std::ranges::binary_search(predicate.labels, id);
      }
    }
    if (predicate.kind == ExpressionKind::kBinary) return test_comparison(predicate);
    const bool is_negation =
        predicate.kind == ExpressionKind::kUnary && predicate.unary_operator == UnaryOperator::kNot;
    if (!is_negation && predicate.kind != ExpressionKind::kAnd &&
        predicate.kind != ExpressionKind::kOr) {
      return std::nullopt;
    }
    std::size_t true_count = 0;
    for (const Expression& operand : operands) {
      const std::optional<bool> truth = test_predicate(operand);
      if (!truth) return std::nullopt;
      true_count += *truth ? 1 : 0;
    }
    return predicate.kind == ExpressionKind::kAnd ? true_count == operands.size()
                                                  : (true_count > 0) != is_negation;
  }

  std::optional<bool> test_comparison(const Expression& predicate) const {
    const Value right = evaluate_operand(predicate.operands[1]);
    if (predicate.binary_operator > kNotEqual &&
        (predicate.binary_operator != kIn || !right.is_list())) {
      return std::nullopt;
    }
    const Value left = evaluate_operand(predicate.operands[0]);
    return left.is_null()
               ? std::nullopt
               : convert_to_truth(apply_operator(predicate.binary_operator, left, right));
  }

  // Returns null if the value is unknown.
  Value evaluate_operand(const Expression& operand) const {
    if (!is_call_on_variable(operand, kIsEdge ? "type" : "labels", variable))
      return operand.literal;
    return kIsEdge ? Value::make_string(name) : Value::make_list({Value::make_string(name)});
  }

  VariableId variable;
  Id id;
  std::string_view name;
};

// Returns true if `ids` now express `predicate`.
template <typename Id, typename Definition>
bool try_narrow_ids(const Expression& predicate, VariableId variable, std::vector<Id>& ids,
                    const std::vector<Definition>& definitions) {
  std::vector<Id> accepted_ids;
  for (const Id id : ids) {
    const std::optional<bool> truth =
        NameTest<Id>{variable, id, definitions[id.value].name}.test_predicate(predicate);
    if (!truth) return false;
    if (*truth) accepted_ids.push_back(id);
  }
  return !std::exchange(ids, std::move(accepted_ids)).empty();
}

// Returns true if the bounds of `edge` now express `predicate`.
bool try_narrow_length(const Expression& predicate, const PathPattern& path, EdgePattern& edge) {
  const std::optional<LengthComparison> test = match_length_comparison(predicate, path, edge);
  if (!test || !test->bound->literal.is_int()) return false;
  const std::int64_t bound = test->bound->literal.get_int();
  if (bound < test->get_maximum_offset() || bound > kMaxLengthBound) return false;
  VariableLength& length = *edge.variable_length;
  if (test->sets_maximum()) {
    const auto maximum = static_cast<std::uint32_t>(bound - test->get_maximum_offset());
    length.max_length = std::min(maximum, length.max_length.value_or(maximum));
    if (test->comparison != kEqual) return test->is_exact;
  }
  if (!test->is_exact || path.selector != PathSelector::kAll) return false;
  const std::int64_t minimum = bound - test->other_length + (test->comparison == kGreater ? 1 : 0);
  length.min_length = std::max(length.min_length, static_cast<std::uint32_t>(minimum));
  return true;
}

class PatternNarrower {
 public:
  PatternNarrower(BoundQuery& query, const Schema& schema, const PlannerRuleSet& disabled_rules)
      : variables_(query.variables),
        schema_(schema),
        narrows_names_(!contains_rule(disabled_rules, PlannerRule::kPatternNarrowing)),
        narrows_lengths_(!contains_rule(disabled_rules, PlannerRule::kLengthBound)) {}

  void rewrite_query(UnionQuery& query) {
    for (SingleQuery& branch : query.branches) {
      MatchClause* previous = nullptr;
      for (Clause& clause : branch.clauses) {
        rewrite_expressions(clause, [&](Expression& root) { rewrite_subqueries(root); });
        auto* filter = std::get_if<FilterClause>(&clause);
        if (filter != nullptr && previous != nullptr && !previous->is_optional)
          rewrite_match(*previous, filter->predicates);
        previous = std::get_if<MatchClause>(&clause);
        if (previous != nullptr) rewrite_match(*previous, previous->predicates);
      }
    }
  }

 private:
  void rewrite_subqueries(Expression& expression) {
    for (Expression& operand : expression.operands) rewrite_subqueries(operand);
    if (!expression.subquery) return;
    auto subquery = std::make_shared<Subquery>(*expression.subquery);
    rewrite_query(subquery->query);
    expression.subquery = std::move(subquery);
  }

  // `variable` is the only one that `predicate` reads.
  bool try_narrow_path(const Expression& predicate, Slot variable, PathPattern& path) const {
    for (NodePattern& node : path.nodes) {
      if (node.variable.value != variable || node.is_bound) continue;
      return narrows_names_ &&
             try_narrow_ids(predicate, node.variable, node.labels, schema_.labels);
    }
    return std::ranges::any_of(path.edges, [&](EdgePattern& edge) {
      if (edge.variable_length) return narrows_lengths_ && try_narrow_length(predicate, path, edge);
      return narrows_names_ && edge.variable.value == variable && !edge.is_bound &&
             try_narrow_ids(predicate, edge.variable, edge.edge_types, schema_.edge_types);
    });
  }

  void rewrite_match(MatchClause& match, std::vector<Expression>& predicates) {
    const std::size_t moved_count = std::erase_if(predicates, [&](const Expression& predicate) {
      const std::vector<Slot> variables = list_free_variables(predicate);
      return variables.size() == 1 && std::ranges::any_of(match.paths, [&](PathPattern& path) {
               return try_narrow_path(predicate, variables[0], path);
             });
    });
    if (moved_count == 0) return;
    narrow_patterns(match.paths, schema_);
    for (const PathPattern& path : match.paths) {
      for (const NodePattern& node : path.nodes) {
        if (!node.is_bound) variables_[node.variable.value].type.labels = node.labels;
      }
    }
  }

  std::vector<VariableInfo>& variables_;
  const Schema& schema_;
  bool narrows_names_;
  bool narrows_lengths_;
};

bool is_path_length(const Expression& expression, const PathPattern& path) {
  if (!path.path_variable) return false;
  return is_call_on_variable(expression, "length", *path.path_variable) ||
         (expression.function != nullptr && expression.function->name == "size" &&
          is_call_on_variable(expression.operands[0], "relationships", *path.path_variable));
}

}  // namespace

std::optional<LengthComparison> match_length_comparison(const Expression& predicate,
                                                        const PathPattern& path,
                                                        const EdgePattern& edge) {
  const std::optional<BinaryOperator> mirrored = mirror_comparison(predicate.binary_operator);
  if (predicate.kind != ExpressionKind::kBinary || !mirrored) return std::nullopt;
  const bool is_on_left = predicate.operands[0].kind == ExpressionKind::kFunction;
  const Expression& length = predicate.operands[is_on_left ? 0 : 1];
  LengthComparison test{is_on_left ? predicate.binary_operator : *mirrored,
                        &predicate.operands[is_on_left ? 1 : 0]};
  if (test.bound->kind > ExpressionKind::kParameter) return std::nullopt;
  if (is_call_on_variable(length, "size", edge.variable)) return test;
  if (!is_path_length(length, path)) return std::nullopt;
  for (const EdgePattern& other : path.edges) {
    if (&other == &edge) continue;
    test.other_length += other.variable_length ? other.variable_length->min_length : 1;
    test.is_exact &= !other.variable_length;
  }
  return test;
}

void move_predicates_into_patterns(BoundQuery& query, const Schema& schema,
                                   const PlannerRuleSet& disabled_rules) {
  PatternNarrower(query, schema, disabled_rules).rewrite_query(query.query);
}

}  // namespace epochgraph
