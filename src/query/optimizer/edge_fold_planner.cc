#include "query/optimizer/edge_fold_planner.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/trailing_field.h"
#include "cypher/functions/partial_aggregate.h"
#include "query/plan/plan_hash.h"
#include "query/subrequest/shared_values.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// True if the result of the call itself may differ between epochs or evaluations.
bool is_unstable_call(const PlanExpression& call) {
  const std::string_view name = call.function->name;
  // A time of a named zone has the offset of the current date.
  return call.function->is_volatile || call.operands.empty() || name.ends_with(".statement") ||
         name.ends_with(".transaction") || name == "time" || name == "time.truncate" ||
         (name.ends_with(".truncate") && call.operands.size() < 2);
}

// True if `expression` probably differs in every epoch, so that stored aggregates would be useless.
bool reads_exact_time(const PlanExpression& expression) {
  if (expression.function != nullptr) {
    const std::string_view name = expression.function->name;
    if (name == "date" || name.ends_with(".truncate")) return false;
    if (expression.operands.empty()) return true;
  }
  return expression.opcode != Opcode::kProperty &&
         std::ranges::any_of(expression.operands, reads_exact_time);
}

class FoldPlanner {
 public:
  FoldPlanner(const QueryPlan& plan, const Stage& stage, const ExpandOperator& expand,
              EdgeFold& fold)
      : plan_(plan), stage_(stage), expand_(expand), fold_(fold), edge_slots_{expand.target} {
    for (const FieldLoad& load : expand.loads) {
      edge_slots_.insert(load.slot);
      encode_values(writer_, load.slot, load.name);
    }
    const std::vector<Slot>& row_slots = stage.row_slots[fold.operator_index];
    assigned_slots_ = edge_slots_;
    assigned_slots_.insert(row_slots.begin(), row_slots.end());
  }

  bool try_plan_fold() {
    for (const Operator& entry : std::span(stage_.operators).subspan(fold_.operator_index + 1)) {
      if (const auto* filter = std::get_if<FilterOperator>(&entry.action)) {
        if (!try_add_step(kNoSlot, filter->predicate)) return false;
        continue;
      }
      for (const auto& [slot, expression] : std::get<AssignOperator>(entry.action).assignments) {
        if (!assigned_slots_.insert(slot).second || !try_add_step(slot, expression)) return false;
      }
    }
    if (!try_add_sink()) return false;
    fold_.reads_target = read_slots_.contains(expand_.target);
    std::ranges::set_difference(read_slots_, edge_slots_, std::back_inserter(fold_.input_slots));
    encode_values(writer_, expand_.target, expand_.is_reversed, fold_.input_slots, fold_.key_slots);
    fold_.digest = compute_digest(description_);
    return std::ranges::none_of(plan_.constants, [&](const PlanConstant& constant) {
      return read_slots_.contains(constant.assignment.slot) &&
             reads_exact_time(constant.assignment.expression);
    });
  }

 private:
  bool is_edge_id(const PlanExpression& expression) const {
    const auto load = std::ranges::find(expand_.loads, expression.slot, &FieldLoad::slot);
    return expression.opcode == Opcode::kSlot && load != expand_.loads.end() &&
           std::ranges::all_of(expand_.lists, [&](const AdjacencyAccess& list) {
             return list.load_fields[load - expand_.loads.begin()].kind == Kind::kId;
           });
  }

  bool try_add_excluded_id(const PlanExpression& predicate) {
    if (predicate.opcode != Opcode::kBinary ||
        predicate.binary_operator != BinaryOperator::kNotEqual)
      return false;
    const std::size_t id_index = is_edge_id(predicate.operands[0]) ? 0 : 1;
    const PlanExpression& value = predicate.operands[1 - id_index];
    if (!is_edge_id(predicate.operands[id_index]) || value.opcode > Opcode::kSlot ||
        edge_slots_.contains(value.slot)) {
      return false;
    }
    fold_.excluded_ids.push_back(value);
    return true;
  }

  bool try_add_step(Slot slot, const PlanExpression& expression) {
    if (!is_deterministic(expression)) return false;
    if (slot == kNoSlot && try_add_excluded_id(expression)) return true;
    std::set<Slot> slots;
    collect_slots(expression, slots);
    if (std::ranges::none_of(slots, [&](Slot read) { return edge_slots_.contains(read); })) {
      fold_.row_steps.push_back({slot, expression});
      return true;
    }
    if (slot != kNoSlot) {
      edge_slots_.insert(slot);
      if (std::ranges::any_of(slots, [&](Slot read) { return target_slots_.contains(read); }))
        target_slots_.insert(slot);
    }
    read_slots_.merge(slots);
    fold_.edge_steps.push_back({slot, expression});
    encode_value(writer_, slot);
    encode_expression(writer_, expression);
    return true;
  }

  bool try_add_sink() {
    const auto* group = std::get_if<GroupSink>(&stage_.sink);
    if (group == nullptr) {
      const Subplan& subplan = plan_.subplans[stage_.subplan];
      return std::holds_alternative<OutputSink>(stage_.sink) &&
             subplan.result == SubplanResult::kCount && !subplan.is_distinct &&
             subplan.row_bound == kNoSlot;
    }
    const auto is_edge_slot = [&](Slot slot) { return edge_slots_.contains(slot); };
    if (group->aggregates.empty() || group->limit != kNoSlot ||
        std::ranges::any_of(group->carried, is_edge_slot) ||
        std::ranges::any_of(group->keys, [&](Slot key) { return target_slots_.contains(key); })) {
      return false;
    }
    std::ranges::copy_if(group->keys, std::back_inserter(fold_.key_slots), is_edge_slot);
    return std::ranges::all_of(group->aggregates, [&](const AggregateColumn& column) {
      if (column.argument != kNoSlot) read_slots_.insert(column.argument);
      encode_values(writer_, column.function, column.is_distinct, column.argument);
      return supports_column(column);
    });
  }

  bool supports_column(const AggregateColumn& column) const {
    if (column.is_distinct) {
      // Another pass or branch supplies its values.
      const auto step = std::ranges::find(fold_.row_steps, column.argument, &EdgeFold::Step::slot);
      return column.function == AggregateFunction::kCount &&
             (expand_.counts_edges ||
              (step != fold_.row_steps.end() && step->expression.opcode == Opcode::kLiteral &&
               step->expression.literal.is_null()));
    }
    // An older gateway cannot decode Moments.
    return PartialAggregate::supports_function(column.function) &&
           (column.function <= AggregateFunction::kMax ||
            plan_.catalog->cluster_version >= kFourthClusterVersion);
  }

  const QueryPlan& plan_;
  const Stage& stage_;
  const ExpandOperator& expand_;
  EdgeFold& fold_;
  std::set<Slot> edge_slots_;  // Their values differ between the edges of one row.
  std::set<Slot> target_slots_{expand_.target};  // Those that depend on the neighbor.
  std::set<Slot> assigned_slots_;
  std::set<Slot> read_slots_;
  std::string description_;
  ByteWriter writer_{description_};
};

}  // namespace

bool can_fold_expansion(const ExpandOperator& expand) {
  return !expand.is_target_bound && !expand.is_in_loop && !expand.sort_key;
}

bool is_deterministic(const PlanExpression& expression) {
  const bool may_be_zone_map = expression.opcode == Opcode::kMap && expression.keys.size() < 2;
  return expression.opcode < Opcode::kSeeded && !may_be_zone_map &&
         !contains_map(expression.literal) &&
         (expression.function == nullptr || !is_unstable_call(expression)) &&
         std::ranges::all_of(expression.operands, is_deterministic);
}

void collect_slots(const PlanExpression& expression, std::set<Slot>& slots) {
  for (const PlanExpression& operand : expression.operands) collect_slots(operand, slots);
  if (expression.opcode == Opcode::kSlot || expression.opcode == Opcode::kConditionalConstant) {
    slots.insert(expression.slot);
  } else {
    slots.erase(expression.slot);
    slots.erase(expression.accumulator);
  }
}

bool contains_map(const Value& value) {
  return value.is_map() ||
         (value.is_list() && std::ranges::any_of(value.get_elements(), contains_map));
}

void plan_edge_folds(QueryPlan& plan) {
  for (std::uint32_t stage_index = 0; stage_index < plan.stages.size(); ++stage_index) {
    const Stage& stage = plan.stages[stage_index];
    std::uint32_t end = stage.row_slots.empty() ? 0 : stage.get_sink_index();
    while (end > 0 && (std::holds_alternative<FilterOperator>(stage.operators[end - 1].action) ||
                       std::holds_alternative<AssignOperator>(stage.operators[end - 1].action))) {
      --end;
    }
    if (end == 0 || stage.operators[end - 1].chunk_index != kNoSlot) continue;
    const auto* expand = std::get_if<ExpandOperator>(&stage.operators[end - 1].action);
    EdgeFold fold{stage_index, end - 1};
    if (expand != nullptr && can_fold_expansion(*expand) &&
        FoldPlanner(plan, stage, *expand, fold).try_plan_fold()) {
      plan.edge_folds.push_back(std::move(fold));
    }
  }
}

}  // namespace epochgraph
