#include "query/planner/step_planner.h"

#include <algorithm>

#include "query/planner/expression_planner.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

void add_element_filter(PlanBuilder& builder, const ElementPredicate& entry) {
  PlanExpression predicate = compile_expression(builder, *entry.predicate);
  builder.add_filter(entry.is_negated ? make_unary(UnaryOperator::kNot, std::move(predicate))
                                      : std::move(predicate));
}

}  // namespace

StepPlanner::StepPlanner(PlanBuilder& builder, const Traversal& traversal)
    : builder_(builder), traversal_(traversal) {
  expand_.is_reversed = traversal.is_reversed;
  expand_.is_undirected = traversal.link->edge->direction == PatternDirection::kBoth;
  expand_.lists = list_adjacencies(builder.get_schema(), traversal);
  for (const ElementPredicate& entry : traversal.edge_predicates) {
    if (try_add_id_seeks(entry)) continue;
    if (entry.is_negated || !try_add_range(entry)) edge_filters_.push_back(entry);
  }
  expand_.has_global_ranges = std::ranges::all_of(expand_.ranges, [&](const RangePredicate& range) {
    const Opcode opcode = range.bound.opcode;
    return opcode == Opcode::kLiteral ||
           (opcode == Opcode::kSlot && builder.is_global(range.bound.slot));
  });
  for (const Link* link : traversal.overlapping_links) exclude_link(*link);
}

// For `edge.id IN list` from one row, adds one row and one seek per id instead of a scan.
bool StepPlanner::try_add_id_seeks(const ElementPredicate& entry) {
  const std::optional<PropertyComparison> test = match_comparison(*entry.predicate, entry.variable);
  if (traversal_.link->edge->variable_length || !test || test->name != "id" ||
      test->comparison != BinaryOperator::kIn || !is_invariant(*test->bound) ||
      !builder_.get_state().is_single_row || !builder_.is_enabled(PlannerRule::kEdgeIdSeeks)) {
    return false;
  }
  const Slot id = builder_.add_slot("id");
  builder_.add_unordered_unwind({.list = make_operation(Opcode::kDistinctElements,
                                                        compile_expression(builder_, *test->bound)),
                                 .slots = {id}});
  expand_.ranges.push_back({"id", BinaryOperator::kEqual, make_slot_reference(id)});
  return true;
}

bool StepPlanner::try_add_range(const ElementPredicate& entry) {
  const Expression& predicate = *entry.predicate;
  if (const Expression* type =
          match_call_comparison(predicate, "type", VariableId(entry.variable))) {
    if (!is_invariant(*type) || !builder_.is_enabled(PlannerRule::kPatternNarrowing)) return false;
    expand_.ranges.push_back(
        {"", predicate.binary_operator, compile_expression(builder_, *type), Kind::kTypeName});
    return true;
  }
  if (const std::optional<PropertyComparison> test = match_string_set(predicate, entry.variable)) {
    if (!builder_.is_enabled(PlannerRule::kStringSetPushdown)) return false;
    const bool may_be_long =
        test->comparison == BinaryOperator::kIn && !is_short_list(test->bound->literal);
    expand_.ranges.push_back({test->name, test->comparison,
                              compile_expression(builder_, *test->bound), Kind::kProperty,
                              may_be_long});
    return !may_be_long;
  }
  const std::optional<PropertyComparison> test = match_comparison(predicate, entry.variable);
  if (!test || test->comparison == BinaryOperator::kIn ||
      !builder_.is_enabled(PlannerRule::kEdgeRangePushdown)) {
    return false;
  }
  expand_.ranges.push_back({test->name, test->comparison,
                            builder_.make_scan_bound(compile_expression(builder_, *test->bound))});
  return true;
}

OperatorReference StepPlanner::add_step(Slot source, Slot target, Slot edge) {
  expand_.source = source;
  expand_.target = target;
  expand_.has_single_input = builder_.get_state().is_single_row && !expand_.is_in_loop;
  expand_.loads = {{edge, traversal_.get_edge_kind()}};
  std::set<Slot> edge_variables{edge};
  for (const ElementPredicate& entry : edge_filters_) {
    if (edge_variables.insert(entry.variable).second) {
      expand_.loads.push_back({entry.variable, Kind::kElement});
    }
  }
  const OperatorReference reference = builder_.add_remote_operator(expand_);
  RowState& state = builder_.get_state();
  for (const Slot variable : edge_variables) state.sources.expansions[variable] = {reference};
  // The previous hop of a repetition may have bound the same variables.
  std::erase_if(state.sources.loaded_fields, [&](const auto& entry) {
    return edge_variables.contains(std::get<0>(entry.first));
  });
  state.may_have_duplicates |= !state.is_single_row || has_edge_ids(*traversal_.link) ||
                               expand_.lists.size() > 1 || expand_.is_in_loop;
  state.is_single_row = false;
  state.location = source;
  for (const ElementPredicate& entry : edge_filters_) add_element_filter(builder_, entry);
  return reference;
}

bool StepPlanner::has_edge_ids(const Link& link) const {
  return std::ranges::any_of(link.edge->edge_types, [&](EdgeTypeId type) {
    return builder_.get_schema().get_edge_type(type).id_type != ScalarType::kNull;
  });
}

void StepPlanner::exclude_link(const Link& link) {
  const EdgePattern& edge = *link.edge;
  const Slot variable = link.get_variable();
  if (edge.variable_length || edge.is_bound) return expand_.excluded_values.push_back(variable);
  EdgeIdentity identity{link.left->variable.value, link.right->variable.value};
  if (has_edge_ids(link)) identity.id = builder_.load_edge_field(variable, Kind::kProperty, "id");
  if (edge.edge_types.size() == 1 && edge.direction != PatternDirection::kBoth) {
    identity.fixed_orientation =
        encode_orientation(edge.edge_types[0], edge.direction == PatternDirection::kOutgoing);
  } else {
    identity.orientation = builder_.load_edge_field(variable, Kind::kOrientation);
  }
  expand_.excluded_edges.push_back(identity);
}

void add_node_filters(PlanBuilder& builder, std::span<const ElementPredicate> predicates,
                      Slot node) {
  for (const ElementPredicate& entry : predicates) {
    const FieldSources sources = builder.get_state().sources;
    builder.add_operator(AssignOperator{{{entry.variable, make_slot_reference(node)}}});
    add_element_filter(builder, entry);
    builder.get_state().sources = sources;  // The variable is reassigned for other nodes.
  }
}

}  // namespace epochgraph
