#include "query/optimizer/guarded_plan.h"

#include <algorithm>

#include "query/optimizer/clause_rewriter.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

// The conjuncts before `where_index` are part of `paths`, and are no guards.
using ConjunctVisitor =
    absl::FunctionRef<void(std::vector<Expression>& conjuncts, std::size_t where_index,
                           std::span<const PathPattern> paths)>;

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
        visit(match->predicates, match->where_index, match->paths);
      if (auto* filter = std::get_if<FilterClause>(&clause)) visit(filter->predicates, 0, {});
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

bool has_guarded_alternative(const Expression& conjunct) {
  return conjunct.kind == ExpressionKind::kOr &&
         std::ranges::any_of(std::span(conjunct.operands).subspan(1), has_fallible_constant);
}

// The index of the first conjunct that needs a guard at `level`, or conjuncts.size().
std::size_t find_guarded_conjunct(const std::vector<Expression>& conjuncts, std::size_t where_index,
                                  GuardLevel level) {
  if (level == GuardLevel::kInlined) return conjuncts.size();
  const bool guards_all = level == GuardLevel::kAll;
  bool has_guard = false;
  for (std::size_t index = where_index; index < conjuncts.size(); ++index) {
    const Expression& conjunct = conjuncts[index];
    if (has_guard && has_fallible_constant(conjunct)) return index;
    // An inlined guard does not reach into a subquery.
    if (guards_all && (has_guarded_alternative(conjunct) ||
                       (index > where_index && contains_subquery(conjunct)))) {
      return index;
    }
    has_guard = has_guard || !(guards_all ? is_inlined_guard(conjunct, index - where_index)
                                          : is_invariant(conjunct));
  }
  return conjuncts.size();
}

bool reads_shortest_path(const Expression& conjunct, std::span<const PathPattern> paths) {
  const std::vector<Slot> variables = list_free_variables(conjunct);
  return std::ranges::any_of(paths, [&](const PathPattern& path) {
    return path.selector != PathSelector::kAll &&
           (std::ranges::binary_search(variables, path.edges[0].variable.value) ||
            (path.path_variable &&
             std::ranges::binary_search(variables, path.path_variable->value)));
  });
}

Expression make_bool_expression(bool truth) {
  return {.type = {.types = ValueType::kBool}, .literal = Value::make_bool(truth)};
}

// AND continues after null, so each conjunct becomes `CASE WHEN conjunct THEN true ELSE false END`.
Expression replace_null_by_false(Expression conjunct) {
  Expression result{.kind = ExpressionKind::kCase, .type = {.types = ValueType::kBool}};
  result.operands.push_back(std::move(conjunct));
  for (const bool truth : {true, false}) result.operands.push_back(make_bool_expression(truth));
  return result;
}

Expression make_conjunction(std::vector<Expression> operands) {
  while (operands.size() < 2) operands.push_back(make_bool_expression(true));
  return {.kind = ExpressionKind::kAnd,
          .type = {.types = ValueType::kBool},
          .operands = std::move(operands)};
}

// One AND tests all conjuncts. Those that need no guard also stay, to start and prune the pattern.
// A second AND takes over at the first conjunct that reads a shortest path, so that the first one
// can exclude equal end nodes before the search.
void guard_conjuncts(std::vector<Expression>& conjuncts, std::size_t guarded_index,
                     std::span<const PathPattern> paths) {
  std::vector<Expression> before_search;
  // Its first operand makes the constants of all others conditional.
  std::vector<Expression> after_search{make_bool_expression(true)};
  std::vector<Expression> kept;
  for (std::size_t index = 0; index < conjuncts.size(); ++index) {
    Expression& conjunct = conjuncts[index];
    const bool keeps_its_guards = index < guarded_index && kept.size() == index;
    if (keeps_its_guards ? !is_volatile(conjunct) && !contains_subquery(conjunct)
                         : is_plain_comparison(conjunct) && !has_fallible_constant(conjunct)) {
      kept.push_back(conjunct);
    }
    const bool follows_search = reads_shortest_path(conjunct, paths) ||
                                (after_search.size() > 1 && has_fallible_constant(conjunct));
    (follows_search ? after_search : before_search)
        .push_back(replace_null_by_false(std::move(conjunct)));
  }
  kept.push_back(make_conjunction(std::move(before_search)));
  if (after_search.size() > 1) kept.push_back(make_conjunction(std::move(after_search)));
  conjuncts = std::move(kept);
}

}  // namespace

GuardLevel remove_guard_suffixes(std::string_view& text) {
  GuardLevel level = GuardLevel::kInlined;
  for (const GuardLevel next_level : {GuardLevel::kRows, GuardLevel::kAll}) {
    if (!text.ends_with(kGuardedPlanSuffix)) break;
    text.remove_suffix(kGuardedPlanSuffix.size());
    level = next_level;
  }
  return level;
}

bool has_further_guards(BoundQuery& query, GuardLevel level) {
  bool is_found = false;
  visit_conjunct_lists(query.query, [&](const std::vector<Expression>& conjuncts,
                                        std::size_t where_index, std::span<const PathPattern>) {
    is_found = is_found || find_guarded_conjunct(conjuncts, where_index, GuardLevel::kAll) <
                               find_guarded_conjunct(conjuncts, where_index, level);
  });
  return is_found;
}

void apply_guards(BoundQuery& query, GuardLevel level) {
  visit_conjunct_lists(query.query, [&](std::vector<Expression>& conjuncts, std::size_t where_index,
                                        std::span<const PathPattern> paths) {
    const std::size_t guarded_index = find_guarded_conjunct(conjuncts, where_index, level);
    if (guarded_index < conjuncts.size()) guard_conjuncts(conjuncts, guarded_index, paths);
  });
}

}  // namespace epochgraph
