// Conversion between values and the JSON of the HTTP API.
#pragma once

#include "base/json_writer.h"
#include "base/result.h"
#include "cypher/value/value.h"
#include "model/schema.h"

namespace simdjson::dom {
class element;
}

namespace epochgraph {

// Every node in `value`, the endpoints of edges included, must be loaded. `schema` is that of the
// query's epoch or any later one. A duration is written as ISO 8601 text.
void write_value_json(JsonWriter& writer, const Value& value, const Schema& schema);

// Converts a parameter, or the object of all parameters. Fails with kLimitExceeded past
// the current ValueLimits, and with kInvalidRequest for an integer above 2^63 - 1.
Result<Value> convert_json_to_value(const simdjson::dom::element& json);

// The non-null properties of a node or an edge by name, without `id`. The views point into the
// arguments.
std::vector<std::pair<std::string_view, const Value*>> list_properties(
    const std::vector<Value>& properties, const std::vector<PropertyDefinition>& definitions);

}  // namespace epochgraph
