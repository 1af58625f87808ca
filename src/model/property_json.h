// The fields of a label or edge type that declare its properties, for schema_json.cc.
// Errors are thrown as ErrorException with kInvalidSchema.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/json_writer.h"
#include "model/json_fields.h"
#include "model/schema.h"

namespace epochgraph {

// Checks that `name` may be appended to `definitions`.
template <typename Definition>
void check_new_name(const std::vector<Definition>& definitions, std::string_view name,
                    std::string_view kind, std::size_t max_count) {
  constexpr ErrorCode kCode = ErrorCode::kInvalidSchema;
  if (name.empty() || name.size() > kMaxNameBytes) {
    throw_error(kCode, "{} name {} must have 1 to {} bytes", kind, quote_text(name), kMaxNameBytes);
  }
  if (std::ranges::count(definitions, name, &Definition::name) > 0) {
    throw_error(kCode, "{} {} is declared twice", kind, quote_text(name));
  }
  if (definitions.size() == max_count) {
    throw_error(kCode, "{} {} exceeds the limit of {}", kind, quote_text(name), max_count);
  }
}

// The value of "former_name".
FormerName parse_former_name(simdjson::dom::element json);
// Writes that field, unless the name is empty.
void write_former_name(JsonWriter& writer, const FormerName& former_name);

struct PropertyFields {
  std::optional<simdjson::dom::object> types;  // "props"
  std::optional<simdjson::dom::object> rules;  // "merge"
  std::optional<simdjson::dom::array> hidden;  // "hidden_props"
};

// `owner` names the label or edge type in error messages.
std::vector<PropertyDefinition> parse_property_fields(const PropertyFields& fields,
                                                      const std::string& owner);
// `user` names the field that has `name`.
PropertyId resolve_property(const std::vector<PropertyDefinition>& properties,
                            simdjson::dom::element name, std::string_view user);
// Also writes "index". Writes "hidden_props" only if `includes_layout`.
void write_property_fields(JsonWriter& writer, const std::vector<PropertyDefinition>& properties,
                           bool includes_layout);

}  // namespace epochgraph
