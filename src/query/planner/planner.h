// From query text to a QueryPlan.
#pragma once

#include <string_view>

#include "query/plan/plan.h"

namespace epochgraph {

// The plan is a pure function of the first three arguments. Fails with kInvalidQuery or
// kLimitExceeded, and with kThrottled if the process lacks the memory. With `has_memory_grant`, the
// first kMemoryGrantBytes are not refused.
Result<QueryPlanPtr> compile_plan(std::string_view query_text, const CatalogPtr& catalog,
                                  const QuerySettings& settings, bool has_memory_grant = true);

}  // namespace epochgraph
