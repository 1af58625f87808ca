// The schema's JSON form in the public interface.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "model/schema.h"

namespace epochgraph {

// Releases up to 0.3.0 applied kMaxSchemaBytes only to the request of a schema without rules and
// drops. The output of format_schema_json also has the fields that the request omitted.
inline constexpr std::size_t kMaxStoredSchemaBytes = 4 * kMaxSchemaBytes;

// Numbers labels, edge types and properties in document order. Fails with kInvalidSchema.
Result<Schema> parse_schema_json(std::string_view json,
                                 std::size_t max_bytes = kMaxStoredSchemaBytes);
// Writes labels, edge types and properties in id order, so parsing the text restores the ids.
// For that, it has the fields "hidden_props" and "dropped_edges" where they are needed.
std::string format_schema_json(const Schema& schema);
// Omits those fields.
std::string format_declared_schema_json(const Schema& schema);
// Fails with kInvalidSchema if `changed` is larger than `current` and than kMaxSchemaBytes.
Status check_schema_size(const Schema& current, const Schema& changed);

}  // namespace epochgraph
