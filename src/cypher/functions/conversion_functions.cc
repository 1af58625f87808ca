// toString(), toInteger(), toFloat() and toBoolean(), with their OrNull and List forms.
#include "cypher/functions/conversion.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

using enum ValueType;
using Conversion = Value (*)(const Value&);

template <Conversion convert>
Value convert_argument(FunctionArguments arguments, const FunctionContext&) {
  return convert(arguments[0]);
}

template <Conversion convert>
Value convert_or_null(const Value& value) {
  Result<Value> result = catch_error([&] { return convert(value); });
  return result ? *std::move(result) : Value();
}

template <Conversion convert>
Value convert_elements(const Value& list) {
  std::vector<Value> elements;
  elements.reserve(list.get_elements().size());
  for (const Value& element : list.get_elements()) {
    elements.push_back(convert_or_null<convert>(element));
  }
  return Value::make_list(std::move(elements));
}

struct ConversionNames {
  std::string_view strict;
  std::string_view or_null;
  std::string_view list;
};

template <Conversion convert>
void add_conversion(std::vector<FunctionDefinition>& functions, const ConversionNames& names,
                    TypeSet source_types, ValueType result_type) {
  functions.push_back({names.strict, {source_types}, result_type, convert_argument<convert>});
  functions.push_back(
      {names.or_null, {kAnyType}, result_type, convert_argument<convert_or_null<convert>>});
  functions.push_back({names.list, {kList}, kList, convert_argument<convert_elements<convert>>});
}

}  // namespace

std::vector<FunctionDefinition> list_conversion_functions() {
  std::vector<FunctionDefinition> functions;
  add_conversion<convert_to_string>(functions, {"toString", "toStringOrNull", "toStringList"},
                                    kPrintableType, kString);
  add_conversion<convert_to_integer>(functions, {"toInteger", "toIntegerOrNull", "toIntegerList"},
                                     kNumberType | kString | kBool, kInt);
  add_conversion<convert_to_float>(functions, {"toFloat", "toFloatOrNull", "toFloatList"},
                                   kNumberType | kString, kFloat);
  add_conversion<convert_to_boolean>(functions, {"toBoolean", "toBooleanOrNull", "toBooleanList"},
                                     kBool | kString | kInt, kBool);
  return functions;
}

}  // namespace epochgraph
