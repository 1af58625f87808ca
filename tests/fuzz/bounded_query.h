// Runs a query on the sample cluster for a bounded number of slices, as a deadline would.
#pragma once

#include <absl/functional/function_ref.h>

#include "query/coordinator/query_execution.h"
#include "tests/fuzz/fuzz_support.h"

namespace epochgraph {

// `alter_message` may change each sub-request and each reply on its way.
inline void run_bounded_query(std::string_view text,
                              absl::FunctionRef<void(std::string&)> alter_message) {
  struct SliceLimit {};
  static const QuerySettings settings{.max_memory_bytes = 4 << 20,
                                      .max_result_bytes = 4 << 20,
                                      .max_expression_steps = 10'000,
                                      .plan_cache_bytes = 1 << 20};
  static PlanCache plan_cache(settings);
  InProcessCluster& cluster = get_sample_cluster();
  const Result<QueryPlanPtr> plan = plan_cache.get_plan(text, cluster.get_catalog());
  if (!plan) return;

  int remaining_slices = 60;
  cluster.slice_callback = [&] {
    if (--remaining_slices < 0) throw SliceLimit();
  };
  QueryExecution execution(settings);
  execution.start(*plan, Value(), {cluster.get_epoch(), InProcessCluster::kStartTime});
  try {
    for (ExecutionState state{}; state < ExecutionState::kFinished; cluster.slice_callback()) {
      state = execution.run(5000);
      const std::span<SubRequest> new_requests = execution.get_new_requests();
      for (SubRequest& request : std::vector(new_requests.begin(), new_requests.end())) {
        alter_message(request.bytes);
        std::string reply(
            cluster.run_fragment(request.partition, request.bytes, cluster.get_epoch()));
        alter_message(reply);
        execution.add_reply(request.id, reply);
      }
    }
  } catch (const SliceLimit&) {
    return;
  }
}

}  // namespace epochgraph
