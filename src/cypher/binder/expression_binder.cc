// Expressions: their variables, parameters, functions and static types.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <algorithm>
#include <cmath>
#include <limits>

#include "base/compilation_memory.h"
#include "base/text.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/functions/function_tables.h"
#include "cypher/value/zone_usage.h"

namespace epochgraph {
namespace {

using enum ValueType;

bool is_literal(const Expression& expression) {
  return expression.kind == ExpressionKind::kLiteral;
}

ClockUsage get_constructor_clock_usage(const Expression& argument) {
  std::string_view only_key;
  if (argument.kind == ExpressionKind::kMap) {
    if (argument.keys.size() == 1) only_key = argument.keys[0];
  } else if (!is_literal(argument)) {
    return argument.type.types.intersects(kMap) ? ClockUsage::kWithZoneMap : ClockUsage::kNone;
  } else if (argument.literal.is_map() && argument.literal.get_entries().size() == 1) {
    only_key = argument.literal.get_entries()[0].key;
  }
  return absl::AsciiStrToLower(std::string(only_key)) == kTimeZoneKey ? ClockUsage::kAlways
                                                                      : ClockUsage::kNone;
}

ClockUsage get_clock_usage(const Expression& call) {
  const std::string_view name = call.function->name;
  const std::string_view type_name = name.substr(0, name.find('.'));
  bool is_clock = name == "timestamp";
  if (type_name.ends_with("time") || type_name == "date") {
    if (name == type_name && !call.operands.empty()) {
      return get_constructor_clock_usage(call.operands[0]);
    }
    is_clock = name == type_name || name.ends_with(".statement") ||
               name.ends_with(".transaction") ||
               (name.ends_with(".truncate") && call.operands.size() < 2);
  }
  return is_clock ? ClockUsage::kAlways : ClockUsage::kNone;
}

std::string describe_unknown_function(std::string_view name) {
  return fmt::format("the function {} is unknown or unsupported{}", quote_text(name),
                     name == "id" ? "; use the property id, or elementId()" : "");
}

Expression make_function_call(const FunctionDefinition* function,
                              std::vector<Expression> arguments) {
  return {.kind = ExpressionKind::kFunction,
          .type = infer_function_type(*function, arguments),
          .operands = std::move(arguments),
          .function = function};
}

}  // namespace

Expression make_literal_expression(Value value) {
  return {.type = get_literal_type(value), .literal = std::move(value)};
}

Expression make_call_expression(std::string_view name, std::vector<Expression> arguments) {
  return make_function_call(find_function(name), std::move(arguments));
}

Expression make_all_predicate(VariableId variable, Expression list, Expression condition) {
  return {.kind = ExpressionKind::kQuantifier,
          .type = {.types = ValueType::kBool},
          .operands = make_operands(std::move(list), std::move(condition)),
          .variable = variable,
          .quantifier = Quantifier::kAll};
}

Expression QueryBinder::bind_expression(const ExpressionSyntax& syntax) {
  check_compilation_memory();
  if (const auto variable = find_substitution(syntax)) return make_variable_expression(*variable);
  Expression expression = bind_operation(syntax);
  // A member has its own source, whatever else its map or list contains.
  const bool is_member = syntax.kind == SyntaxKind::kProperty || syntax.name == kSubscriptFunction;
  for (const Expression& operand : expression.operands) {
    if (!is_member && expression.type.source.empty()) expression.type.source = operand.type.source;
  }
  return expression;
}

Expression QueryBinder::bind_operation(const ExpressionSyntax& syntax) {
  switch (syntax.kind) {
    case SyntaxKind::kLiteral:
      return make_literal_expression(syntax.literal);
    case SyntaxKind::kParameter:
      return bind_parameter(syntax);
    case SyntaxKind::kVariable:
      return bind_variable(syntax);
    case SyntaxKind::kProperty:
      return make_property(bind_expression(syntax.operands[0]), syntax.name, syntax.offset);
    case SyntaxKind::kLabelTest:
      return bind_label_test(syntax);
    case SyntaxKind::kList:
    case SyntaxKind::kMap:
      return bind_collection(syntax);
    case SyntaxKind::kMapProjection:
      return bind_map_projection(syntax);
    case SyntaxKind::kUnary:
      return bind_unary(syntax);
    case SyntaxKind::kBinary:
      return bind_binary(syntax);
    case SyntaxKind::kComparisonChain:
      return bind_comparison_chain(syntax);
    case SyntaxKind::kAnd:
    case SyntaxKind::kOr:
      return bind_connective(syntax);
    case SyntaxKind::kCase:
    case SyntaxKind::kSimpleCase:
      return bind_case(syntax);
    case SyntaxKind::kFunction:
      return bind_call(syntax);
    case SyntaxKind::kListComprehension:
    case SyntaxKind::kQuantifier:
    case SyntaxKind::kReduce:
      return bind_iteration(syntax);
    case SyntaxKind::kPatternPredicate:
      fail_at(
          syntax.offset,
          "a pattern is only allowed as a condition; use EXISTS {}, COUNT {} or a comprehension");
    default:
      return bind_subquery(syntax);
  }
}

Expression QueryBinder::bind_typed(const ExpressionSyntax& syntax, TypeSet expected_types,
                                   std::string_view description) {
  Expression expression = bind_expression(syntax);
  if (is_static_error(expression.type, expected_types)) {
    fail_at(syntax.offset,
            fmt::format("type error: {} must be {}, but is {}", description,
                        expected_types.format_names(), expression.type.types.format_names()));
  }
  return expression;
}

Expression QueryBinder::bind_condition(const ExpressionSyntax& syntax) {
  if (syntax.kind != SyntaxKind::kPatternPredicate) return bind_typed(syntax, kBool, "a condition");
  const auto check_declared = [&](const ElementSyntax& element) {
    if (!element.variable || scope_.contains(*element.variable)) return;
    fail_at(element.offset,
            fmt::format("the variable {} is not defined; only EXISTS {{}} may introduce one here",
                        quote_text(*element.variable)));
  };
  const PathSyntax& path = std::get<MatchSyntax>(syntax.subquery->branches[0].clauses[0]).paths[0];
  std::ranges::for_each(path.nodes, check_declared);
  for (const EdgeSyntax& edge : path.edges) {
    if (edge.repeated_path) {
      fail_at(edge.element.offset, "a quantified pattern is not a condition; use EXISTS {}");
    }
    check_declared(edge.element);
  }
  return bind_subquery(syntax);
}

Expression QueryBinder::bind_variable(const ExpressionSyntax& syntax) {
  if (const auto variable = use_variable(syntax.name, syntax.offset)) {
    return make_variable_expression(*variable);
  }
  if (syntax.name == "NaN") return make_literal_expression(Value::make_float(std::nan("")));
  if (syntax.name == "Infinity" || syntax.name == "Inf") {
    return make_literal_expression(Value::make_float(std::numeric_limits<double>::infinity()));
  }
  fail_at(syntax.offset, fmt::format("the variable {} is not defined", quote_text(syntax.name)));
}

Expression QueryBinder::bind_parameter(const ExpressionSyntax& syntax) {
  const auto [entry, is_new] =
      parameter_indexes_.try_emplace(syntax.name, parameter_indexes_.size());
  if (is_new) query_.parameter_names.push_back(syntax.name);
  return {.kind = ExpressionKind::kParameter, .parameter_index = entry->second};
}

Expression QueryBinder::bind_collection(const ExpressionSyntax& syntax) {
  std::vector<Expression> operands;
  operands.reserve(syntax.operands.size());
  for (const ExpressionSyntax& operand : syntax.operands)
    operands.push_back(bind_expression(operand));
  const bool is_map = syntax.kind == SyntaxKind::kMap;
  if (is_map) map_keys_.insert(syntax.names.begin(), syntax.names.end());
  StaticType type = is_map ? infer_map_type(syntax.names, operands) : infer_list_type(operands);
  if (!std::ranges::all_of(operands, is_literal)) {
    return {.kind = is_map ? ExpressionKind::kMap : ExpressionKind::kList,
            .type = std::move(type),
            .operands = std::move(operands),
            .keys = syntax.names};
  }
  if (is_map) {
    std::vector<MapEntry> entries;
    for (const Expression& operand : operands) {
      entries.push_back({syntax.names[entries.size()], operand.literal});
    }
    return {.type = std::move(type), .literal = Value::make_map(std::move(entries))};
  }
  std::vector<Value> elements;
  for (const Expression& operand : operands) elements.push_back(operand.literal);
  return {.type = std::move(type), .literal = Value::make_list(std::move(elements))};
}

Expression QueryBinder::bind_map_projection(const ExpressionSyntax& syntax) {
  Expression subject =
      bind_typed(syntax.operands[0], kNode | kEdge | kMap, "the subject of a map projection");
  Expression entries = bind_collection(syntax.operands[1]);
  if (syntax.has_star) {
    Expression properties = make_call_expression("properties", make_operands(std::move(subject)));
    properties.type = get_properties_type(properties.operands[0].type, schema_);
    return make_call_expression(kMergeMapsFunction,
                                make_operands(std::move(properties), std::move(entries)));
  }
  StaticType type = entries.type;
  for (const Expression& entry : entries.operands) {
    if (type.source.empty()) type.source = entry.type.source;
  }
  Expression is_null{.kind = ExpressionKind::kUnary,
                     .type = {.types = kBool},
                     .operands = make_operands(std::move(subject)),
                     .unary_operator = UnaryOperator::kIsNull};
  return {.kind = ExpressionKind::kCase,
          .type = std::move(type),
          .operands =
              make_operands(std::move(is_null), make_literal_expression({}), std::move(entries)),
          .name = std::string(kMapProjectionName)};
}

Expression QueryBinder::bind_unary(const ExpressionSyntax& syntax) {
  Expression operation{.kind = ExpressionKind::kUnary,
                       .type = {.types = kBool},
                       .unary_operator = syntax.unary_operator};
  const ExpressionSyntax& operand = syntax.operands[0];
  if (syntax.unary_operator == UnaryOperator::kNot) {
    operation.operands.push_back(bind_condition(operand));
  } else if (syntax.unary_operator == UnaryOperator::kIsNull ||
             syntax.unary_operator == UnaryOperator::kIsNotNull) {
    operation.operands.push_back(bind_expression(operand));
  } else {
    operation.operands.push_back(bind_typed(operand, kNumberType | kDuration, "a sign's operand"));
    operation.type = operation.operands[0].type;
  }
  return operation;
}

Expression QueryBinder::bind_binary(const ExpressionSyntax& syntax) {
  const auto bind_operand = syntax.operators[0] == BinaryOperator::kXor
                                ? &QueryBinder::bind_condition
                                : &QueryBinder::bind_expression;
  Expression left = (this->*bind_operand)(syntax.operands[0]);
  Expression right = (this->*bind_operand)(syntax.operands[1]);
  return make_binary(syntax.operators[0], std::move(left), std::move(right), syntax.offset);
}

Expression QueryBinder::bind_connective(const ExpressionSyntax& syntax) {
  Expression operation{
      .kind = syntax.kind == SyntaxKind::kAnd ? ExpressionKind::kAnd : ExpressionKind::kOr,
      .type = {.types = kBool}};
  for (const ExpressionSyntax& operand : syntax.operands) {
    operation.operands.push_back(bind_condition(operand));
  }
  return operation;
}

Expression QueryBinder::bind_case(const ExpressionSyntax& syntax) {
  const bool has_subject = syntax.kind == SyntaxKind::kSimpleCase;
  Expression expression{.kind = has_subject ? ExpressionKind::kSimpleCase : ExpressionKind::kCase,
                        .type = make_empty_type()};
  std::vector<Expression>& operands = expression.operands;
  const auto bind_result = [&] {
    operands.push_back(bind_expression(syntax.operands[operands.size()]));
    expression.type = unite_types(expression.type, operands.back().type);
  };
  if (has_subject) operands.push_back(bind_expression(syntax.operands[0]));
  while (operands.size() + 1 < syntax.operands.size()) {
    const ExpressionSyntax& test = syntax.operands[operands.size()];
    operands.push_back(has_subject ? bind_expression(test) : bind_condition(test));
    bind_result();
  }
  bind_result();
  if (has_subject) check_simple_case(expression, syntax.offset);
  return expression;
}

Expression QueryBinder::bind_call(const ExpressionSyntax& syntax) {
  if (const auto aggregate = find_aggregate_function(syntax.name)) {
    return bind_aggregate(syntax, *aggregate);
  }
  const FunctionDefinition* function = find_function(syntax.name);
  for (const FunctionDefinition& candidate : extra_functions_) {
    if (absl::EqualsIgnoreCase(std::string(candidate.name), syntax.name)) function = &candidate;
  }
  if (function == nullptr) fail_at(syntax.offset, describe_unknown_function(syntax.name));
  if (syntax.is_distinct || syntax.has_star) {
    fail_at(syntax.offset, fmt::format("{}() accepts neither DISTINCT nor *", function->name));
  }
  const std::size_t max_count = function->parameter_types.size();
  const std::size_t min_count = max_count - function->optional_parameter_count;
  const std::size_t count = syntax.operands.size();
  if (count < min_count || (count > max_count && !function->is_variadic)) {
    fail_at(syntax.offset, fmt::format("{}() takes {} {} argument(s), but got {}", function->name,
                                       count < min_count ? "at least" : "at most",
                                       count < min_count ? min_count : max_count, count));
  }
  std::vector<Expression> arguments;
  for (std::size_t index = 0; index < count; ++index) {
    arguments.push_back(bind_typed(syntax.operands[index], function->get_parameter_type(index),
                                   fmt::format("argument {} of {}()", index + 1, function->name)));
  }
  // node['name'] is node.name, with its checks against the schema.
  if (function->name == kSubscriptFunction && is_graph_element(arguments[0].type.types) &&
      is_literal(arguments[1]) && arguments[1].literal.is_string()) {
    return make_property(std::move(arguments[0]), std::string(arguments[1].literal.get_string()),
                         syntax.offset);
  }
  if (function->name == kSubscriptFunction && arguments[0].type.is_property_map &&
      is_literal(arguments[1]) && arguments[1].literal.is_string()) {
    std::string name(arguments[1].literal.get_string());
    if (const auto type = find_member_type(arguments[0].type, name); type && type->types.is_empty())
      query_.null_property_reads.emplace_back(syntax.offset, std::move(name));
  }
  if (function->name == kSubscriptFunction && is_static_error(arguments[1].type, kInt | kString)) {
    fail_at(syntax.offset,
            fmt::format("type error: a subscript must be STRING or INTEGER, but is {}",
                        arguments[1].type.types.format_names()));
  }
  for (std::size_t index = 0; index < count; ++index) {
    const TypeSet types = function->get_parameter_type(index);
    if (function->name == kSubscriptFunction && index == 1) {
      reject_float_argument(arguments[index], "a subscript");
    } else if (types.intersects(kInt) && !types.intersects(kFloat)) {
      reject_float_argument(arguments[index],
                            fmt::format("argument {} of {}()", index + 1, function->name));
    }
  }
  if (function->name == "nullIf" &&
      !check_comparison(BinaryOperator::kEqual, arguments[0], arguments[1], syntax.offset)) {
    function = find_function(kCheckedNullIfFunction);
  }
  volatile_call_count_ += function->is_volatile ? 1 : 0;
  Expression call = make_function_call(function, std::move(arguments));
  if (function->name == "properties") {
    call.type = get_properties_type(call.operands[0].type, schema_);
  } else if (function->name == kSubscriptFunction) {
    call.type = infer_keyed_type(call, schema_);
  } else if (function->name == "startNode" || function->name == "endNode") {
    call.type = infer_endpoint_type(call.operands[0].type, function->name == "startNode", schema_);
  } else if (count == 0 && function->result_type != kFloat) {  // All but pi(), e() and rand().
    call.type.source = "the epoch";
  }
  query_.clock_usage = std::max(query_.clock_usage, get_clock_usage(call));
  fold_temporal_call(call, syntax.offset);
  return call;
}

bool QueryBinder::may_derive_from_parameter(const Expression& expression) const {
  const auto is_derived_variable = [&](VariableId variable) {
    return notes_[variable.value].may_derive_from_parameter;
  };
  if (expression.kind == ExpressionKind::kParameter) return true;
  if (expression.kind == ExpressionKind::kVariable) return is_derived_variable(expression.variable);
  if (expression.kind == ExpressionKind::kCollect) {
    return std::ranges::any_of(expression.subquery->query.branches, [&](const SingleQuery& branch) {
      return is_derived_variable(branch.result_variables[0]);
    });
  }
  return std::ranges::any_of(expression.operands, [&](const Expression& operand) {
    return may_derive_from_parameter(operand);
  });
}

void QueryBinder::reject_float_argument(Expression& argument, std::string_view description) const {
  if (!argument.type.types.intersects(kFloat) || may_derive_from_parameter(argument)) return;
  StaticType type = argument.type;
  argument = make_call_expression(
      kRejectFloatFunction,
      make_operands(std::move(argument), make_literal_expression(Value::make_string(description))));
  argument.type = std::move(type);
}

// Parses the constant of duration('PT1H') or datetime('...') once per plan. An evaluation error is
// left to run time, where the call may never be reached.
void QueryBinder::fold_temporal_call(Expression& call, std::uint32_t offset) const {
  const std::string_view name = call.function->name;
  if ((name != "duration" && name != "datetime") || call.operands.empty()) return;
  if (!is_literal(call.operands[0])) return;
  const Value& argument = call.operands[0].literal;
  const bool may_read_epoch_time =
      name == "datetime" && argument.is_map() && argument.get_entries().size() == 1;
  if (may_read_epoch_time) return;
  ZoneUsage zone_usage;
  const ZoneUsageScope zone_scope(zone_usage);
  Result<Value> result =
      catch_error([&] { return call_function(*call.function, std::span(&argument, 1), {}); });
  // Every server compiles the plan, which must not depend on its time zone database.
  if (!zone_usage.is_empty()) return;
  if (result) {
    call = make_literal_expression(*std::move(result));
  } else if (result.get_error().code == ErrorCode::kInvalidQuery) {
    fail_at(offset, result.get_error().message);
  }
}

Expression QueryBinder::bind_iteration(const ExpressionSyntax& syntax) {
  Expression iteration{.quantifier = syntax.quantifier};
  std::vector<Expression>& operands = iteration.operands;
  operands.push_back(bind_typed(syntax.operands[0], kList, "the operand of IN"));
  if (syntax.kind == SyntaxKind::kReduce) operands.push_back(bind_expression(syntax.operands[1]));

  std::vector<std::pair<std::string_view, Scope::node_type>> shadowed_entries;
  const auto declare_local = [&](std::string_view name, StaticType type) {
    shadowed_entries.emplace_back(name, scope_.extract(name));
    return declare_variable(name, std::move(type), syntax.offset);
  };
  const bool saved_allows_aggregate = std::exchange(allows_aggregate_, false);
  iteration.variable = declare_local(syntax.name, get_element_type(operands[0].type));
  notes_.back().may_derive_from_parameter = may_derive_from_parameter(operands[0]);
  if (syntax.kind == SyntaxKind::kReduce) {
    iteration.kind = ExpressionKind::kReduce;
    iteration.accumulator = declare_local(syntax.names[0], {});
    // The body is not bound yet, and may add any parameter.
    notes_.back().may_derive_from_parameter = text_.find('$') != std::string_view::npos;
    operands.push_back(bind_expression(syntax.operands[2]));
    notes_[iteration.accumulator.value].may_derive_from_parameter = false;  // The operands tell.
    iteration.type = infer_reduce_type(iteration);
  } else if (syntax.kind == SyntaxKind::kQuantifier) {
    iteration.kind = ExpressionKind::kQuantifier;
    operands.push_back(bind_condition(syntax.operands[1]));
    iteration.type = {.types = kBool};
  } else {
    iteration.kind = ExpressionKind::kListComprehension;
    operands.push_back(bind_condition(syntax.operands[1]));
    operands.push_back(bind_expression(syntax.operands[2]));
    iteration.type = make_list_type(operands[2].type);
  }
  allows_aggregate_ = saved_allows_aggregate;
  for (; !shadowed_entries.empty(); shadowed_entries.pop_back()) {
    scope_.erase(shadowed_entries.back().first);
    scope_.insert(std::move(shadowed_entries.back().second));
  }
  return iteration;
}

}  // namespace epochgraph
