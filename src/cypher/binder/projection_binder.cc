// WITH and RETURN, lowered to: Project, [Aggregate, Project], [Distinct], [Order], [Slice],
// [Filter].
#include <algorithm>
#include <set>

#include "base/text.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"

namespace epochgraph {
namespace {

std::vector<VariableId> remove_duplicates(const std::vector<VariableId>& variables) {
  std::vector<VariableId> unique_variables;
  std::set<VariableId> seen;
  std::ranges::copy_if(variables, std::back_inserter(unique_variables),
                       [&](VariableId variable) { return seen.insert(variable).second; });
  return unique_variables;
}

void append_project(ProjectClause project, std::vector<Clause>& clauses) {
  if (!project.assignments.empty()) clauses.emplace_back(std::move(project));
}

bool is_aggregate_call(const ExpressionSyntax& syntax) {
  return syntax.kind == SyntaxKind::kFunction && find_aggregate_function(syntax.name);
}

}  // namespace

std::vector<QueryBinder::Column> QueryBinder::bind_projection(const ProjectionSyntax& syntax,
                                                              std::vector<Clause>& clauses) {
  count_scope_entries(syntax.offset);
  std::vector<Column> columns;
  std::vector<VariableId> keys;
  if (syntax.has_star) {
    if (syntax.is_return && scope_.empty())
      fail_at(syntax.offset, "RETURN * has no variables in scope");
    std::set<std::string_view> item_names;
    for (const ItemSyntax& item : syntax.items) item_names.insert(item.name);
    for (const auto& [name, variable] : scope_) {
      if (item_names.contains(name)) continue;
      if (outer_scope_.contains(name)) use_variable(name, syntax.offset);
      columns.push_back({name, variable});
      keys.push_back(variable);
    }
  }

  ProjectionState state;
  ProjectClause project;
  bool has_aggregate = false;
  for (const ItemSyntax& item : syntax.items) {
    Column& column = columns.emplace_back(Column{item.name});
    has_aggregate |= item.expression.has_aggregate;
    if (item.expression.has_aggregate) continue;
    const std::size_t first_reference = references_.size();
    keys.push_back(column.variable = bind_item(item, project));
    add_substitution(state, item.expression, column.variable, first_reference);
  }
  append_project(std::move(project), clauses);

  ProjectionState* const enclosing_projection = projection_;
  if (has_aggregate || syntax.is_distinct) projection_ = &state;
  if (has_aggregate) {
    state.aggregation.keys = remove_duplicates(keys);
    bind_aggregated_items(syntax, std::span(columns).last(syntax.items.size()), state, clauses);
  } else if (syntax.is_distinct && keys.empty()) {
    // Rows without columns are all equal. A grouping without keys would yield a row without input.
    clauses.emplace_back(SliceClause{.limit = make_literal_expression(Value::make_int(1))});
  } else if (syntax.is_distinct) {
    clauses.emplace_back(DistinctClause{remove_duplicates(keys)});
  }

  Scope next_scope;
  for (const Column& column : columns) {
    if (next_scope.emplace(column.name, column.variable).second) continue;
    fail_at(syntax.offset, fmt::format("the column name {} occurs twice", quote_text(column.name)));
  }
  const ColumnsByShape repeatable_columns =
      list_repeatable_columns(syntax, columns, has_aggregate || syntax.is_distinct);
  next_scope.insert(outer_scope_.begin(), outer_scope_.end());
  // Without aggregation or DISTINCT, ORDER BY and WHERE also see the previous variables.
  const Scope previous_scope = std::exchange(scope_, next_scope);
  if (projection_ != &state) scope_.insert(previous_scope.begin(), previous_scope.end());
  bind_modifiers(syntax, repeatable_columns, clauses);
  scope_ = std::move(next_scope);
  projection_ = enclosing_projection;
  return columns;
}

QueryBinder::ColumnsByShape QueryBinder::list_repeatable_columns(const ProjectionSyntax& syntax,
                                                                 std::span<const Column> columns,
                                                                 bool is_grouped) const {
  const bool has_shadowing_alias = std::ranges::any_of(columns, [&](const Column& column) {
    const auto previous = scope_.find(column.name);
    return previous != scope_.end() && previous->second != column.variable;
  });
  ColumnsByShape repeatable_columns;
  const std::span<const Column> item_columns = columns.last(syntax.items.size());
  for (std::size_t index = 0; index < item_columns.size(); ++index) {
    const ExpressionSyntax& expression = syntax.items[index].expression;
    const VariableId variable = item_columns[index].variable;
    const bool is_repeatable =
        notes_[variable.value].is_volatile ? is_grouped : has_shadowing_alias;
    if (expression.kind != SyntaxKind::kVariable && is_repeatable) {
      repeatable_columns.try_emplace(expression.shape_id, variable);
    }
  }
  return repeatable_columns;
}

VariableId QueryBinder::bind_item(const ItemSyntax& item, ProjectClause& project) {
  const std::size_t previous_volatile_count = volatile_call_count_;
  Expression expression = bind_expression(item.expression);
  if (expression.kind == ExpressionKind::kVariable) {
    std::string& name = query_.variables[expression.variable.value].name;
    if (name.empty()) name = item.name;
    return expression.variable;
  }
  const VariableId variable = add_variable(item.name, expression.type, item.expression.offset);
  notes_.back().may_derive_from_parameter = may_derive_from_parameter(expression);
  notes_.back().is_volatile = volatile_call_count_ != previous_volatile_count;
  if (expression.kind == ExpressionKind::kParameter) {
    notes_.back().parameter_index = expression.parameter_index;
  }
  project.assignments.push_back({variable, std::move(expression)});
  return variable;
}

void QueryBinder::bind_aggregated_items(const ProjectionSyntax& syntax,
                                        std::span<Column> item_columns, ProjectionState& state,
                                        std::vector<Clause>& clauses) {
  std::set<VariableId> visible_variables(state.aggregation.keys.begin(),
                                         state.aggregation.keys.end());
  for (const auto& [name, variable] : outer_scope_) visible_variables.insert(variable);
  const VariableId first_variable = get_next_variable();
  ProjectClause project;
  state.is_beside_aggregate = true;
  for (std::size_t index = 0; index < syntax.items.size(); ++index) {
    const ItemSyntax& item = syntax.items[index];
    if (!item.expression.has_aggregate) continue;
    const std::size_t first_reference = references_.size();
    allows_aggregate_ = true;
    item_columns[index].variable = bind_item(item, project);
    allows_aggregate_ = false;
    for (const Reference& reference : std::span(references_).subspan(first_reference)) {
      if (reference.variable >= first_variable || visible_variables.contains(reference.variable)) {
        continue;
      }
      fail_at(reference.offset,
              fmt::format("{} is used beside an aggregate function, but is not a grouping key; "
                          "project it, or its property, as a column of its own",
                          quote_text(reference.name)));
    }
  }
  references_.insert(references_.end(), state.argument_references.begin(),
                     state.argument_references.end());
  clauses.emplace_back(std::move(state.aggregation));
  append_project(std::move(project), clauses);
}

Expression QueryBinder::bind_aggregate(const ExpressionSyntax& syntax, AggregateFunction function) {
  using enum AggregateFunction;
  if (!allows_aggregate_) {
    fail_at(syntax.offset,
            fmt::format("the aggregate function {}() is not allowed here: only in a column of WITH "
                        "or RETURN, outside comprehensions and other aggregate functions",
                        syntax.name));
  }
  if (syntax.has_star && function == kCount && !syntax.is_distinct) function = kCountRows;
  const bool is_percentile = function == kPercentileCont || function == kPercentileDisc;
  const std::size_t argument_count = function == kCountRows ? 0 : (is_percentile ? 2 : 1);
  if (syntax.operands.size() != argument_count) {
    fail_at(syntax.offset,
            fmt::format("{}() takes {} argument(s), but got {}", syntax.name,
                        std::max<std::size_t>(argument_count, 1), syntax.operands.size()));
  }
  TypeSet argument_types = kAnyType;
  if (function == kSum || function == kAvg) argument_types = kNumberType | ValueType::kDuration;
  if (is_percentile || function == kStDev || function == kStDevP) argument_types = kNumberType;

  ProjectionState& state = *std::exchange(projection_, nullptr);
  allows_aggregate_ = false;
  const std::size_t first_reference = references_.size();
  const std::size_t previous_volatile_count = volatile_call_count_;
  AggregateCall call{.function = function, .is_distinct = syntax.is_distinct};
  for (const ExpressionSyntax& operand : syntax.operands) {
    call.arguments.push_back(
        bind_typed(operand, argument_types, fmt::format("an argument of {}()", syntax.name)));
  }
  if (volatile_call_count_ != previous_volatile_count) {
    fail_at(syntax.offset, "rand() is not allowed inside an aggregate function");
  }
  allows_aggregate_ = true;
  projection_ = &state;

  StaticType type = infer_aggregate_type(call);
  if (!call.arguments.empty()) type.source = call.arguments[0].type.source;
  if (type.source.empty() && has_pattern_ && type.types.is_subset_of(kNumberType))
    type.source = kGraphSource;
  const VariableId variable = call.variable = add_variable("", std::move(type), syntax.offset);
  notes_.back().may_derive_from_parameter =
      !call.arguments.empty() && may_derive_from_parameter(call.arguments[0]);
  state.aggregation.aggregates.push_back(std::move(call));
  add_substitution(state, syntax, variable, first_reference);
  state.argument_references.insert(
      state.argument_references.end(),
      references_.begin() + static_cast<std::ptrdiff_t>(first_reference), references_.end());
  references_.resize(first_reference);
  return make_variable_expression(variable);
}

void QueryBinder::bind_modifiers(const ProjectionSyntax& syntax,
                                 const ColumnsByShape& repeatable_columns,
                                 std::vector<Clause>& clauses) {
  const auto find_column = [&](const ExpressionSyntax& expression,
                               bool allows_volatile) -> std::optional<Expression> {
    const auto entry = repeatable_columns.find(expression.shape_id);
    if (entry == repeatable_columns.end()) return std::nullopt;
    if (notes_[entry->second.value].is_volatile && !allows_volatile) return std::nullopt;
    references_.push_back({{}, entry->second, expression.offset});
    return make_variable_expression(entry->second);
  };
  const auto set_aggregate_context = [&](const ExpressionSyntax& expression) {
    if (projection_ != nullptr) projection_->is_beside_aggregate = expression.has_aggregate;
  };
  OrderClause order;
  for (const SortKeySyntax& key : syntax.sort_keys) {
    set_aggregate_context(key.expression);
    std::optional<Expression> column = find_column(key.expression, true);
    order.keys.push_back(
        {column ? *std::move(column) : bind_expression(key.expression), key.is_descending});
  }
  if (!order.keys.empty()) clauses.emplace_back(std::move(order));
  if (syntax.skip || syntax.limit) {
    clauses.emplace_back(
        SliceClause{bind_row_count(syntax.skip, "SKIP"), bind_row_count(syntax.limit, "LIMIT")});
  }
  if (syntax.predicate) {
    set_aggregate_context(*syntax.predicate);
    FilterClause filter;
    if (std::optional<Expression> column = find_column(*syntax.predicate, false)) {
      filter.predicates.push_back(*std::move(column));
    } else {
      append_conjuncts(*syntax.predicate, filter.predicates);
      check_filtered_properties(narrowing_records_.size(), filter.predicates, syntax.predicate,
                                syntax.predicate->offset);
    }
    clauses.emplace_back(std::move(filter));
  }
}

std::optional<Expression> QueryBinder::bind_row_count(const std::optional<ExpressionSyntax>& syntax,
                                                      std::string_view clause_name) {
  if (!syntax) return std::nullopt;
  const VariableId first_variable = get_next_variable();
  const std::size_t first_reference = references_.size();
  const std::size_t previous_subquery_count = subquery_count_;
  const std::size_t previous_volatile_count = volatile_call_count_;
  ProjectionState* const saved_projection = std::exchange(projection_, nullptr);
  Expression count = bind_typed(*syntax, ValueType::kInt, clause_name);
  projection_ = saved_projection;
  const bool reads_row = std::ranges::any_of(
      std::span(references_).subspan(first_reference),
      [&](const Reference& reference) { return reference.variable < first_variable; });
  if (reads_row || subquery_count_ != previous_subquery_count) {
    fail_at(syntax->offset, fmt::format("{} cannot read variables or the graph", clause_name));
  }
  // All executions of a subquery share one row count.
  if (subquery_depth_ > 0 && volatile_call_count_ != previous_volatile_count) {
    fail_at(syntax->offset,
            fmt::format("rand() is not allowed in the {} of a subquery", clause_name));
  }
  reject_float_argument(count, clause_name);
  if (count.kind == ExpressionKind::kLiteral) {
    const auto result =
        catch_error([&] { return convert_to_row_count(count.literal, clause_name); });
    if (!result) fail_at(syntax->offset, result.get_error().message);
  }
  return count;
}

void QueryBinder::add_substitution(ProjectionState& state, const ExpressionSyntax& syntax,
                                   VariableId variable, std::size_t first_reference) {
  if (syntax.kind == SyntaxKind::kLiteral || syntax.kind == SyntaxKind::kParameter) return;
  if (syntax.kind != SyntaxKind::kVariable && notes_[variable.value].is_volatile) return;
  const ExpressionSyntax* root = &syntax;
  while (root->kind == SyntaxKind::kProperty) root = root->operands.data();
  Substitution substitution{.variable = variable,
                            .is_allowed_beside_aggregate =
                                root->kind == SyntaxKind::kVariable || is_aggregate_call(syntax)};
  for (const Reference& reference : std::span(references_).subspan(first_reference)) {
    const auto entry = scope_.find(reference.name);
    if (entry != scope_.end() && entry->second == reference.variable) {
      substitution.references.push_back(reference);
    }
  }
  state.substitutions.try_emplace(syntax.shape_id, std::move(substitution));
}

std::optional<VariableId> QueryBinder::find_substitution(const ExpressionSyntax& syntax) {
  if (projection_ == nullptr) return std::nullopt;
  const auto entry = projection_->substitutions.find(syntax.shape_id);
  if (entry == projection_->substitutions.end()) return std::nullopt;
  const Substitution& substitution = entry->second;
  if (projection_->is_beside_aggregate && !substitution.is_allowed_beside_aggregate) {
    return std::nullopt;
  }
  for (const Reference& reference : substitution.references) {
    const auto current = scope_.find(reference.name);
    if (current != scope_.end() && current->second != reference.variable) return std::nullopt;
  }
  references_.push_back({{}, substitution.variable, syntax.offset});
  return substitution.variable;
}

}  // namespace epochgraph
