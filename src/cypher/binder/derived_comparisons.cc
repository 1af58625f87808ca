// A derived comparison has an operand that gets its narrowed type through an alias, a function, an
// aggregate or a subquery. As in narrowing_check.cc, one compared value of a remaining type
// suffices. Where that cannot be checked before the query runs, every value needs such a type.
#include <algorithm>
#include <array>

#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"

namespace epochgraph {
namespace {

// Adds the variables with stored data that `expression` reads and does not declare. False if it has
// a subquery.
bool collect_stored_variables(const Expression& expression, std::set<VariableId>& variables) {
  if (expression.subquery) return false;
  if (expression.kind == ExpressionKind::kVariable && !expression.type.source.empty()) {
    variables.insert(expression.variable);
  }
  for (const Expression& operand : expression.operands) {
    if (!collect_stored_variables(operand, variables)) return false;
  }
  if (expression.kind >= ExpressionKind::kListComprehension) variables.erase(expression.variable);
  return true;
}

}  // namespace

TypeSet QueryBinder::exchange_operand_types(TypeSet types) {
  if (is_first_pass_) return unnarrowed_types_.emplace_back(types);
  // The first pass may have ended with an error.
  if (unnarrowed_type_index_ == unnarrowed_types_.size()) return types;
  return unnarrowed_types_[unnarrowed_type_index_++];
}

bool QueryBinder::check_derived_comparison(BinaryOperator comparison, Expression& left,
                                           Expression& right,
                                           std::pair<TypeSet, TypeSet> unnarrowed_types,
                                           std::uint32_t offset) {
  const bool is_in = comparison == BinaryOperator::kIn;
  const bool is_left_stored = !left.type.source.empty();
  const bool is_stored_list = is_in && !is_left_stored;
  Expression& stored = is_left_stored ? left : right;
  const TypeSet types = is_left_stored ? unnarrowed_types.first : unnarrowed_types.second;
  if (!note_derived_comparison(stored, is_stored_list ? get_element_type(stored.type) : stored.type,
                               types, std::array{is_left_stored ? &right : &left},
                               is_in && is_left_stored, offset)) {
    return check_comparison(comparison, left, right, offset);
  }
  narrowed_comparisons_.back().is_inequality = comparison == BinaryOperator::kNotEqual;
  TypeSet& checked_types = is_stored_list ? stored.type.element_types : stored.type.types;
  const TypeSet narrowed_types = std::exchange(checked_types, types);
  const bool is_checked = check_comparison(comparison, left, right, offset);
  checked_types = narrowed_types;
  return is_checked;
}

bool QueryBinder::note_derived_comparison(const Expression& stored, const StaticType& stored_type,
                                          TypeSet unnarrowed_types,
                                          std::span<Expression* const> alternatives, bool is_list,
                                          std::uint32_t offset) {
  const TypeSet types = stored_type.types;
  if (stored_type.source.empty() || types.is_empty() || types == unnarrowed_types ||
      !types.is_subset_of(unnarrowed_types) || !unnarrowed_types.is_subset_of(kPrintableType)) {
    return false;
  }
  // A literal or a parameter is checked even without rows. Any other value may fail only in a row
  // that reaches it, and that check reads a single variable, which is null if the row has no value.
  const bool needs_row = std::ranges::any_of(alternatives, [&](const Expression* alternative) {
    if (alternative->kind == ExpressionKind::kVariable) {
      return !notes_[alternative->variable.value].parameter_index;
    }
    return alternative->kind > ExpressionKind::kParameter;
  });
  std::set<VariableId> variables;
  const bool has_variable = collect_stored_variables(stored, variables) && variables.size() == 1;
  if (needs_row && !has_variable) return false;

  PassedComparison passed = make_passed_comparison(offset);
  passed.property = {.type = stored_type, .operand_id = stored.operand_id};
  passed.derived_types = unnarrowed_types;
  passed.is_deferrable = needs_row;
  if (has_variable) passed.derived_variable = *variables.begin();
  for (const Expression* alternative : alternatives) {
    if (!alternative->type.source.empty()) return false;
    const ComparedOperand& operand =
        passed.alternatives.emplace_back(make_compared_operand(*alternative, is_list));
    const bool has_values = !operand.constants.empty() && !operand.constants[0].types;
    if (!has_values && !operand.evaluable.expression) return false;
  }
  narrowed_comparisons_.push_back(std::move(passed));
  return true;
}

bool QueryBinder::merge_derived_comparisons(std::size_t first_index,
                                            const Expression& disjunction) {
  const auto comparisons = std::span(narrowed_comparisons_).subspan(first_index);
  PassedComparison& merged = comparisons[0];
  const auto is_alternative = [&](const PassedComparison& passed, const Expression& condition) {
    return passed.derived_types == merged.derived_types && !passed.is_inequality &&
           !passed.is_exempt && passed.derived_variable &&
           passed.derived_variable == merged.derived_variable &&
           passed.property.type.types == merged.property.type.types &&
           passed.property.type.source == merged.property.type.source &&
           condition.kind == ExpressionKind::kBinary &&
           std::ranges::count(condition.operands, passed.property.operand_id,
                              &Expression::operand_id) > 0;
  };
  if (!std::ranges::equal(comparisons, disjunction.operands, is_alternative)) return false;
  for (PassedComparison& passed : comparisons.subspan(1)) {
    std::ranges::move(passed.alternatives, std::back_inserter(merged.alternatives));
    merged.is_deferrable |= passed.is_deferrable;
  }
  narrowed_comparisons_.resize(first_index + 1);
  return true;
}

}  // namespace epochgraph
