#include "query/optimizer/aggregate_passes.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "base/compilation_memory.h"
#include "cypher/functions/partial_aggregate.h"
#include "query/optimizer/edge_fold_planner.h"
#include "query/optimizer/sink_pushdown.h"
#include "query/plan/edge_condition.h"
#include "query/plan/plan_hash.h"
#include "query/planner/field_resolution.h"
#include "query/subrequest/scan_prefilter.h"
#include "query/subrequest/shared_values.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;
using enum AggregateFunction;

// Bounds the plan, which has a field for each pair of a pass and an aggregate or a range.
constexpr std::size_t kMaxAggregateCount = 32;
// Above this many fields in all lists of all passes, the edges become rows instead.
constexpr std::size_t kMaxFieldCount = 1 << 20;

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

// The index of the only operator before `end` that may multiply rows, if it seeks one edge id from
// one row. Only parallel edges must differ in their ids, so it usually has one match.
std::optional<std::size_t> find_id_seek(const Stage& stage, std::size_t end) {
  std::optional<std::size_t> seek;
  for (std::size_t index = 0; index < end; ++index) {
    const OperatorAction& action = stage.operators[index].action;
    if (std::holds_alternative<FilterOperator>(action) ||
        std::holds_alternative<AssignOperator>(action) ||
        std::holds_alternative<LoadNodeOperator>(action)) {
      continue;
    }
    const auto is_id_equality = [](const RangePredicate& range) {
      return range.name == "id" && range.comparison == BinaryOperator::kEqual;
    };
    const auto* expand = std::get_if<ExpandOperator>(&action);
    if (expand == nullptr || !expand->has_single_input || expand->lists.size() != 1 ||
        std::ranges::none_of(expand->ranges, is_id_equality)) {
      return std::nullopt;
    }
    seek = index;
  }
  return seek;
}

class PassPlanner {
 public:
  PassPlanner(QueryPlan& plan, Stage& stage, std::size_t expand_index,
              const PlannerRuleSet& disabled_rules)
      : plan_(plan),
        stage_(stage),
        expand_index_(expand_index),
        expand_(std::get<ExpandOperator>(stage.operators[expand_index].action)),
        group_(std::get<GroupSink>(stage.sink)),
        disabled_rules_(disabled_rules) {
    if (!expand_.has_single_input && is_enabled(PlannerRule::kSoleMatchCounting))
      id_seek_ = find_id_seek(stage, expand_index);
    if (!expand_.is_target_bound) edge_slots_.insert(expand_.target);
    for (const FieldLoad& load : expand_.loads) edge_slots_.insert(load.slot);
  }

  void plan_passes() {
    const std::span<Operator> operators = std::span(stage_.operators).subspan(expand_index_ + 1);
    const auto is_edge_slot = [&](Slot slot) { return edge_slots_.contains(slot); };
    if (!find_bypasses() ||
        !std::ranges::all_of(operators, [&](Operator& entry) { return try_add_operator(entry); }) ||
        std::ranges::any_of(group_.keys, is_edge_slot) ||
        std::ranges::any_of(group_.carried, is_edge_slot) ||
        !std::ranges::all_of(group_.aggregates, [&](const AggregateColumn& column) {
          return try_add_column(column);
        })) {
      return;
    }
    if (is_single_fold_cheaper()) return;
    const auto is_plain_distinct_pass = [](const Pass& pass) {
      return pass.counts_neighbors && pass.ranges.empty();
    };
    // Any edge creates its group, even if it satisfies no condition or its property is null.
    if (!group_.keys.empty() && std::ranges::none_of(passes_, [](const Pass& pass) {
          return pass.ranges.empty() && pass.distinct_property.empty();
        })) {
      passes_.emplace_back();
    }
    if (!conditions_.empty() && !std::ranges::all_of(passes_, is_plain_distinct_pass)) return;
    // Older servers compare the plan's hash.
    if (plan_.catalog->cluster_version >= kFifthClusterVersion && count_fields() > kMaxFieldCount)
      return;
    for (auto& [filter, range] : id_exclusions_) {
      filter->predicate = make_literal(Value::make_bool(true));
      expand_.ranges.push_back(std::move(range));
    }
    const std::vector<FieldLoad> original_loads = expand_.loads;
    replace_loads();
    if (!conditions_.empty()) add_condition(original_loads);
    if (group_.counts_neighbors && id_seek_) add_sole_match_test();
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
    std::string distinct_property;  // Empty for the neighbors themselves.
  };
  struct Column {
    AggregateFunction function = kCount;
    FieldLoad load{.kind = Kind::kOrientation};  // The orientation is never null.
    bool is_distinct = false;
    std::size_t pass = 0;
  };

  bool is_enabled(PlannerRule rule) const { return !contains_rule(disabled_rules_, rule); }

  // Of the lists that replace_lists would create.
  std::size_t count_fields() const {
    std::size_t field_count = columns_.size() + expand_.ranges.size();
    for (const Pass& pass : passes_) field_count += pass.ranges.size();
    return expand_.lists.size() * passes_.size() * field_count;
  }

  // True if one pass reads all edges, and an EdgeFold can evaluate the other passes' conditions
  // during it. Each pass would read the blocks again, and keep its own stored aggregates current. A
  // condition on a parameter or on the time remains a pass, since it would invalidate those of all.
  bool is_single_fold_cheaper() const {
    const auto is_fixed_range = [](const RangePredicate& range) {
      return range.bound.opcode == Opcode::kLiteral && range.name != "id";
    };
    const auto is_foldable_pass = [&](const Pass& pass) {
      return !pass.counts_neighbors && std::ranges::all_of(pass.ranges, is_fixed_range);
    };
    const auto is_foldable_column = [](const AggregateColumn& column) {
      return !column.is_distinct && PartialAggregate::supports_function(column.function);
    };
    return plan_.catalog->cluster_version >= kFourthClusterVersion && passes_.size() > 1 &&
           is_enabled(PlannerRule::kEdgeTotals) && expand_.has_single_input &&
           can_fold_expansion(expand_) && bypasses_.empty() && group_.limit == kNoSlot &&
           std::ranges::any_of(passes_, [](const Pass& pass) { return pass.ranges.empty(); }) &&
           std::ranges::all_of(passes_, is_foldable_pass) &&
           std::ranges::all_of(group_.aggregates, is_foldable_column);
  }

  // Returns false unless every row that skips the expansion has just set all arguments of the sink
  // to null, as in an inline OPTIONAL MATCH.
  bool find_bypasses() {
    for (std::size_t index = 0; index < expand_index_; ++index) {
      const auto* jump = std::get_if<JumpOperator>(&stage_.operators[index].action);
      if (jump == nullptr || jump->target <= expand_index_) continue;
      auto* assign =
          index > 0 ? std::get_if<AssignOperator>(&stage_.operators[index - 1].action) : nullptr;
      const auto has_null_argument = [&](const AggregateColumn& column) {
        const auto found =
            std::ranges::find(assign->assignments, column.argument, &SlotAssignment::slot);
        return found != assign->assignments.end() && found->expression.opcode == Opcode::kLiteral &&
               found->expression.literal.is_null();
      };
      if (!is_enabled(PlannerRule::kOptionalCounting) || jump->target != stage_.get_sink_index() ||
          assign == nullptr || !std::ranges::all_of(group_.aggregates, has_null_argument)) {
        return false;
      }
      bypasses_.push_back(assign);
    }
    return true;
  }

  void add_sole_match_test() {
    auto& seek = std::get<ExpandOperator>(stage_.operators[*id_seek_].action);
    const auto slot = static_cast<Slot>(plan_.slots.size());
    plan_.slots.push_back({"is_sole_match"});
    seek.loads.push_back({slot, Kind::kIsSoleMatch});
    resolve_fields(*plan_.catalog, seek);
    for (std::size_t index = *id_seek_ + 1; index <= expand_index_; ++index)
      stage_.row_slots[index].push_back(slot);
    expand_.ranges.insert(expand_.ranges.begin(),
                          {.bound = make_slot_reference(slot), .kind = Kind::kIsSoleMatch});
    expand_.has_global_ranges = false;
  }

  // A distinct count subtracts the edges that `edge.id <> value` rejects. For a string id, that is
  // a range already.
  bool try_add_id_exclusion(FilterOperator& filter) {
    std::optional<RangePredicate> range = match_range(filter.predicate, expand_.loads);
    if (!range || range->name != "id" || range->comparison != BinaryOperator::kNotEqual ||
        !is_global_value(plan_, range->bound) || !is_known_before_expansion(range->bound) ||
        !is_enabled(PlannerRule::kValueCounting) ||
        std::ranges::none_of(group_.aggregates, &AggregateColumn::is_distinct)) {
      return false;
    }
    id_exclusions_.emplace_back(&filter, *std::move(range));
    return true;
  }

  bool try_add_edge_filter(FilterOperator& filter) {
    // An earlier filter may guard this one. Older servers compare the plan's hash.
    if (plan_.catalog->cluster_version >= kFifthClusterVersion &&
        !std::ranges::all_of(std::exchange(row_filters_, {}),
                             [&](FilterOperator* guard) { return try_move_filter(*guard); })) {
      return false;
    }
    return try_move_filter(filter);
  }

  bool try_move_filter(FilterOperator& filter) {
    std::set<Slot> slots;
    collect_slots(filter.predicate, slots);
    const auto is_input = [&](Slot slot) {
      const auto load = std::ranges::find(expand_.loads, slot, &FieldLoad::slot);
      return load != expand_.loads.end()
                 ? load->kind == Kind::kProperty
                 : !edge_slots_.contains(slot) && !assignments_.contains(slot);
    };
    conditions_.push_back(&filter);
    return is_enabled(PlannerRule::kConditionCounting) && is_independent(filter.predicate, {}) &&
           is_deterministic(filter.predicate) && std::ranges::all_of(slots, is_input);
  }

  // Moves `conditions_` into the expansion, which then also keeps the loads that they read.
  void add_condition(const std::vector<FieldLoad>& original_loads) {
    PlanExpression predicate = make_operation(Opcode::kAnd);
    for (FilterOperator* filter : conditions_)
      predicate.operands.push_back(
          std::exchange(filter->predicate, make_literal(Value::make_bool(true))));
    if (conditions_.size() == 1) predicate = PlanExpression(predicate.operands[0]);
    std::set<Slot> slots;
    collect_slots(predicate, slots);
    std::string description;
    ByteWriter writer(description);
    encode_expression(writer, predicate);
    for (const FieldLoad& load : original_loads) {
      if (slots.erase(load.slot) == 0) continue;
      expand_.loads.push_back(load);
      encode_values(writer, load.slot, load.name);
    }
    PlanExpression key = make_operation(Opcode::kList);
    using DigestWords = std::array<std::int64_t, sizeof(PlanFingerprint) / sizeof(std::int64_t)>;
    for (const std::int64_t word : std::bit_cast<DigestWords>(compute_digest(description)))
      key.operands.push_back(make_int_literal(word));
    for (const Slot slot : slots) key.operands.push_back(make_slot_reference(slot));
    expand_.ranges.push_back(make_edge_condition(std::move(predicate), std::move(key)));
    expand_.has_global_ranges = false;
  }

  bool try_add_operator(Operator& entry) {
    if (auto* filter = std::get_if<FilterOperator>(&entry.action)) {
      if (!is_independent(filter->predicate, edge_slots_))
        return try_add_id_exclusion(*filter) || try_add_edge_filter(*filter);
      row_filters_.push_back(filter);
      return true;
    }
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
    if (!is_enabled(PlannerRule::kConditionalAggregates)) return false;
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
    check_compilation_memory();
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

  // For count(DISTINCT `value`). No value may reach a group through two rows or two lists.
  std::optional<Column> match_distinct_count(const PlanExpression& value) const {
    if (!is_enabled(PlannerRule::kNeighborCounting) || !(expand_.has_single_input || id_seek_) ||
        value.opcode != Opcode::kSlot) {
      return std::nullopt;
    }
    std::set<std::pair<LabelId, LabelId>> label_pairs;
    for (const AdjacencyAccess& list : expand_.lists)
      label_pairs.emplace(list.source_label, list.key.neighbor_label);
    if (!expand_.is_target_bound && value.slot == expand_.target &&
        label_pairs.size() == expand_.lists.size()) {
      return Column{.load = {.kind = Kind::kNeighbor}, .is_distinct = true};
    }
    const auto load = std::ranges::find(expand_.loads, value.slot, &FieldLoad::slot);
    if (load == expand_.loads.end() || !is_enabled(PlannerRule::kValueCounting))
      return std::nullopt;
    if (load->kind == Kind::kElement || load->kind == Kind::kEdgeIdentity)
      return expand_.has_single_input ? std::optional(Column()) : std::nullopt;
    const bool is_property =
        expand_.lists.size() == 1 &&
        expand_.lists[0].load_fields[load - expand_.loads.begin()].kind == Kind::kProperty;
    return is_property ? std::optional(Column{.load = *load, .is_distinct = true}) : std::nullopt;
  }

  std::optional<Column> match_column(const AggregateColumn& original,
                                     const PlanExpression& value) const {
    const AggregateFunction function = original.function;
    if (original.is_distinct)
      return function == kCount ? match_distinct_count(value) : std::nullopt;
    if (function == kCountRows || (function == kCount && !value.literal.is_null()) ||
        (function == kSum && is_int_literal(value, 1))) {
      return Column();
    }
    if (value.opcode != Opcode::kSlot || !edge_slots_.contains(value.slot)) return std::nullopt;
    const auto load = std::ranges::find(expand_.loads, value.slot, &FieldLoad::slot);
    if (load == expand_.loads.end() || load->kind != Kind::kProperty) {
      return function == kCount ? std::optional(Column()) : std::nullopt;
    }
    const bool is_statistic = function > kCollect && !edge_slots_.contains(original.percentile) &&
                              is_enabled(PlannerRule::kStatisticBatches);
    const bool is_foldable =
        (function <= kMax || is_statistic) && test_fields(load->name, [](const FieldAccess& field) {
          return field.kind == Kind::kProperty && field.type != ScalarType::kString;
        });
    return is_foldable ? std::optional(Column{function, *load}) : std::nullopt;
  }

  bool try_add_column(const AggregateColumn& original) {
    Pass pass;
    const PlanExpression argument = make_slot_reference(original.argument);
    const PlanExpression* value = split_condition(resolve_value(argument), original.function, pass);
    std::optional<Column> column = value != nullptr ? match_column(original, *value) : std::nullopt;
    if (!column) return false;
    pass.counts_neighbors = column->is_distinct;
    if (column->is_distinct) pass.distinct_property = column->load.name;
    const auto is_same_pass = [&](const Pass& other) {
      return pass.ranges.empty() && other.ranges.empty() &&
             other.counts_neighbors == pass.counts_neighbors &&
             other.distinct_property == pass.distinct_property;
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
      aggregate.is_distinct = column.is_distinct;
      aggregate.argument = column.load.slot = static_cast<Slot>(plan_.slots.size());
      plan_.slots.push_back({column.load.name.empty() ? "" : "." + column.load.name});
      expand_.loads.push_back(column.load);
      for (AssignOperator* bypass : bypasses_)
        bypass->assignments.push_back({aggregate.argument, make_literal({})});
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
    check_compilation_memory(
        expand_.lists.size() * passes_.size() *
        (sizeof(AdjacencyAccess) +
         (expand_.loads.size() + expand_.ranges.size()) * sizeof(FieldAccess)));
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
  Stage& stage_;
  const std::size_t expand_index_;
  ExpandOperator& expand_;
  GroupSink& group_;
  const PlannerRuleSet& disabled_rules_;
  const PlanExpression one_ = make_int_literal(1);
  std::set<Slot> edge_slots_;  // Their values differ between the edges of one row.
  std::map<Slot, const PlanExpression*> assignments_;  // After the expansion.
  std::optional<std::size_t> id_seek_;
  std::vector<AssignOperator*> bypasses_;
  std::vector<std::pair<FilterOperator*, RangePredicate>> id_exclusions_;
  std::vector<FilterOperator*> conditions_;   // The other filters that read the edge, and guards.
  std::vector<FilterOperator*> row_filters_;  // Those after `conditions_`; they read no edge.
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
  std::size_t expand_index = 0;
  for (std::size_t index = 0; index < stage.operators.size(); ++index) {
    OperatorAction& action = stage.operators[index].action;
    if (std::holds_alternative<FilterOperator>(action) ||
        std::holds_alternative<AssignOperator>(action))
      continue;
    expand = std::get_if<ExpandOperator>(&action);
    expand_index = index;
  }
  if (expand != nullptr && !expand->counts_edges && !expand->sort_key)
    PassPlanner(plan, stage, expand_index, disabled_rules).plan_passes();
}

}  // namespace epochgraph
