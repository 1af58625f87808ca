// The text of a plan, for EXPLAIN and PROFILE.
#pragma once

#include <string>
#include <vector>

#include "query/plan/plan.h"

namespace epochgraph {

// One line per constant, subquery, operator and sink.
std::vector<std::string> explain_plan(const QueryPlan& plan);

}  // namespace epochgraph
