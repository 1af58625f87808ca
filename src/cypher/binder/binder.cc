// Statements, unions, subqueries and the scope of variables.
#include "cypher/binder/binder.h"

#include <algorithm>

#include "base/text.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/functions/function_tables.h"
#include "cypher/syntax/parser.h"

namespace epochgraph {

Result<BoundQuery> bind_query(std::string_view query_text, const Schema& schema,
                              const SyntaxLimits& limits,
                              std::span<const FunctionDefinition> extra_functions) {
  return catch_error([&] {
    const QuerySyntax syntax = Parser(query_text, limits).parse_statement();
    return QueryBinder(query_text, schema, extra_functions).bind_statement(syntax);
  });
}

Status check_query_syntax(std::string_view query_text, const SyntaxLimits& limits) {
  return catch_error([&] { Parser(query_text, limits).parse_statement(); });
}

Result<std::vector<Value>> resolve_parameters(const BoundQuery& query, const Value& parameters) {
  std::vector<Value> values;
  values.reserve(query.parameter_names.size());
  for (const std::string& name : query.parameter_names) {
    const Value* value = parameters.is_map() ? parameters.find_entry(name) : nullptr;
    if (value == nullptr) {
      return make_error(ErrorCode::kEvaluationError, "missing parameter {}", quote_text(name));
    }
    values.push_back(*value);
  }
  for (const ParameterCheck& check : query.parameter_checks) {
    const Status status = catch_error([&] {
      check_comparable_value(values[check.parameter_index], check.types, check.description);
      check_comparable_members(values[check.parameter_index], check.member_types,
                               check.description);
    });
    if (!status) {
      return make_error(ErrorCode::kEvaluationError, "parameter {}: {}",
                        quote_text(query.parameter_names[check.parameter_index]),
                        status.get_error().message);
    }
  }
  return values;
}

BoundQuery QueryBinder::bind_statement(const QuerySyntax& syntax) {
  query_.mode = syntax.mode;
  query_.query = bind_union(syntax, {}, query_.column_names);
  return std::move(query_);
}

UnionQuery QueryBinder::bind_union(const QuerySyntax& syntax, const Scope& importable,
                                   std::vector<std::string>& column_names) {
  UnionQuery query{.is_distinct = syntax.is_distinct};
  std::vector<StaticType> column_types;
  for (const BranchSyntax& branch_syntax : syntax.branches) {
    const VariableId first_variable = get_next_variable();
    const std::size_t first_record = narrowing_records_.size();
    std::vector<Column> columns;
    SingleQuery& branch =
        query.branches.emplace_back(bind_branch(branch_syntax, importable, columns));
    Scope variables_by_name;
    for (const Column& column : columns) {
      variables_by_name[column.name] = column.variable;
      if (query.branches.size() == 1) column_names.emplace_back(column.name);
    }
    for (const std::string& name : column_names) {
      const auto entry = variables_by_name.find(name);
      if (entry != variables_by_name.end()) branch.result_variables.push_back(entry->second);
    }
    if (columns.size() != column_names.size() || branch.result_variables.size() != columns.size()) {
      fail_at(branch_syntax.offset, "all parts of a UNION must return the same column names");
    }
    if (columns.empty() && syntax.is_distinct) query.is_distinct = false;
    column_types.resize(columns.size(), make_empty_type());
    for (std::size_t index = 0; index < columns.size(); ++index) {
      column_types[index] =
          unite_types(column_types[index], get_variable_type(branch.result_variables[index]));
    }
    revert_narrowing(first_record, first_variable);
  }
  column_types_ = std::move(column_types);
  return query;
}

SingleQuery QueryBinder::bind_branch(const BranchSyntax& syntax, const Scope& importable,
                                     std::vector<Column>& columns) {
  SingleQuery branch;
  scope_ = outer_scope_;
  import_variables(syntax, importable);
  count_scope_entries(syntax.offset);
  for (const ClauseSyntax& clause : syntax.clauses) {
    if (const auto* match = std::get_if<MatchSyntax>(&clause)) {
      branch.clauses.emplace_back(bind_match(*match));
    } else if (const auto* projection = std::get_if<ProjectionSyntax>(&clause)) {
      std::vector<Column> projected_columns = bind_projection(*projection, branch.clauses);
      if (projection->is_return) columns = std::move(projected_columns);
    } else if (const auto* call = std::get_if<CallSyntax>(&clause)) {
      bind_call_clause(*call, branch.clauses);
    } else {
      branch.clauses.emplace_back(bind_unwind(std::get<UnwindSyntax>(clause)));
    }
  }
  return branch;
}

UnwindClause QueryBinder::bind_unwind(const UnwindSyntax& syntax) {
  Expression list = bind_expression(syntax.list);
  StaticType type = get_element_type(list.type);
  if (list.type.types != ValueType::kList) type = unite_types(type, list.type);
  const VariableId variable =
      declare_variable(syntax.variable, std::move(type), syntax.list.offset);
  notes_.back().may_derive_from_parameter = may_derive_from_parameter(list);
  return {std::move(list), variable};
}

Subquery QueryBinder::bind_subquery_body(const QuerySyntax& syntax, Scope visible,
                                         const Scope& importable,
                                         std::vector<std::string>& column_names) {
  ++subquery_count_;
  const VariableId first_variable = get_next_variable();
  const std::size_t first_reference = references_.size();
  Scope saved_outer_scope = std::exchange(outer_scope_, std::move(visible));
  Scope saved_scope = std::exchange(scope_, {});
  const bool saved_allows_aggregate = std::exchange(allows_aggregate_, false);
  ++subquery_depth_;
  Subquery subquery{bind_union(syntax, importable, column_names)};
  --subquery_depth_;
  allows_aggregate_ = saved_allows_aggregate;
  outer_scope_ = std::move(saved_outer_scope);
  scope_ = std::move(saved_scope);

  // Only the imports stay in the log, once each, so enclosing constructs do not scan the rest
  // again.
  std::vector<Reference> imports;
  std::copy_if(references_.begin() + static_cast<std::ptrdiff_t>(first_reference),
               references_.end(), std::back_inserter(imports),
               [&](const Reference& reference) { return reference.variable < first_variable; });
  const auto get_key = [](const Reference& reference) {
    return std::pair(reference.variable, reference.name);
  };
  std::ranges::stable_sort(imports, {}, get_key);
  imports.erase(std::ranges::unique(imports, {}, get_key).begin(), imports.end());
  references_.resize(first_reference);
  for (const Reference& reference : imports) {
    references_.push_back(reference);
    std::vector<VariableId>& variables = subquery.imported_variables;
    if (variables.empty() || variables.back() != reference.variable) {
      variables.push_back(reference.variable);
    }
  }
  return subquery;
}

Expression QueryBinder::bind_subquery(const ExpressionSyntax& syntax) {
  std::vector<std::string> column_names;
  Subquery subquery = bind_subquery_body(*syntax.subquery, scope_, {}, column_names);
  Expression expression{.kind = ExpressionKind::kExists, .type = {.types = ValueType::kBool}};
  if (syntax.kind == SyntaxKind::kCount) {
    expression = {.kind = ExpressionKind::kCount, .type = {.types = ValueType::kInt}};
  } else if (syntax.kind == SyntaxKind::kCollect) {
    if (column_names.size() != 1)
      fail_at(syntax.offset, "COLLECT {} must return exactly one column");
    expression = {.kind = ExpressionKind::kCollect, .type = make_list_type(column_types_[0])};
  }
  if (expression.type.source.empty() && has_pattern_) expression.type.source = kGraphSource;
  expression.subquery = std::make_shared<const Subquery>(std::move(subquery));
  return expression;
}

void QueryBinder::count_scope_entries(std::uint32_t offset) {
  scope_entry_count_ += scope_.size();
  if (scope_entry_count_ <= kMaxScopeEntryCount) return;
  throw_query_error(
      text_, offset,
      fmt::format("the names in scope, summed over all clauses, exceed the limit of {}",
                  kMaxScopeEntryCount),
      ErrorCode::kLimitExceeded);
}

VariableId QueryBinder::get_next_variable() const {
  return VariableId(static_cast<std::uint32_t>(query_.variables.size()));
}

VariableId QueryBinder::add_variable(std::string_view name, StaticType type, std::uint32_t offset) {
  if (query_.variables.size() >= kMaxVariableCount) {
    throw_query_error(text_, offset,
                      fmt::format("the query exceeds the limit of {} variables", kMaxVariableCount),
                      ErrorCode::kLimitExceeded);
  }
  const VariableId variable = get_next_variable();
  query_.variables.push_back({std::string(name), std::move(type)});
  notes_.emplace_back().subquery_depth = subquery_depth_;
  return variable;
}

VariableId QueryBinder::declare_variable(std::string_view name, StaticType type,
                                         std::uint32_t offset) {
  if (scope_.contains(name)) {
    fail_at(offset, fmt::format("the variable {} is already declared", quote_text(name)));
  }
  return scope_[name] = add_variable(name, std::move(type), offset);
}

std::optional<VariableId> QueryBinder::use_variable(std::string_view name, std::uint32_t offset) {
  const auto entry = scope_.find(name);
  if (entry == scope_.end()) return std::nullopt;
  references_.push_back({entry->first, entry->second, offset});
  return entry->second;
}

const StaticType& QueryBinder::get_variable_type(VariableId variable) const {
  const std::optional<StaticType>& narrowed_type = notes_[variable.value].narrowed_type;
  return narrowed_type ? *narrowed_type : query_.variables[variable.value].type;
}

void QueryBinder::narrow_variable(VariableId variable, StaticType type) {
  const StaticType& previous = get_variable_type(variable);
  if (type.written_labels == previous.written_labels &&
      type.written_edge_types == previous.written_edge_types)
    return;
  narrowing_records_.push_back(
      {variable, std::exchange(notes_[variable.value].narrowed_type, std::move(type))});
}

void QueryBinder::revert_narrowing(std::size_t first_record, VariableId end_variable) {
  for (; narrowing_records_.size() > first_record; narrowing_records_.pop_back()) {
    auto& [variable, previous_type] = narrowing_records_.back();
    if (variable < end_variable) notes_[variable.value].narrowed_type = std::move(previous_type);
  }
}

Expression QueryBinder::make_variable_expression(VariableId variable) const {
  return {
      .kind = ExpressionKind::kVariable, .type = get_variable_type(variable), .variable = variable};
}

void QueryBinder::fail_at(std::uint32_t offset, std::string_view message) const {
  throw_query_error(text_, offset, message);
}

}  // namespace epochgraph
