// Lets a storage server verify that it has compiled the same plan as the gateway.
#pragma once

#include <cstdint>

#include "query/plan/plan.h"

namespace epochgraph {

// Covers every field of the stages and subplans, and kRowFormatVersion. Equal in all processes for
// equal plans.
std::uint64_t compute_plan_hash(const QueryPlan& plan);

// Writes equal bytes only for equal expressions, literals included.
void encode_expression(ByteWriter& writer, const PlanExpression& expression);

}  // namespace epochgraph
