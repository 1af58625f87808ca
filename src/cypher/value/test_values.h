// Shorthand for this module's tests.
#pragma once

#include <string>

#include "cypher/value/value_json.h"

namespace epochgraph::test {

inline Value make_value(const Value& value) { return value; }
inline Value make_value(std::nullptr_t) { return {}; }
inline Value make_value(bool value) { return Value::make_bool(value); }
inline Value make_value(int value) { return Value::make_int(value); }
inline Value make_value(std::int64_t value) { return Value::make_int(value); }
inline Value make_value(double value) { return Value::make_float(value); }
inline Value make_value(const char* text) { return Value::make_string(text); }

template <typename... Elements>
Value make_list(const Elements&... elements) {
  return Value::make_list({make_value(elements)...});
}

inline std::string format_json(const Value& value, const Schema& schema = {}) {
  std::string json;
  JsonWriter writer(json);
  write_value_json(writer, value, schema);
  return json;
}

// The JSON of the value that `function` returns, or the name of the error that it throws.
template <typename Function>
std::string describe_outcome(Function function) {
  const Result<Value> result = catch_error(function);
  return result ? format_json(*result) : std::string(get_error_name(result.get_error().code));
}

}  // namespace epochgraph::test
