// Tells why an expression of a mapping is null: a field that the message lacks, or an explicit
// null. The query language has only one null for both.
#pragma once

#include <simdjson.h>

#include <optional>
#include <variant>
#include <vector>

#include "api/kafka/mapping_binder.h"

namespace epochgraph {

// A message variable, followed by constant field names and list indexes.
struct MessagePath {
  MessageVariable variable = kValueVariable;
  std::vector<std::variant<std::string, std::int64_t>> steps;
};

struct ExpressionInputs {
  std::vector<MessagePath> paths;
  bool has_own_null = false;  // A null literal, a CASE without ELSE, or nullIf().
};

enum class PathState : std::uint8_t { kPresent, kNull, kMissing };

ExpressionInputs list_expression_inputs(const Expression& expression);
// A path that leads through a null is missing.
PathState find_path_state(simdjson::dom::element root, const MessagePath& path);

}  // namespace epochgraph
