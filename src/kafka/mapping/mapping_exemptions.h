// Finds the comparisons and conversions of a legacy mapping whose failure did not always make the
// message invalid. The migration exempts those from their checks, and keeps the others strict.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cypher/syntax/syntax.h"

namespace epochgraph {

// For each field name, a description of each distinct way in which it is used.
using FieldUses = std::map<std::string, std::set<std::string>>;
using ExemptExpressions = std::set<const ExpressionSyntax*>;

bool is_call_of(const ExpressionSyntax& expression, std::string_view function_name);
bool is_null_test(const ExpressionSyntax& expression);
// True for `subject.name` and `subject['name']`.
bool is_field_access(const ExpressionSyntax& expression);
// True if a null in any operand makes `expression` null.
bool propagates_null(const ExpressionSyntax& expression);
bool is_case(const ExpressionSyntax& expression);
// True if the operand `index` of a CASE follows THEN or ELSE.
bool is_case_result(const ExpressionSyntax& expression, std::size_t index);

void collect_field_uses(const ExpressionSyntax& expression, FieldUses& uses);
// `condition_uses` covers the `when` of every entry. The result points into `expression`.
ExemptExpressions find_exempt_expressions(const ExpressionSyntax& expression,
                                          const FieldUses& condition_uses);

}  // namespace epochgraph
