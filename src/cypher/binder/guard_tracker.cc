#include "cypher/binder/guard_tracker.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "cypher/binder/query_binder.h"
#include "cypher/functions/function_tables.h"
#include "cypher/value/comparison.h"

namespace epochgraph {
namespace {

// These bound the memory and the depth of the copies. Sizes count subexpressions.
constexpr std::size_t kMaxExpressionSize = 256;
constexpr std::size_t kMaxReservedSize = 8192;
constexpr std::size_t kMaxGuardCount = 16;
constexpr std::size_t kMaxLoopDepth = 4;

// Adds the subexpressions of `expression` to `size`, and fails above kMaxExpressionSize.
bool is_evaluable(const Expression& expression,
                  const std::map<VariableId, std::size_t>& inlined_sizes,
                  std::vector<VariableId>& loop_variables, std::size_t& size) {
  const FunctionDefinition* const function = expression.function;
  if (++size > kMaxExpressionSize || expression.subquery ||
      (function != nullptr && (function->is_volatile || function->name == "epochgraph.age_ms"))) {
    return false;
  }
  if (expression.kind == ExpressionKind::kVariable) {
    const auto entry = inlined_sizes.find(expression.variable);
    if (entry == inlined_sizes.end()) {
      return std::ranges::count(loop_variables, expression.variable) > 0;
    }
    size += entry->second - 1;
    return size <= kMaxExpressionSize;
  }
  if (expression.kind >= ExpressionKind::kListComprehension) {
    loop_variables.push_back(expression.variable);
  }
  if (expression.kind == ExpressionKind::kReduce) loop_variables.push_back(expression.accumulator);
  return std::ranges::all_of(expression.operands, [&](const Expression& operand) {
    return is_evaluable(operand, inlined_sizes, loop_variables, size);
  });
}

std::size_t count_subexpressions(const Expression& expression) {
  std::size_t count = 1;
  for (const Expression& operand : expression.operands) count += count_subexpressions(operand);
  return count;
}

Expression make_case_expression(Expression condition, Expression result, Value default_value) {
  return {.kind = ExpressionKind::kCase,
          .operands = make_operands(std::move(condition), std::move(result),
                                    make_literal_expression(std::move(default_value)))};
}

// Moves the definition of each alias to `aliases`, after those that it reads.
void extract_aliases(Expression& expression, std::vector<Expression>& aliases) {
  for (Expression& operand : expression.operands) extract_aliases(operand, aliases);
  if (expression.kind != ExpressionKind::kVariable || expression.operands.empty()) return;
  if (std::ranges::count(aliases, expression.variable, &Expression::variable) == 0) {
    aliases.push_back(expression);
  }
  expression.operands.clear();
}

Expression make_comprehension(VariableId variable, Expression list, Expression result) {
  return {.kind = ExpressionKind::kListComprehension,
          .operands = make_operands(
              std::move(list), make_literal_expression(Value::make_bool(true)), std::move(result)),
          .variable = variable};
}

// `head([alias IN [definition] | expression])` for each alias that has its definition as an
// operand.
Expression hoist_aliases(Expression expression) {
  std::vector<Expression> aliases;
  extract_aliases(expression, aliases);
  for (; !aliases.empty(); aliases.pop_back()) {
    Expression list{.kind = ExpressionKind::kList, .operands = std::move(aliases.back().operands)};
    expression = make_call_expression(
        "head", make_operands(make_comprehension(aliases.back().variable, std::move(list),
                                                 std::move(expression))));
  }
  return expression;
}

// True if a part of `expression`, outside the aliases, computes a value that reads no variable.
bool has_computed_constant(const Expression& expression) {
  if (expression.kind <= ExpressionKind::kVariable) return false;
  return (expression.kind > ExpressionKind::kProperty && is_small_constant(expression)) ||
         std::ranges::any_of(expression.operands, has_computed_constant);
}

}  // namespace

bool is_small_constant(const Expression& expression) {
  std::vector<VariableId> loop_variables;
  std::size_t size = 0;
  return is_evaluable(expression, {}, loop_variables, size);
}

void merge_guards(std::span<const EvaluableExpression> added_guards,
                  std::vector<EvaluableExpression>& guards) {
  for (const EvaluableExpression& guard : added_guards) {
    if (guards.size() < kMaxGuardCount &&
        std::ranges::count(guards, guard.hash, &EvaluableExpression::hash) == 0) {
      guards.push_back(guard);
    }
  }
}

void GuardTracker::begin_part() {
  parts_.push_back({.parent_index = part_index_});
  part_index_ = parts_.size() - 1;
}

void GuardTracker::end_part() { part_index_ = parts_[part_index_].parent_index; }

bool GuardTracker::is_nested_part(std::size_t inner_index, std::size_t outer_index) const {
  while (inner_index > outer_index) inner_index = parts_[inner_index].parent_index;
  return inner_index == outer_index;
}

void GuardTracker::define_variable(VariableId variable, const Expression& expression,
                                   bool is_unwound) {
  EvaluableExpression definition = make_evaluable(expression, is_unwound);
  if (!definition.expression) return;
  std::set<VariableId> variables;
  collect_unwound_variables(*definition.expression, variables);
  if (!is_unwound && variables.empty() && definition.expression->kind > ExpressionKind::kProperty) {
    definition.expression =
        std::make_shared<const Expression>(Expression{.kind = ExpressionKind::kVariable,
                                                      .type = expression.type,
                                                      .operands = {*definition.expression},
                                                      .variable = variable});
  }
  inlined_sizes_[variable] = is_unwound ? 1 : count_subexpressions(*definition.expression);
  (is_unwound ? unwound_lists_ : aliases_)[variable] = std::move(definition);
}

EvaluableExpression GuardTracker::make_evaluable(const Expression& expression, bool is_list) {
  std::vector<VariableId> loop_variables;
  std::size_t size = 0;
  if (!is_evaluable(expression, inlined_sizes_, loop_variables, size) || !reserve_size(size)) {
    return {};
  }
  Expression inlined = expression;
  inline_aliases(inlined);
  std::set<VariableId> variables;
  collect_unwound_variables(inlined, variables);
  if (variables.size() > kMaxLoopDepth) return {};
  const std::uint64_t hash = hash_expression(inlined);
  return {std::make_shared<const Expression>(std::move(inlined)),
          is_list ? combine_hashes(hash, 1) : hash};
}

std::optional<Expression> GuardTracker::make_case_condition(const Expression* subject,
                                                            const Expression& test) const {
  std::vector<VariableId> loop_variables;
  std::size_t size = 0;
  if (!is_evaluable(test, inlined_sizes_, loop_variables, size)) return std::nullopt;
  if (subject == nullptr) return test;
  if (!is_evaluable(*subject, inlined_sizes_, loop_variables, size)) return std::nullopt;
  return Expression{.kind = ExpressionKind::kBinary,
                    .operands = make_operands(*subject, test),
                    .binary_operator = BinaryOperator::kEqual};
}

void GuardTracker::append_guard(const Expression& condition, bool is_negated,
                                std::vector<EvaluableExpression>& guards) {
  if (guards.size() == kMaxGuardCount) return;
  EvaluableExpression guard = make_evaluable(condition);
  if (guard.expression && is_negated) {
    guard = make_evaluable(make_case_expression(
        condition, make_literal_expression(Value::make_bool(false)), Value::make_bool(true)));
  }
  if (guard.expression) guards.push_back(std::move(guard));
}

void GuardTracker::add_part_guards(std::span<const Expression> conjuncts) {
  for (const Expression& conjunct : conjuncts) {
    append_guard(conjunct, false, parts_[part_index_].guards);
  }
}

std::vector<EvaluableExpression> GuardTracker::list_guards(
    std::size_t part_index, std::span<const EvaluableExpression> local_guards) const {
  std::vector<EvaluableExpression> guards;
  const QueryPart& part = parts_[part_index];
  if (part_index != 0) guards = list_guards(part.parent_index, part.guards);
  merge_guards(local_guards, guards);
  return guards;
}

bool GuardTracker::transfer_guard(EvaluableExpression& guard, const Expression& operand) const {
  std::set<VariableId> variables;
  collect_unwound_variables(operand, variables);
  Expression condition = *guard.expression;
  replace_variables(condition, variables);
  std::set<VariableId> guard_variables;
  collect_unwound_variables(condition, guard_variables);
  guard.expression = std::make_shared<const Expression>(std::move(condition));
  return (variables.empty() && guard_variables.size() == 1) ||
         std::ranges::includes(variables, guard_variables);
}

// `[row IN list | CASE WHEN guard THEN operand END]`, since the check ignores null.
std::optional<ComparedConstant> GuardTracker::make_guarded_constant(
    const Expression& operand, bool is_list, std::span<const EvaluableExpression> guards) {
  if (reserved_size_ > kMaxReservedSize) return std::nullopt;
  std::set<VariableId> variables;
  collect_unwound_variables(operand, variables);
  Expression values = operand;
  for (std::size_t index = guards.size(); index-- > 0;) {
    Expression condition = *guards[index].expression;
    std::set<VariableId> guard_variables;
    collect_unwound_variables(condition, guard_variables);
    // The guard must pass for some values of the variables that `operand` does not read.
    for (auto entry = guard_variables.rbegin(); entry != guard_variables.rend(); ++entry) {
      if (variables.contains(*entry)) continue;
      condition = {.kind = ExpressionKind::kQuantifier,
                   .operands = make_operands(*unwound_lists_.at(*entry).expression, condition),
                   .variable = *entry,
                   .quantifier = Quantifier::kAny};
    }
    values = make_case_expression(std::move(condition), std::move(values), {});
  }
  values = make_loops(std::move(values), variables);
  if (!reserve_size(count_subexpressions(values))) return std::nullopt;
  ComparedConstant constant{
      .expression = std::make_shared<const Expression>(make_loops(operand, variables)),
      .repeats_constant = !variables.empty() && has_computed_constant(operand)};
  if (!guards.empty()) {
    constant.guarded_expression = std::make_shared<const Expression>(std::move(values));
  }
  constant.path.resize(variables.size() + (is_list ? 1 : 0));
  return constant;
}

Expression GuardTracker::make_loops(Expression values, std::set<VariableId> variables) const {
  // A list reads only variables with lower ids, so those become the outer loops.
  while (!variables.empty()) {
    const VariableId variable = variables.extract(std::prev(variables.end())).value();
    values =
        make_comprehension(variable, *unwound_lists_.at(variable).expression, std::move(values));
  }
  return hoist_aliases(std::move(values));
}

// Also removes the type checks, which differ between comparisons of the same values.
void GuardTracker::inline_aliases(Expression& expression) const {
  while (expression.function != nullptr && expression.function->name == kCheckComparableFunction) {
    Expression checked_value = std::move(expression.operands[0]);
    expression = std::move(checked_value);
  }
  for (Expression& operand : expression.operands) inline_aliases(operand);
  if (expression.kind != ExpressionKind::kVariable) return;
  const auto entry = aliases_.find(expression.variable);
  if (entry != aliases_.end()) expression = *entry->second.expression;
}

void GuardTracker::replace_variables(Expression& expression,
                                     const std::set<VariableId>& variables) const {
  for (Expression& operand : expression.operands) replace_variables(operand, variables);
  if (expression.kind != ExpressionKind::kVariable || variables.contains(expression.variable))
    return;
  const auto entry = unwound_lists_.find(expression.variable);
  if (entry == unwound_lists_.end()) return;
  for (const VariableId variable : variables) {
    if (unwound_lists_.at(variable).hash == entry->second.hash) expression.variable = variable;
  }
}

std::uint64_t GuardTracker::hash_expression(const Expression& expression) const {
  if (expression.kind == ExpressionKind::kVariable) {
    if (!expression.operands.empty()) return hash_expression(expression.operands[0]);
    const auto entry = unwound_lists_.find(expression.variable);
    if (entry != unwound_lists_.end()) return entry->second.hash;
  }
  std::uint64_t hash =
      absl::HashOf(expression.kind, hash_value(expression.literal), expression.parameter_index,
                   expression.name, expression.keys, expression.unary_operator,
                   expression.binary_operator, expression.quantifier, expression.function);
  for (const Expression& operand : expression.operands) {
    hash = absl::HashOf(hash, hash_expression(operand));
  }
  return hash;
}

void GuardTracker::collect_unwound_variables(const Expression& expression,
                                             std::set<VariableId>& variables) const {
  if (variables.size() > kMaxLoopDepth) return;
  for (const Expression& operand : expression.operands) {
    collect_unwound_variables(operand, variables);
  }
  if (expression.kind != ExpressionKind::kVariable) return;
  const auto entry = unwound_lists_.find(expression.variable);
  if (entry != unwound_lists_.end() && variables.insert(entry->first).second) {
    collect_unwound_variables(*entry->second.expression, variables);
  }
}

bool GuardTracker::reserve_size(std::size_t size) {
  reserved_size_ += size;
  return reserved_size_ <= kMaxReservedSize;
}

}  // namespace epochgraph
