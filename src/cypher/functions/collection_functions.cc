// Functions of lists and maps, and those that accept any value.
#include <algorithm>

#include "base/text.h"
#include "cypher/binder/comparable_types.h"
#include "cypher/functions/conversion.h"
#include "cypher/functions/function_tables.h"
#include "cypher/functions/operators.h"
#include "cypher/value/comparison.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

using enum ValueType;

Value copy_list(std::span<const Value> elements) {
  return Value::make_list({elements.begin(), elements.end()});
}

Value get_size(FunctionArguments arguments, const FunctionContext&) {
  const Value& subject = arguments[0];
  return Value::make_int(static_cast<std::int64_t>(
      subject.is_list() ? subject.get_elements().size() : count_characters(subject.get_string())));
}

Value test_emptiness(FunctionArguments arguments, const FunctionContext&) {
  const Value& subject = arguments[0];
  if (subject.is_map()) return Value::make_bool(subject.get_entries().empty());
  return Value::make_bool(subject.is_list() ? subject.get_elements().empty()
                                            : subject.get_string().empty());
}

// A negative index counts from the end.
Value get_element(const Value& list, std::int64_t index) {
  const std::span<const Value> elements = list.get_elements();
  if (index < 0) index += std::ssize(elements);
  return index >= 0 && index < std::ssize(elements) ? elements[index] : Value();
}

Value get_head(FunctionArguments arguments, const FunctionContext&) {
  return get_element(arguments[0], 0);
}

Value get_last(FunctionArguments arguments, const FunctionContext&) {
  return get_element(arguments[0], -1);
}

Value get_tail(FunctionArguments arguments, const FunctionContext&) {
  const std::span<const Value> elements = arguments[0].get_elements();
  return elements.empty() ? arguments[0] : copy_list(elements.subspan(1));
}

Value reverse_sequence(FunctionArguments arguments, const FunctionContext&) {
  if (arguments[0].is_list()) {
    const std::span<const Value> elements = arguments[0].get_elements();
    return Value::make_list({elements.rbegin(), elements.rend()});
  }
  std::string_view text = arguments[0].get_string();
  std::string reversed(text);
  while (!text.empty()) {
    const std::size_t byte_count = decode_character(text).byte_count;
    text.copy(reversed.data() + text.size() - byte_count, byte_count);
    text.remove_prefix(byte_count);
  }
  return Value::make_string(reversed);
}

Value make_range(FunctionArguments arguments, const FunctionContext& context) {
  const __int128 start = arguments[0].get_int();
  const __int128 distance = arguments[1].get_int() - start;
  const std::int64_t step = arguments.size() > 2 ? arguments[2].get_int() : 1;
  if (step == 0) throw_error(ErrorCode::kEvaluationError, "the step of range() must not be 0");
  const __int128 count = distance != 0 && (distance < 0) != (step < 0) ? 0 : distance / step + 1;
  check_value_size(static_cast<std::size_t>(std::min<__int128>(count * sizeof(Value), SIZE_MAX)));
  if (static_cast<std::size_t>(count) * sizeof(Value) > context.max_range_bytes) {
    throw_error(ErrorCode::kLimitExceeded, "range() of {} elements exceeds max_expression_steps",
                static_cast<std::size_t>(count));
  }
  context.check_result_size("range()", static_cast<std::size_t>(count) * sizeof(Value));
  std::vector<Value> elements;
  elements.reserve(static_cast<std::size_t>(count));
  for (__int128 index = 0; index < count; ++index) {
    elements.push_back(Value::make_int(static_cast<std::int64_t>(start + index * step)));
  }
  return Value::make_list(std::move(elements));
}

// The binder's rule for a variable without a label: some label or type must declare the property.
void check_property_declared(const Value& subject, std::string_view name, const Schema& schema) {
  if (name == "id" || (!subject.is_node() && !subject.is_edge())) return;
  const auto declares_property = [&](const auto& owner) {
    return find_property(owner.properties, name).has_value();
  };
  if (subject.is_node() ? std::ranges::any_of(schema.labels, declares_property)
                        : std::ranges::any_of(schema.edge_types, declares_property)) {
    return;
  }
  throw_error(ErrorCode::kEvaluationError, "the property {} is not declared for any {}",
              quote_text(name), subject.is_node() ? "label" : "relationship type");
}

Value apply_subscript(FunctionArguments arguments, const FunctionContext& context) {
  const Value& subject = arguments[0];
  const Value index = convert_whole_float(arguments[1]);
  if (subject.is_list() && index.is_int()) return get_element(subject, index.get_int());
  if (!subject.is_list() && index.is_string()) {
    check_property_declared(subject, index.get_string(), *context.schema);
    return get_property(subject, index.get_string(), *context.schema);
  }
  throw_error(ErrorCode::kEvaluationError, "type error: cannot index {} with {}",
              get_type_name(subject.get_type()), get_type_name(index.get_type()));
}

Value reject_float(FunctionArguments arguments, const FunctionContext&) {
  if (!arguments[0].is_float()) return arguments[0];
  throw_error(ErrorCode::kEvaluationError, "type error: {} must not be FLOAT",
              arguments[1].get_string());
}

Value apply_slice(FunctionArguments arguments, const FunctionContext&) {
  const std::span<const Value> elements = arguments[0].get_elements();
  const auto resolve_bound = [size = std::ssize(elements)](std::int64_t bound) {
    return std::clamp<std::int64_t>(bound < 0 ? bound + size : bound, 0, size);
  };
  const std::int64_t start = resolve_bound(arguments[1].get_int());
  const std::int64_t end = std::max(start, resolve_bound(arguments[2].get_int()));
  return copy_list(elements.subspan(start, end - start));
}

Value concatenate_sequences(FunctionArguments arguments, const FunctionContext& context) {
  if (arguments[0].get_type() != arguments[1].get_type()) {
    throw_error(ErrorCode::kEvaluationError, "type error: || takes two strings or two lists");
  }
  context.check_result_size("||", arguments[0].get_byte_size() + arguments[1].get_byte_size());
  return apply_operator(BinaryOperator::kAdd, arguments[0], arguments[1]);
}

Value merge_maps(FunctionArguments arguments, const FunctionContext&) {
  std::vector<MapEntry> entries;
  for (const Value& map : arguments) {
    entries.insert(entries.end(), map.get_entries().begin(), map.get_entries().end());
  }
  return Value::make_map(std::move(entries));
}

Value find_first_non_null(FunctionArguments arguments, const FunctionContext&) {
  const auto argument = std::ranges::find_if_not(arguments, &Value::is_null);
  return argument == arguments.end() ? Value() : *argument;
}

Value nullify_if_equal(FunctionArguments arguments, const FunctionContext&) {
  return test_equality(arguments[0], arguments[1]) == true ? Value() : arguments[0];
}

Value check_and_nullify_if_equal(FunctionArguments arguments, const FunctionContext& context) {
  check_comparable_operands(BinaryOperator::kEqual, arguments[0], arguments[1]);
  return nullify_if_equal(arguments, context);
}

Value test_comparison_chain(FunctionArguments arguments, const FunctionContext&) {
  QuantifierState state(Quantifier::kAll);
  for (std::size_t index = 1; index + 1 < arguments.size(); index += 2) {
    const std::int64_t code = arguments[index].get_int();
    const auto comparison =
        static_cast<BinaryOperator>(code & ~(kCheckedComparisonBit | kCheckedElementsBit));
    if ((code & kCheckedElementsBit) != 0 && arguments[index + 1].is_list()) {
      for (const Value& element : arguments[index + 1].get_elements())
        check_comparable_operands(BinaryOperator::kEqual, arguments[index - 1], element);
    }
    if ((code & kCheckedComparisonBit) != 0)
      check_comparable_operands(comparison, arguments[index - 1], arguments[index + 1]);
    state.add_result(
        convert_to_truth(apply_operator(comparison, arguments[index - 1], arguments[index + 1])));
  }
  return state.get_result();
}

}  // namespace

std::vector<FunctionDefinition> list_collection_functions() {
  return {
      {"size", {kList | kString}, kInt, get_size},
      {"char_length", {kString}, kInt, get_size},
      {"character_length", {kString}, kInt, get_size},
      {"isEmpty", {kList | kString | kMap}, kBool, test_emptiness},
      {"head", {kList}, kAnyType, get_head},
      {"last", {kList}, kAnyType, get_last},
      {"tail", {kList}, kList, get_tail},
      {"reverse", {kList | kString}, kList | kString, reverse_sequence},
      {"range", {kInt, kInt, kInt}, kList, make_range, 1},
      {.name = "coalesce",
       .parameter_types = {kAnyType},
       .result_type = kAnyType,
       .implementation = find_first_non_null,
       .is_variadic = true,
       .accepts_null = true,
       .stops_at_non_null = true},
      {.name = "nullIf",
       .parameter_types = {kAnyType, kAnyType},
       .result_type = kAnyType,
       .implementation = nullify_if_equal,
       .accepts_null = true},
      {.name = kCheckedNullIfFunction,
       .parameter_types = {kAnyType, kAnyType},
       .result_type = kAnyType,
       .implementation = check_and_nullify_if_equal,
       .accepts_null = true},
      {.name = kSubscriptFunction,
       .parameter_types = {kAnyType, kAnyType},
       .result_type = kAnyType,
       .implementation = apply_subscript,
       .needs_node_data = true},
      {.name = kComparisonChainFunction,
       .parameter_types = {kAnyType},
       .result_type = kBool,
       .implementation = test_comparison_chain,
       .is_variadic = true,
       .accepts_null = true},
      {kRejectFloatFunction, {kAnyType, kString}, kAnyType, reject_float},
      {kSliceFunction, {kList, kInt, kInt}, kList, apply_slice},
      {kConcatenateFunction,
       {kList | kString, kList | kString},
       kList | kString,
       concatenate_sequences},
      {kMergeMapsFunction, {kMap, kMap}, kMap, merge_maps},
  };
}

}  // namespace epochgraph
