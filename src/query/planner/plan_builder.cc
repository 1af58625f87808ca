#include "query/planner/plan_builder.h"

#include <algorithm>

#include "base/compilation_memory.h"
#include "query/plan/plan_hash.h"
#include "query/planner/field_resolution.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// These bound the time and memory of planning, which grow with their product.
constexpr std::size_t kMaxOperatorCount = 2048;
constexpr std::size_t kMaxSlotCount = 8192;

void check_plan_limit(std::size_t count, std::size_t max_count, std::string_view subject) {
  check_compilation_memory();
  if (count <= max_count) return;
  throw_error(ErrorCode::kLimitExceeded, "the query is too complex: its plan has more than {} {}",
              max_count, subject);
}

}  // namespace

RowState merge_states(const RowState& before, RowState first, const RowState& second) {
  first.sources.loaded_fields = before.sources.loaded_fields;
  for (const auto member :
       {&FieldSources::owner_loads, &FieldSources::replica_loads, &FieldSources::expansions}) {
    const FieldSources::OperatorsBySlot& others = second.sources.*member;
    std::erase_if(first.sources.*member,
                  [&](auto& entry) { return !others.contains(entry.first); });
    for (auto& [slot, operators] : first.sources.*member) {
      const auto earlier = (before.sources.*member).find(slot);
      if (earlier != (before.sources.*member).end()) {
        operators = earlier->second;
      } else {
        operators.insert(others.at(slot).begin(), others.at(slot).end());
      }
    }
  }
  first.expanded_nodes.insert(second.expanded_nodes.begin(), second.expanded_nodes.end());
  first.is_single_row &= second.is_single_row;
  first.may_have_duplicates = true;
  first.location = kNoSlot;
  return first;
}

PlanBuilder::PlanBuilder(QueryPlan& plan, const QuerySettings& settings)
    : plan_(plan), settings_(settings), reference_counts_(count_variable_references(plan.query)) {
  for (const VariableInfo& variable : plan.query.variables) add_slot(variable.name);
  plan.first_parameter = static_cast<Slot>(plan.slots.size());
  for (const std::string& name : plan.query.parameter_names) {
    const Slot slot = add_slot("$" + name);
    plan.slots[slot].is_global = true;
    constant_slots_.insert(slot);
  }
}

Slot PlanBuilder::add_slot(std::string name) {
  plan_.slots.push_back({std::move(name)});
  check_plan_limit(plan_.slots.size(), kMaxSlotCount, "variables and intermediate values");
  return static_cast<Slot>(plan_.slots.size() - 1);
}

Slot PlanBuilder::add_constant(PlanExpression expression, bool is_conditional) {
  std::string description;
  ByteWriter writer(description);
  writer.write_byte(is_conditional ? 1 : 0);
  encode_expression(writer, expression);
  Slot& slot = slots_by_constant_.try_emplace(std::move(description), kNoSlot).first->second;
  // Slot numbers are part of the plan's hash, which older servers compare.
  const bool may_share =
      !plan_.is_volatile && plan_.catalog->cluster_version >= kFourthClusterVersion;
  if (slot != kNoSlot && may_share) return slot;
  slot = add_slot("");
  plan_.slots[slot].is_global = true;
  constant_slots_.insert(slot);
  plan_.constants.push_back({{slot, std::move(expression)}, is_conditional});
  return slot;
}

SubplanScope PlanBuilder::begin_subplan(SubplanResult result, const std::vector<Slot>& imported) {
  if (!std::ranges::all_of(imported, [&](Slot slot) { return is_global(slot); })) {
    return begin_correlated_subplan(result);
  }
  plan_.subplans.push_back({.result = result});
  return {state_, {.subplan = static_cast<std::uint32_t>(plan_.subplans.size() - 1)}};
}

SubplanScope PlanBuilder::begin_correlated_subplan(SubplanResult result) {
  SubplanScope scope = begin_subplan(result, {});
  plan_.subplans.back().argument_index = add_slot("argument");
  scope.entry.allows_globals = false;
  scope.entry.sources = state_.sources;
  scope.entry.location = state_.location;
  return scope;
}

SubplanScope PlanBuilder::begin_volatile_subplan(SubplanResult result) {
  SubplanScope scope = begin_correlated_subplan(result);
  plan_.subplans.back().call_id = add_slot("call");
  return scope;
}

void PlanBuilder::begin_branch(const SubplanScope& scope) {
  state_ = scope.entry;
  begin_stage(true);
  // A subquery that starts where its row is may finish there; see LocalSubqueries.
  state_.location = scope.entry.location;
}

PlanExpression PlanBuilder::end_subplan(const SubplanScope& scope) {
  state_ = scope.outer;
  return {.opcode = Opcode::kSubquery,
          .slot = plan_.subplans[scope.entry.subplan].call_id,
          .subplan = scope.entry.subplan};
}

void PlanBuilder::begin_stage(bool starts_branch) {
  check_plan_limit(++operator_count_, kMaxOperatorCount, "operators");
  state_.stage = static_cast<std::uint32_t>(plan_.stages.size());
  plan_.stages.push_back({.subplan = state_.subplan, .starts_branch = starts_branch});
  plan_.subplans[state_.subplan].stages.push_back(state_.stage);
  state_.has_moved = false;
  state_.location = kNoSlot;
  state_.may_have_duplicates = !state_.is_single_row;
  state_.expanded_nodes.clear();
}

void PlanBuilder::finish_stage(decltype(Stage::sink) sink) {
  offer_replicated_properties();
  Stage& stage = plan_.stages[state_.stage];
  if (state_.ignores_multiplicity && !state_.is_single_row &&
      is_enabled(PlannerRule::kRowDeduplication)) {
    stage.sink_deduplication = Deduplication::kOptional;
  }
  stage.sink = std::move(sink);
  if (!std::holds_alternative<OutputSink>(stage.sink)) begin_stage(false);
}

std::uint32_t PlanBuilder::get_next_index() const {
  return plan_.stages[state_.stage].get_sink_index();
}

OperatorReference PlanBuilder::add_operator(OperatorAction action) {
  check_plan_limit(++operator_count_, kMaxOperatorCount, "operators");
  const OperatorReference reference{state_.stage, get_next_index()};
  plan_.stages[state_.stage].operators.push_back({std::move(action)});
  return reference;
}

OperatorReference PlanBuilder::add_remote_operator(OperatorAction action) {
  save_order();
  state_.has_moved = true;
  const OperatorReference reference = add_operator(std::move(action));
  if (state_.ignores_multiplicity && state_.may_have_duplicates &&
      is_enabled(PlannerRule::kRowDeduplication)) {
    plan_.stages[state_.stage].operators.back().deduplication = Deduplication::kOptional;
  }
  return reference;
}

void PlanBuilder::add_filter(PlanExpression predicate) {
  if (may_suspend(predicate) && !state_.is_single_row) save_order();
  add_operator(FilterOperator{std::move(predicate)});
}

void PlanBuilder::add_assignments(std::vector<SlotAssignment> assignments) {
  if (assignments.empty()) return;
  for (const SlotAssignment& assignment : assignments) {
    if (may_suspend(assignment.expression) && !state_.is_single_row) save_order();
    plan_.slots[assignment.slot].is_global = can_assign_globals();
  }
  add_operator(AssignOperator{std::move(assignments)});
}

Slot PlanBuilder::store_in_slot(PlanExpression expression) {
  if (expression.opcode == Opcode::kSlot) return expression.slot;
  const Slot slot = add_slot("");
  add_assignments({{slot, std::move(expression)}});
  return slot;
}

PlanExpression PlanBuilder::make_immediate(PlanExpression expression) {
  if (!may_suspend(expression)) return expression;
  return make_slot_reference(store_in_slot(std::move(expression)));
}

PlanExpression PlanBuilder::make_scan_bound(PlanExpression expression) {
  if (!may_run_long(expression)) return make_immediate(std::move(expression));
  return make_slot_reference(store_in_slot(std::move(expression)));
}

PlanExpression PlanBuilder::make_repeatable(PlanExpression expression) {
  const Slot seed = store_in_slot(make_function_call("rand"));
  return make_operation(Opcode::kSeeded, make_slot_reference(seed), std::move(expression));
}

void PlanBuilder::add_unwind(UnwindOperator unwind) {
  unwind.list = make_immediate(std::move(unwind.list));
  add_operator(std::move(unwind));
  state_.is_single_row = false;
  state_.may_have_duplicates = true;
}

void PlanBuilder::add_unordered_unwind(UnwindOperator unwind) {
  unwind.list = make_immediate(std::move(unwind.list));
  save_order();
  add_unwind(std::move(unwind));
}

void PlanBuilder::save_order() {
  if (!state_.is_in_order) return;
  state_.is_in_order = false;
  state_.ordinal = state_.is_single_row ? kNoSlot : add_slot("ordinal");
  if (state_.ordinal != kNoSlot) add_operator(NumberOperator{state_.ordinal});
}

void PlanBuilder::order_by_chunk() {
  if (state_.is_in_order || state_.ordinal != kNoSlot || !is_enabled(PlannerRule::kChunkedSkip))
    return;
  for (Operator& entry : plan_.stages[state_.stage].operators) {
    if (std::holds_alternative<JumpOperator>(entry.action)) return;
    const auto* expand = std::get_if<ExpandOperator>(&entry.action);
    const auto* scan = std::get_if<ScanNodesOperator>(&entry.action);
    // Replicas may answer an index scan in different orders.
    if ((expand != nullptr && expand->has_single_input) ||
        (scan != nullptr && scan->has_single_input && !scan->index_property)) {
      entry.chunk_index = state_.ordinal = add_slot("chunk");
      return;
    }
  }
}

void PlanBuilder::restore_order(std::vector<Slot> tie_breakers) {
  if (state_.is_in_order) return;
  // Variables come first, in the order of their declarations.
  std::ranges::stable_sort(tie_breakers, {}, [&](Slot slot) {
    return std::min<std::size_t>(slot, plan_.query.variables.size());
  });
  if (state_.has_moved || !state_.is_single_row) {
    finish_stage(SortSink{.ordinal = state_.ordinal, .tie_breakers = std::move(tie_breakers)});
  }
  state_.is_in_order = true;
  state_.ordinal = kNoSlot;
}

std::vector<LabelId> PlanBuilder::get_labels(Slot node) const {
  if (node < plan_.query.variables.size() && plan_.query.variables[node].type.labels) {
    return *plan_.query.variables[node].type.labels;
  }
  std::vector<LabelId> labels;
  for (LabelId label; label.value < get_schema().labels.size(); ++label) labels.push_back(label);
  return labels;
}

OperatorReference PlanBuilder::add_node_load(Slot node) {
  LoadNodeOperator load{.node = node};
  for (const LabelId label : get_labels(node)) load.labels.push_back({label});
  return add_remote_operator(std::move(load));
}

void PlanBuilder::visit_owner(Slot node, bool verifies_existence) {
  std::set<OperatorReference>& loads = state_.sources.owner_loads[node];
  if (loads.empty()) {
    loads.insert(add_node_load(node));
    state_.location = node;
  }
  for (const OperatorReference& reference : loads) {
    get_action<LoadNodeOperator>(reference).verifies_existence |= verifies_existence;
  }
}

void PlanBuilder::offer_replicated_properties() {
  if (!state_.has_moved || get_catalog().replicated_properties.empty()) return;
  for (const Slot node : state_.expanded_nodes) {
    if (state_.sources.owner_loads.contains(node) || state_.sources.replica_loads.contains(node)) {
      continue;
    }
    state_.sources.replica_loads[node] = {add_node_load(node)};
  }
}

DataLocation PlanBuilder::locate_property(Slot node, const std::string& name) const {
  DataLocation location = DataLocation::kNowhere;
  for (const LabelId label : get_labels(node)) {
    const FieldAccess field = resolve_node_field(get_catalog(), label, {.name = name});
    location = std::max(location, get_location(field));
  }
  return location;
}

bool PlanBuilder::is_property_available(Slot node, const std::string& name) const {
  return state_.sources.owner_loads.contains(node) ||
         locate_property(node, name) != DataLocation::kOwner;
}

template <typename Action>
Slot PlanBuilder::attach_load(const std::set<OperatorReference>& operators, Slot element, Kind kind,
                              const std::string& name) {
  Slot& slot =
      state_.sources.loaded_fields.try_emplace({element, kind, name}, kNoSlot).first->second;
  // Another branch or a subquery may have added this load to the same operator.
  if (slot == kNoSlot && operators.size() == 1 && kind != Kind::kElement) {
    for (const FieldLoad& load : get_action<Action>(*operators.begin()).loads) {
      if (load.kind == kind && load.name == name) slot = load.slot;
    }
  }
  if (slot != kNoSlot) return slot;
  slot = add_slot(plan_.slots[element].name + (name.empty() ? "" : "." + name));
  for (const OperatorReference& reference : operators) {
    get_action<Action>(reference).loads.push_back({slot, kind, name});
  }
  return slot;
}

PlanExpression PlanBuilder::load_node_property(Slot node, const std::string& name) {
  const DataLocation location = locate_property(node, name);
  if (location == DataLocation::kNowhere) {
    return name == "id" ? make_operation(Opcode::kIntId, make_slot_reference(node))
                        : make_literal({});
  }
  FieldSources& sources = state_.sources;
  const bool reads_owner = location == DataLocation::kOwner || sources.owner_loads.contains(node);
  if (reads_owner) {
    visit_owner(node);
  } else if (!sources.replica_loads.contains(node)) {
    sources.replica_loads[node] = {add_node_load(node)};
  }
  return make_slot_reference(attach_load<LoadNodeOperator>(
      (reads_owner ? sources.owner_loads : sources.replica_loads)[node], node, Kind::kProperty,
      name));
}

// A whole node is large, so it is not carried through a sink, which may discard most rows.
Slot PlanBuilder::load_whole_node(Slot node) {
  FieldSources& sources = state_.sources;
  const auto loads = sources.owner_loads.find(node);
  if (loads != sources.owner_loads.end() && loads->second.begin()->stage != state_.stage &&
      !sources.loaded_fields.contains({node, Kind::kElement, ""})) {
    sources.owner_loads.erase(loads);
  }
  visit_owner(node);
  return attach_load<LoadNodeOperator>(sources.owner_loads[node], node, Kind::kElement, "");
}

Slot PlanBuilder::load_edge_field(Slot edge, Kind kind, const std::string& name) {
  const auto expansions = state_.sources.expansions.find(edge);
  if (expansions == state_.sources.expansions.end()) return kNoSlot;
  return attach_load<ExpandOperator>(expansions->second, edge, kind, name);
}

}  // namespace epochgraph
