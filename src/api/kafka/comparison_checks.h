// Decides which type mismatches in a mapping's comparisons make a message invalid, and when.
#pragma once

#include "api/kafka/mapping_binder.h"

namespace epochgraph {

// The binder checks every comparison. This exempts those that expect a field of several types, and
// lets the other operands of the outermost AND or OR decide before a mismatch counts.
void refine_comparison_checks(Expression& expression);

}  // namespace epochgraph
