// Conversions between types, as toString(), toInteger(), toFloat() and toBoolean() do them. Each
// returns null for a value that it cannot convert.
#pragma once

#include "cypher/value/value.h"

namespace epochgraph {

Value convert_to_string(const Value& value);
// Throws kEvaluationError for a number beyond 64 bits.
Value convert_to_integer(const Value& value);
Value convert_to_float(const Value& value);
Value convert_to_boolean(const Value& value);

// The integer that a float below 2^53 equals; any other value is returned unchanged. For operands
// that must be integers, because JavaScript drivers send every number as a float.
Value convert_whole_float(const Value& value);

}  // namespace epochgraph
