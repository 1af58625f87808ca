#include <gmock/gmock.h>

#include "query/planner/planner.h"
#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

TEST(EpochAge, StorageServerSeesTheAgeInAGuardedConstant) {
  TransferGraph graph({});
  graph.add_transfer(1, 2);
  graph.apply_changes();
  InProcessCluster& cluster = graph.get_cluster();
  const QuerySettings settings;
  QueryExecution execution(settings);
  execution.start(*compile_plan("MATCH (:Account {id: 1})-->(b) RETURN CASE WHEN b.id > 0 THEN "
                                "CASE WHEN epochgraph.age_ms() < 1000 THEN 'approve' END END",
                                cluster.get_catalog(), settings),
                  {}, {.epoch = cluster.get_epoch(), .age_ms = 2500});
  while (execution.run(10'000) == ExecutionState::kWaiting) {
    for (const SubRequest& request : execution.get_new_requests()) {
      execution.add_reply(
          request.id, cluster.run_fragment(request.partition, request.bytes, cluster.get_epoch()));
    }
  }
  EXPECT_EQ(cluster.format_row(execution.get_result().values), "[null]");
}

}  // namespace
}  // namespace epochgraph
