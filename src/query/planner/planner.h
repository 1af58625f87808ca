// From query text to a QueryPlan.
#pragma once

#include <string_view>

#include "query/plan/plan.h"

namespace epochgraph {

// A pure function of its arguments. Fails with kInvalidQuery or kLimitExceeded.
Result<QueryPlanPtr> compile_plan(std::string_view query_text, const CatalogPtr& catalog,
                                  const QuerySettings& settings);

}  // namespace epochgraph
