#include "query/planner/match_progress.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"
#include "query/optimizer/window_predicate.h"
#include "query/planner/expression_planner.h"

namespace epochgraph {
namespace {

// True for `function_name`(path variable).
bool is_path_function(const Expression& list, const PathPattern& path,
                      std::string_view function_name) {
  return path.path_variable && is_call_on_variable(list, function_name, *path.path_variable);
}

// True for nodes(path variable) without its first node, its last node or both.
bool is_inner_node_slice(const Expression& list, const PathPattern& path) {
  if (list.kind != ExpressionKind::kFunction || list.operands.empty() ||
      !is_path_function(list.operands[0], path, "nodes")) {
    return false;
  }
  const auto is_bound_in = [&](std::size_t index, std::initializer_list<std::int64_t> values) {
    const Expression& bound = list.operands[index];
    return bound.kind == ExpressionKind::kLiteral && bound.literal.is_int() &&
           std::ranges::count(values, bound.literal.get_int()) > 0;
  };
  return list.function->name == "tail" ||
         (list.function->name == kSliceFunction && is_bound_in(1, {0, 1}) &&
          is_bound_in(2, {-1, INT64_MAX}));
}

void add_conjuncts(const ElementPredicate& entry, std::vector<ElementPredicate>& predicates) {
  if (entry.is_negated || entry.predicate->kind != ExpressionKind::kAnd) {
    return predicates.push_back(entry);
  }
  for (const Expression& operand : entry.predicate->operands) {
    add_conjuncts({entry.variable, &operand}, predicates);
  }
}

// Takes `test` if it was written inside the traversal's quantified path pattern (see Repetition),
// and reads no variable that is bound later.
bool try_push_into_repetition(const MatchProgress& progress, const Expression& test,
                              Traversal& traversal) {
  const Repetition* repetition = traversal.link->edge->find_repetition();
  if (repetition == nullptr || test.variable != repetition->tuple_variable) return false;
  const std::vector<VariableId>& singletons = repetition->singletons;
  const Expression* predicate = &test.operands[1];
  while (predicate->kind == ExpressionKind::kQuantifier &&
         std::ranges::count(singletons, predicate->variable) > 0) {
    predicate = &predicate->operands[1];
  }
  const std::vector<Slot> variables = list_free_variables(*predicate);
  if (!progress.is_ready({predicate, variables})) return false;
  if (traversal.get_hop_count() > 1 || std::ranges::binary_search(variables, singletons[0].value) ||
      std::ranges::binary_search(variables, singletons[2].value)) {
    traversal.repetition_predicates.push_back(predicate);
  } else {
    traversal.edge_predicates.push_back({singletons[1].value, predicate});
  }
  return true;
}

}  // namespace

bool MatchProgress::is_ready(const PendingPredicate& predicate, Slot except) const {
  return std::ranges::all_of(
      predicate.variables, [&](Slot variable) { return variable == except || is_bound(variable); });
}

std::vector<std::pair<const Expression*, PropertyComparison>> MatchProgress::list_comparisons(
    Slot variable) const {
  std::vector<std::pair<const Expression*, PropertyComparison>> comparisons;
  for (const PendingPredicate& predicate : predicates) {
    if (!std::ranges::binary_search(predicate.variables, variable) ||
        !is_ready(predicate, variable)) {
      continue;
    }
    if (auto comparison = match_comparison(*predicate.expression, variable)) {
      comparisons.emplace_back(predicate.expression, std::move(*comparison));
    }
  }
  return comparisons;
}

void MatchProgress::verify_read_nodes(PlanBuilder& builder, const Expression& predicate) {
  if (unverified_nodes.empty() || is_plain_comparison(predicate)) return;
  for (const Slot variable : list_free_variables(predicate)) verify_node(builder, variable);
}

void MatchProgress::verify_node(PlanBuilder& builder, Slot node) {
  if (unverified_nodes.erase(node) > 0) builder.visit_owner(node, true);
}

void MatchProgress::guard_key(PlanBuilder& builder, const Expression& predicate,
                              const Expression& key) {
  if (is_invariant(key)) return;
  for (const PendingPredicate& pending : std::vector(predicates)) {
    const Expression& test = *pending.expression;
    if (&test == &predicate) return;
    if (!is_ready(pending) || is_volatile(test) || contains_subquery(test) ||
        needs_remote_property(builder, test)) {
      continue;
    }
    verify_read_nodes(builder, test);
    builder.add_filter(compile_expression(builder, test));
    remove_predicate(&test);
  }
}

void MatchProgress::remove_predicate(const Expression* expression) {
  std::erase_if(predicates, [&](const PendingPredicate& predicate) {
    return predicate.expression == expression;
  });
}

void MatchProgress::apply_predicates(PlanBuilder& builder, bool is_at_end) {
  for (const bool allows_remote : {false, true}) {
    for (const PendingPredicate& predicate : std::vector(predicates)) {
      const Expression& test = *predicate.expression;
      const bool has_subquery = contains_subquery(test);
      const bool is_at_subject = predicate.variables == std::vector{builder.get_state().location};
      if (!is_ready(predicate) ||
          (!is_at_end && (is_volatile(test) || (has_subquery && !is_at_subject))) ||
          (!allows_remote && (has_subquery || needs_remote_property(builder, test)))) {
        continue;
      }
      verify_read_nodes(builder, test);
      builder.add_filter(compile_expression(builder, test));
      remove_predicate(&test);
    }
  }
}

std::uint32_t MatchProgress::push_down_predicates(Traversal& traversal,
                                                  const PlannerRuleSet& disabled_rules) {
  const Link& link = *traversal.link;
  if (!link.edge->variable_length) {
    for (const auto& [expression, comparison] : list_comparisons(link.get_variable())) {
      traversal.edge_predicates.push_back({link.get_variable(), expression});
      remove_predicate(expression);
    }
    std::erase_if(predicates, [&](const PendingPredicate& pending) {
      const Expression* type =
          match_call_comparison(*pending.expression, "type", link.edge->variable);
      if ((type == nullptr || !is_invariant(*type)) &&
          !match_string_set(*pending.expression, link.get_variable())) {
        return false;
      }
      traversal.edge_predicates.push_back({link.get_variable(), pending.expression});
      return true;
    });
    return 0;
  }
  const VariableLength& length = *link.edge->variable_length;
  for (const Expression& predicate : length.edge_predicates) {
    traversal.edge_predicates.push_back({length.edge_variable.value, &predicate});
  }
  for (const PendingPredicate& pending : predicates) {
    const auto comparison = match_length_comparison(*pending.expression, *link.path, *link.edge);
    if (comparison && comparison->sets_maximum() &&
        !contains_rule(disabled_rules, PlannerRule::kLengthBound)) {
      traversal.length_bound = comparison;
    }
    std::optional<Expression> test =
        link.is_shortest_path() || contains_rule(disabled_rules, PlannerRule::kWindowPushdown)
            ? std::nullopt
            : match_window_predicate(*pending.expression, link);
    if (test && is_ready({&*test, list_free_variables(*test)}, link.get_variable())) {
      traversal.window_predicates.push_back(std::move(*test));
    }
  }
  if (contains_rule(disabled_rules, PlannerRule::kQuantifierPushdown)) return 0;
  std::uint32_t removed_count = 0;
  std::erase_if(predicates, [&](const PendingPredicate& pending) {
    const Expression& test = *pending.expression;
    if (test.kind != ExpressionKind::kQuantifier ||
        (test.quantifier != Quantifier::kAll && test.quantifier != Quantifier::kNone)) {
      return false;
    }
    if (try_push_into_repetition(*this, test, traversal)) {
      ++removed_count;
      return true;
    }
    if (is_volatile(test) || !is_ready({&test, list_free_variables(test.operands[1])}))
      return false;
    const Expression& list = test.operands[0];
    const ElementPredicate entry{test.variable.value, &test.operands[1],
                                 test.quantifier == Quantifier::kNone};
    for (const GroupVariable& group : link.get_group_variables()) {
      if (!is_variable(list, group.variable)) continue;
      add_conjuncts(entry, traversal.group_predicates[group.singleton.value]);
      ++removed_count;
      return true;
    }
    if (is_inner_node_slice(list, *link.path)) {
      add_conjuncts(entry, traversal.inner_node_predicates);
      return false;
    }
    const bool is_own_list = is_variable(list, link.edge->variable);
    const bool tests_nodes = is_path_function(list, *link.path, "nodes");
    if (!is_own_list && !tests_nodes && !is_path_function(list, *link.path, "relationships")) {
      return false;
    }
    add_conjuncts(entry, tests_nodes ? traversal.node_predicates : traversal.edge_predicates);
    // For a path of several links the predicate prunes this one, and is tested again at the end.
    const bool is_complete = is_own_list || link.path->edges.size() == 1;
    removed_count += is_complete ? 1 : 0;
    return is_complete;
  });
  return removed_count;
}

Traversal MatchProgress::make_traversal(const Link& link, bool is_reversed) const {
  return {.link = &link,
          .is_reversed = is_reversed,
          .is_target_bound = is_bound(is_reversed ? *link.left : *link.right)};
}

std::vector<const NodePattern*> MatchProgress::list_reached_nodes(
    const Traversal& traversal) const {
  std::vector<const NodePattern*> reached;
  const auto add_node = [&](const NodePattern& node) {
    if (!is_bound(node) &&
        std::ranges::find(reached, node.variable, &NodePattern::variable) == reached.end()) {
      reached.push_back(&node);
    }
  };
  add_node(traversal.get_target());
  for (std::size_t index = 0; index < reached.size(); ++index) {
    for (const Link* link : pending_links) {
      if (link->is_shortest_path()) continue;
      if (link->left->variable == reached[index]->variable) add_node(*link->right);
      if (link->right->variable == reached[index]->variable) add_node(*link->left);
    }
  }
  return reached;
}

std::optional<Traversal> MatchProgress::find_opposite_traversal(const Traversal& traversal) const {
  if (traversal.is_target_bound) return make_traversal(*traversal.link, !traversal.is_reversed);
  for (const NodePattern* node : list_reached_nodes(traversal)) {
    for (const Link* link : pending_links) {
      if (link == traversal.link || link->is_shortest_path()) continue;
      for (const bool is_reversed : {false, true}) {
        const Traversal inward = make_traversal(*link, is_reversed);
        if (inward.get_target().variable == node->variable && is_bound(inward.get_source()))
          return inward;
      }
    }
  }
  return std::nullopt;
}

}  // namespace epochgraph
