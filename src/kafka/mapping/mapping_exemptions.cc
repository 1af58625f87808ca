#include "kafka/mapping/mapping_exemptions.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

using Syntax = ExpressionSyntax;

bool is_comparison(const Syntax& expression) {
  return !expression.operators.empty() && (expression.operators[0] < BinaryOperator::kAdd ||
                                           expression.operators[0] > BinaryOperator::kXor);
}

bool is_equality(BinaryOperator comparison) {
  return !is_ordering_comparison(comparison) && !is_string_comparison(comparison);
}

// Appends the names of the fields that may supply `operand`. A variable has the empty name.
void append_field_names(const Syntax& operand, std::vector<std::string>& names) {
  if (is_call_of(operand, "coalesce")) {
    for (const Syntax& argument : operand.operands) append_field_names(argument, names);
  } else if (operand.kind == SyntaxKind::kVariable) {
    names.emplace_back();
  } else if (operand.kind == SyntaxKind::kProperty) {
    names.push_back(operand.name);
  } else if (is_field_access(operand)) {
    names.emplace_back(operand.operands[1].literal.get_string());
  }
}

// The use of a field as anything but the operand of a comparison with a literal.
constexpr std::string_view kOtherUse = "other";

void add_use(const Syntax& operand, std::string_view use, FieldUses& uses) {
  std::vector<std::string> names;
  append_field_names(operand, names);
  for (const std::string& name : names)
    uses[name].insert(fmt::format("{}{}", use, is_call_of(operand, "coalesce") ? " default" : ""));
}

void add_comparison_uses(const Syntax& operand, BinaryOperator comparison, const Syntax& other,
                         FieldUses& uses) {
  const bool has_elements = comparison == BinaryOperator::kIn && other.kind == SyntaxKind::kList;
  std::set<std::string> descriptions;
  for (const Syntax& comparand : has_elements ? std::span(other.operands) : std::span(&other, 1)) {
    // Only a literal has a known type, so any two other operands count as different.
    descriptions.insert(comparand.kind == SyntaxKind::kLiteral
                            ? fmt::format("{} {}", get_type_name(comparand.literal.get_type()),
                                          comparand.literal.is_string() && is_equality(comparison))
                            : fmt::to_string(fmt::ptr(&comparand)));
    if (descriptions.size() > 1) break;
  }
  for (const std::string& description : descriptions) add_use(operand, description, uses);
}

void collect_operand_uses(const Syntax& expression, FieldUses& uses) {
  const std::vector<Syntax>& operands = expression.operands;
  if (is_comparison(expression)) {
    for (std::size_t index = 0; index < expression.operators.size(); ++index) {
      add_comparison_uses(operands[index], expression.operators[index], operands[index + 1], uses);
      add_comparison_uses(operands[index + 1], expression.operators[index], operands[index], uses);
    }
  } else if (expression.kind == SyntaxKind::kListComprehension) {
    for (const Syntax& operand : operands) {
      if (is_call_of(operand, "coalesce")) add_use(operand, kOtherUse, uses);
    }
    // A variable over the result stands for the projected field, under another name.
    if (is_field_access(operands[2]) || is_call_of(operands[2], "coalesce")) {
      for (const char* use : {"projected", "renamed"}) {
        add_use(operands[2], use, uses);
        uses[""].insert(use);
      }
    }
  } else if (!is_call_of(expression, "coalesce")) {
    for (const Syntax& operand : operands) {
      if (is_call_of(operand, "coalesce") ||
          (!is_null_test(expression) && !is_field_access(expression)))
        add_use(operand, kOtherUse, uses);
    }
  }
  for (const Syntax& operand : operands) collect_operand_uses(operand, uses);
}

// Where an expression stands in the enclosing ones.
struct Position {
  bool reaches_result = true;  // Its null makes the whole expression null.
  bool is_outermost = true;    // Only AND, OR and NOT enclose it, up to the root or a WHERE.
  bool is_deferred = false;    // A later operand of an outermost AND or OR could decide.
  bool is_lenient = false;     // In NOT or CASE, where `=` could test for placeholder text.
};

Position get_operand_position(const Syntax& parent, const Position& position, std::size_t index) {
  const bool is_connective = parent.kind == SyntaxKind::kAnd || parent.kind == SyntaxKind::kOr;
  const bool is_negation =
      parent.kind == SyntaxKind::kUnary && parent.unary_operator == UnaryOperator::kNot;
  const bool is_where = index == 1 && (parent.kind == SyntaxKind::kListComprehension ||
                                       parent.kind == SyntaxKind::kQuantifier);
  const bool is_last = index + 1 == parent.operands.size();
  const bool stays_outermost = position.is_outermost && (is_connective || is_negation);
  return {position.reaches_result &&
              (propagates_null(parent) || (is_case(parent) && is_case_result(parent, index)) ||
               (is_last && (is_connective || is_call_of(parent, "coalesce")))),
          stays_outermost || is_where, stays_outermost && (position.is_deferred || !is_last),
          position.is_lenient || is_negation || is_case(parent) ||
              parent.kind == SyntaxKind::kMapProjection};
}

class ExemptionFinder {
 public:
  ExemptionFinder(const Syntax& root, const FieldUses& condition_uses)
      : condition_uses_(condition_uses) {
    collect_field_uses(root, own_uses_);
    visit_expression(root, {});
  }

  ExemptExpressions take_result() { return std::move(result_); }

 private:
  // Each use of a field made the values that suit it acceptable in its other uses.
  bool has_several_uses(const std::string& name) const {
    std::set<std::string> uses;
    for (const FieldUses* source : {&condition_uses_, &own_uses_}) {
      const auto entry = source->find(name);
      if (entry == source->end()) continue;
      if (entry->second.size() > 1) return true;
      uses.insert(*entry->second.begin());
    }
    return uses.size() > 1;
  }

  bool may_accept_mismatch(const Syntax& comparison, const Position& position) const {
    if (comparison.kind != SyntaxKind::kBinary || position.is_deferred) return true;
    const BinaryOperator binary_operator = comparison.operators[0];
    if (binary_operator == BinaryOperator::kNotEqual ||
        (position.is_lenient && is_equality(binary_operator))) {
      return true;
    }
    std::vector<std::string> names;
    for (const Syntax& operand : comparison.operands) append_field_names(operand, names);
    return std::ranges::any_of(names, [&](const auto& name) { return has_several_uses(name); });
  }

  void visit_expression(const Syntax& expression, const Position& position) {
    if (is_comparison(expression) || expression.kind == SyntaxKind::kSimpleCase) {
      if (may_accept_mismatch(expression, position)) result_.insert(&expression);
    } else if (expression.kind == SyntaxKind::kFunction) {
      const std::string& name = expression.name;
      const bool is_conversion = name == "toInteger" || name == "toFloat" || name == "toBoolean";
      if (is_conversion ? !position.reaches_result : name.ends_with("List"))
        result_.insert(&expression);
    }
    for (std::size_t index = 0; index < expression.operands.size(); ++index) {
      visit_expression(expression.operands[index],
                       get_operand_position(expression, position, index));
    }
  }

  const FieldUses& condition_uses_;
  FieldUses own_uses_;
  ExemptExpressions result_;
};

}  // namespace

bool is_call_of(const Syntax& expression, std::string_view function_name) {
  return expression.kind == SyntaxKind::kFunction && expression.name == function_name;
}

bool is_null_test(const Syntax& expression) {
  return expression.kind == SyntaxKind::kUnary &&
         expression.unary_operator >= UnaryOperator::kIsNull;
}

bool is_field_access(const Syntax& expression) {
  return expression.kind == SyntaxKind::kProperty ||
         (is_call_of(expression, kSubscriptFunction) && expression.operands[1].literal.is_string());
}

bool propagates_null(const Syntax& expression) {
  switch (expression.kind) {
    case SyntaxKind::kProperty:
      return true;
    case SyntaxKind::kUnary:
      return !is_null_test(expression);
    case SyntaxKind::kBinary: {
      const Syntax& right = expression.operands[1];  // `null IN []` is false.
      return expression.operators[0] != BinaryOperator::kIn ||
             (right.kind == SyntaxKind::kList && !right.operands.empty());
    }
    case SyntaxKind::kFunction: {
      const FunctionDefinition* function = find_function(expression.name);
      return function != nullptr && !function->accepts_null;
    }
    default:
      return false;
  }
}

bool is_case(const Syntax& expression) {
  return expression.kind == SyntaxKind::kCase || expression.kind == SyntaxKind::kSimpleCase;
}

bool is_case_result(const Syntax& expression, std::size_t index) {
  const std::size_t distance = expression.operands.size() - 1 - index;
  return distance == 0 || (index > 0 && distance % 2 == 1);
}

void collect_field_uses(const Syntax& expression, FieldUses& uses) {
  add_use(expression, kOtherUse, uses);
  collect_operand_uses(expression, uses);
}

ExemptExpressions find_exempt_expressions(const Syntax& expression,
                                          const FieldUses& condition_uses) {
  return ExemptionFinder(expression, condition_uses).take_result();
}

}  // namespace epochgraph
