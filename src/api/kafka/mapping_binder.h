// Binds one expression of a mapping, and refuses it unless its value depends only on the message:
// every consumer must derive the same events from an offset.
#pragma once

#include <string_view>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// The variables' ids in every BoundMappingExpression.
enum MessageVariable : std::uint8_t {
  kKeyVariable,
  kValueVariable,
  kTimestampVariable,
  kMessageVariableCount
};

struct BoundMappingExpression {
  BoundQuery query;  // Declares the variables.
  Expression expression;
};

// Throws ErrorException.
BoundMappingExpression bind_mapping_expression(std::string_view text, const Schema& schema);

}  // namespace epochgraph
