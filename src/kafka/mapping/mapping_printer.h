// The inverse of parse_mapping_expression.
#pragma once

#include <string>

#include "cypher/syntax/syntax.h"

namespace epochgraph {

// Throws ErrorException for a parameter, a label test or a subquery.
std::string format_mapping_expression(const ExpressionSyntax& expression);

}  // namespace epochgraph
