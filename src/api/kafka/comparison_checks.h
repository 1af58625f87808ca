// Decides which type mismatches in a mapping's comparisons make a message invalid, and when.
#pragma once

#include <map>
#include <set>

#include "api/kafka/mapping_binder.h"

namespace epochgraph {

// What a mapping's expressions expect one field to hold.
struct FieldUsage {
  TypeSet types;                // It is compared with these; with text only by an ordering.
  std::set<std::string> texts;  // It is tested for equality with these.
  bool has_other_use = false;   // As in a conversion or in arithmetic.
  bool is_coalesced = false;    // It is an operand of a coalesce() that has no other use.
};
using FieldUsages = std::map<std::string, FieldUsage>;  // By path.

void collect_field_usages(Expression expression, FieldUsages& usages);

// The binder checks every comparison. This exempts a value that `usages` or `expression` expects
// in its field, and lets the other operands of the outermost AND or OR decide before a mismatch
// counts.
void refine_comparison_checks(Expression& expression, FieldUsages usages);
// Call after refine_comparison_checks. Makes the WHERE of an iteration throw if it is null for an
// element because of a comparison_error. It costs time, so only a tracked expression gets it.
void add_element_checks(Expression& expression);

}  // namespace epochgraph
