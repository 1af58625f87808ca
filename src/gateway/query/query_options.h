// Reads the options of a query from a client's values, for every client protocol.
#pragma once

#include <string_view>

#include "gateway/query/query_types.h"

namespace epochgraph {

// Sets the option `name`, unless `value` is null or no option has that name. Throws an
// ErrorException with kInvalidRequest if `value` is invalid.
void set_query_option(std::string_view name, const Value& value, QueryOptions& options);

// Also accepts an integral float, because the JavaScript driver sends every number as one. Throws
// like set_query_option; `name` is for the message.
std::uint64_t convert_to_unsigned(const Value& value, std::string_view name);

}  // namespace epochgraph
