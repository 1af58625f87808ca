// A comparison that is legal for a node of any label may match nothing once a later clause gives
// the label. It is then a typing error, unless one of its values has a type that the label allows.
#include <absl/hash/hash.h>

#include <algorithm>

#include "cypher/binder/binder.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

// These keep a chain of aliases linear in the length of the query.
constexpr std::size_t kMaxConstantPathLength = 4;
constexpr std::size_t kMaxNotedCount = 8;
// Bounds the comparisons of the same values that one check examines.
constexpr std::size_t kMaxSharingCount = 64;
// Bounds those among them that need an expression of their own, because of further guards.
constexpr std::size_t kMaxGuardedSharingCount = 8;

bool is_element_property(const Expression& expression) {
  return expression.kind == ExpressionKind::kProperty &&
         expression.operands[0].kind == ExpressionKind::kVariable &&
         is_graph_element(expression.operands[0].type.types);
}

// True for a component of a temporal value, such as a date's year, which has_comparable_value does
// not read.
bool is_temporal_component(const Expression& expression) {
  return expression.kind == ExpressionKind::kProperty &&
         !expression.operands[0].type.types.intersects(ValueType::kMap);
}

// True if a value at the end of `path` has one of `types`. Sets `mismatch` to the type of any other
// but null.
bool has_comparable_value(const Value& value, std::span<const std::optional<std::string>> path,
                          TypeSet types, TypeSet& mismatch) {
  if (value.is_null()) return false;
  if (path.empty()) {
    mismatch = value.get_type();
    return types.intersects(value.get_type());
  }
  const auto test_part = [&](const Value& part) {
    return has_comparable_value(part, path.subspan(1), types, mismatch);
  };
  if (const std::optional<std::string>& key = path[0]) {
    // A part of anything but a map, such as a date's year, is unknown.
    if (!value.is_map()) return true;
    const Value* const field = value.find_entry(*key);
    return field != nullptr && test_part(*field);
  }
  return value.is_list() ? std::ranges::any_of(value.get_elements(), test_part) : test_part(value);
}

// As list_constants, for an expression that the gateway evaluates before the query runs.
std::vector<ComparedConstant> list_computed_constant(const Expression& expression, bool is_list) {
  if (!is_small_constant(expression)) return {};
  ComparedConstant constant{.expression = std::make_shared<const Expression>(expression)};
  if (is_list) constant.path.emplace_back();
  return {std::move(constant)};
}

// As list_constants, for a value that differs between rows but has a static type.
std::vector<ComparedConstant> list_typed_constant(const Expression& expression, bool is_list) {
  const StaticType type = is_list ? get_element_type(expression.type) : expression.type;
  if (type.types.is_empty() || type.types == kAnyType) return {};
  return {{.types = type.types}};
}

std::uint32_t get_operand_id(const Expression& operand) {
  const bool is_check = operand.kind == ExpressionKind::kFunction &&
                        operand.function->name == kCheckComparableFunction;
  return is_check && operand.operand_id == 0 ? get_operand_id(operand.operands[0])
                                             : operand.operand_id;
}

// Identifies the values of an operand that is not evaluable. 0 if they are unknown.
std::uint64_t hash_constants(std::span<const ComparedConstant> constants) {
  std::uint64_t hash = 0;
  for (const ComparedConstant& constant : constants) {
    if (constant.types) return absl::HashOf(constant.types->get_bits());
    if (constant.hash == 0) return 0;
    hash = hash == 0 ? constant.hash : absl::HashOf(hash, constant.hash);
    for (const std::optional<std::string>& key : constant.path) {
      if (key) hash = absl::HashOf(hash, *key);
    }
  }
  return hash;
}

// Absent ids stand for all.
template <typename Id>
bool includes_ids(const std::optional<std::vector<Id>>& ids,
                  const std::optional<std::vector<Id>>& other_ids) {
  return !ids || (other_ids && std::ranges::includes(*ids, *other_ids));
}

enum class GuardMode : std::uint8_t { kStepLimited, kIgnored, kComplete };

// The type of a value that fails `check`, or no type if it passes. Absent if that depends on a
// guard whose evaluation fails.
std::optional<TypeSet> find_mismatched_type(const AlternativesCheck& check,
                                            std::span<const Value> parameters,
                                            ComparedValueReader read_value, GuardMode mode) {
  const bool is_step_limited = mode == GuardMode::kStepLimited;
  bool has_unknown_guard = false;
  TypeSet other_types;
  for (const ComparedConstant& constant : check.alternatives) {
    if (constant.guard && mode != GuardMode::kIgnored) {
      const Value* const guard_value = read_value(constant.guard_index, is_step_limited);
      has_unknown_guard |= guard_value == nullptr;
      if (guard_value == nullptr || guard_value->is_null()) continue;
    }
    const Value* value = &constant.literal;
    if (constant.parameter_index) value = &parameters[*constant.parameter_index];
    if (constant.guarded_expression && mode != GuardMode::kIgnored) {
      value = read_value(constant.guarded_index, is_step_limited);
      has_unknown_guard |= value == nullptr;
      if (value == nullptr) continue;
    } else if (constant.expression) {
      value = read_value(constant.expression_index, constant.repeats_constant);
      if (value == nullptr) return TypeSet();  // It may have any type.
    }
    if (constant.types) other_types = *constant.types;
    const TypeSet types = widen_numbers(check.types.types_by_depth[0] | constant.shared_types);
    if (constant.types ? types.intersects(other_types)
                       : has_comparable_value(*value, constant.path, types, other_types)) {
      return TypeSet();
    }
  }
  return has_unknown_guard ? std::nullopt : std::optional(other_types);
}

}  // namespace

Status check_alternatives(const AlternativesCheck& check, std::span<const Value> parameters,
                          ComparedValueReader read_value) {
  const auto find_type = [&](GuardMode mode) {
    return find_mismatched_type(check, parameters, read_value, mode);
  };
  std::optional<TypeSet> guarded_type = find_type(GuardMode::kStepLimited);
  if (!guarded_type) {
    const TypeSet unguarded_type = find_type(GuardMode::kIgnored).value_or(TypeSet());
    if (unguarded_type.is_empty()) return {};
    guarded_type = find_type(GuardMode::kComplete);
    if (!guarded_type && check.is_derived) guarded_type = unguarded_type;
  }
  const TypeSet type = guarded_type.value_or(TypeSet());
  if (type.is_empty()) return {};
  return make_error(
      ErrorCode::kEvaluationError, "{}",
      describe_impossible_comparison(check.description, check.types.types_by_depth[0], type));
}

std::vector<ComparedConstant> QueryBinder::list_constants(const Expression& expression,
                                                          bool is_list) const {
  std::vector<ComparedConstant> constants;
  const auto append_step = [&](const std::optional<std::string>& key) {
    for (ComparedConstant& constant : constants) {
      if (constant.path.size() == kMaxConstantPathLength) return constants.clear();
      constant.path.push_back(key);
    }
  };
  if (expression.kind == ExpressionKind::kLiteral) {
    constants.push_back({.literal = expression.literal});
  } else if (expression.kind == ExpressionKind::kParameter) {
    constants.push_back({.parameter_index = expression.parameter_index});
  } else if (expression.kind == ExpressionKind::kVariable) {
    constants = notes_[expression.variable.value].constants;
  } else if (expression.kind == ExpressionKind::kProperty) {
    constants = list_constants(expression.operands[0], false);
    append_step(expression.name);
  } else if (expression.kind == ExpressionKind::kFunction &&
             expression.function->name == kCheckComparableFunction) {
    return list_constants(expression.operands[0], is_list);
  } else if (expression.kind == ExpressionKind::kList && is_list) {
    for (const Expression& element : expression.operands) {
      std::vector<ComparedConstant> values = list_constants(element, false);
      if (values.empty()) return {};
      std::ranges::move(values, std::back_inserter(constants));
    }
    return constants;
  }
  if (is_list) append_step(std::nullopt);
  return constants.empty() ? list_computed_constant(expression, is_list) : constants;
}

std::vector<ComparedConstant> QueryBinder::list_noted_constants(const Expression& expression,
                                                                bool is_list) const {
  std::vector<ComparedConstant> constants = list_constants(expression, is_list);
  if (constants.size() > kMaxNotedCount) return list_computed_constant(expression, is_list);
  return constants;
}

void QueryBinder::note_constants(VariableId variable, const Expression& expression, bool is_list) {
  notes_[variable.value].constants = list_noted_constants(expression, is_list);
  notes_[variable.value].origins = list_origins(expression);
  guard_tracker_.define_variable(variable, expression, is_list);
}

std::vector<ComparedConstant> QueryBinder::list_guarded_constants(const Expression& expression,
                                                                  std::size_t part_index) {
  const EvaluableExpression evaluable = guard_tracker_.make_evaluable(expression);
  if (!evaluable.expression) return list_constants(expression, false);
  const auto guards = guard_tracker_.list_guards(part_index, {});
  auto constant = guard_tracker_.make_guarded_constant(*evaluable.expression, false, guards);
  if (!constant) return {};
  constant->hash = evaluable.hash;
  for (const EvaluableExpression& guard : guards)
    constant->hash = absl::HashOf(constant->hash, guard.hash);
  return {*std::move(constant)};
}

void QueryBinder::note_column_constants(VariableId variable, const UnionQuery& query,
                                        std::size_t column_index) {
  std::vector<ComparedConstant> constants;
  for (const SingleQuery& branch : query.branches) {
    const VariableId column = branch.result_variables[column_index];
    std::vector<ComparedConstant> values =
        list_guarded_constants(make_variable_expression(column), notes_[column.value].part_index);
    if (values.empty() || constants.size() + values.size() > kMaxNotedCount) return;
    std::ranges::move(values, std::back_inserter(constants));
  }
  notes_[variable.value].constants = std::move(constants);
}

void QueryBinder::note_aggregated_constants(const AggregateCall& call) {
  using enum AggregateFunction;
  if (call.function != kMin && call.function != kMax && call.function != kCollect) return;
  notes_[call.variable.value].origins = list_origins(call.arguments[0]);
  std::vector<ComparedConstant> constants =
      list_guarded_constants(call.arguments[0], guard_tracker_.get_part_index());
  if (call.function == kCollect) {
    // The lists that contain the values stand for the result.
    for (ComparedConstant& constant : constants) {
      if (constant.path.empty() || constant.path.back()) return;
      constant.path.pop_back();
    }
  }
  notes_[call.variable.value].constants = std::move(constants);
}

QueryBinder::PassedComparison QueryBinder::make_passed_comparison(std::uint32_t offset) const {
  return {.offset = offset,
          .part_index = guard_tracker_.get_part_index(),
          // The compared node or edge is one of the variables that are not evaluable. The
          // guards only approximate which combinations of several unwound values remain.
          .is_deferrable = query_.variables.size() > guard_tracker_.get_variable_count() + 1 ||
                           guard_tracker_.get_unwound_count() > 1};
}

QueryBinder::ComparedOperand QueryBinder::make_compared_operand(const Expression& expression,
                                                                bool is_list) {
  std::vector<ComparedConstant> constants = list_constants(expression, is_list);
  if (constants.empty()) constants = list_typed_constant(expression, is_list);
  EvaluableExpression evaluable = guard_tracker_.make_evaluable(expression, is_list);
  const std::uint64_t hash = evaluable.expression ? evaluable.hash : hash_constants(constants);
  return {std::move(constants),    std::move(evaluable), is_list, get_operand_id(expression), hash,
          list_origins(expression)};
}

bool QueryBinder::collect_alternatives(const Expression& condition, PassedComparison& passed) {
  if (condition.kind == ExpressionKind::kOr) {
    return std::ranges::all_of(condition.operands, [&](const Expression& operand) {
      return collect_alternatives(operand, passed);
    });
  }
  const BinaryOperator comparison = condition.binary_operator;
  const bool is_in = comparison == BinaryOperator::kIn;
  // `<>` with another type keeps the row, so it hides nothing.
  if (condition.kind != ExpressionKind::kBinary ||
      (!is_in && comparison != BinaryOperator::kEqual && !is_ordering_comparison(comparison) &&
       !is_string_comparison(comparison))) {
    return false;
  }
  const std::size_t property_index = is_in || is_element_property(condition.operands[0]) ? 0 : 1;
  const Expression& property = condition.operands[property_index];
  if (!is_element_property(property)) return false;
  if (passed.property.kind != ExpressionKind::kProperty) passed.property = property;
  if (property.name != passed.property.name ||
      property.operands[0].variable != passed.property.operands[0].variable) {
    return false;
  }
  const Expression& other = condition.operands[1 - property_index];
  const ComparedOperand& operand =
      passed.alternatives.emplace_back(make_compared_operand(other, is_in));
  return !operand.constants.empty() || operand.evaluable.expression;
}

void QueryBinder::recheck_comparison(PassedComparison& passed, VariableId variable) {
  const StaticType& type = get_variable_type(variable);
  const StaticType& checked_type = passed.property.operands[0].type;
  if (includes_ids(type.labels, checked_type.labels) &&
      includes_ids(type.written_labels, checked_type.written_labels) &&
      includes_ids(type.edge_types, checked_type.edge_types) &&
      includes_ids(type.written_edge_types, checked_type.written_edge_types)) {
    return;
  }
  const TypeSet checked_types = passed.property.type.types;
  passed.property =
      make_property(make_variable_expression(variable), passed.property.name, passed.offset);
  const TypeSet types = passed.property.type.types;
  if (types != checked_types && !types.is_empty()) narrowed_comparisons_.push_back(passed);
}

TypeSet QueryBinder::get_types_before_narrowing(const Expression& operand) const {
  const TypeSet types = operand.type.types;
  if (!is_element_property(operand) || types.is_empty()) return types;
  const VariableId variable = operand.operands[0].variable;
  if (!notes_[variable.value].narrowed_type) return types;
  const TypeSet declared_types =
      get_declared_types(query_.variables[variable.value].type, operand.name, schema_);
  return types.is_subset_of(declared_types) ? declared_types : types;
}

void QueryBinder::check_narrowed_case(Expression& expression, std::uint32_t offset) {
  std::vector<Expression>& operands = expression.operands;
  const TypeSet narrowed_types = operands[0].type.types;
  const TypeSet declared_types = get_types_before_narrowing(operands[0]);
  const TypeSet unnarrowed_types = exchange_operand_types(narrowed_types);
  std::vector<Expression*> alternatives;
  for (std::size_t index = 1; index + 1 < operands.size(); index += 2) {
    operands[index].operand_id = ++operand_count_;
    alternatives.push_back(&operands[index]);
  }
  if (declared_types != narrowed_types) {
    PassedComparison passed = make_passed_comparison(offset);
    passed.property = operands[0];
    for (const Expression* alternative : alternatives) {
      passed.alternatives.push_back(make_compared_operand(*alternative, false));
    }
    narrowed_comparisons_.push_back(std::move(passed));
    operands[0].type.types = declared_types;
  } else if (note_derived_comparison(operands[0], operands[0].type, unnarrowed_types, alternatives,
                                     false, offset)) {
    operands[0].type.types = unnarrowed_types;
  }
  check_simple_case(expression, offset);
  operands[0].type.types = narrowed_types;
}

bool QueryBinder::widen_member_types(Expression& collection) const {
  const bool is_map = collection.kind == ExpressionKind::kMap;
  if (!is_map && collection.kind != ExpressionKind::kList) return false;
  bool is_widened = false;
  for (Expression& member : collection.operands) {
    const TypeSet types = get_types_before_narrowing(member);
    is_widened |= std::exchange(member.type.types, types) != types || widen_member_types(member);
  }
  if (!is_widened) return false;
  StaticType type = is_map ? infer_map_type(collection.keys, collection.operands)
                           : infer_list_type(collection.operands);
  type.source = std::move(collection.type.source);
  collection.type = std::move(type);
  return true;
}

bool QueryBinder::check_narrowed_comparison(BinaryOperator comparison, Expression& left,
                                            Expression& right, std::uint32_t offset) {
  const bool is_in = comparison == BinaryOperator::kIn;
  const auto [property, other] =
      is_in || is_element_property(left) ? std::tie(left, right) : std::tie(right, left);
  if (!is_element_property(property)) {
    widen_member_types(left);
    widen_member_types(right);
  }
  if (is_string_comparison(comparison)) return check_comparison(comparison, left, right, offset);
  const TypeSet left_types = exchange_operand_types(left.type.types);
  const TypeSet right_types =
      exchange_operand_types(is_in ? get_element_type(right.type).types : right.type.types);
  const TypeSet narrowed_types = property.type.types;
  const TypeSet declared_types = get_types_before_narrowing(property);
  if (declared_types == narrowed_types) {
    return check_derived_comparison(comparison, left, right, {left_types, right_types}, offset);
  }
  // Values that are unknown before the query runs pass, since no single row can show that none has
  // a narrowed type.
  PassedComparison& passed = narrowed_comparisons_.emplace_back(make_passed_comparison(offset));
  passed.property = property;
  passed.alternatives.push_back(make_compared_operand(other, is_in));
  passed.is_inequality = comparison == BinaryOperator::kNotEqual;
  property.type.types = declared_types;
  const bool is_checked = check_comparison(comparison, left, right, offset);
  property.type.types = narrowed_types;
  return is_checked;
}

bool QueryBinder::merge_narrowed_comparisons(std::size_t first_index,
                                             const Expression& disjunction) {
  if (first_index == narrowed_comparisons_.size()) return false;
  if (narrowed_comparisons_[first_index].derived_types) {
    return merge_derived_comparisons(first_index, disjunction);
  }
  PassedComparison merged = make_passed_comparison(narrowed_comparisons_[first_index].offset);
  if (!collect_alternatives(disjunction, merged)) return false;
  narrowed_comparisons_.resize(first_index);
  narrowed_comparisons_.push_back(std::move(merged));
  return true;
}

void QueryBinder::exempt_narrowed_comparisons(std::size_t first_index) {
  for (PassedComparison& passed : std::span(narrowed_comparisons_).subspan(first_index)) {
    passed.is_exempt |= passed.part_index == guard_tracker_.get_part_index();
  }
}

void QueryBinder::guard_narrowed_comparisons(std::size_t first_index,
                                             std::span<const EvaluableExpression> guards) {
  for (PassedComparison& passed : std::span(narrowed_comparisons_).subspan(first_index)) {
    // An enclosing condition may exclude the values for which an inner one fails.
    std::vector<EvaluableExpression> merged_guards;
    merge_guards(guards, merged_guards);
    merge_guards(passed.local_guards, merged_guards);
    passed.local_guards = std::move(merged_guards);
  }
}

void QueryBinder::add_narrowing_checks() {
  if (narrowed_comparisons_.empty()) return;
  std::map<std::uint64_t, std::vector<const PassedComparison*>> comparisons_by_hash;
  std::vector<const PassedComparison*> all_comparisons;
  const auto add_comparison = [&](const PassedComparison& passed) {
    if (all_comparisons.size() < kMaxSharingCount) all_comparisons.push_back(&passed);
    auto& comparisons = comparisons_by_hash[passed.alternatives[0].hash];
    if (comparisons.size() < kMaxSharingCount) comparisons.push_back(&passed);
  };
  for (const VariableNotes& notes : notes_)
    std::ranges::for_each(notes.comparisons, add_comparison);
  std::ranges::for_each(narrowed_comparisons_, add_comparison);
  for (const PassedComparison& passed : narrowed_comparisons_) {
    if (passed.is_exempt && !passed.derived_types) continue;
    // Values with the hash 0 may be those of a comparison with any hash.
    const std::uint64_t hash = passed.alternatives[0].hash;
    auto sharing_comparisons = hash == 0 ? all_comparisons : comparisons_by_hash[0];
    if (hash != 0) {
      const auto& same_comparisons = comparisons_by_hash[hash];
      sharing_comparisons.insert(sharing_comparisons.begin(), same_comparisons.begin(),
                                 same_comparisons.end());
    }
    std::erase_if(sharing_comparisons, [&](const PassedComparison* other) {
      return !shares_compared_values(passed, *other);
    });
    add_alternatives_check(passed, sharing_comparisons);
  }
}

bool QueryBinder::shares_compared_values(const PassedComparison& passed,
                                         const PassedComparison& other) const {
  const bool is_derived = passed.derived_types || other.derived_types;
  // A negated or conditional comparison may be meant for the ids of another label, and so may one
  // of several alternatives. For those, any common input or static type suffices.
  const bool is_strict =
      !passed.is_inequality && !passed.is_exempt && passed.alternatives.size() == 1;
  const auto is_same_operand = [&](const ComparedOperand& left, const ComparedOperand& right) {
    const bool has_origins = !left.origins.empty() && !right.origins.empty();
    if (left.hash == 0 || right.hash == 0) {
      return has_origins ? has_common_origin(left, right, is_strict) : !is_derived;
    }
    if (left.hash != right.hash) return false;
    // The hash of a static type does not identify the values.
    const bool has_type_hash = !left.evaluable.expression && left.constants[0].types;
    return !has_type_hash || !is_strict || !has_origins || has_common_origin(left, right, true);
  };
  const Expression& property = other.property;
  const auto get_unnarrowed_types = [&] {
    if (other.derived_types) return *other.derived_types;
    const StaticType& declared_type = query_.variables[property.operands[0].variable.value].type;
    return get_declared_types(declared_type, property.name, schema_);
  };
  return (passed.is_inequality || passed.is_exempt ||
          (!other.is_inequality &&
           !guard_tracker_.is_nested_part(other.part_index, passed.part_index))) &&
         property.type.source == passed.property.type.source &&
         (is_derived || property.name == passed.property.name) &&
         std::ranges::equal(passed.alternatives, other.alternatives, is_same_operand) &&
         passed.property.type.types.is_subset_of(get_unnarrowed_types());
}

std::vector<ComparedConstant> QueryBinder::list_reaching_constants(
    const ComparedOperand& operand, std::span<const EvaluableExpression> guards) {
  if (const auto& expression = operand.evaluable.expression) {
    auto constant = guard_tracker_.make_guarded_constant(*expression, operand.is_list, guards);
    return constant ? std::vector{*std::move(constant)} : std::vector<ComparedConstant>();
  }
  if (operand.constants.empty() || operand.constants[0].types) return {};
  const auto guard = guard_tracker_.make_guarded_constant(
      make_literal_expression(Value::make_bool(true)), false, guards);
  if (!guard) return {};
  std::vector<ComparedConstant> constants = operand.constants;
  for (ComparedConstant& constant : constants) constant.guard = guard->guarded_expression;
  return constants;
}

void QueryBinder::add_alternatives_check(
    const PassedComparison& passed, std::span<const PassedComparison* const> sharing_comparisons) {
  AlternativesCheck check{.description = passed.property.type.source,
                          .is_deferrable = passed.is_deferrable,
                          .is_derived = passed.derived_types.has_value(),
                          .variable = passed.derived_types
                                          ? passed.derived_variable.value_or(VariableId())
                                          : passed.property.operands[0].variable};
  TypeSet& types = check.types.types_by_depth[0] = passed.property.type.types;
  const auto guards = guard_tracker_.list_guards(passed.part_index, passed.local_guards);
  std::size_t guarded_count = 0;
  for (const PassedComparison* other : sharing_comparisons) {
    auto further_guards = guard_tracker_.list_guards(other->part_index, other->local_guards);
    std::erase_if(further_guards, [&](const EvaluableExpression& guard) {
      return std::ranges::count(guards, guard.hash, &EvaluableExpression::hash) > 0;
    });
    const TypeSet other_types = other->property.type.types;
    if (further_guards.empty()) types = types | other_types;
    if (other_types.is_subset_of(types) || ++guarded_count > kMaxGuardedSharingCount) continue;
    // Its types apply only to the values that pass the guards of both comparisons.
    for (const ComparedOperand& operand : passed.alternatives) {
      const Expression no_variables;
      const auto& expression = operand.evaluable.expression;
      auto all_guards = guards;
      if (!std::ranges::all_of(further_guards, [&](const EvaluableExpression& guard) {
            return guard_tracker_.transfer_guard(all_guards.emplace_back(guard),
                                                 expression ? *expression : no_variables);
          })) {
        continue;
      }
      for (ComparedConstant& constant : list_reaching_constants(operand, all_guards)) {
        check.alternatives.emplace_back(std::move(constant)).shared_types = other_types;
      }
    }
  }
  for (const ComparedOperand& operand : passed.alternatives) {
    check.operands[operand.operand_id] = operand.is_list;
    // No guard excuses a literal or a static type that can never match.
    const auto& expression = operand.evaluable.expression;
    const std::optional<TypeSet> static_types =
        operand.constants.empty() ? kAnyType : operand.constants[0].types;
    const bool checks_component = expression && is_temporal_component(*expression) &&
                                  !passed.is_inequality && !passed.is_exempt;
    const bool needs_evaluation = (!expression || expression->kind != ExpressionKind::kLiteral) &&
                                  (static_types ? static_types->intersects(widen_numbers(types))
                                                : !guards.empty() || checks_component);
    std::vector<ComparedConstant> constants;
    if (needs_evaluation) constants = list_reaching_constants(operand, guards);
    if (constants.empty()) constants = operand.constants;
    if (constants.empty()) return;
    std::ranges::move(constants, std::back_inserter(check.alternatives));
  }
  const auto add_expression = [&](const std::shared_ptr<const Expression>& expression) {
    auto& expressions = query_.compared_expressions;
    const auto index =
        static_cast<std::size_t>(std::ranges::find(expressions, expression) - expressions.begin());
    if (index == expressions.size()) expressions.push_back(expression);
    return index;
  };
  for (ComparedConstant& constant : check.alternatives) {
    if (constant.expression) constant.expression_index = add_expression(constant.expression);
    if (constant.guarded_expression) {
      constant.guarded_index = add_expression(constant.guarded_expression);
    }
    if (constant.guard) constant.guard_index = add_expression(constant.guard);
  }
  if (std::ranges::any_of(check.alternatives, [](const ComparedConstant& constant) {
        return constant.parameter_index || constant.expression || constant.guard;
      })) {
    query_.alternatives_checks.push_back(std::move(check));
    return;
  }
  const Status status =
      check_alternatives(check, {}, [](std::size_t, bool) -> const Value* { return nullptr; });
  if (!status) fail_at(passed.offset, status.get_error().message);
}

void QueryBinder::check_filtering_clause(std::size_t first_record,
                                         std::span<const Expression> conjuncts,
                                         const std::optional<ExpressionSyntax>& predicate,
                                         std::uint32_t offset) {
  // A subquery does not remove the rows of the query that declares the variable.
  const auto is_local = [&](VariableId variable) {
    return notes_[variable.value].subquery_depth == subquery_depth_;
  };
  const auto note_comparison = [&](const Expression& conjunct) {
    PassedComparison passed = make_passed_comparison(offset);
    if (!collect_alternatives(conjunct, passed)) return;
    const VariableId variable = passed.property.operands[0].variable;
    if (is_local(variable)) notes_[variable.value].comparisons.push_back(std::move(passed));
  };
  for (const Expression& conjunct : conjuncts) {
    note_comparison(conjunct);
    if (conjunct.kind == ExpressionKind::kBinary &&
        conjunct.binary_operator != BinaryOperator::kIn &&
        std::ranges::all_of(conjunct.operands, is_element_property)) {
      Expression mirrored = conjunct;
      std::ranges::reverse(mirrored.operands);
      note_comparison(mirrored);
    }
  }
  const std::size_t first_strict_record = narrowing_records_.size();
  if (predicate) narrow_by_label_tests(*predicate, true);
  guard_tracker_.add_part_guards(conjuncts);
  for (const NarrowingRecord& record : std::span(narrowing_records_).subspan(first_record)) {
    if (!is_local(record.variable)) continue;
    for (PassedComparison& passed : notes_[record.variable.value].comparisons) {
      recheck_comparison(passed, record.variable);
    }
  }
  revert_narrowing(first_strict_record, get_next_variable());
}

}  // namespace epochgraph
