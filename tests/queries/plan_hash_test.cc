#include <gmock/gmock.h>

#include "query/plan/plan.h"
#include "query/planner/planner.h"
#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

// Runs the first round of `text`, as a gateway with `settings` would, and returns its error.
std::optional<Error> run_first_round(InProcessCluster& cluster, std::string_view text,
                                     const QuerySettings& settings) {
  QueryExecution execution(settings);
  execution.start(*compile_plan(text, cluster.get_catalog(), settings), {}, {cluster.get_epoch()});
  execution.run(10'000);
  for (const SubRequest& request : execution.get_new_requests()) {
    execution.add_reply(
        request.id, cluster.run_fragment(request.partition, request.bytes, cluster.get_epoch()));
  }
  if (execution.run(10'000) != ExecutionState::kFailed) return std::nullopt;
  return execution.get_error();
}

TEST(PlanHash, StorageDeclinesOnlyThePlansThatItWouldCompileDifferently) {
  TransferGraph graph({.settings = {.max_query_bytes = 100}});
  graph.add_transfer(1, 2);
  graph.apply_changes();
  QuerySettings other_version;
  other_version.disabled_rules.set(static_cast<std::size_t>(PlannerRule::kEdgeRangePushdown));
  const std::string match = "MATCH (:Account {id: 1})-[s]->() ";

  EXPECT_FALSE(run_first_round(graph.get_cluster(), match + "RETURN s.amount", other_version));
  for (const auto& [text, reason] : std::map<std::string, std::string>{
           {match + "WHERE s.amount > 0 RETURN s.amount", "compiles the query to plan"},
           {match + std::string(100, ' ') + "RETURN 1", "max_query_bytes"},
       }) {
    const Error error = run_first_round(graph.get_cluster(), text, other_version).value_or(Error());
    EXPECT_EQ(error.code, ErrorCode::kUnavailable);
    EXPECT_THAT(error.message, testing::HasSubstr(reason));
  }
}

}  // namespace
}  // namespace epochgraph
