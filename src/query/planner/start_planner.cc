#include "query/planner/start_planner.h"

#include <algorithm>
#include <limits>

#include "query/planner/expression_planner.h"
#include "query/planner/match_planner.h"
#include "query/planner/union_start.h"

namespace epochgraph {
namespace {

// From the most to the least selective.
enum class StartKind : std::uint8_t {
  kKeyList,
  kIndexEquality,
  kIndexList,
  kIndexPrefix,
  kIndexRange,
  kIndexPresence,
  kScanWithEquality,
  kScanWithFilter,
  kScan,
};

struct Start {
  const NodePattern* node = nullptr;
  StartKind kind = StartKind::kScan;
  const Expression* predicate = nullptr;
  PropertyComparison comparison;
};

// True if every label of `node` that has the property also indexes it.
bool is_indexed(const PlanBuilder& builder, const NodePattern& node, const std::string& name) {
  if (name == "id" || !builder.is_enabled(PlannerRule::kIndexStart)) return false;
  return std::ranges::all_of(node.labels, [&](LabelId label) {
    const std::vector<PropertyDefinition>& properties =
        builder.get_schema().get_label(label).properties;
    const std::optional<PropertyId> property = find_property(properties, name);
    return !property || properties[property->value].is_indexed;
  });
}

StartKind classify_comparison(const PlanBuilder& builder, const NodePattern& node,
                              const PropertyComparison& comparison) {
  const bool is_list = comparison.comparison == BinaryOperator::kIn;
  const bool is_equality = comparison.comparison == BinaryOperator::kEqual;
  if (comparison.name == "id" && is_list && builder.is_enabled(PlannerRule::kKeyStart)) {
    return StartKind::kKeyList;
  }
  if (!is_indexed(builder, node, comparison.name)) {
    return is_equality || is_list ? StartKind::kScanWithEquality : StartKind::kScanWithFilter;
  }
  if (is_equality) return StartKind::kIndexEquality;
  return is_list ? StartKind::kIndexList : StartKind::kIndexRange;
}

Start find_start(const PlanBuilder& builder, const MatchProgress& progress,
                 const NodePattern& node) {
  const Slot variable = node.variable.value;
  Start best{&node};
  const auto consider = [&](Start start) {
    if (start.kind < best.kind) best = std::move(start);
  };
  for (const auto& [predicate, comparison] : progress.list_comparisons(variable)) {
    consider({&node, classify_comparison(builder, node, comparison), predicate, comparison});
  }
  for (const PendingPredicate& pending : progress.predicates) {
    if (pending.variables != std::vector{variable}) continue;
    consider({&node, StartKind::kScanWithFilter});
    const Expression& test = *pending.expression;
    if (test.kind == ExpressionKind::kUnary && test.unary_operator == UnaryOperator::kIsNotNull &&
        match_property_access(test.operands[0]) == variable &&
        is_indexed(builder, node, test.operands[0].name)) {
      consider({&node, StartKind::kIndexPresence, &test, {variable, test.operands[0].name}});
    }
  }
  for (const PendingPredicate& pending : progress.predicates) {
    const Expression& test = *pending.expression;
    if (test.kind == ExpressionKind::kBinary &&
        test.binary_operator == BinaryOperator::kStartsWith &&
        match_property_access(test.operands[0]) == variable && is_invariant(test.operands[1]) &&
        is_indexed(builder, node, test.operands[0].name)) {
      consider({&node,
                StartKind::kIndexPrefix,
                &test,
                {variable, test.operands[0].name, test.binary_operator, &test.operands[1]}});
    }
  }
  return best;
}

void unwind_keys(PlanBuilder& builder, const NodePattern& node, PlanExpression ids) {
  PlanExpression keys = make_operation(Opcode::kNodeKeys, std::move(ids));
  keys.labels = node.labels;
  builder.add_unwind({.list = std::move(keys), .slots = {node.variable.value}});
}

// The index predicates stay in `progress`, since a scan may yield more than they admit.
void add_scan(PlanBuilder& builder, const MatchProgress& progress, const Start& start) {
  const Slot variable = start.node->variable.value;
  ScanNodesOperator scan{variable, start.node->labels};
  if (start.kind <= StartKind::kIndexPresence) {
    scan.index_property = start.comparison.name;
  } else {
    builder.get_plan().has_label_scan = true;
  }
  if (start.kind == StartKind::kIndexList) {
    const Slot element = builder.add_slot("");
    builder.add_unordered_unwind(
        {.list = make_operation(Opcode::kDistinctElements,
                                compile_expression(builder, *start.comparison.bound)),
         .slots = {element}});
    scan.ranges.push_back(
        {start.comparison.name, BinaryOperator::kEqual, make_slot_reference(element)});
  }
  if (start.kind == StartKind::kIndexPrefix) {
    scan.ranges.push_back(
        {start.comparison.name, BinaryOperator::kStartsWith,
         builder.make_scan_bound(compile_expression(builder, *start.comparison.bound))});
  }
  for (const auto& [predicate, comparison] : progress.list_comparisons(variable)) {
    const bool is_used =
        start.kind == StartKind::kIndexRange
            ? comparison.name == start.comparison.name
            : start.kind == StartKind::kIndexEquality && predicate == start.predicate;
    if (!is_used) continue;
    scan.ranges.push_back(
        {comparison.name, comparison.comparison,
         builder.make_scan_bound(compile_expression(builder, *comparison.bound))});
  }
  scan.has_single_input = builder.get_state().is_single_row;
  builder.add_remote_operator(std::move(scan));
  RowState& state = builder.get_state();
  state.may_have_duplicates = !state.is_single_row;
  state.is_single_row = false;
  builder.visit_owner(variable);
}

// Many rows look for nodes by an unindexed property: one scan serves them all, as a hash join.
void add_value_join(PlanBuilder& builder, const MatchProgress& progress, const Start& start) {
  const Slot variable = start.node->variable.value;
  const Slot key = builder.store_in_slot(compile_expression(builder, *start.comparison.bound));
  const Slot keys = builder.add_slot("keys");
  builder.get_plan().slots[keys].is_global = true;
  const SubplanScope scope = builder.begin_subplan(SubplanResult::kJoin, {});
  Subplan& subplan = builder.get_plan().subplans[scope.entry.subplan];
  subplan.argument_slots = {key};
  subplan.argument_list = keys;
  builder.begin_branch(scope);
  add_scan(builder, progress, {start.node});
  const Slot property =
      builder.store_in_slot(builder.load_node_property(variable, start.comparison.name));
  builder.add_filter(
      make_operation(Opcode::kMemberOf, make_slot_reference(property), make_slot_reference(keys)));
  builder.finish_stage(OutputSink{{property, variable}});
  builder.add_unordered_unwind({.list = builder.end_subplan(scope), .slots = {variable}});
}

// Binds `node` to each element of `nodes`, which replaces the predicate `test`.
void bind_to_list(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node,
                  PlanExpression nodes, const Expression& test) {
  builder.add_unwind({.list = std::move(nodes), .slots = {node.variable.value}});
  add_label_filter(builder, node);
  progress.remove_predicate(&test);
  progress.unbound_variables.erase(node.variable.value);
}

// Binds `node` by `node = value` or `node IN list`, if the value can only hold nodes.
bool try_bind_given_nodes(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node) {
  if (!builder.is_enabled(PlannerRule::kGivenNodeStart)) return false;
  const Slot variable = node.variable.value;
  for (const PendingPredicate& pending : progress.predicates) {
    const Expression& test = *pending.expression;
    const bool is_list = test.binary_operator == BinaryOperator::kIn;
    if (test.kind != ExpressionKind::kBinary || !progress.is_ready(pending, variable) ||
        (!is_list && test.binary_operator != BinaryOperator::kEqual) || is_volatile(test)) {
      continue;
    }
    for (const int side : {0, is_list ? 0 : 1}) {
      const Expression& subject = test.operands[side];
      const Expression& given = test.operands[1 - side];
      const TypeSet types = is_list ? given.type.element_types : given.type.types;
      if (subject.kind != ExpressionKind::kVariable || subject.variable != node.variable ||
          !types.is_subset_of(ValueType::kNode | ValueType::kNull) ||
          std::ranges::binary_search(list_free_variables(given), variable)) {
        continue;
      }
      PlanExpression nodes = compile_expression(builder, given);
      if (is_list) nodes = make_operation(Opcode::kDistinctElements, std::move(nodes));
      bind_to_list(builder, progress, node, std::move(nodes), test);
      return true;
    }
  }
  return false;
}

// For `EXISTS { MATCH ... }`, the clause with `node` unbound, if it then still needs no scan.
std::optional<MatchClause> unbind_exists_pattern(const Expression& test, const NodePattern& node) {
  if (test.kind != ExpressionKind::kExists) return std::nullopt;
  const std::vector<SingleQuery>& branches = test.subquery->query.branches;
  const auto* original = branches.size() == 1 && branches[0].clauses.size() == 1
                             ? std::get_if<MatchClause>(branches[0].clauses.data())
                             : nullptr;
  if (original == nullptr || original->is_optional || original->paths.size() != 1)
    return std::nullopt;
  MatchClause match = *original;
  PathPattern& path = match.paths[0];
  bool has_node = false;
  for (NodePattern& pattern : path.nodes) {
    has_node |= pattern.variable == node.variable;
    pattern.is_bound &= pattern.variable != node.variable;
  }
  const auto has_variable_length = [](const EdgePattern& edge) {
    return edge.variable_length.has_value();
  };
  const auto is_comparison = [](const Expression& predicate) {
    return std::ranges::any_of(list_free_variables(predicate), [&](Slot slot) {
      return match_comparison(predicate, slot).has_value();
    });
  };
  if (!has_node || std::ranges::any_of(path.edges, has_variable_length) ||
      !std::ranges::all_of(match.predicates, is_comparison) || !has_key_or_bound_node(match)) {
    return std::nullopt;
  }
  return match;
}

// Binds `node` to the distinct nodes that a pattern predicate reaches from its other end.
bool try_bind_by_pattern(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node) {
  if (!builder.is_enabled(PlannerRule::kPatternPredicateStart)) return false;
  const Slot variable = node.variable.value;
  for (const PendingPredicate& pending : progress.predicates) {
    const Expression& test = *pending.expression;
    const std::optional<MatchClause> match =
        progress.is_ready(pending, variable) ? unbind_exists_pattern(test, node) : std::nullopt;
    if (!match) continue;
    SubplanScope scope =
        builder.begin_subplan(SubplanResult::kValues, list_match_variables(*match).imported);
    builder.get_plan().subplans[scope.entry.subplan].is_distinct = true;
    scope.entry.allows_globals = false;
    scope.entry.ignores_multiplicity = true;
    builder.begin_branch(scope);
    plan_match(builder, *match);
    builder.finish_stage(OutputSink{{variable}});
    PlanExpression nodes = builder.make_immediate(builder.end_subplan(scope));
    builder.save_order();  // The list is in the order of the replies.
    bind_to_list(builder, progress, node, std::move(nodes), test);
    return true;
  }
  return false;
}

bool depends_on_row(const PlanBuilder& builder, const Expression& expression) {
  return !std::ranges::all_of(list_free_variables(expression),
                              [&](Slot slot) { return builder.is_global(slot); });
}

}  // namespace

const NodePattern* find_selective_start(const PlanBuilder& builder, const MatchProgress& progress,
                                        const std::vector<const NodePattern*>& candidates) {
  Start best{.kind = StartKind::kScanWithEquality};
  for (const NodePattern* node : candidates) {
    Start start = find_start(builder, progress, *node);
    if (start.kind < best.kind) best = std::move(start);
  }
  return best.node;
}

PlanExpression count_start_nodes(PlanBuilder& builder, const MatchProgress& progress,
                                 const NodePattern& node, std::int64_t max_count) {
  const Start start = find_start(builder, progress, node);
  if (start.kind == StartKind::kKeyList) {
    return make_function_call("size",
                              make_operation(Opcode::kDistinctElements,
                                             compile_expression(builder, *start.comparison.bound)));
  }
  std::vector<Slot> imported;
  for (const auto& [predicate, comparison] : progress.list_comparisons(node.variable.value))
    std::ranges::copy(list_free_variables(*comparison.bound), std::back_inserter(imported));
  const SubplanScope scope = builder.begin_subplan(SubplanResult::kCount, imported);
  builder.begin_branch(scope);
  add_scan(builder, progress, start);
  builder.finish_stage(SortSink{.limit = builder.add_constant(make_int_literal(max_count), false),
                                .keeps_first_rows = true});
  builder.finish_stage(OutputSink{});
  return builder.end_subplan(scope);
}

std::vector<const Expression*> list_index_predicates(const PlanBuilder& builder,
                                                     const MatchProgress& progress,
                                                     const NodePattern& node) {
  const Start start = find_start(builder, progress, node);
  if (start.kind == StartKind::kKeyList) return {};
  if (start.kind != StartKind::kIndexRange) return {start.predicate};
  std::vector<const Expression*> predicates;
  for (const auto& [predicate, comparison] : progress.list_comparisons(node.variable.value)) {
    if (comparison.name == start.comparison.name) predicates.push_back(predicate);
  }
  return predicates;
}

bool try_bind_key(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node) {
  if (!builder.is_enabled(PlannerRule::kKeyStart)) return false;
  const Slot variable = node.variable.value;
  for (const auto& [predicate, comparison] : progress.list_comparisons(variable)) {
    if (comparison.name != "id" || comparison.comparison != BinaryOperator::kEqual ||
        needs_remote_property(builder, *comparison.bound)) {
      continue;
    }
    progress.guard_key(builder, *predicate, *comparison.bound);
    progress.verify_read_nodes(builder, *predicate);
    if (node.labels.size() == 1) {
      builder.add_assignments(
          {{variable, compile_node_key(builder, node.labels[0], *comparison.bound)}});
      builder.add_filter(make_binary(make_slot_reference(variable), BinaryOperator::kNotEqual,
                                     make_literal(Value::make_bool(false))));
    } else {
      unwind_keys(builder, node,
                  make_operation(Opcode::kList, compile_expression(builder, *comparison.bound)));
    }
    progress.remove_predicate(predicate);
    progress.unbound_variables.erase(variable);
    progress.unverified_nodes.insert(variable);
    return true;
  }
  return false;
}

void bind_best_start(PlanBuilder& builder, MatchProgress& progress,
                     const std::vector<const NodePattern*>& candidates) {
  std::optional<Start> best;
  for (const NodePattern* node : candidates) {
    if (try_bind_given_nodes(builder, progress, *node)) return;
    // A key whose value is a remote property was passed over so far. Loading it beats any scan.
    for (const auto& [predicate, comparison] : progress.list_comparisons(node->variable.value)) {
      if (comparison.name != "id" || comparison.comparison != BinaryOperator::kEqual) continue;
      compile_expression(builder, *comparison.bound);
      if (try_bind_key(builder, progress, *node)) return;
    }
    Start start = find_start(builder, progress, *node);
    if (!best || start.kind < best->kind) best = std::move(start);
  }
  if (best->kind >= StartKind::kScanWithEquality &&
      std::ranges::any_of(candidates, [&](const NodePattern* node) {
        return try_bind_union(builder, progress, *node) ||
               try_bind_by_pattern(builder, progress, *node);
      })) {
    return;
  }
  const Slot variable = best->node->variable.value;
  if (best->kind == StartKind::kKeyList) {
    unwind_keys(builder, *best->node, compile_expression(builder, *best->comparison.bound));
    progress.remove_predicate(best->predicate);
    progress.unverified_nodes.insert(variable);
  } else if (best->kind == StartKind::kScanWithEquality &&
             builder.is_enabled(PlannerRule::kHashJoin) &&
             best->comparison.comparison == BinaryOperator::kEqual &&
             depends_on_row(builder, *best->comparison.bound)) {
    add_value_join(builder, progress, *best);
    progress.remove_predicate(best->predicate);
  } else {
    add_scan(builder, progress, *best);
  }
  progress.unbound_variables.erase(variable);
}

}  // namespace epochgraph
