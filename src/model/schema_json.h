// The schema's JSON form in the public interface.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "model/schema.h"

namespace epochgraph {

// Numbers labels, edge types and properties in document order. Fails with kInvalidSchema.
Result<Schema> parse_schema_json(std::string_view json);
// Writes labels, edge types and properties in id order, so parsing the text restores the ids.
// For that, it has the fields "hidden_props" and "dropped_edges" where they are needed.
std::string format_schema_json(const Schema& schema);
// Omits those fields.
std::string format_declared_schema_json(const Schema& schema);

}  // namespace epochgraph
