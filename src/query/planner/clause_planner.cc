#include "query/planner/clause_planner.h"

#include <algorithm>

#include "query/optimizer/call_rewriter.h"
#include "query/optimizer/clause_rewriter.h"
#include "query/optimizer/count_rewriter.h"
#include "query/optimizer/late_projection.h"
#include "query/planner/expression_planner.h"
#include "query/planner/match_planner.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

std::vector<Slot> convert_to_slots(const std::vector<VariableId>& variables) {
  std::vector<Slot> slots;
  for (const VariableId id : variables) slots.push_back(id.value);
  return slots;
}

bool may_contain_nodes(const StaticType& type) {
  constexpr TypeSet kContainers =
      ValueType::kNode | ValueType::kEdge | ValueType::kPath | ValueType::kMap;
  return type.types.intersects(kContainers) ||
         (type.types.intersects(ValueType::kList) &&
          type.element_types.intersects(kContainers | ValueType::kList));
}

// The SKIP or LIMIT that `clauses` reach without dropping or reordering a row, or nullptr.
const SliceClause* find_next_slice(std::span<const Clause> clauses) {
  const auto next = std::ranges::find_if_not(clauses, [](const Clause& clause) {
    const auto* match = std::get_if<MatchClause>(&clause);
    return match != nullptr ? match->is_optional : std::holds_alternative<ProjectClause>(clause);
  });
  const auto* slice = next == clauses.end() ? nullptr : std::get_if<SliceClause>(&*next);
  if (slice == nullptr || (slice->skip && is_volatile(*slice->skip)) ||
      (slice->limit && is_volatile(*slice->limit))) {
    return nullptr;
  }
  return slice;
}

class BranchPlanner {
 public:
  BranchPlanner(PlanBuilder& builder, const SubplanScope& scope)
      : builder_(builder), state_(builder.get_state()), scope_(scope) {}

  void plan_branch(const SingleQuery& branch, bool is_only_branch) {
    builder_.begin_branch(scope_);
    const bool is_ignored_at_end =
        get_subplan().result == SubplanResult::kExists || get_subplan().is_distinct;
    const auto count_references = [&](VariableId variable) {
      return builder_.get_references(variable.value).total_count;
    };
    std::vector<Clause> clauses = branch.clauses;
    if (builder_.is_enabled(PlannerRule::kCollectLimit))
      prefix_lengths_ = find_prefix_lengths(clauses, count_references);
    if (builder_.is_enabled(PlannerRule::kCountSpellings))
      clauses = rewrite_counts(std::move(clauses), count_references);
    clauses = rewrite_clauses(builder_.get_settings().disabled_rules, builder_.get_schema(),
                              std::move(clauses));
    if (builder_.is_enabled(PlannerRule::kParallelCalls)) {
      clauses = group_independent_calls(std::move(clauses),
                                        [&] { return VariableId(builder_.add_slot("rows")); });
    }
    result_variables_ = branch.result_variables;
    for (remaining_ = clauses; !remaining_.empty(); remaining_ = remaining_.subspan(1)) {
      state_.ignores_multiplicity = ignores_multiplicity(remaining_, is_ignored_at_end);
      std::visit([&](const auto& clause) { plan_clause(clause); }, remaining_.front());
    }
    state_.ignores_multiplicity = is_ignored_at_end;
    plan_output(convert_to_slots(branch.result_variables), is_only_branch);
  }

 private:
  const Subplan& get_subplan() { return builder_.get_plan().subplans[scope_.entry.subplan]; }
  PlanExpression compile(const Expression& expression) {
    return compile_expression(builder_, expression);
  }

  void plan_clause(const MatchClause& match) {
    builder_.get_plan().has_pattern = true;
    assigned_variables_.merge(list_match_variables(match).assigned);
    if (!match.is_optional) {
      return plan_match(builder_, match, remaining_.subspan(1),
                        builder_.is_enabled(PlannerRule::kGroupedStart)
                            ? find_grouped_node(match, remaining_.subspan(1))
                            : std::nullopt);
    }
    const std::optional<Aggregation> aggregation = match_aggregation(remaining_.subspan(1));
    // A subquery runs once for equal arguments, which matters if it has to scan.
    if (aggregation && builder_.is_enabled(PlannerRule::kInlineOptionalMatch) &&
        (state_.is_single_row || has_key_or_bound_node(match)) &&
        ignores_null_rows(*aggregation, list_match_variables(match).assigned)) {
      plan_optional_aggregation(match, *aggregation->clause);
    } else {
      plan_optional_match(match);
    }
  }

  // Each row goes to the sink once with nulls, and once per match. That needs no test of whether
  // there is a match, so the matches are aggregated where they are instead of being collected.
  void plan_optional_aggregation(const MatchClause& match, const AggregateClause& aggregate) {
    remaining_ = remaining_.subspan(1);
    const std::span<const Clause> following = remaining_;
    if (const auto* project = std::get_if<ProjectClause>(remaining_.data())) {
      plan_assignments(project->assignments);
      remaining_ = remaining_.subspan(1);
    }
    const std::set<Slot> variables = list_match_variables(match).assigned;
    std::vector<AggregateColumn> columns(aggregate.aggregates.size());
    const auto plan_columns = [&](bool reads_match) {
      std::vector<SlotAssignment> nulls;
      for (std::size_t index = 0; index < columns.size(); ++index) {
        const AggregateCall& call = aggregate.aggregates[index];
        if (is_null_without(call.arguments[0], variables) != reads_match) continue;
        columns[index] = plan_column(call);
        nulls.push_back({columns[index].argument, make_literal({})});
      }
      return nulls;
    };
    plan_columns(false);
    builder_.save_order();
    const RowState before = state_;
    const OperatorReference to_match =
        builder_.add_operator(JumpOperator{0, make_literal(Value::make_bool(true)), true});
    const OperatorReference assign_nulls = builder_.add_operator(AssignOperator{});
    const OperatorReference to_sink = builder_.add_operator(JumpOperator{});
    builder_.get_action<JumpOperator>(to_match).target = builder_.get_next_index();
    state_.allows_globals = false;
    plan_match(builder_, match, following);
    std::vector<SlotAssignment> nulls = plan_columns(true);
    builder_.get_action<AssignOperator>(assign_nulls).assignments = std::move(nulls);
    builder_.get_action<JumpOperator>(to_sink).target = builder_.get_next_index();

    // The row of nulls has passed none of the match's operators.
    state_ = before;
    state_.has_moved = state_.may_have_duplicates = true;
    state_.is_single_row = false;
    state_.location = kNoSlot;
    finish_aggregation(aggregate, std::move(columns));
  }

  // The subplan's columns are chosen by liveness analysis, once all later clauses are known.
  void plan_optional_match(const MatchClause& match) {
    const MatchVariables variables = list_match_variables(match);
    const bool is_random = has_volatile_predicate(match);
    SubplanScope scope = is_random
                             ? builder_.begin_volatile_subplan(SubplanResult::kTuples)
                             : builder_.begin_subplan(SubplanResult::kTuples, variables.imported);
    scope.entry.allows_globals = false;
    scope.entry.ignores_multiplicity = state_.ignores_multiplicity;
    builder_.begin_branch(scope);
    plan_match(builder_, match, remaining_.subspan(1));
    builder_.finish_stage(OutputSink{});
    const SliceClause* slice = find_next_slice(remaining_);
    if (slice != nullptr && slice->limit && !slice->skip &&
        builder_.is_enabled(PlannerRule::kOptionalLimit)) {
      builder_.get_plan().subplans[scope.entry.subplan].row_bound =
          compile_row_count(builder_, *slice->limit);
    }
    const FieldSources inner = state_.sources;
    PlanExpression subquery = builder_.end_subplan(scope);
    if (is_random) subquery = builder_.make_repeatable(std::move(subquery));
    for (const auto member :
         {&FieldSources::owner_loads, &FieldSources::replica_loads, &FieldSources::expansions}) {
      for (const auto& entry : inner.*member) {
        if (variables.assigned.contains(entry.first)) (state_.sources.*member).insert(entry);
      }
    }
    const Slot tuples = builder_.store_in_slot(std::move(subquery));
    builder_.add_unordered_unwind({.list = make_slot_reference(tuples),
                                   .has_tuples = true,
                                   .optional_subplan = scope.entry.subplan});
  }

  void plan_clause(const UnwindClause& unwind) {
    PlanExpression list = builder_.make_immediate(compile(unwind.list));
    if (!state_.is_in_order) builder_.restore_order(list_tie_breakers(find_uses(remaining_)));
    assigned_variables_.insert(unwind.variable.value);
    builder_.add_unwind({.list = std::move(list), .slots = {unwind.variable.value}});
  }

  void plan_clause(const ProjectClause& project) {
    std::vector<Assignment> assignments = project.assignments;
    late_assignments_ = take_late_assignments(builder_, assignments, remaining_.subspan(1));
    plan_assignments(assignments);
  }

  void plan_assignments(const std::vector<Assignment>& assignments) {
    std::vector<SlotAssignment> compiled;
    for (const auto& [variable, expression] : assignments) {
      compiled.push_back({variable.value, compile(expression)});
      assigned_variables_.insert(variable.value);
    }
    builder_.add_assignments(std::move(compiled));
  }

  // What `clauses` and the result read of the branch's variables so far.
  std::map<Slot, VariableUse> find_uses(std::span<const Clause> clauses) const {
    std::map<Slot, VariableUse> uses = find_variable_uses(clauses, result_variables_);
    std::erase_if(uses, [&](const auto& use) { return !assigned_variables_.contains(use.first); });
    return uses;
  }

  // An edge of which only properties are read is represented by those, so it is never built.
  std::vector<Slot> list_tie_breakers(const std::map<Slot, VariableUse>& uses) {
    std::vector<Slot> slots;
    for (const auto& [variable, use] : uses) {
      if (use.reads_value || !state_.sources.expansions.contains(variable)) {
        slots.push_back(variable);
        continue;
      }
      for (const std::string& name : use.property_names) {
        slots.push_back(builder_.load_edge_field(variable, FieldAccess::Kind::kProperty, name));
      }
    }
    return slots;
  }

  void plan_clause(const FilterClause& filter) {
    for (const Expression& predicate : filter.predicates) builder_.add_filter(compile(predicate));
  }

  void plan_clause(const DistinctClause& distinct) {
    GroupSink sink{.keys = convert_to_slots(distinct.keys)};
    const SliceClause* slice = find_next_slice(remaining_.subspan(1));
    if (slice != nullptr && slice->skip) builder_.order_by_chunk();
    if (slice != nullptr && slice->limit && !sink.keys.empty() &&
        builder_.is_enabled(PlannerRule::kDistinctLimit) &&
        (!slice->skip || state_.is_in_order || state_.ordinal != kNoSlot)) {
      add_slice(*slice, sink);
    }
    finish_grouping(std::move(sink));
  }

  void plan_clause(const AggregateClause& aggregate) {
    std::vector<AggregateColumn> columns;
    for (const AggregateCall& call : aggregate.aggregates) columns.push_back(plan_column(call));
    finish_aggregation(aggregate, std::move(columns));
  }

  AggregateColumn plan_column(const AggregateCall& call) {
    AggregateColumn column{call.variable.value, call.function, call.is_distinct};
    if (!call.arguments.empty()) {
      const bool needs_only_nullness =
          call.function == AggregateFunction::kCount && !call.is_distinct;
      column.argument = builder_.store_in_slot(
          needs_only_nullness ? compile_null_indicator(builder_, call.arguments[0])
                              : compile(call.arguments[0]));
    }
    if (call.arguments.size() > 1) {
      column.percentile = builder_.store_in_slot(compile(call.arguments[1]));
    }
    return column;
  }

  // If only a prefix of collect() is read, keeps the rows that would come first in the whole list.
  void limit_collected_rows(const AggregateColumn& column) {
    const auto length = prefix_lengths_.find(VariableId(column.result));
    if (column.function != AggregateFunction::kCollect || length == prefix_lengths_.end() ||
        state_.is_in_order || state_.ordinal != kNoSlot) {
      return;
    }
    const Slot value = column.argument;
    builder_.add_filter(make_unary(UnaryOperator::kIsNotNull, make_slot_reference(value)));
    if (column.is_distinct) builder_.finish_stage(GroupSink{.keys = {value}});
    builder_.finish_stage(
        SortSink{.keys = {{value}},
                 .tie_breakers = {value},
                 .limit = builder_.add_constant(
                     make_int_literal(std::max<std::int64_t>(length->second, 1)), false)});
    state_.is_in_order = true;
  }

  void finish_aggregation(const AggregateClause& aggregate, std::vector<AggregateColumn> columns) {
    if (aggregate.keys.empty() && columns.size() == 1) limit_collected_rows(columns[0]);
    if (std::ranges::count(columns, AggregateFunction::kCollect, &AggregateColumn::function) > 0) {
      std::vector<Slot> tie_breakers = convert_to_slots(aggregate.keys);
      for (const AggregateColumn& column : columns) {
        if (column.function == AggregateFunction::kCollect) tie_breakers.push_back(column.argument);
      }
      builder_.restore_order(std::move(tie_breakers));
    }
    finish_grouping({.keys = convert_to_slots(aggregate.keys), .aggregates = std::move(columns)});
  }

  void finish_grouping(GroupSink sink) {
    const bool has_keys = !sink.keys.empty();
    if (has_keys && !state_.is_in_order) sink.ordinal = state_.ordinal;
    for (const AggregateColumn& column : sink.aggregates) {
      builder_.get_plan().slots[column.result].is_global = !has_keys && state_.allows_globals;
    }
    builder_.finish_stage(std::move(sink));
    if (has_keys) return;
    // The group exists even without input, so it carries nothing but the arguments.
    state_.sources = scope_.entry.sources;
    state_.is_single_row = state_.is_in_order = true;
    state_.may_have_duplicates = false;
    state_.ordinal = kNoSlot;
  }

  void plan_clause(const OrderClause& order) {
    SortSink sink;
    for (const SortKey& key : order.keys) {
      sink.keys.push_back({builder_.store_in_slot(compile(key.expression)), key.is_descending});
    }
    if (remaining_.size() > 1 && std::holds_alternative<SliceClause>(remaining_[1])) {
      remaining_ = remaining_.subspan(1);
      add_slice(std::get<SliceClause>(remaining_.front()), sink);
    }
    finish_sorting(std::move(sink));
  }

  void plan_clause(const SliceClause& slice) {
    SortSink sink;
    add_slice(slice, sink);
    // With SKIP, unordered rows are sorted, so that consecutive pages do not overlap.
    if (slice.skip) builder_.order_by_chunk();
    const bool accepts_any_rows = state_.has_moved && state_.ordinal == kNoSlot && !slice.skip;
    sink.keeps_first_rows = slice.limit && (state_.is_in_order || accepts_any_rows);
    sink.stops_at_ordinal = slice.limit && !state_.is_in_order && state_.ordinal != kNoSlot &&
                            builder_.is_enabled(PlannerRule::kOrdinalLimit);
    finish_sorting(std::move(sink));
  }

  void add_slice(const SliceClause& slice, auto& sink) {
    if (slice.skip) sink.skip = compile_row_count(builder_, *slice.skip);
    if (slice.limit) sink.limit = compile_row_count(builder_, *slice.limit);
  }

  void finish_sorting(SortSink sink) {
    builder_.save_order();
    sink.ordinal = state_.ordinal;
    if (!sink.keeps_first_rows && !late_assignments_.empty()) plan_preselection(sink);
    sink.tie_breakers = list_tie_breakers(find_uses(remaining_.subspan(1)));
    builder_.finish_stage(std::move(sink));
    state_.is_in_order = true;
    state_.ordinal = kNoSlot;
    plan_assignments(std::exchange(late_assignments_, {}));
  }

  // Evaluates the late assignments for the rows that `sink` may keep. Their values break ties, so
  // those are its best rows and all that tie with them on the earlier variables.
  void plan_preselection(SortSink sink) {
    std::map<Slot, VariableUse> uses = find_uses(remaining_.subspan(1));
    uses.erase(uses.lower_bound(late_assignments_.front().variable.value), uses.end());
    sink.tie_breakers = list_tie_breakers(uses);
    sink.keeps_ties = true;
    builder_.finish_stage(std::move(sink));
    plan_assignments(std::exchange(late_assignments_, {}));
  }

  void plan_output(std::vector<Slot> columns, bool is_only_branch) {
    const SubplanResult result = get_subplan().result;
    if (result == SubplanResult::kExists || result == SubplanResult::kCount) columns.clear();
    if (result == SubplanResult::kRows) materialize_columns(columns);
    OutputSink sink{std::move(columns)};
    if ((result == SubplanResult::kRows || result == SubplanResult::kValues) &&
        !state_.is_in_order && !state_.is_single_row) {
      sink.sorts_rows =
          result == SubplanResult::kValues && state_.ordinal == kNoSlot && is_only_branch;
      if (!sink.sorts_rows) builder_.restore_order(sink.columns);
    }
    builder_.finish_stage(std::move(sink));
  }

  void materialize_columns(std::vector<Slot>& columns) {
    std::vector<SlotAssignment> assignments;
    for (Slot& column : columns) {
      if (is_node_variable(builder_, column)) {
        column = builder_.load_whole_node(column);
      } else if (may_contain_nodes(builder_.get_plan().query.variables[column].type)) {
        const Slot loaded = builder_.add_slot(builder_.get_plan().slots[column].name);
        assignments.push_back(
            {loaded, make_operation(Opcode::kMaterialize, make_slot_reference(column))});
        column = loaded;
      }
    }
    builder_.add_assignments(std::move(assignments));
  }

  PlanBuilder& builder_;
  RowState& state_;
  const SubplanScope& scope_;
  std::span<const Clause> remaining_;  // Starts with the current clause.
  std::span<const VariableId> result_variables_;
  std::set<Slot> assigned_variables_;
  std::map<VariableId, std::int64_t> prefix_lengths_;
  std::vector<Assignment> late_assignments_;  // Wait for the next SortSink.
};

}  // namespace

void plan_union(PlanBuilder& builder, const SubplanScope& scope, const UnionQuery& query) {
  builder.get_plan().subplans[scope.entry.subplan].is_distinct = query.is_distinct;
  for (const SingleQuery& branch : query.branches) {
    BranchPlanner(builder, scope).plan_branch(branch, query.branches.size() == 1);
  }
}

PlanExpression plan_subquery(PlanBuilder& builder, const Expression& expression) {
  const Subquery& subquery = *expression.subquery;
  const bool is_count = expression.kind == ExpressionKind::kCount;
  const bool counts_distinct_rows = is_count && subquery.query.is_distinct;
  const std::optional<UnionQuery> counting_query =
      is_count && builder.is_enabled(PlannerRule::kCountSpellings)
          ? append_distinct_row_count(subquery.query,
                                      [&] { return VariableId(builder.add_slot("count")); })
          : std::nullopt;
  const SubplanResult result = counting_query         ? SubplanResult::kValues
                               : counts_distinct_rows ? SubplanResult::kTuples
                               : is_count             ? SubplanResult::kCount
                               : expression.kind == ExpressionKind::kExists
                                   ? SubplanResult::kExists
                                   : SubplanResult::kValues;
  const SubplanScope scope =
      is_volatile(expression)
          ? builder.begin_volatile_subplan(result)
          : builder.begin_subplan(result, convert_to_slots(subquery.imported_variables));
  plan_union(builder, scope, counting_query ? *counting_query : subquery.query);
  PlanExpression call = builder.end_subplan(scope);
  if (counting_query) return make_function_call("head", std::move(call));
  return counts_distinct_rows ? make_function_call("size", std::move(call)) : call;
}

}  // namespace epochgraph
