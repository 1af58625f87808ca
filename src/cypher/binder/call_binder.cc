// `CALL { ... RETURN a, b }`, lowered to:
//
//   UNWIND COLLECT { ... RETURN [a, b] } AS row WITH *, row[0] AS a, row[1] AS b
#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

bool is_plain_variable(const ItemSyntax& item) {
  return item.expression.kind == SyntaxKind::kVariable && item.expression.name == item.name;
}

// `CASE WHEN isEmpty(rows) THEN [null] ELSE rows END`
Expression make_optional_rows(const Expression& rows) {
  return {.kind = ExpressionKind::kCase,
          .type = rows.type,
          .operands = make_operands(make_call_expression("isEmpty", {rows}),
                                    make_literal_expression(Value::make_list({Value()})), rows),
          .is_optional_rows = true};
}

}  // namespace

void QueryBinder::bind_call_clause(const CallSyntax& syntax, std::vector<Clause>& clauses) {
  const std::uint32_t offset = syntax.body.offset;
  Scope visible = syntax.has_star ? scope_ : Scope();
  for (const std::string& name : syntax.variables) {
    const auto entry = scope_.find(name);
    if (entry == scope_.end()) {
      fail_at(offset, fmt::format("the variable {} is not defined", quote_text(name)));
    }
    visible.insert(*entry);
  }
  count_scope_entries(offset);
  std::vector<std::string> column_names;
  Subquery subquery = bind_subquery_body(*syntax.body.subquery, std::move(visible),
                                         syntax.has_scope_clause ? Scope() : scope_, column_names);

  const StaticType row_type{.types = ValueType::kList};
  const VariableId row = add_variable("", row_type, offset);
  ProjectClause unpack;
  for (std::size_t index = 0; index < column_names.size(); ++index) {
    const auto outer = scope_.find(column_names[index]);
    bool is_imported = outer != scope_.end();
    StaticType type = column_types_[index];
    for (const SingleQuery& branch : subquery.query.branches) {
      is_imported = is_imported && outer->second == branch.result_variables[index];
    }
    if (is_imported) continue;
    Expression column = make_call_expression(
        kSubscriptFunction,
        make_operands(make_variable_expression(row),
                      make_literal_expression(Value::make_int(static_cast<std::int64_t>(index)))));
    column.type = type;
    const std::string& name = call_column_names_.emplace_back(column_names[index]);
    unpack.assignments.push_back(
        {declare_variable(name, std::move(type), offset), std::move(column)});
    notes_.back().may_derive_from_parameter =
        std::ranges::any_of(subquery.query.branches, [&](const SingleQuery& branch) {
          return notes_[branch.result_variables[index].value].may_derive_from_parameter;
        });
  }

  for (SingleQuery& branch : subquery.query.branches) pack_columns(branch, offset);
  Expression rows{.kind = ExpressionKind::kCollect,
                  .type = make_list_type(row_type),
                  .subquery = std::make_shared<const Subquery>(std::move(subquery))};
  if (syntax.is_optional) {
    const VariableId variable = add_variable("", rows.type, offset);
    clauses.emplace_back(ProjectClause{{{variable, std::move(rows)}}});
    rows = make_optional_rows(make_variable_expression(variable));
  }
  clauses.emplace_back(UnwindClause{std::move(rows), row});
  if (!unpack.assignments.empty()) clauses.emplace_back(std::move(unpack));
}

void QueryBinder::import_variables(const BranchSyntax& syntax, const Scope& importable) {
  const auto* with = std::get_if<ProjectionSyntax>(&syntax.clauses.front());
  if (with == nullptr || with->is_return) return;
  Scope imported = with->has_star ? importable : Scope();
  for (const ItemSyntax& item : with->items) {
    const auto entry = importable.find(item.expression.name);
    if (item.expression.kind == SyntaxKind::kVariable && entry != importable.end()) {
      imported.insert(*entry);
    }
  }
  if (imported.empty()) return;
  if (!std::ranges::all_of(with->items, is_plain_variable) || with->is_distinct ||
      !with->sort_keys.empty() || with->skip || with->limit || with->predicate) {
    fail_at(with->offset,
            "a WITH that imports variables into CALL {} can only list them; add a second WITH, or "
            "write CALL (variables) {}");
  }
  for (const auto& [name, variable] : imported) {
    scope_[name] = variable;
    use_variable(name, with->offset);
  }
}

void QueryBinder::pack_columns(SingleQuery& branch, std::uint32_t offset) {
  Expression columns{.kind = ExpressionKind::kList, .type = {.types = ValueType::kList}};
  for (const VariableId variable : branch.result_variables) {
    columns.operands.push_back(make_variable_expression(variable));
  }
  const VariableId row = add_variable("", columns.type, offset);
  branch.clauses.emplace_back(ProjectClause{{{row, std::move(columns)}}});
  branch.result_variables = {row};
}

}  // namespace epochgraph
