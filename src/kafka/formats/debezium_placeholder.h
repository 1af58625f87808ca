// What Debezium sends instead of a large value of PostgreSQL that an update has not changed.
#pragma once

#include "cypher/value/value.h"

namespace epochgraph {

// Also the only key of the placeholder of an hstore.
inline constexpr std::string_view kPlaceholderText = "__debezium_unavailable_value";

// True for each form of Debezium's UnchangedToastedPlaceholder, with any converter.
bool is_unchanged_value_placeholder(const Value& value);

}  // namespace epochgraph
