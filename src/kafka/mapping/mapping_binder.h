// Binds one expression of a mapping, and refuses it unless its value depends only on the message:
// every consumer must derive the same events from an offset.
#pragma once

#include <string_view>

#include "cypher/syntax/syntax.h"
#include "kafka/mapping/mapping_functions.h"

namespace epochgraph {

struct BoundMappingExpression {
  BoundQuery query;  // Declares the variables.
  Expression expression;
};

struct ParsedMappingExpression {
  ExpressionSyntax syntax;
  std::string_view extended_syntax;  // See Parser::get_extended_syntax.
};

// Both throw ErrorException. A bound expression needs add_runtime_checks before it is evaluated.
ParsedMappingExpression parse_mapping_expression(std::string_view text);
BoundMappingExpression bind_mapping_expression(std::string_view text, const Schema& schema);

}  // namespace epochgraph
