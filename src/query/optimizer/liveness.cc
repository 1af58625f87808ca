#include "query/optimizer/liveness.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

#include "base/compilation_memory.h"
#include "query/planner/field_resolution.h"

namespace epochgraph {
namespace {

using SlotSet = boost::dynamic_bitset<>;

void add_slot(SlotSet& slots, Slot slot) {
  if (slot != kNoSlot) slots.set(slot);
}

void remove_slot(SlotSet& slots, Slot slot) {
  if (slot != kNoSlot) slots.reset(slot);
}

std::vector<Slot> list_assigned_slots(const OperatorAction& action) {
  std::vector<Slot> slots;
  const auto add_loads = [&](const std::vector<FieldLoad>& loads) {
    for (const FieldLoad& load : loads) slots.push_back(load.slot);
  };
  std::visit(Overloaded{
                 [&](const AssignOperator& assign) {
                   for (const SlotAssignment& entry : assign.assignments)
                     slots.push_back(entry.slot);
                 },
                 [&](const NumberOperator& number) { slots = {number.slot}; },
                 [&](const UnwindOperator& unwind) { slots = unwind.slots; },
                 [&](const ScanNodesOperator& scan) { slots = {scan.node}; },
                 [&](const LoadNodeOperator& load) { add_loads(load.loads); },
                 [&](const ExpandOperator& expand) {
                   if (!expand.is_target_bound) slots = {expand.target};
                   add_loads(expand.loads);
                 },
                 [&](const DegreeOperator& degree) { slots = {degree.degree}; },
                 [](const auto&) {},
             },
             action);
  return slots;
}

// Removes the results that are not in `live`. Returns false if the operator then has no effect.
bool prune_operator(OperatorAction& action, const SlotSet& live) {
  const auto is_dead = [&](const auto& entry) { return !live.test(entry.slot); };
  return std::visit(Overloaded{
                        [&](AssignOperator& assign) {
                          if (!assign.is_loop_update) std::erase_if(assign.assignments, is_dead);
                          return !assign.assignments.empty();
                        },
                        [&](NumberOperator& number) { return !is_dead(number); },
                        [&](LoadNodeOperator& load) {
                          std::erase_if(load.loads, is_dead);
                          return load.verifies_existence || !load.loads.empty();
                        },
                        [&](ExpandOperator& expand) {
                          std::erase_if(expand.loads, is_dead);
                          return true;
                        },
                        [](auto&) { return true; },
                    },
                    action);
}

class LivenessAnalysis {
 public:
  explicit LivenessAnalysis(QueryPlan& plan) : plan_(plan), live_at_entry_(plan.subplans.size()) {}

  // Returns the slots that the subplan reads from its parent.
  const SlotSet& analyze_subplan(std::uint32_t index) {
    if (live_at_entry_[index]) return *live_at_entry_[index];
    Subplan& subplan = plan_.subplans[index];
    SlotSet live_at_entry = make_empty_set();
    SlotSet live = make_empty_set();
    bool has_scan = false;
    for (auto position = subplan.stages.rbegin(); position != subplan.stages.rend(); ++position) {
      Stage& stage = plan_.stages[*position];
      live = analyze_stage(stage, std::move(live));
      if (stage.starts_branch) live_at_entry |= std::exchange(live, make_empty_set());
      for (const Operator& entry : stage.operators) {
        has_scan |= std::holds_alternative<ScanNodesOperator>(entry.action);
      }
    }
    remove_slot(live_at_entry, subplan.argument_index);
    add_slot(live_at_entry, subplan.call_id);
    if (subplan.result == SubplanResult::kJoin) {
      live_at_entry.reset(subplan.argument_list).set(subplan.argument_slots[0]);
      return live_at_entry_[index].emplace(std::move(live_at_entry));
    }
    subplan.argument_slots = list_slots(live_at_entry, false);
    if (subplan.argument_index == kNoSlot && !subplan.argument_slots.empty()) {
      throw_error(ErrorCode::kInternal, "the plan reads slot {} before assigning it",
                  subplan.argument_slots[0]);
    }
    subplan.can_run_on_storage = subplan.stages.size() == 1 && !has_scan;
    return live_at_entry_[index].emplace(std::move(live_at_entry));
  }

 private:
  SlotSet make_empty_set() const { return SlotSet(plan_.slots.size()); }

  std::vector<Slot> list_slots(const SlotSet& slots, bool is_global) const {
    std::vector<Slot> selected;
    for (auto slot = slots.find_first(); slot != SlotSet::npos; slot = slots.find_next(slot)) {
      if (plan_.slots[slot].is_global == is_global) selected.push_back(static_cast<Slot>(slot));
    }
    return selected;
  }

  void add_reads(const PlanExpression& expression, SlotSet& live) {
    if (expression.opcode == Opcode::kSubquery) live |= analyze_subplan(expression.subplan);
    for (const PlanExpression& operand : expression.operands) add_reads(operand, live);
    if (expression.opcode == Opcode::kSlot || expression.opcode == Opcode::kConditionalConstant) {
      live.set(expression.slot);
    } else {
      remove_slot(live, expression.slot);  // The expression's own variables.
      remove_slot(live, expression.accumulator);
    }
  }

  void add_expand_reads(const ExpandOperator& expand, SlotSet& live) {
    live.set(expand.source);
    if (expand.is_target_bound) live.set(expand.target);
    if (expand.required_neighbor) add_reads(*expand.required_neighbor, live);
    for (const RangePredicate& range : expand.ranges) add_reads(range.bound, live);
    for (const Slot slot : expand.excluded_values) live.set(slot);
    for (const EdgeIdentity& edge : expand.excluded_edges) {
      for (const Slot slot : {edge.left, edge.right, edge.id, edge.orientation})
        add_slot(live, slot);
    }
  }

  // OPTIONAL MATCH returns the slots that it assigns and that are read afterwards.
  void choose_optional_columns(UnwindOperator& unwind, const SlotSet& live_after) {
    Stage& stage = plan_.stages[plan_.subplans[*unwind.optional_subplan].stages[0]];
    SlotSet assigned = make_empty_set();
    for (const Operator& entry : stage.operators) {
      for (const Slot slot : list_assigned_slots(entry.action)) assigned.set(slot);
    }
    unwind.slots = list_slots(assigned & live_after, false);
    std::get<OutputSink>(stage.sink).columns = unwind.slots;
  }

  // Turns the slots that are live after an operator into those that are live before it.
  void apply_operator(OperatorAction& action, SlotSet& live) {
    if (auto* unwind = std::get_if<UnwindOperator>(&action); unwind && unwind->optional_subplan) {
      choose_optional_columns(*unwind, live);
    }
    const SlotSet live_after = live;
    const auto is_live = [&](const auto& entry) { return live_after.test(entry.slot); };
    for (const Slot slot : list_assigned_slots(action)) live.reset(slot);
    std::visit(Overloaded{
                   [&](const FilterOperator& filter) { add_reads(filter.predicate, live); },
                   [&](const AssignOperator& assign) {
                     for (const SlotAssignment& entry : assign.assignments) {
                       if (assign.is_loop_update || is_live(entry))
                         add_reads(entry.expression, live);
                     }
                   },
                   [&](const NumberOperator&) {},
                   [&](const JumpOperator& jump) {
                     if (jump.condition) add_reads(*jump.condition, live);
                   },
                   [&](const UnwindOperator& unwind) { add_reads(unwind.list, live); },
                   [&](const ScanNodesOperator& scan) {
                     for (const RangePredicate& range : scan.ranges) add_reads(range.bound, live);
                   },
                   [&](const LoadNodeOperator& load) {
                     if (load.verifies_existence || std::ranges::any_of(load.loads, is_live)) {
                       live.set(load.node);
                     }
                   },
                   [&](const ExpandOperator& expand) { add_expand_reads(expand, live); },
                   [&](const DegreeOperator& degree) { live.set(degree.source); },
               },
               action);
  }

  // Chooses what the sink carries, given the slots that are live after it. Returns those that are
  // live before it. A global slot outlasts stages in the frame, so it passes by a sink.
  SlotSet apply_sink(Stage& stage, const SlotSet& live_after) {
    SlotSet reads = make_empty_set();
    SlotSet passing = live_after;
    add_slot(reads, plan_.subplans[stage.subplan].argument_index);
    if (auto* sort = std::get_if<SortSink>(&stage.sink)) {
      for (const SortColumn& key : sort->keys) reads.set(key.slot);
      for (const Slot slot : {sort->ordinal, sort->skip, sort->limit}) add_slot(reads, slot);
      std::erase_if(sort->tie_breakers,
                    [&](Slot slot) { return plan_.slots[slot].is_global || reads.test_set(slot); });
      sort->carried = list_slots(passing - reads, false);
    } else if (auto* group = std::get_if<GroupSink>(&stage.sink)) {
      if (group->ordinal != kNoSlot && !live_after.test(group->ordinal)) group->ordinal = kNoSlot;
      for (const Slot slot : {group->ordinal, group->skip, group->limit}) add_slot(reads, slot);
      for (const Slot slot : group->keys) reads.set(slot);
      for (const AggregateColumn& column : group->aggregates) passing.reset(column.result);
      group->carried = list_slots(passing - reads, false);
      for (const AggregateColumn& column : group->aggregates) {
        for (const Slot slot : {column.argument, column.percentile}) add_slot(reads, slot);
      }
    } else {
      for (const Slot slot : std::get<OutputSink>(stage.sink).columns) reads.set(slot);
      add_slot(reads, plan_.subplans[stage.subplan].row_bound);
    }
    for (const Slot slot : list_slots(passing, false)) reads.set(slot);
    return reads;
  }

  // Returns the slots that are live at the stage's start.
  SlotSet analyze_stage(Stage& stage, SlotSet live_after_sink) {
    const std::size_t count = stage.operators.size();
    std::vector<SlotSet> live_before(count + 1, make_empty_set());
    live_before[count] = apply_sink(stage, live_after_sink);
    const auto get_live_after = [&](std::size_t index) {
      const auto* jump = std::get_if<JumpOperator>(&stage.operators[index].action);
      if (jump == nullptr) return live_before[index + 1];
      return jump->condition ? live_before[jump->target] | live_before[index + 1]
                             : live_before[jump->target];
    };
    // Loops do not nest, so the second pass completes their bodies.
    for (int pass = 0; pass < 2; ++pass) {
      for (std::size_t index = count; index-- > 0;) {
        // A global value that only a later stage reads is assigned, but not sent to storage.
        SlotSet live = get_live_after(index);
        const SlotSet read_later = select_assigned_globals(stage.operators[index], live_after_sink);
        live |= read_later;
        remove_slot(live, stage.operators[index].chunk_index);
        apply_operator(stage.operators[index].action, live);
        live_before[index] = std::move(live);
      }
    }
    std::vector<bool> is_kept;
    for (std::size_t index = 0; index < count; ++index) {
      Operator& entry = stage.operators[index];
      const SlotSet live = get_live_after(index) | select_assigned_globals(entry, live_after_sink);
      is_kept.push_back(prune_operator(entry.action, live));
    }
    SlotSet live_at_start = live_before[0];
    for (const Slot slot : list_passing_globals(stage, live_after_sink)) live_at_start.set(slot);
    compact_stage(stage, is_kept, live_before);
    return live_at_start;
  }

  SlotSet select_assigned_globals(const Operator& entry, const SlotSet& candidates) const {
    SlotSet selected = make_empty_set();
    for (const Slot slot : list_assigned_slots(entry.action)) {
      selected[slot] = plan_.slots[slot].is_global && candidates.test(slot);
    }
    return selected;
  }

  // The global slots of `live` that the stage does not assign.
  std::vector<Slot> list_passing_globals(const Stage& stage, SlotSet live) const {
    for (const Operator& entry : stage.operators) live -= select_assigned_globals(entry, live);
    if (const auto* group = std::get_if<GroupSink>(&stage.sink)) {
      for (const AggregateColumn& column : group->aggregates) live.reset(column.result);
    }
    return list_slots(live, true);
  }

  void compact_stage(Stage& stage, const std::vector<bool>& is_kept,
                     const std::vector<SlotSet>& live_before) {
    std::vector<Operator> kept;
    std::vector<std::uint32_t> new_indexes;
    std::vector<const SlotSet*> kept_live;
    for (std::size_t index = 0; index < live_before.size(); ++index) {
      new_indexes.push_back(static_cast<std::uint32_t>(kept.size()));
      if (index < is_kept.size() && !is_kept[index]) continue;
      kept_live.push_back(&live_before[index]);
      if (index < is_kept.size()) kept.push_back(std::move(stage.operators[index]));
    }
    stage.operators = std::move(kept);
    for (Operator& entry : stage.operators) {
      std::visit(Overloaded{
                     [&](JumpOperator& jump) { jump.target = new_indexes[jump.target]; },
                     [&](LoadNodeOperator& load) { resolve_fields(*plan_.catalog, load); },
                     [&](ExpandOperator& expand) { resolve_fields(*plan_.catalog, expand); },
                     [](auto&) {},
                 },
                 entry.action);
    }
    stage.row_slots.resize(kept_live.size());
    stage.global_slots.resize(kept_live.size());
    SlotSet read_from_here = make_empty_set();
    for (std::size_t index = kept_live.size(); index-- > 0;) {
      check_compilation_memory();
      read_from_here |= *kept_live[index];
      stage.row_slots[index] = list_slots(*kept_live[index], false);
      // The argument index goes first, for peek_first_value.
      std::vector<Slot>& slots = stage.row_slots[index];
      const auto argument = std::ranges::find(slots, plan_.subplans[stage.subplan].argument_index);
      if (argument != slots.end()) std::iter_swap(slots.begin(), argument);
      stage.global_slots[index] = list_slots(read_from_here, true);
    }
  }

  QueryPlan& plan_;
  std::vector<std::optional<SlotSet>> live_at_entry_;  // By subplan, once it is analyzed.
};

}  // namespace

void analyze_liveness(QueryPlan& plan) {
  LivenessAnalysis analysis(plan);
  analysis.analyze_subplan(kLoadNodeSubplan);
  analysis.analyze_subplan(kMainSubplan);
}

}  // namespace epochgraph
