#include "query/optimizer/aggregate_passes.h"

#include <algorithm>
#include <map>

#include "query/optimizer/sink_pushdown.h"
#include "query/planner/field_resolution.h"
#include "query/subrequest/scan_prefilter.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;
using enum AggregateFunction;

// Bounds the plan, which has a field for each pair of a pass and an aggregate or a range.
constexpr std::size_t kMaxAggregateCount = 32;

bool is_int_literal(const PlanExpression& expression, std::int64_t value) {
  return expression.literal.is_int() && expression.literal.get_int() == value;
}

// True for `datetime() - duration('PT1H')`, which needs no guard against errors.
bool is_time_offset(const PlanExpression& expression) {
  const std::vector<PlanExpression>& operands = expression.operands;
  return expression.opcode == Opcode::kBinary &&
         expression.binary_operator == BinaryOperator::kSubtract &&
         operands[0].function == find_function("datetime") && operands[0].operands.empty() &&
         operands[1].literal.is_duration();
}

class PassPlanner {
 public:
  PassPlanner(QueryPlan& plan, ExpandOperator& expand, GroupSink& group,
              const PlannerRuleSet& disabled_rules)
      : plan_(plan), expand_(expand), group_(group), disabled_rules_(disabled_rules) {
    if (!expand.is_target_bound) edge_slots_.insert(expand.target);
    for (const FieldLoad& load : expand.loads) edge_slots_.insert(load.slot);
  }

  // `operators` are those between the expansion and the sink.
  void plan_passes(std::span<Operator> operators) {
    const auto is_edge_slot = [&](Slot slot) { return edge_slots_.contains(slot); };
    if (!std::ranges::all_of(operators,
                             [&](const Operator& entry) { return try_add_operator(entry); }) ||
        std::ranges::any_of(group_.keys, is_edge_slot) ||
        std::ranges::any_of(group_.carried, is_edge_slot) ||
        !std::ranges::all_of(group_.aggregates, [&](const AggregateColumn& column) {
          return try_add_column(column);
        })) {
      return;
    }
    // Any edge creates its group, even if it satisfies no condition.
    if (!group_.keys.empty() &&
        std::ranges::none_of(passes_, [](const Pass& pass) { return pass.ranges.empty(); })) {
      passes_.emplace_back();
    }
    replace_loads();
    replace_lists();
    for (Operator& entry : operators) {
      if (auto* assign = std::get_if<AssignOperator>(&entry.action)) {
        std::erase_if(assign->assignments, [&](const SlotAssignment& assignment) {
          return is_edge_slot(assignment.slot);
        });
      }
    }
  }

 private:
  struct Pass {
    std::vector<RangePredicate> ranges;
    bool counts_neighbors = false;
  };
  struct Column {
    AggregateFunction function = kCount;
    FieldLoad load{.kind = Kind::kOrientation};  // The orientation is never null.
    std::size_t pass = 0;
  };

  bool try_add_operator(const Operator& entry) {
    if (const auto* filter = std::get_if<FilterOperator>(&entry.action))
      return is_independent(filter->predicate, edge_slots_);
    for (const auto& [slot, expression] : std::get<AssignOperator>(entry.action).assignments) {
      if (!is_independent(expression, edge_slots_)) edge_slots_.insert(slot);
      assignments_[slot] = &resolve_value(expression);
    }
    return true;
  }

  const PlanExpression& resolve_value(const PlanExpression& expression) const {
    const auto assignment = assignments_.find(expression.slot);
    return expression.opcode == Opcode::kSlot && assignment != assignments_.end()
               ? *assignment->second
               : expression;
  }

  // True if `accepts` holds for the property `name` of every list that has it.
  bool test_fields(const std::string& name, const auto& accepts) const {
    const auto load = std::ranges::find(expand_.loads, name, &FieldLoad::name);
    return std::ranges::all_of(expand_.lists, [&](const AdjacencyAccess& list) {
      const FieldAccess& field = list.load_fields[load - expand_.loads.begin()];
      return field.kind == Kind::kAbsent || accepts(field);
    });
  }

  bool is_known_before_expansion(const PlanExpression& bound) const {
    if (bound.opcode == Opcode::kConditionalConstant) return is_time_offset(bound.operands[0]);
    return bound.opcode <= Opcode::kSlot && !edge_slots_.contains(bound.slot) &&
           !assignments_.contains(bound.slot);
  }

  bool try_add_condition(const PlanExpression& condition, Pass& pass) const {
    if (contains_rule(disabled_rules_, PlannerRule::kConditionalAggregates)) return false;
    if (condition.opcode == Opcode::kAnd) {
      return std::ranges::all_of(condition.operands, [&](const PlanExpression& operand) {
        return try_add_condition(operand, pass);
      });
    }
    std::optional<RangePredicate> range = match_range(condition, expand_.loads);
    if (!range || range->comparison == BinaryOperator::kStartsWith ||
        !is_known_before_expansion(range->bound) ||
        (condition.opcode != Opcode::kBinary &&
         !test_fields(range->name,
                      [](const FieldAccess& field) { return field.type == ScalarType::kBool; }))) {
      return false;
    }
    // The expression would use a hash set for a long list.
    if (range->comparison == BinaryOperator::kIn && !is_short_list(range->bound.literal))
      return false;
    pass.ranges.push_back(*std::move(range));
    return true;
  }

  // Returns what `argument` is for the edges of `pass`, if `function` ignores it for all others.
  const PlanExpression* split_condition(const PlanExpression& argument, AggregateFunction function,
                                        Pass& pass) const {
    const std::vector<PlanExpression>& operands = argument.operands;
    if (argument.function != nullptr && argument.function->name == "toInteger" &&
        function == kSum) {
      return try_add_condition(resolve_value(operands[0]), pass) ? &one_ : nullptr;
    }
    const bool is_simple = argument.opcode == Opcode::kSimpleCase;
    if (!is_simple && argument.opcode != Opcode::kCase) return &argument;
    const PlanExpression& fallback = operands.back();
    const bool is_ignored = (fallback.opcode == Opcode::kLiteral && fallback.literal.is_null()) ||
                            (function == kSum && is_int_literal(fallback, 0));
    if (!is_ignored || operands.size() != (is_simple ? 4 : 3) ||
        !try_add_condition(is_simple ? make_binary(operands[0], BinaryOperator::kEqual, operands[1])
                                     : resolve_value(operands[0]),
                           pass)) {
      return nullptr;
    }
    return &resolve_value(operands[operands.size() - 2]);
  }

  // True if `value` identifies the neighbor, and no neighbor reaches a group through two lists.
  bool can_count_neighbors(const PlanExpression& value) const {
    std::set<std::pair<LabelId, LabelId>> label_pairs;
    for (const AdjacencyAccess& list : expand_.lists)
      label_pairs.emplace(list.source_label, list.key.neighbor_label);
    return !contains_rule(disabled_rules_, PlannerRule::kNeighborCounting) &&
           expand_.has_single_input && !expand_.is_target_bound && value.opcode == Opcode::kSlot &&
           value.slot == expand_.target && label_pairs.size() == expand_.lists.size();
  }

  std::optional<Column> match_column(const AggregateColumn& original,
                                     const PlanExpression& value) const {
    const AggregateFunction function = original.function;
    if (original.is_distinct) {
      if (function != kCount || !can_count_neighbors(value)) return std::nullopt;
      return Column{.load = {.kind = Kind::kNeighbor}};
    }
    if (function == kCountRows || (function == kCount && !value.literal.is_null()) ||
        (function == kSum && is_int_literal(value, 1))) {
      return Column();
    }
    if (value.opcode != Opcode::kSlot || !edge_slots_.contains(value.slot)) return std::nullopt;
    const auto load = std::ranges::find(expand_.loads, value.slot, &FieldLoad::slot);
    if (load == expand_.loads.end() || load->kind != Kind::kProperty) {
      return function == kCount ? std::optional(Column()) : std::nullopt;
    }
    const bool is_foldable =
        function <= kMax && test_fields(load->name, [](const FieldAccess& field) {
          return field.kind == Kind::kProperty && field.type != ScalarType::kString;
        });
    return is_foldable ? std::optional(Column{function, *load}) : std::nullopt;
  }

  bool try_add_column(const AggregateColumn& original) {
    Pass pass{.counts_neighbors = original.is_distinct};
    const PlanExpression argument = make_slot_reference(original.argument);
    const PlanExpression* value = split_condition(resolve_value(argument), original.function, pass);
    std::optional<Column> column = value != nullptr ? match_column(original, *value) : std::nullopt;
    if (!column) return false;
    const auto is_same_pass = [&](const Pass& other) {
      return pass.ranges.empty() && other.ranges.empty() &&
             other.counts_neighbors == pass.counts_neighbors;
    };
    column->pass = std::ranges::find_if(passes_, is_same_pass) - passes_.begin();
    if (column->pass == passes_.size()) passes_.push_back(std::move(pass));
    columns_.push_back(*std::move(column));
    return true;
  }

  // Each aggregate gets a load of its own.
  void replace_loads() {
    expand_.counts_edges = true;
    expand_.loads.clear();
    for (AggregateColumn& aggregate : group_.aggregates) {
      Column& column = columns_[expand_.loads.size()];
      aggregate.function = column.function;
      aggregate.argument = column.load.slot = static_cast<Slot>(plan_.slots.size());
      plan_.slots.push_back({column.load.name.empty() ? "" : "." + column.load.name});
      expand_.loads.push_back(column.load);
      group_.counts_neighbors |= aggregate.is_distinct;
    }
  }

  void replace_lists() {
    const std::size_t common_range_count = expand_.ranges.size();
    std::vector<std::size_t> range_passes;
    for (std::size_t pass = 0; pass < passes_.size(); ++pass) {
      for (const RangePredicate& range : passes_[pass].ranges) {
        expand_.ranges.push_back(range);
        expand_.has_global_ranges &= is_global_value(plan_, range.bound);
        range_passes.push_back(pass);
      }
    }
    resolve_fields(*plan_.catalog, expand_);
    const std::vector<AdjacencyAccess> lists = std::exchange(expand_.lists, {});
    for (std::size_t pass = 0; pass < passes_.size(); ++pass) {
      for (AdjacencyAccess list : lists) {
        list.counts_neighbors = passes_[pass].counts_neighbors;
        for (std::size_t index = 0; index < columns_.size(); ++index) {
          if (columns_[index].pass != pass) list.load_fields[index] = {};
        }
        for (std::size_t index = 0; index < range_passes.size(); ++index) {
          if (range_passes[index] != pass)
            list.range_fields[common_range_count + index] = {Kind::kUnused};
        }
        expand_.lists.push_back(std::move(list));
      }
    }
  }

  QueryPlan& plan_;
  ExpandOperator& expand_;
  GroupSink& group_;
  const PlannerRuleSet& disabled_rules_;
  const PlanExpression one_ = make_int_literal(1);
  std::set<Slot> edge_slots_;  // Their values differ between the edges of one row.
  std::map<Slot, const PlanExpression*> assignments_;  // After the expansion.
  std::vector<Pass> passes_;
  std::vector<Column> columns_;  // One per aggregate.
};

}  // namespace

void plan_aggregate_passes(QueryPlan& plan, Stage& stage, const PlannerRuleSet& disabled_rules) {
  auto* group = std::get_if<GroupSink>(&stage.sink);
  if (group == nullptr || group->aggregates.empty() ||
      group->aggregates.size() > kMaxAggregateCount)
    return;
  ExpandOperator* expand = nullptr;
  std::size_t next_index = 0;
  std::size_t last_jump_target = 0;
  for (std::size_t index = 0; index < stage.operators.size(); ++index) {
    OperatorAction& action = stage.operators[index].action;
    if (std::holds_alternative<FilterOperator>(action) ||
        std::holds_alternative<AssignOperator>(action))
      continue;
    if (const auto* jump = std::get_if<JumpOperator>(&action))
      last_jump_target = std::max<std::size_t>(last_jump_target, jump->target);
    expand = std::get_if<ExpandOperator>(&action);
    next_index = index + 1;
  }
  // Every row of the sink must have passed the expansion.
  if (expand == nullptr || expand->counts_edges || expand->sort_key ||
      last_jump_target >= next_index)
    return;
  PassPlanner(plan, *expand, *group, disabled_rules)
      .plan_passes(std::span(stage.operators).subspan(next_index));
}

}  // namespace epochgraph
