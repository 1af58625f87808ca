// The inputs of a compared operand. An operand without a hash, such as the variable of a
// quantifier, can have the values of another operand only if both have a common input.
#include <absl/hash/hash.h>

#include <algorithm>

#include "cypher/binder/query_binder.h"
#include "cypher/functions/function_tables.h"
#include "cypher/value/comparison.h"

namespace epochgraph {
namespace {

// Bounds the time and the memory for one operand.
constexpr std::size_t kMaxOriginStepCount = 64;

bool is_selector_operand(const Expression& expression, std::size_t operand_index) {
  if (expression.kind == ExpressionKind::kListComprehension) return operand_index == 0;
  return expression.function != nullptr && expression.function->name == kSliceFunction &&
         operand_index > 0;
}

}  // namespace

std::vector<QueryBinder::ValueOrigin> QueryBinder::list_origins(
    const Expression& expression) const {
  std::vector<ValueOrigin> origins;
  std::size_t step_count = 0;
  if (!collect_origins(expression, {}, origins, step_count)) return {};
  const auto is_literal = [](const ValueOrigin& origin) {
    return origin.kind == ValueOrigin::Kind::kLiteral;
  };
  if (!std::ranges::all_of(origins, is_literal)) std::erase_if(origins, is_literal);
  return origins;
}

bool QueryBinder::collect_origins(const Expression& expression,
                                  std::vector<std::uint64_t> key_hashes,
                                  std::vector<ValueOrigin>& origins,
                                  std::size_t& step_count) const {
  if (++step_count > kMaxOriginStepCount || expression.subquery) return false;
  const auto collect_constant = [&](const ComparedConstant& constant) {
    if (constant.expression) return collect_origins(*constant.expression, {}, origins, step_count);
    if (!constant.parameter_index) {
      origins.push_back({ValueOrigin::Kind::kLiteral, {hash_value(constant.literal)}});
      return true;
    }
    std::vector<std::uint64_t> path{*constant.parameter_index};
    for (const std::optional<std::string>& key : constant.path) {
      if (key) path.push_back(absl::HashOf(*key));
    }
    path.insert(path.end(), key_hashes.begin(), key_hashes.end());
    origins.push_back({ValueOrigin::Kind::kParameter, std::move(path)});
    return true;
  };
  if (expression.kind == ExpressionKind::kLiteral) {
    return collect_constant({.literal = expression.literal});
  }
  if (expression.kind == ExpressionKind::kParameter) {
    return collect_constant({.parameter_index = expression.parameter_index});
  }
  if (expression.kind == ExpressionKind::kVariable) {
    const VariableNotes& notes = notes_[expression.variable.value];
    if (!notes.constants.empty()) return std::ranges::all_of(notes.constants, collect_constant);
    origins.insert(origins.end(), notes.origins.begin(), notes.origins.end());
    step_count += notes.origins.size();
    return !notes.origins.empty() && step_count <= kMaxOriginStepCount;
  }
  if (expression.kind == ExpressionKind::kProperty) {
    key_hashes.insert(key_hashes.begin(), absl::HashOf(expression.name));
  } else if (expression.function == nullptr ||
             expression.function->name != kCheckComparableFunction) {
    std::vector<ValueOrigin> selectors;
    const std::size_t first_index = origins.size();
    for (std::size_t index = 0; index < expression.operands.size(); ++index) {
      auto& operand_origins = is_selector_operand(expression, index) ? selectors : origins;
      if (!collect_origins(expression.operands[index], {}, operand_origins, step_count))
        return false;
    }
    const bool has_parameter =
        std::ranges::count(std::span(origins).subspan(first_index), ValueOrigin::Kind::kParameter,
                           &ValueOrigin::kind) > 0;
    for (ValueOrigin& selector : selectors) {
      origins.emplace_back(std::move(selector)).is_selector |= has_parameter;
    }
    return true;
  }
  return collect_origins(expression.operands[0], std::move(key_hashes), origins, step_count);
}

bool QueryBinder::has_common_origin(const ComparedOperand& left, const ComparedOperand& right,
                                    bool ignores_selectors) {
  const auto is_overlapping = [&](const ValueOrigin& first, const ValueOrigin& second) {
    if (ignores_selectors && (first.is_selector || second.is_selector)) return false;
    const auto [first_end, second_end] = std::ranges::mismatch(first.path, second.path);
    return first.kind == second.kind &&
           (first_end == first.path.end() || second_end == second.path.end());
  };
  return std::ranges::find_first_of(left.origins, right.origins, is_overlapping) !=
         left.origins.end();
}

}  // namespace epochgraph
