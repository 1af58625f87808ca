#include "query/optimizer/guarded_plan.h"

#include <algorithm>

#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

// The conjuncts before `where_index` are part of a pattern, and are no guards.
using ConjunctVisitor =
    absl::FunctionRef<void(std::vector<Expression>& conjuncts, std::size_t where_index)>;

void visit_conjunct_lists(UnionQuery& query, ConjunctVisitor visit);

void visit_subqueries(Expression& expression, ConjunctVisitor visit) {
  for (Expression& operand : expression.operands) visit_subqueries(operand, visit);
  if (!expression.subquery) return;
  auto subquery = std::make_shared<Subquery>(*expression.subquery);
  visit_conjunct_lists(subquery->query, visit);
  expression.subquery = std::move(subquery);
}

void visit_conjunct_lists(UnionQuery& query, ConjunctVisitor visit) {
  for (SingleQuery& branch : query.branches) {
    for (Clause& clause : branch.clauses) {
      rewrite_expressions(clause, [&](Expression& root) { visit_subqueries(root, visit); });
      if (auto* match = std::get_if<MatchClause>(&clause))
        visit(match->predicates, match->where_index);
      if (auto* filter = std::get_if<FilterClause>(&clause)) visit(filter->predicates, 0);
    }
  }
}

// Any subquery is assumed to have one.
bool has_fallible_constant(const Expression& expression) {
  if (expression.subquery) return true;
  if (expression.kind != ExpressionKind::kList && is_invariant(expression)) {
    return expression.kind > ExpressionKind::kVariable;
  }
  return std::ranges::any_of(expression.operands, has_fallible_constant);
}

// The index of the first conjunct that needs a guard, or conjuncts.size().
std::size_t find_guarded_conjunct(const std::vector<Expression>& conjuncts,
                                  std::size_t where_index) {
  bool has_read_row = false;
  for (std::size_t index = where_index; index < conjuncts.size(); ++index) {
    if (has_read_row && has_fallible_constant(conjuncts[index])) return index;
    has_read_row = has_read_row || !is_invariant(conjuncts[index]);
  }
  return conjuncts.size();
}

// AND continues after null, so each conjunct becomes `CASE WHEN conjunct THEN true ELSE false END`.
Expression replace_null_by_false(Expression conjunct) {
  const StaticType type{.types = ValueType::kBool};
  Expression result{.kind = ExpressionKind::kCase, .type = type};
  result.operands.push_back(std::move(conjunct));
  for (const bool truth : {true, false}) {
    result.operands.push_back({.type = type, .literal = Value::make_bool(truth)});
  }
  return result;
}

// One AND tests all conjuncts. Those that need no guard also stay, to start and prune the pattern.
void guard_conjuncts(std::vector<Expression>& conjuncts, std::size_t where_index) {
  const std::size_t guarded_index = find_guarded_conjunct(conjuncts, where_index);
  if (guarded_index == conjuncts.size()) return;
  Expression conjunction{.kind = ExpressionKind::kAnd, .type = {.types = ValueType::kBool}};
  std::vector<Expression> kept;
  for (std::size_t index = 0; index < conjuncts.size(); ++index) {
    Expression& conjunct = conjuncts[index];
    const bool keeps_its_guards = index < guarded_index && kept.size() == index;
    if (keeps_its_guards ? !is_volatile(conjunct) && !contains_subquery(conjunct)
                         : is_plain_comparison(conjunct) && !has_fallible_constant(conjunct)) {
      kept.push_back(conjunct);
    }
    conjunction.operands.push_back(replace_null_by_false(std::move(conjunct)));
  }
  kept.push_back(std::move(conjunction));
  conjuncts = std::move(kept);
}

}  // namespace

bool has_row_guards(BoundQuery& query) {
  bool is_found = false;
  visit_conjunct_lists(
      query.query, [&](const std::vector<Expression>& conjuncts, std::size_t where_index) {
        is_found = is_found || find_guarded_conjunct(conjuncts, where_index) < conjuncts.size();
      });
  return is_found;
}

void apply_row_guards(BoundQuery& query) { visit_conjunct_lists(query.query, guard_conjuncts); }

}  // namespace epochgraph
