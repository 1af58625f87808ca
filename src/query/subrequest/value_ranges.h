// Turns comparisons with values of the query language into the ranges that a scan tests.
// Ownership: a range's text points into the Value that it was narrowed by.
#pragma once

#include <cstdint>
#include <vector>

#include "cypher/functions/operators.h"
#include "cypher/value/value.h"
#include "graph/scan.h"

namespace epochgraph {

// With kInexact, the range still admits values that fail the comparison.
enum class Narrowing : std::uint8_t { kExact, kInexact, kEmpty };

// Keeps the tighter of `bound` and the range's lower or upper end, which is null for a string.
void narrow_end(ValueRange& range, bool is_lower, const Scalar& bound, bool includes_bound);

// Restricts `range` to the values of `type` that satisfy `comparison`, one of = < <= > >=, with
// `bound`. <> and IN are inexact, and leave it unchanged.
Narrowing narrow_range(ValueRange& range, ScalarType type, BinaryOperator comparison,
                       const Value& bound);

// As narrow_range, and also for STARTS WITH, whose upper end is then stored in `end`.
Narrowing narrow_range(ValueRange& range, ScalarType type, BinaryOperator comparison,
                       const Value& bound, Value& end);

// Excludes the values that sort after `bound`. Returns false, and changes nothing, unless the order
// of `type` in a sort is that of a ValueRange.
bool narrow_to_sort_bound(ValueRange& range, ScalarType type, bool is_descending,
                          const Value& bound);

// The same for the filter of `property`, which is added if there is none.
void add_sort_bound(std::vector<PropertyFilter>& filters, PropertyId property, ScalarType type,
                    bool is_descending, const Value& bound);

// The range of the filter of `property`, which is added if there is none.
ValueRange& find_or_add_range(std::vector<PropertyFilter>& filters, PropertyId property);

}  // namespace epochgraph
