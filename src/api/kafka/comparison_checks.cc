#include "api/kafka/comparison_checks.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "api/kafka/null_causes.h"
#include "cypher/binder/comparable_types.h"
#include "cypher/binder/query_binder.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

// Text such as 'N/A' or '', as opposed to a number or a boolean in quotes.
bool is_placeholder(const Value& value) {
  double number = 0;
  return value.is_string() &&
         !(absl::SimpleAtod(std::string(value.get_string()), &number) && std::isfinite(number)) &&
         !absl::EqualsIgnoreCase(std::string(value.get_string()), "true") &&
         !absl::EqualsIgnoreCase(std::string(value.get_string()), "false");
}

bool is_placeholder_literal(const Expression& expression) {
  return expression.kind == ExpressionKind::kLiteral && is_placeholder(expression.literal);
}

// True if no conversion could make the operands equal.
bool is_mismatch_expected(const Value& left, const Value& right) {
  if (left.get_type() == right.get_type()) return true;
  return (is_placeholder(left) && !kTemporalType.intersects(right.get_type())) ||
         (is_placeholder(right) && !kTemporalType.intersects(left.get_type()));
}

// After a comparison's three arguments, each field has three: the index of its operand, the bits of
// its types, and the list of its texts. The index is -1 if another field supplies the operand.
bool is_value_expected(std::span<const Value> arguments) {
  for (auto expectation = arguments.subspan(3); !expectation.empty();
       expectation = expectation.subspan(3)) {
    if (expectation[0].get_int() < 0) continue;
    const Value& value = arguments[static_cast<std::size_t>(expectation[0].get_int())];
    if (TypeSet::from_bits(static_cast<unsigned>(expectation[1].get_int()))
            .intersects(value.get_type()) ||
        std::ranges::any_of(expectation[2].get_elements(), [&](const Value& text) {
          return value.is_string() && value.get_string() == text.get_string();
        })) {
      return true;
    }
  }
  return false;
}

// (left, operator, right, expectation...)
template <bool kIsDeferred, bool kIsLenient>
Value compare_operands(std::span<const Value> arguments, const FunctionContext& context) {
  static const FunctionDefinition& kFunction = *find_function(kComparisonChainFunction);
  const std::int64_t comparison = arguments[1].get_int() & ~kCheckedComparisonBit;
  const auto is_expected = [&](const Value& other) {
    return is_mismatch_expected(arguments[0], other);
  };
  const bool is_membership =
      comparison == static_cast<std::int64_t>(BinaryOperator::kIn) && arguments[2].is_list();
  if (!kIsLenient || !(is_membership ? std::ranges::all_of(arguments[2].get_elements(), is_expected)
                                     : is_expected(arguments[2]))) {
    const Status status = catch_error([&] {
      check_comparable_operands(static_cast<BinaryOperator>(comparison), arguments[0],
                                arguments[2]);
    });
    if (!status && !is_value_expected(arguments)) {
      if (!kIsDeferred) throw ErrorException(status.get_error());
      get_null_causes().comparison_error = status.get_error().message;
      return {};
    }
  }
  const std::array unchecked{arguments[0], Value::make_int(comparison), arguments[2]};
  Value result = call_function(kFunction, unchecked, context);
  if (result.is_null() && !arguments[0].is_null() && !arguments[2].is_null()) {
    record_nested_null_origins(arguments[0]);
    record_nested_null_origins(arguments[2]);
  }
  return result;
}

template <bool kIsDeferred, bool kIsLenient>
const FunctionDefinition* get_comparison_function() {
  static const FunctionDefinition kDefinition{
      .name = kMappingComparisonFunction,
      .parameter_types = {kAnyType},
      .result_type = kAnyType,
      .implementation = compare_operands<kIsDeferred, kIsLenient>,
      .is_variadic = true,
      .accepts_null = true,
      .shares_result = true};
  return &kDefinition;
}

// The evaluator charges a regular expression's cost only under the comparison's own name.
const FunctionDefinition* get_regex_match_function() {
  static const FunctionDefinition kDefinition = [] {
    FunctionDefinition definition = *find_function(kComparisonChainFunction);
    definition.shares_result = true;
    return definition;
  }();
  return &kDefinition;
}

bool is_call_of(const Expression& expression, std::string_view name) {
  return expression.kind == ExpressionKind::kFunction && expression.function->name == name;
}

bool is_comparison(const Expression& expression) {
  return is_call_of(expression, kComparisonChainFunction) && expression.operands.size() == 3;
}

BinaryOperator get_operator(const Expression& operand) {
  return static_cast<BinaryOperator>(operand.literal.get_int() & ~kCheckedComparisonBit);
}

// Of `subject.name` or `subject['name']`.
std::optional<std::string_view> get_field_name(const Expression& expression) {
  if (expression.kind == ExpressionKind::kProperty) return expression.name;
  if (!is_call_of(expression, kSubscriptFunction)) return std::nullopt;
  const Expression& key = expression.operands[1];
  if (key.kind != ExpressionKind::kLiteral || !key.literal.is_string()) return std::nullopt;
  return key.literal.get_string();
}

// Starts a path that is valid in only one expression, since each expression numbers its variables.
constexpr char kLocalPathPrefix = '?';

// Empty unless `expression` is a variable, followed by any number of fields. Requires
// assign_variable_paths().
std::string format_path(const Expression& expression) {
  if (expression.kind == ExpressionKind::kVariable) return expression.name;
  const std::optional<std::string_view> name = get_field_name(expression);
  const std::string subject = name ? format_path(expression.operands[0]) : "";
  return name && !subject.empty() ? fmt::format("{}.{}:{}", subject, name->size(), *name) : "";
}

// Empty unless the elements of `list` come from one path.
std::string format_element_path(const Expression& list) {
  if (list.kind == ExpressionKind::kListComprehension) return format_path(list.operands[2]);
  if (is_call_of(list, "coalesce")) return format_element_path(list.operands[0]);
  const std::string path = format_path(list);
  return path.empty() ? "" : path + "[]";
}

// Stores each variable's path in its `name`. An iteration variable has that of its list's elements.
void assign_variable_paths(Expression& expression, std::map<VariableId, std::string>& paths) {
  if (expression.kind == ExpressionKind::kVariable) {
    const auto id = expression.variable.value;
    const auto entry = paths.find(expression.variable);
    if (id < kMessageVariableCount) {
      expression.name = std::to_string(id);
    } else {
      expression.name =
          entry == paths.end() ? fmt::format("{}{}", kLocalPathPrefix, id) : entry->second;
    }
  }
  const bool is_iteration = expression.kind == ExpressionKind::kListComprehension ||
                            expression.kind == ExpressionKind::kQuantifier ||
                            expression.kind == ExpressionKind::kReduce;
  for (Expression& operand : expression.operands) {
    assign_variable_paths(operand, paths);
    if (!is_iteration || &operand != expression.operands.data()) continue;
    if (std::string path = format_element_path(operand); !path.empty())
      paths[expression.variable] = std::move(path);
  }
}

bool is_equality(BinaryOperator comparison) {
  return !is_ordering_comparison(comparison) && !is_string_comparison(comparison);
}

void add_comparand(BinaryOperator comparison, const Expression& other, FieldUsage& usage) {
  const TypeSet types = other.type.types;
  if (is_string_comparison(comparison)) return;
  if (comparison == BinaryOperator::kIn) {
    if (other.kind == ExpressionKind::kList) {
      for (const Expression& element : other.operands)
        add_comparand(BinaryOperator::kEqual, element, usage);
    } else if (other.kind == ExpressionKind::kLiteral && other.literal.is_list()) {
      for (const Value& element : other.literal.get_elements())
        add_comparand(BinaryOperator::kEqual, make_literal_expression(element), usage);
    }
  } else if (types.is_subset_of(kNumberType | ValueType::kBool) ||
             (types == ValueType::kString && !is_equality(comparison))) {
    usage.types = usage.types | widen_numbers(types);
  } else if (other.kind == ExpressionKind::kLiteral && other.literal.is_string()) {
    usage.texts.emplace(other.literal.get_string());
  } else {
    usage.has_other_use |= !is_equality(comparison);
  }
}

// Appends the operands of a coalesce(), at any depth of nesting, or else `expression` itself.
void flatten_coalesce(const Expression& expression, std::vector<const Expression*>& operands) {
  if (!is_call_of(expression, "coalesce")) return operands.push_back(&expression);
  for (const Expression& operand : expression.operands) flatten_coalesce(operand, operands);
}

// Bounds the size of a comparison's expectations, which is quadratic in the number of fields.
constexpr std::size_t kMaxOperandFieldCount = 16;

// The fields that may supply an operand: a path itself, or the leading paths of a coalesce().
struct OperandFields {
  std::vector<Expression> fields;
  bool is_complete = true;  // At most a literal follows them.
};

OperandFields list_operand_fields(const Expression& operand) {
  std::vector<const Expression*> candidates;
  flatten_coalesce(operand, candidates);
  OperandFields result;
  for (const Expression* candidate : candidates) {
    if (format_path(*candidate).empty() || result.fields.size() == kMaxOperandFieldCount) {
      result.is_complete =
          candidate->kind == ExpressionKind::kLiteral && candidate == candidates.back();
      break;
    }
    result.fields.push_back(*candidate);
  }
  return result;
}

// Gives `operand_index` if `field` or a literal default supplies the operand, and otherwise -1.
Expression make_operand_index(const OperandFields& operand, const Expression& field,
                              std::size_t operand_index) {
  const auto make_result = [&](bool is_supplier) {
    return make_literal_expression(
        Value::make_int(is_supplier ? static_cast<std::int64_t>(operand_index) : -1));
  };
  if (operand.fields.size() == 1 && operand.is_complete) return make_result(true);
  Expression selection{.kind = ExpressionKind::kCase, .type = {.types = ValueType::kInt}};
  for (const Expression& candidate : operand.fields) {
    selection.operands.push_back({.kind = ExpressionKind::kUnary,
                                  .type = {.types = ValueType::kBool},
                                  .operands = make_operands(Expression(candidate)),
                                  .unary_operator = UnaryOperator::kIsNotNull});
    selection.operands.push_back(make_result(&candidate == &field));
  }
  selection.operands.push_back(make_result(operand.is_complete));
  return selection;
}

void collect_compared_operand(const Expression& operand, BinaryOperator comparison,
                              const Expression& other, FieldUsages& usages) {
  for (const Expression& field : list_operand_fields(operand).fields)
    add_comparand(comparison, other, usages[format_path(field)]);
}

bool is_text_operand(const Expression& operand) {
  FieldUsage usage;
  add_comparand(BinaryOperator::kIn, operand, usage);
  return operand.type.types == ValueType::kString || !usage.texts.empty();
}

// False if a message can change the type of `operand`, or of its elements.
bool has_fixed_type(const Expression& operand) {
  if (operand.kind == ExpressionKind::kLiteral) return true;
  if (operand.kind == ExpressionKind::kList)
    return std::ranges::all_of(operand.operands, has_fixed_type);
  const TypeSet types = operand.type.types;
  return types == ValueType::kString ||
         !types.intersects(TypeSet(ValueType::kString) | ValueType::kList);
}

// Appends the arguments of is_value_expected() for the field in `operands[field_index]`.
void append_expectation(std::vector<Expression>& operands, std::size_t field_index,
                        Expression operand_index, const FieldUsage& usage) {
  const BinaryOperator comparison = get_operator(operands[1]);
  const Expression& other = operands[2 - field_index];
  const bool is_other_fixed = has_fixed_type(other);
  TypeSet types = usage.types;
  std::vector<Value> texts;
  for (const std::string& text : usage.texts) {
    Value value = Value::make_string(text);
    // Beside `f = 'true'`, `f = true` expects 'false' too.
    if (is_equality(comparison) && !is_placeholder(value)) types = types | ValueType::kString;
    if (is_other_fixed || is_placeholder(value)) texts.push_back(std::move(value));
  }
  // The mismatch may come from `other`, so only a value that is no operand of such a comparison
  // explains it: a placeholder, or a boolean in an ordering.
  if (!is_other_fixed) {
    types = is_ordering_comparison(comparison) && types.intersects(ValueType::kBool)
                ? TypeSet(ValueType::kBool)
                : TypeSet();
  }
  // The arguments are omitted where they cannot exempt anything.
  if (is_text_operand(other)) texts.clear();
  if (texts.empty() && (types.is_empty() || types == widen_numbers(other.type.types))) return;
  operands.push_back(std::move(operand_index));
  operands.push_back(make_literal_expression(Value::make_int(types.get_bits())));
  operands.push_back(make_literal_expression(Value::make_list(std::move(texts))));
}

struct ComparisonContext {
  // Only AND, OR and NOT enclose it, in the expression or in the WHERE of an iteration.
  bool is_outermost = true;
  bool is_deferred = false;
  // Its false does not skip the message, so `=` may test for a placeholder.
  bool is_lenient = false;
};

void refine_comparison(Expression& comparison, const ComparisonContext& context,
                       const FieldUsages& usages) {
  const BinaryOperator binary_operator = get_operator(comparison.operands[1]);
  if (binary_operator == BinaryOperator::kMatchesRegex) {
    comparison.function = get_regex_match_function();
    return;
  }
  bool is_lenient = context.is_lenient || binary_operator == BinaryOperator::kNotEqual;
  std::vector<Expression>& operands = comparison.operands;
  for (const std::size_t field_index : {0U, 2U}) {
    const bool is_coalesce = is_call_of(operands[field_index], "coalesce");
    const OperandFields operand = list_operand_fields(operands[field_index]);
    for (const Expression& field : operand.fields) {
      const auto entry = usages.find(format_path(field));
      if (entry == usages.end()) continue;
      const FieldUsage& usage = entry->second;
      is_lenient |= (usage.has_other_use || (usage.is_coalesced && !is_coalesce)) &&
                    has_fixed_type(operands[2 - field_index]);
      append_expectation(operands, field_index, make_operand_index(operand, field, field_index),
                         usage);
    }
  }
  if (is_lenient && is_equality(binary_operator)) {
    comparison.function = context.is_deferred ? get_comparison_function<true, true>()
                                              : get_comparison_function<false, true>();
  } else {
    comparison.function = context.is_deferred ? get_comparison_function<true, false>()
                                              : get_comparison_function<false, false>();
  }
}

// `0 < f < 9` becomes `0 < f AND f < 9`.
void split_comparison_chains(Expression& expression) {
  std::vector<Expression>& operands = expression.operands;
  for (Expression& operand : operands) split_comparison_chains(operand);
  if (!is_call_of(expression, kComparisonChainFunction) || operands.size() != 5) return;
  const OperandFields middle = list_operand_fields(operands[2]);
  if (middle.fields.empty() || !middle.is_complete) return;
  // compare_operands checks without the bit, which would make the operands cost steps.
  for (const std::size_t index : {1U, 3U}) {
    const BinaryOperator comparison = get_operator(operands[index]);
    if (comparison != BinaryOperator::kMatchesRegex)
      operands[index].literal = Value::make_int(static_cast<std::int64_t>(comparison));
  }
  Expression first = expression;
  Expression second = expression;
  first.operands.resize(3);
  second.operands.erase(second.operands.begin(), second.operands.begin() + 2);
  expression = {.kind = ExpressionKind::kAnd,
                .type = expression.type,
                .operands = make_operands(std::move(first), std::move(second))};
}

// `CASE f WHEN 'N/A' THEN ...` becomes `CASE WHEN f = 'N/A' THEN ...`, or loses its check.
void refine_simple_case(Expression& expression) {
  std::vector<Expression>& operands = expression.operands;
  std::size_t placeholder_count = 0;
  for (std::size_t index = 1; index + 1 < operands.size(); index += 2)
    placeholder_count += is_placeholder_literal(operands[index]) ? 1 : 0;
  if (placeholder_count == 0) return;
  expression.function = nullptr;
  if (2 * placeholder_count + 2 == operands.size()) return;
  for (std::size_t index = 1; index + 1 < operands.size(); index += 2) {
    operands[index] = make_call_expression(
        kComparisonChainFunction,
        make_operands(Expression(operands[0]),
                      make_literal_expression(
                          Value::make_int(static_cast<std::int64_t>(BinaryOperator::kEqual))),
                      std::move(operands[index])));
    operands[index].function = get_comparison_function<false, true>();
  }
  operands.erase(operands.begin());
  expression.kind = ExpressionKind::kCase;
}

bool has_where_operand(const Expression& expression) {
  return expression.kind == ExpressionKind::kListComprehension ||
         expression.kind == ExpressionKind::kQuantifier;
}

// (the element, which prevents constant folding): returns the enclosing comparison_error.
Value start_element(std::span<const Value>, const FunctionContext&) {
  return Value::make_string(std::exchange(get_null_causes().comparison_error, {}));
}

// (start_element(), result of the WHERE): returns the result.
Value finish_element(std::span<const Value> arguments, const FunctionContext&) {
  const std::string error =
      std::exchange(get_null_causes().comparison_error, std::string(arguments[0].get_string()));
  if (arguments[1].is_null() && !error.empty())
    throw_error(ErrorCode::kEvaluationError, "{}", error);
  return arguments[1];
}

template <FunctionDefinition::Implementation kImplementation>
Expression make_element_call(std::vector<Expression> operands) {
  static const FunctionDefinition kDefinition{.name = "<check element>",
                                              .parameter_types = {kAnyType},
                                              .result_type = kAnyType,
                                              .implementation = kImplementation,
                                              .is_variadic = true,
                                              .accepts_null = true,
                                              .shares_result = true};
  return {.kind = ExpressionKind::kFunction,
          .type = operands.back().type,
          .operands = std::move(operands),
          .function = &kDefinition};
}

void refine_checks(Expression& expression, const ComparisonContext& context,
                   const FieldUsages& usages) {
  const bool is_negation =
      expression.kind == ExpressionKind::kUnary && expression.unary_operator == UnaryOperator::kNot;
  const bool is_outermost =
      context.is_outermost && (is_negation || expression.kind == ExpressionKind::kAnd ||
                               expression.kind == ExpressionKind::kOr);
  const ComparisonContext inner{
      is_outermost, is_outermost,
      context.is_lenient || is_negation || expression.kind == ExpressionKind::kCase};
  for (std::size_t index = 0; index < expression.operands.size(); ++index) {
    const bool is_where = index == 1 && has_where_operand(expression);
    refine_checks(expression.operands[index],
                  is_where ? ComparisonContext{.is_lenient = inner.is_lenient} : inner, usages);
  }
  if (is_comparison(expression)) refine_comparison(expression, context, usages);
  if (expression.kind == ExpressionKind::kSimpleCase) refine_simple_case(expression);
}

void add_usages(const Expression& expression, FieldUsages& usages) {
  const std::vector<Expression>& operands = expression.operands;
  const bool is_chain = is_call_of(expression, kComparisonChainFunction);
  const bool is_simple_case = expression.kind == ExpressionKind::kSimpleCase;
  const bool is_null_test = expression.kind == ExpressionKind::kUnary &&
                            expression.unary_operator >= UnaryOperator::kIsNull;
  for (std::size_t index = 1; (is_chain || is_simple_case) && index + 1 < operands.size();
       index += 2) {
    if (is_simple_case) {
      collect_compared_operand(operands[0], BinaryOperator::kEqual, operands[index], usages);
      continue;
    }
    const BinaryOperator comparison = get_operator(operands[index]);
    collect_compared_operand(operands[index - 1], comparison, operands[index + 1], usages);
    if (comparison != BinaryOperator::kIn)
      collect_compared_operand(operands[index + 1], comparison, operands[index - 1], usages);
  }
  const bool is_other_use = expression.kind != ExpressionKind::kListComprehension && !is_chain &&
                            !is_simple_case && !is_null_test && !get_field_name(expression);
  for (const Expression& operand : operands) {
    std::vector<const Expression*> candidates;
    flatten_coalesce(operand, candidates);
    for (const Expression* candidate : candidates) {
      const std::string path = format_path(*candidate);
      if (path.empty()) {
        add_usages(*candidate, usages);
      } else if (is_other_use) {
        usages[path].has_other_use = true;
      } else if (candidate != &operand) {
        usages[path].is_coalesced = true;
      }
    }
  }
}

}  // namespace

void collect_field_usages(Expression expression, FieldUsages& usages) {
  std::map<VariableId, std::string> paths;
  assign_variable_paths(expression, paths);
  add_usages(expression, usages);
  std::erase_if(usages,
                [](const auto& entry) { return entry.first.starts_with(kLocalPathPrefix); });
}

void refine_comparison_checks(Expression& expression, FieldUsages usages) {
  std::map<VariableId, std::string> paths;
  assign_variable_paths(expression, paths);
  split_comparison_chains(expression);
  add_usages(expression, usages);
  refine_checks(expression, {}, usages);
}

void add_element_checks(Expression& expression) {
  for (Expression& operand : expression.operands) add_element_checks(operand);
  if (!has_where_operand(expression)) return;
  Expression& where = expression.operands[1];
  Expression element{.kind = ExpressionKind::kVariable, .variable = expression.variable};
  where = make_element_call<finish_element>(make_operands(
      make_element_call<start_element>(make_operands(std::move(element))), std::move(where)));
}

}  // namespace epochgraph
