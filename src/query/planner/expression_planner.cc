#include "query/planner/expression_planner.h"

#include <algorithm>

#include "base/compilation_memory.h"
#include "query/execution/evaluator.h"
#include "query/planner/clause_planner.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// The opcodes from kProperty to kReduce mirror the expression kinds.
Opcode get_opcode(ExpressionKind kind) {
  constexpr int kOffset =
      static_cast<int>(ExpressionKind::kProperty) - static_cast<int>(Opcode::kProperty);
  static_assert(static_cast<int>(ExpressionKind::kReduce) - kOffset ==
                static_cast<int>(Opcode::kReduce));
  return static_cast<Opcode>(static_cast<int>(kind) - kOffset);
}

// True if the operand is evaluated only for some rows, or once per list element.
bool is_conditional_operand(const Expression& expression, std::size_t index) {
  return index > 0 &&
         (expression.kind == ExpressionKind::kFunction ? expression.function->stops_at_non_null
                                                       : expression.kind >= ExpressionKind::kAnd);
}

// Such as size([(a)-->(b) | b]), which needs no list.
bool is_size_of_subquery(const Expression& expression) {
  return expression.function != nullptr && expression.function->name == "size" &&
         expression.operands[0].kind == ExpressionKind::kCollect;
}

// True if a subquery in `expression` may read `variable`, or a loop variable derived from it.
bool may_pass_to_subquery(const Expression& expression, Slot variable) {
  return contains_expression(expression, [&](const Expression& part) {
    return part.kind >= ExpressionKind::kListComprehension && contains_subquery(part) &&
           std::ranges::binary_search(list_free_variables(part), variable);
  });
}

// Replaces an operation on literals by its value, if that needs no epoch and raises no error.
PlanExpression fold_literals(PlanBuilder& builder, PlanExpression expression) {
  constexpr TypeSet kFoldedResults = kNumberType | ValueType::kDuration | ValueType::kBool;
  const bool is_foldable =
      expression.opcode == Opcode::kFunction
          ? !expression.operands.empty() &&
                expression.function->result_type.is_subset_of(kFoldedResults)
          : expression.opcode >= Opcode::kList && expression.opcode <= Opcode::kBinary;
  if (!is_foldable || !builder.is_enabled(PlannerRule::kConstantFolding) ||
      !std::ranges::all_of(
          expression.operands,
          [](const PlanExpression& operand) { return operand.opcode == Opcode::kLiteral; }) ||
      may_run_long(expression)) {
    return expression;
  }
  struct NoSubqueries : SubqueryResolver {
    std::optional<Value> resolve_subquery(std::uint32_t) override { return std::nullopt; }
  } resolver;
  const QuerySettings settings;
  ExecutionContext context(settings);
  context.plan = &builder.get_plan();
  context.functions.schema = &builder.get_schema();
  Frame frame;
  Result<Value> value =
      catch_error([&] { return Evaluator(context, frame, resolver).evaluate_root(expression); });
  return value ? make_literal(*std::move(value)) : expression;
}

class ExpressionPlanner {
 public:
  explicit ExpressionPlanner(PlanBuilder& builder) : builder_(builder) {}

  PlanExpression compile(const Expression& expression) {
    if (is_in_constant_ || expression.kind <= ExpressionKind::kVariable ||
        !is_invariant(expression)) {
      return compile_operation(expression);
    }
    return hoist_constant(compile_constant(expression));
  }

  PlanExpression compile_node_key(LabelId label, const Expression& id) {
    const bool is_constant = is_invariant(id);
    PlanExpression key =
        make_operation(Opcode::kNodeKey, is_constant ? compile_constant(id) : compile(id));
    key.labels = {label};
    return is_constant ? hoist_constant(std::move(key)) : key;
  }

  PlanExpression compile_null_indicator(const Expression& expression) {
    if (expression.kind == ExpressionKind::kVariable) {
      const Slot slot = builder_.load_edge_field(expression.variable.value, Kind::kOrientation);
      if (slot != kNoSlot) return make_slot_reference(slot);
    }
    return compile(expression);
  }

  // The string-id label of `node.id`, for a node variable that has only that label.
  std::optional<LabelId> match_string_id(const Expression& expression) const {
    const std::optional<Slot> node = match_property_access(expression);
    if (!node || expression.name != "id" || !is_node_variable(builder_, *node)) return std::nullopt;
    const std::vector<LabelId> labels = builder_.get_labels(*node);
    if (labels.size() != 1 ||
        builder_.get_schema().get_label(labels[0]).id_type != ScalarType::kString) {
      return std::nullopt;
    }
    return labels[0];
  }

  // The operand whose string id the comparison can test by its key, which needs no visit.
  std::optional<std::size_t> find_key_operand(const Expression& expression) const {
    if (expression.kind != ExpressionKind::kBinary ||
        !builder_.is_enabled(PlannerRule::kKeyComparison)) {
      return std::nullopt;
    }
    const std::vector<Expression>& operands = expression.operands;
    if (expression.binary_operator == BinaryOperator::kIn) {
      if (match_string_id(operands[0]) && is_invariant(operands[1])) return 0;
    } else if (expression.binary_operator <= BinaryOperator::kNotEqual) {
      if (match_string_id(operands[0])) return 0;
      if (match_string_id(operands[1])) return 1;
    }
    return std::nullopt;
  }

  PlanExpression compile_constant(const Expression& expression) {
    is_in_constant_ = true;
    PlanExpression compiled = compile_operation(expression);
    is_in_constant_ = false;
    return compiled;
  }

 private:
  // An error in a constant fails the query even if no row arrives, unless a condition guards it.
  PlanExpression hoist_constant(PlanExpression expression) {
    if (expression.opcode == Opcode::kLiteral) return expression;
    if (builder_.conditional_depth == 0) {
      return make_slot_reference(builder_.add_constant(std::move(expression), false));
    }
    const Slot slot = builder_.add_constant(expression, true);
    PlanExpression guarded = make_operation(Opcode::kConditionalConstant, std::move(expression));
    guarded.slot = slot;
    return guarded;
  }

  PlanExpression compile_operation(const Expression& expression) {
    check_compilation_memory();
    switch (expression.kind) {
      case ExpressionKind::kLiteral:
        return make_literal(expression.literal);
      case ExpressionKind::kParameter:
        return make_slot_reference(builder_.get_plan().first_parameter +
                                   expression.parameter_index);
      case ExpressionKind::kVariable:
        return make_slot_reference(expression.variable.value);
      case ExpressionKind::kProperty:
        return compile_property(expression);
      case ExpressionKind::kExists:
      case ExpressionKind::kCount:
      case ExpressionKind::kCollect:
        return plan_subquery(builder_, expression);
      default:
        break;
    }
    if (is_size_of_subquery(expression) && builder_.is_enabled(PlannerRule::kSizeToCount)) {
      return plan_subquery(
          builder_, {.kind = ExpressionKind::kCount, .subquery = expression.operands[0].subquery});
    }
    if (const std::optional<std::size_t> side = find_key_operand(expression)) {
      return compile_key_comparison(expression, *side);
    }
    PlanExpression compiled{.opcode = get_opcode(expression.kind),
                            .unary_operator = expression.unary_operator,
                            .binary_operator = expression.binary_operator,
                            .quantifier = expression.quantifier,
                            .function = expression.function,
                            .keys = expression.keys,
                            .labels = expression.labels,
                            .edge_types = expression.edge_types};
    if (compiled.opcode >= Opcode::kListComprehension) compiled.slot = expression.variable.value;
    if (compiled.opcode == Opcode::kReduce) {
      compiled.accumulator = expression.accumulator.value;
      compiled.stops_at_miss = may_pass_to_subquery(expression.operands[2], compiled.accumulator);
    }
    if (compiled.function != nullptr && compiled.function->is_volatile) {
      builder_.get_plan().is_volatile = true;
    }
    // A storage server may evaluate a conditional constant again, and does not know the age.
    if (builder_.conditional_depth > 0 && compiled.function != nullptr &&
        compiled.function->name == "epochgraph.age_ms") {
      return make_slot_reference(builder_.add_constant(std::move(compiled), false));
    }
    compile_operands(expression, compiled);
    bound_compared_count(expression, compiled);
    if (compiled.opcode == Opcode::kBinary && compiled.binary_operator == BinaryOperator::kIn &&
        may_repeat(compiled.operands[1]) && !is_in_constant_ &&
        builder_.is_enabled(PlannerRule::kHashedMembership)) {
      compiled.opcode = Opcode::kMemberOf;
    }
    return is_in_constant_ ? fold_literals(builder_, std::move(compiled)) : compiled;
  }

  // In `COUNT { ... } < 1000`, all counts above the constant compare alike.
  void bound_compared_count(const Expression& expression, const PlanExpression& compiled) {
    if (compiled.opcode != Opcode::kBinary ||
        compiled.binary_operator > BinaryOperator::kGreaterOrEqual ||
        !builder_.is_enabled(PlannerRule::kCountBound)) {
      return;
    }
    for (const std::size_t side : {0, 1}) {
      const PlanExpression& count = compiled.operands[side];
      if (count.opcode != Opcode::kSubquery || !is_invariant(expression.operands[1 - side]))
        continue;
      Subplan& subplan = builder_.get_plan().subplans[count.subplan];
      if (subplan.result == SubplanResult::kCount)
        subplan.row_bound = builder_.add_constant(compiled.operands[1 - side], true);
    }
  }

  void compile_operands(const Expression& expression, PlanExpression& compiled) {
    builder_.get_state().expression_locals.insert({compiled.slot, compiled.accumulator});
    for (const Expression& operand : expression.operands) {
      const int depth = is_conditional_operand(expression, compiled.operands.size()) ? 1 : 0;
      builder_.conditional_depth += depth;
      if (compiled.operands.empty() && expression.function != nullptr &&
          expression.function->needs_node_data) {
        compiled.operands.push_back(compile_loaded_node(operand));
      } else if (expression.kind == ExpressionKind::kUnary &&
                 expression.unary_operator >= UnaryOperator::kIsNull) {
        compiled.operands.push_back(compile_null_indicator(operand));
      } else {
        compiled.operands.push_back(compile(operand));
      }
      builder_.conditional_depth -= depth;
    }
    builder_.get_state().expression_locals.erase(compiled.slot);
    builder_.get_state().expression_locals.erase(compiled.accumulator);
  }

  // True if many rows or iterations may get the same list from `expression`.
  bool may_repeat(const PlanExpression& expression) const {
    return expression.opcode == Opcode::kLiteral ||
           expression.opcode == Opcode::kConditionalConstant ||
           (expression.opcode == Opcode::kSlot &&
            !builder_.get_state().expression_locals.contains(expression.slot));
  }

  PlanExpression compile_key_comparison(const Expression& expression, std::size_t side) {
    const LabelId label = *match_string_id(expression.operands[side]);
    const Expression& other = expression.operands[1 - side];
    PlanExpression node = compile(expression.operands[side].operands[0]);
    if (expression.binary_operator != BinaryOperator::kIn) {
      return make_binary(std::move(node), expression.binary_operator,
                         match_string_id(other) == label ? compile(other.operands[0])
                                                         : compile_node_key(label, other));
    }
    const Slot element = builder_.add_slot("");
    PlanExpression key = make_operation(Opcode::kNodeKey, make_slot_reference(element));
    key.labels = {label};
    PlanExpression keys = make_operation(Opcode::kListComprehension, compile_constant(other),
                                         make_literal(Value::make_bool(true)), std::move(key));
    keys.slot = element;
    return make_operation(Opcode::kMemberOf, std::move(node), hoist_constant(std::move(keys)));
  }

  PlanExpression compile_property(const Expression& expression) {
    if (const std::optional<Slot> variable = match_property_access(expression)) {
      if (is_node_variable(builder_, *variable)) {
        return builder_.load_node_property(*variable, expression.name);
      }
      const Slot slot = builder_.load_edge_field(*variable, Kind::kProperty, expression.name);
      if (slot != kNoSlot) return make_slot_reference(slot);
    }
    PlanExpression subject = compile_loaded_node(expression.operands[0]);
    if (subject.opcode == Opcode::kLoadNode) subject.name = expression.name;
    PlanExpression property = make_operation(Opcode::kProperty, std::move(subject));
    property.name = expression.name;
    return property;
  }

  PlanExpression compile_loaded_node(const Expression& subject) {
    if (subject.kind == ExpressionKind::kVariable &&
        is_node_variable(builder_, subject.variable.value)) {
      return make_slot_reference(builder_.load_whole_node(subject.variable.value));
    }
    if (is_in_constant_ || !subject.type.types.intersects(ValueType::kNode)) {
      return compile(subject);
    }
    return make_operation(Opcode::kLoadNode, compile(subject));
  }

  PlanBuilder& builder_;
  bool is_in_constant_ = false;
};

}  // namespace

PlanExpression compile_expression(PlanBuilder& builder, const Expression& expression) {
  PlanExpression compiled = ExpressionPlanner(builder).compile(expression);
  const bool is_plain_call = compiled.opcode == Opcode::kFunction && compiled.operands.empty();
  if (is_plain_call || !is_volatile(expression)) return compiled;
  return builder.make_repeatable(std::move(compiled));
}

Slot compile_row_count(PlanBuilder& builder, const Expression& expression) {
  return builder.add_constant(ExpressionPlanner(builder).compile(expression), false);
}

PlanExpression compile_null_indicator(PlanBuilder& builder, const Expression& expression) {
  return ExpressionPlanner(builder).compile_null_indicator(expression);
}

PlanExpression compile_node_key(PlanBuilder& builder, LabelId label, const Expression& id) {
  return ExpressionPlanner(builder).compile_node_key(label, id);
}

bool is_node_variable(PlanBuilder& builder, Slot variable) {
  return builder.get_plan().query.variables[variable].type.types == ValueType::kNode &&
         !builder.get_state().expression_locals.contains(variable);
}

bool needs_remote_property(PlanBuilder& builder, const Expression& expression) {
  const std::optional<Slot> variable = match_property_access(expression);
  if (variable && is_node_variable(builder, *variable)) {
    return !builder.is_property_available(*variable, expression.name);
  }
  const std::optional<std::size_t> key_side =
      ExpressionPlanner(builder).find_key_operand(expression);
  for (std::size_t index = 0; index < expression.operands.size(); ++index) {
    if (index != key_side && needs_remote_property(builder, expression.operands[index]))
      return true;
  }
  return false;
}

}  // namespace epochgraph
