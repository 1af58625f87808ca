// Limits of query execution. A query that exceeds one fails with LIMIT_EXCEEDED.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/result.h"
#include "base/settings.h"
#include "cypher/limits.h"
#include "query/optimizer/planner_rules.h"

namespace epochgraph {

struct QuerySettings {
  std::int64_t max_query_bytes = static_cast<std::int64_t>(SyntaxLimits().max_query_bytes);
  std::int64_t max_expression_depth = kMaxExpressionDepth;
  std::int64_t max_value_bytes = static_cast<std::int64_t>(ValueLimits().max_bytes);
  std::int64_t max_value_depth = kMaxValueDepth;
  std::int64_t max_memory_bytes = std::int64_t{1} << 30;
  std::int64_t max_result_bytes = std::int64_t{256} << 20;
  std::int64_t max_row_bytes = std::int64_t{16} << 20;     // A row is copied in one step.
  std::int64_t max_reply_bytes = std::int64_t{224} << 20;  // Fits the largest node or edge.
  std::int64_t max_expression_steps = 1'000'000;
  std::int64_t max_event_loop_steps = 50'000;  // About 1 ms. One evaluation is not sliced.
  std::int64_t expensive_work_units = 200'000;
  std::int64_t plan_cache_bytes = std::int64_t{32} << 20;

  // Only tests set these two, alike on all servers. Neither changes a result.
  PlannerRuleSet disabled_rules;
  // Divides the internal thresholds by 2^threshold_shift, so that a small graph reaches the code
  // for hubs, full pages and abandoned work. At most 30.
  int threshold_shift = 0;

  template <typename Integer>
  Integer scale_threshold(Integer threshold) const {
    return std::max<Integer>(threshold >> threshold_shift, 1);
  }

  Status validate_settings() const;
  SyntaxLimits get_syntax_limits() const {
    return {static_cast<std::size_t>(max_query_bytes),
            static_cast<std::size_t>(max_expression_depth)};
  }
  ValueLimits get_value_limits() const {
    return {static_cast<std::size_t>(max_value_bytes), static_cast<std::size_t>(max_value_depth)};
  }

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("max_query_bytes", max_query_bytes, "Length of a query's text; at most 16 MiB");
    visitor.visit("max_expression_depth", max_expression_depth,
                  "Nesting of an expression, or length of an operator chain; 8 to 200");
    visitor.visit("max_value_bytes", max_value_bytes,
                  "Size of one string, list or map; 1 MiB to 2 GiB");
    visitor.visit("max_value_depth", max_value_depth, "Nesting of one list or map; 8 to 128");
    visitor.visit("max_memory_bytes", max_memory_bytes,
                  "Memory of one query on a gateway, and of one sub-request on a storage server");
    visitor.visit("max_result_bytes", max_result_bytes, "Memory of one query's result rows");
    visitor.visit("max_row_bytes", max_row_bytes,
                  "Stored strings that one row reads from one node or edge");
    visitor.visit("max_reply_bytes", max_reply_bytes, "Size of one sub-request or its reply");
    visitor.visit("max_expression_steps", max_expression_steps,
                  "List elements that one expression may visit for one row; all of that row's "
                  "expressions, twice as many");
    visitor.visit("max_event_loop_steps", max_event_loop_steps,
                  "Steps of one row's expressions above which a gateway's worker thread evaluates "
                  "them instead of an event loop");
    visitor.visit("expensive_work_units", expensive_work_units,
                  "Rows and edges after which a query runs at lower priority");
    visitor.visit("plan_cache_bytes", plan_cache_bytes, "Approximate size of the plan cache");
  }
};

}  // namespace epochgraph
