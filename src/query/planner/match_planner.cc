#include "query/planner/match_planner.h"

#include <algorithm>

#include "query/optimizer/target_limit.h"
#include "query/planner/element_id_start.h"
#include "query/planner/expression_planner.h"
#include "query/planner/link_planner.h"
#include "query/planner/match_progress.h"
#include "query/planner/start_estimate.h"
#include "query/planner/start_planner.h"

namespace epochgraph {
namespace {

// Above this degree, a start node is worth a round to all partitions that counts index entries.
constexpr std::int64_t kHubDegree = 8192;
// Each choice by degree doubles the rest of the clause's plan.
constexpr int kMaxNestedChoices = 3;
constexpr std::size_t kMaxOperatorsForChoice = 512;
constexpr std::size_t kMaxLinkCount = 128;

class MatchPlanner {
 public:
  MatchPlanner(PlanBuilder& builder, const MatchClause& match, std::span<const Clause> following)
      : builder_(builder), match_(match), following_(following) {
    std::set<VariableId> seen_nodes;
    for (const PathPattern& path : match.paths) {
      for (const NodePattern& node : path.nodes) {
        if (seen_nodes.insert(node.variable).second) nodes_.push_back(&node);
      }
      std::ranges::copy(list_links(path), std::back_inserter(links_));
    }
    if (std::max(links_.size(), nodes_.size()) > kMaxLinkCount) {
      throw_error(ErrorCode::kLimitExceeded, "a MATCH clause has more than {} nodes or edges",
                  kMaxLinkCount);
    }
  }

  void plan_clause(std::optional<Slot> preferred_start) {
    const auto preferred = std::ranges::find_if(
        nodes_, [&](const NodePattern* node) { return node->variable.value == preferred_start; });
    if (preferred != nodes_.end()) std::rotate(nodes_.begin(), preferred, preferred + 1);
    MatchProgress progress;
    progress.unbound_variables = list_match_variables(match_).assigned;
    for (const Expression& predicate : match_.predicates) {
      progress.predicates.push_back({&predicate, list_free_variables(predicate)});
    }
    for (const NodePattern* node : nodes_) {
      if (node->is_bound) add_label_filter(builder_, *node);
    }
    for (const Link& link : links_) {
      if (link.edge->is_bound) {
        plan_bound_edge(progress, link);
      } else {
        progress.pending_links.push_back(&link);
      }
    }
    plan_remainder(std::move(progress));
  }

 private:
  void plan_remainder(MatchProgress progress) {
    while (true) {
      bind_keys(progress);
      if (progress.neighbor_test && progress.is_bound(progress.neighbor_test->first)) {
        const auto [node, neighbors] = *std::exchange(progress.neighbor_test, std::nullopt);
        builder_.add_filter(test_neighbor_list(node, neighbors));
      }
      assign_paths(progress);
      progress.apply_predicates(builder_, false);
      if (const std::optional<Traversal> traversal = choose_traversal(progress)) {
        prepare_neighbor_test(progress, *traversal);
        if (try_plan_choice(progress, *traversal)) return;
        plan_link(progress, *traversal);
        continue;
      }
      std::vector<const NodePattern*> candidates = nodes_;
      std::erase_if(candidates, [&](const NodePattern* node) { return progress.is_bound(*node); });
      // An edge proves that its ends exist; any other keyed node is looked up.
      for (const Slot node : std::set(progress.unverified_nodes)) {
        progress.verify_node(builder_, node);
      }
      if (candidates.size() == 1 && try_plan_nearest_paths(progress, *candidates[0])) return;
      if (!candidates.empty()) {
        if (!try_bind_element_id_list(builder_, progress, candidates))
          bind_best_start(builder_, progress, candidates);
      } else if (!progress.pending_links.empty()) {
        plan_link(progress, progress.make_traversal(*progress.pending_links.front(), false));
      } else {
        return progress.apply_predicates(builder_, true);
      }
    }
  }

  void plan_bound_edge(MatchProgress& progress, const Link& link) {
    const PlanExpression edge = make_slot_reference(link.get_variable());
    PlanExpression endpoints = make_operation(Opcode::kEndpoints, edge);
    endpoints.direction = link.edge->direction;
    const std::vector<Slot> ends{builder_.add_slot("left"), builder_.add_slot("right")};
    builder_.add_unwind({.list = std::move(endpoints), .slots = ends, .has_tuples = true});
    PlanExpression has_type = make_operation(Opcode::kHasLabel, edge);
    has_type.edge_types = link.edge->edge_types;
    builder_.add_filter(std::move(has_type));
    for (const Link* other : progress.planned_links) {
      builder_.add_filter(
          make_binary(edge, BinaryOperator::kNotEqual, make_slot_reference(other->get_variable())));
    }
    for (const auto& [node, end] :
         {std::pair(link.left, ends[0]), std::pair(link.right, ends[1])}) {
      const Slot variable = node->variable.value;
      if (progress.unbound_variables.erase(variable) == 0) {
        builder_.add_filter(make_binary(make_slot_reference(variable), BinaryOperator::kEqual,
                                        make_slot_reference(end)));
      } else {
        builder_.add_assignments({{variable, make_slot_reference(end)}});
        add_label_filter(builder_, *node);
      }
    }
    progress.planned_links.push_back(&link);
  }

  void bind_keys(MatchProgress& progress) {
    for (bool has_bound = true; std::exchange(has_bound, false);) {
      for (const NodePattern* node : nodes_) {
        has_bound |= !progress.is_bound(*node) && (try_bind_key(builder_, progress, *node) ||
                                                   try_bind_element_id(builder_, progress, *node));
      }
    }
  }

  void assign_paths(MatchProgress& progress) {
    for (const PathPattern& path : match_.paths) {
      if (path.path_variable && !progress.is_bound(path.path_variable->value) &&
          progress.is_bound(path.nodes[0]) &&
          std::ranges::none_of(progress.pending_links,
                               [&](const Link* link) { return link->path == &path; })) {
        progress.verify_node(builder_, path.nodes[0].variable.value);
        add_path_assignment(builder_, path);
        progress.unbound_variables.erase(path.path_variable->value);
      }
    }
  }

  // The predicates of a traversal run before it has found the edge that proves its ends.
  void verify_traversal_reads(MatchProgress& progress, const Traversal& traversal) {
    for (const auto* predicates : {&traversal.edge_predicates, &traversal.node_predicates,
                                   &traversal.inner_node_predicates}) {
      for (const ElementPredicate& entry : *predicates) {
        progress.verify_read_nodes(builder_, *entry.predicate);
      }
    }
    for (const Expression& predicate : traversal.window_predicates) {
      progress.verify_read_nodes(builder_, predicate);
    }
    for (const Expression* predicate : traversal.repetition_predicates) {
      progress.verify_read_nodes(builder_, *predicate);
    }
    for (const auto& [singleton, predicates] : traversal.group_predicates) {
      for (const ElementPredicate& entry : predicates) {
        progress.verify_read_nodes(builder_, *entry.predicate);
      }
    }
    if (traversal.node_predicates.empty() && !traversal.needs_repetition_body()) return;
    if (traversal.needs_only_reachability) {
      progress.verify_node(builder_, traversal.get_target().variable.value);
    }
    progress.verify_node(builder_, traversal.get_source().variable.value);
  }

  // Prefers closing a cycle, then a single edge, a filtered one, and one that needs no move.
  std::optional<Traversal> choose_traversal(const MatchProgress& progress) {
    std::optional<Traversal> best;
    std::tuple<bool, bool, bool, bool> best_rank;
    for (const Link* link : progress.pending_links) {
      for (const bool is_reversed : {false, true}) {
        const Traversal traversal = progress.make_traversal(*link, is_reversed);
        if (link->is_shortest_path() || !progress.is_bound(traversal.get_source())) continue;
        // While a neighbor test is pending, the walk continues toward it.
        const bool is_at_source =
            progress.neighbor_test
                ? !builder_.is_global(traversal.get_source().variable.value)
                : traversal.get_source().variable.value == builder_.get_state().location;
        const std::tuple rank(traversal.is_target_bound && !link->edge->variable_length,
                              !link->edge->variable_length, is_at_source,
                              !progress.list_comparisons(link->get_variable()).empty());
        if (!best || rank > best_rank) std::tie(best, best_rank) = std::tie(traversal, rank);
      }
    }
    return best;
  }

  // True if the traversal finds its edges by a seek, whatever the degree.
  bool is_seek(const MatchProgress& progress, const Traversal& traversal) const {
    const EdgePattern& edge = *traversal.link->edge;
    if (edge.variable_length) return false;
    for (const auto& [predicate, comparison] : progress.list_comparisons(edge.variable.value)) {
      if (comparison.name == "id" && comparison.comparison == BinaryOperator::kEqual) return true;
    }
    return traversal.is_target_bound && std::ranges::all_of(edge.edge_types, [&](EdgeTypeId type) {
             return builder_.get_schema().get_edge_type(type).id_type == ScalarType::kNull;
           });
  }

  void prepare_neighbor_test(MatchProgress& progress, const Traversal& traversal) {
    if (!builder_.is_enabled(PlannerRule::kLastHopPruning)) return;
    const Link& link = *traversal.link;
    if (link.edge->variable_length && link.edge->variable_length->max_length >= kMinPrunedLength &&
        traversal.is_target_bound && builder_.can_assign_globals()) {
      // Either end may become the target. A list that no plan uses is removed.
      for (const bool is_reversed : {false, true}) {
        const Traversal inward{&link, is_reversed};
        const Slot end = inward.get_source().variable.value;
        if (builder_.is_global(end))
          progress.last_step_sources[{&link, !is_reversed}] = plan_neighbor_list(builder_, inward);
      }
    }
    if (!builder_.can_assign_globals() ||
        progress.list_reached_nodes(traversal).size() + 1 < kMinPrunedLength)
      return;
    const std::optional<Traversal> last = progress.find_opposite_traversal(traversal);
    if (last && !last->link->edge->variable_length &&
        builder_.is_global(last->get_source().variable.value)) {
      progress.neighbor_test = {last->get_target().variable.value,
                                plan_neighbor_list(builder_, *last)};
    }
  }

  PlanExpression add_degree_estimate(const Traversal& traversal) {
    return make_slot_reference(
        add_degree_operator(builder_, traversal, traversal.get_source().variable.value));
  }

  // Plans the rest of the clause in two orders if `traversal` may be the expensive one. Returns
  // false if there is no other order.
  bool try_plan_choice(MatchProgress progress, const Traversal& traversal) {
    if (!builder_.is_enabled(PlannerRule::kDegreeChoice) ||
        progress.choice_count++ == kMaxNestedChoices ||
        builder_.get_operator_count() > kMaxOperatorsForChoice || is_seek(progress, traversal) ||
        traversal.link->left->variable == traversal.link->right->variable) {
      return false;
    }
    if (const std::optional<Traversal> opposite = progress.find_opposite_traversal(traversal)) {
      plan_choice(
          progress, traversal, kSmallDegree,
          [&](const PlanExpression&) {
            return is_seek(progress, *opposite) ? make_int_literal(1)
                                                : add_degree_estimate(*opposite);
          },
          [&](MatchProgress& remainder) { plan_link(remainder, *opposite); });
      return true;
    }
    const NodePattern* start =
        find_selective_start(builder_, progress, progress.list_reached_nodes(traversal));
    if (start == nullptr || !builder_.get_state().is_single_row) return false;
    plan_choice(
        progress, traversal, kHubDegree,
        [&](const PlanExpression& degree) {
          return estimate_start_cost(builder_, progress, *start, {traversal, degree, following_});
        },
        [&](MatchProgress& remainder) { bind_best_start(builder_, remainder, {start}); });
    return true;
  }

  // A row takes `traversal` if its degree is at most `small_degree` or the alternative's cost.
  void plan_choice(
      const MatchProgress& progress, const Traversal& traversal, std::int64_t small_degree,
      absl::FunctionRef<PlanExpression(const PlanExpression& degree)> estimate_alternative,
      absl::FunctionRef<void(MatchProgress&)> begin_alternative) {
    const PlanExpression degree = add_degree_estimate(traversal);
    const RowState before = builder_.get_state();
    const auto add_jump_to_traversal = [&](PlanExpression limit) {
      return builder_.add_operator(
          JumpOperator{0, make_binary(degree, BinaryOperator::kLessOrEqual, std::move(limit))});
    };
    const OperatorReference if_small = add_jump_to_traversal(
        make_int_literal(builder_.get_settings().scale_threshold(small_degree)));
    const OperatorReference if_cheaper = add_jump_to_traversal(estimate_alternative(degree));
    MatchProgress remainder = progress;
    begin_alternative(remainder);
    plan_remainder(std::move(remainder));
    const OperatorReference to_end = builder_.add_operator(JumpOperator{});

    const RowState after_alternative = std::exchange(builder_.get_state(), before);
    builder_.get_action<JumpOperator>(if_small).target = builder_.get_next_index();
    builder_.get_action<JumpOperator>(if_cheaper).target = builder_.get_next_index();
    remainder = progress;
    plan_link(remainder, traversal);
    plan_remainder(std::move(remainder));
    builder_.get_state() = merge_states(before, builder_.get_state(), after_alternative);
    builder_.get_action<JumpOperator>(to_end).target = builder_.get_next_index();
  }

  // Plans the rest of the clause if that is one shortest path from a bound node to `target`, and
  // each remaining predicate tests the target, or each edge or node of the path.
  bool try_plan_nearest_paths(const MatchProgress& progress, const NodePattern& target) {
    if (!builder_.is_enabled(PlannerRule::kNearestPaths) || progress.pending_links.size() != 1)
      return false;
    const Link& link = *progress.pending_links[0];
    const bool is_reversed = link.left->variable == target.variable;
    if (!link.is_shortest_path() || is_reversed == (link.right->variable == target.variable))
      return false;
    MatchProgress remainder = progress;
    Traversal traversal = remainder.make_traversal(link, is_reversed);
    const std::uint32_t removed_count =
        remainder.push_down_predicates(traversal, builder_.get_settings().disabled_rules);
    std::vector<Expression> target_predicates;
    for (const PendingPredicate& predicate : remainder.predicates) {
      if (!remainder.is_ready(predicate, target.variable.value) ||
          is_volatile(*predicate.expression))
        return false;
      if (!remainder.is_ready(predicate)) target_predicates.push_back(*predicate.expression);
    }
    remainder.apply_predicates(builder_, true);
    choose_loop_mode(traversal, removed_count);
    list_overlapping_links(remainder, traversal);
    plan_nearest_paths(builder_, traversal, std::move(target_predicates),
                       plan_target_counts(builder_, link, match_, following_));
    remainder.unbound_variables.erase(target.variable.value);
    remainder.unbound_variables.erase(link.get_variable());
    remainder.pending_links.clear();
    assign_paths(remainder);
    return true;
  }

  void list_overlapping_links(const MatchProgress& progress, Traversal& traversal) const {
    for (const Link* other : progress.planned_links) {
      if (may_overlap(*traversal.link, *other)) traversal.overlapping_links.push_back(other);
    }
  }

  void plan_link(MatchProgress& progress, Traversal traversal) {
    const Link& link = *traversal.link;
    if (link.is_shortest_path()) progress.apply_predicates(builder_, true);
    const auto sources = progress.last_step_sources.find({&link, traversal.is_reversed});
    if (sources != progress.last_step_sources.end()) traversal.last_step_sources = sources->second;
    const std::uint32_t removed_count =
        progress.push_down_predicates(traversal, builder_.get_settings().disabled_rules);
    if (link.edge->variable_length) choose_loop_mode(traversal, removed_count);
    verify_traversal_reads(progress, traversal);
    list_overlapping_links(progress, traversal);
    if (link.is_shortest_path()) {
      plan_shortest_paths(builder_, traversal, take_path_predicates(progress, link));
    } else {
      plan_traversal(builder_, traversal);
    }
    for (const NodePattern* end : {link.left, link.right}) {
      const bool was_unbound = progress.unbound_variables.erase(end->variable.value) > 0;
      if (!link.edge->variable_length || link.edge->variable_length->min_length > 0 ||
          was_unbound) {
        progress.unverified_nodes.erase(end->variable.value);
      }
    }
    progress.unbound_variables.erase(link.get_variable());
    assign_group_variables(progress, traversal);
    std::erase(progress.pending_links, &link);
    progress.planned_links.push_back(&link);
  }

  void assign_group_variables(MatchProgress& progress, const Traversal& traversal) {
    std::vector<SlotAssignment> assignments;
    for (const GroupVariable& group : traversal.link->get_group_variables()) {
      progress.unbound_variables.erase(group.variable.value);
      if (traversal.needs_only_reachability) continue;
      assignments.push_back({group.variable.value, compile_expression(builder_, group.list)});
    }
    builder_.add_assignments(std::move(assignments));
  }

  bool may_overlap(const Link& first, const Link& second) const {
    return &first != &second && first.path->clause_number == second.path->clause_number &&
           may_match_same_edge(builder_.get_schema(), first, second);
  }

  void choose_loop_mode(Traversal& traversal, std::uint32_t removed_reference_count) {
    const Link& link = *traversal.link;
    const std::optional<VariableId> path = link.path->path_variable;
    const std::uint32_t min_length = link.edge->variable_length->min_length;
    ReferenceCounts references = builder_.get_references(link.get_variable());
    if (path) {
      references.total_count += builder_.get_references(path->value).total_count;
      references.shape_count += builder_.get_references(path->value).shape_count;
    }
    for (const GroupVariable& group : link.get_group_variables()) {
      const ReferenceCounts counts = builder_.get_references(group.variable.value);
      references.total_count += counts.total_count;
      references.shape_count += is_node_variable(builder_, group.singleton.value)
                                    ? counts.total_count
                                    : counts.shape_count;
    }
    const bool is_path_read = references.total_count > removed_reference_count;
    traversal.needs_edge_properties =
        (is_path_read && references.total_count > references.shape_count) ||
        builder_.get_references(link.edge->variable_length->edge_variable.value).total_count > 0;
    traversal.needs_only_reachability =
        builder_.is_enabled(PlannerRule::kReachability) &&
        builder_.get_state().ignores_multiplicity && !link.is_shortest_path() && !is_path_read &&
        min_length <= 1 && traversal.get_hop_count() == 1 &&
        std::ranges::none_of(links_, [&](const Link& other) { return may_overlap(link, other); });
    traversal.may_return_to_source =
        min_length > 0 && !are_ends_known_distinct(link) &&
        std::ranges::find_first_of(link.left->labels, link.right->labels) !=
            link.left->labels.end();
  }

  bool are_ends_known_distinct(const Link& link) const {
    const std::vector<Slot> ends{std::min(link.left->variable, link.right->variable).value,
                                 std::max(link.left->variable, link.right->variable).value};
    return std::ranges::any_of(match_.predicates, [&](const Expression& test) {
      return test.kind == ExpressionKind::kBinary &&
             test.binary_operator == BinaryOperator::kNotEqual &&
             test.operands[0].kind == ExpressionKind::kVariable &&
             test.operands[1].kind == ExpressionKind::kVariable &&
             list_free_variables(test) == ends;
    });
  }

  static std::vector<const Expression*> take_path_predicates(MatchProgress& progress,
                                                             const Link& link) {
    MatchProgress afterwards = progress;
    afterwards.unbound_variables.erase(link.get_variable());
    const Slot path = link.path->path_variable ? link.path->path_variable->value : kNoSlot;
    std::vector<const Expression*> predicates;
    for (const PendingPredicate& predicate : afterwards.predicates) {
      if (!afterwards.is_ready(predicate, path)) continue;
      predicates.push_back(predicate.expression);
      progress.remove_predicate(predicate.expression);
    }
    return predicates;
  }

  PlanBuilder& builder_;
  const MatchClause& match_;
  const std::span<const Clause> following_;
  std::vector<const NodePattern*> nodes_;  // One per variable.
  std::vector<Link> links_;
};

}  // namespace

MatchVariables list_match_variables(const MatchClause& match) {
  MatchVariables variables;
  const auto add_variable = [&](VariableId id, bool is_bound) {
    if (is_bound) {
      variables.imported.push_back(id.value);
    } else {
      variables.assigned.insert(id.value);
    }
  };
  const auto import_from = [&](const Expression& predicate) {
    std::ranges::copy(list_free_variables(predicate), std::back_inserter(variables.imported));
  };
  std::set<Slot> edge_variables;
  for (const PathPattern& path : match.paths) {
    if (path.path_variable) add_variable(*path.path_variable, false);
    for (const NodePattern& node : path.nodes) add_variable(node.variable, node.is_bound);
    for (const EdgePattern& edge : path.edges) {
      add_variable(edge.variable, edge.is_bound);
      if (!edge.variable_length) continue;
      edge_variables.insert(edge.variable_length->edge_variable.value);
      std::ranges::for_each(edge.variable_length->edge_predicates, import_from);
      for (const GroupVariable& group : Link{&path, &edge}.get_group_variables()) {
        add_variable(group.variable, false);
      }
    }
  }
  std::ranges::for_each(match.predicates, import_from);
  std::erase_if(variables.imported, [&](Slot slot) {
    return variables.assigned.contains(slot) || edge_variables.contains(slot);
  });
  return variables;
}

void plan_match(PlanBuilder& builder, const MatchClause& match, std::span<const Clause> following,
                std::optional<Slot> preferred_start) {
  MatchPlanner(builder, match, following).plan_clause(preferred_start);
}

}  // namespace epochgraph
