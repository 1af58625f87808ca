#include "query/optimizer/deferred_checks.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <bit>

#include "cypher/binder/binder.h"
#include "query/optimizer/guarded_plan.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

constexpr std::string_view kDeferredPrefix = "\n// epochgraph: deferred checks ";

Expression make_types_literal(TypeSet types, TypeSet element_types) {
  const ComparableTypes comparable{.types_by_depth = {types, element_types, kAnyType}};
  return {.type = {.types = ValueType::kInt},
          .literal = Value::make_int(std::bit_cast<std::int64_t>(comparable))};
}

class CheckInserter {
 public:
  explicit CheckInserter(const std::vector<VariableInfo>& variables) : variables_(variables) {}

  // `check` outlives rewrite_query. An operand keeps its first check.
  void add_check(const AlternativesCheck& check) {
    for (const auto& [operand_id, is_list] : check.operands) checks_.emplace(operand_id, &check);
  }

  void rewrite_query(UnionQuery& query) {
    for (SingleQuery& branch : query.branches) {
      for (Clause& clause : branch.clauses) {
        rewrite_expressions(clause, [&](Expression& root) { rewrite_expression(root); });
      }
    }
  }

  bool is_inserted(const AlternativesCheck& check) const {
    return std::ranges::all_of(check.operands,
                               [&](const auto& entry) { return found_ids_.contains(entry.first); });
  }

 private:
  void rewrite_expression(Expression& expression) {
    for (Expression& operand : expression.operands) rewrite_expression(operand);
    if (expression.subquery) {
      auto subquery = std::make_shared<Subquery>(*expression.subquery);
      rewrite_query(subquery->query);
      expression.subquery = std::move(subquery);
    }
    const auto entry = checks_.find(expression.operand_id);
    if (entry == checks_.end()) return;
    const auto& [operand_id, check] = *entry;
    found_ids_.insert(operand_id);
    wrap_in_check(expression, make_row_types(*check, check->operands.at(operand_id)),
                  check->description);
  }

  // `CASE WHEN variable IS NULL THEN any_type ELSE types END`. Reading the variable keeps the check
  // from becoming a constant or a key, which are evaluated before the row exists.
  Expression make_row_types(const AlternativesCheck& check, bool is_list) const {
    const Expression variable{.kind = ExpressionKind::kVariable,
                              .type = variables_[check.variable.value].type,
                              .variable = check.variable};
    const Expression is_null{.kind = ExpressionKind::kUnary,
                             .type = {.types = ValueType::kBool},
                             .operands = {variable},
                             .unary_operator = UnaryOperator::kIsNull};
    const TypeSet types = check.types.types_by_depth[0];
    return {.kind = ExpressionKind::kCase,
            .type = {.types = ValueType::kInt},
            .operands = {is_null, make_types_literal(kAnyType, kAnyType),
                         is_list ? make_types_literal(kAnyType, types)
                                 : make_types_literal(types, kAnyType)}};
  }

  const std::vector<VariableInfo>& variables_;
  std::map<std::uint32_t, const AlternativesCheck*> checks_;  // By Expression::operand_id.
  std::set<std::uint32_t> found_ids_;
};

}  // namespace

std::string add_deferred_suffix(std::string_view text, const std::set<std::size_t>& check_indexes) {
  std::string_view statement = text;
  remove_guard_suffixes(statement);
  return fmt::format("{}{}{}{}", statement, kDeferredPrefix, absl::StrJoin(check_indexes, " "),
                     text.substr(statement.size()));
}

std::set<std::size_t> remove_deferred_suffix(std::string_view& text) {
  const std::size_t offset = text.rfind('\n');
  if (offset == std::string_view::npos || !text.substr(offset).starts_with(kDeferredPrefix)) {
    return {};
  }
  const std::string_view list = text.substr(offset + kDeferredPrefix.size());
  std::set<std::size_t> check_indexes;
  for (const auto word : absl::StrSplit(absl::string_view(list.data(), list.size()), ' ')) {
    std::size_t index = 0;
    if (!absl::SimpleAtoi(word, &index)) return {};
    check_indexes.insert(index);
  }
  text = text.substr(0, offset);
  return check_indexes;
}

void defer_checks(BoundQuery& query, const std::set<std::size_t>& check_indexes) {
  if (check_indexes.empty()) return;
  std::vector<AlternativesCheck> checks = std::exchange(query.alternatives_checks, {});
  CheckInserter inserter(query.variables);
  for (std::size_t index = 0; index < checks.size(); ++index) {
    if (check_indexes.contains(index)) inserter.add_check(checks[index]);
  }
  inserter.rewrite_query(query.query);
  for (std::size_t index = 0; index < checks.size(); ++index) {
    if (check_indexes.contains(index) && inserter.is_inserted(checks[index])) continue;
    query.alternatives_checks.emplace_back(std::move(checks[index])).is_in_second_plan = true;
  }
}

}  // namespace epochgraph
