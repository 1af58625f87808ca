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

QueryPlanPtr compile_for_version(std::string_view text, ClusterVersion version) {
  TransferGraph graph({.cluster_version = version});
  return get_or_throw(compile_plan(text, graph.get_cluster().get_catalog(), {}));
}

TEST(PlanHash, ConditionalAggregatesKeepTheirPassesBeforeVersion4) {
  constexpr std::string_view kText =
      "MATCH (:Account {id: 1})-[s]->() RETURN count(*), sum(CASE WHEN s.amount > 5 THEN 1 END)";
  const auto count_lists = [&](ClusterVersion version) {
    const QueryPlanPtr plan = compile_for_version(kText, version);
    const EdgeFold& fold = plan->edge_folds.at(0);
    const Operator& entry = plan->stages[fold.stage_index].operators[fold.operator_index];
    return std::get<ExpandOperator>(entry.action).lists.size();
  };
  EXPECT_EQ(count_lists(kThirdClusterVersion), 2 * count_lists(kFourthClusterVersion));
}

TEST(PlanHash, EqualConstantsShareASlotFromVersion4) {
  const auto count_constants = [](std::string_view text, ClusterVersion version) {
    return compile_for_version(text, version)->constants.size();
  };
  constexpr std::string_view kText =
      "UNWIND [1, 2] AS n RETURN n * ($x + 1) AS a, n - ($x + 1) AS b, n * ($x + 1.0) AS c, "
      "n * ($x + 2.0) AS d, CASE WHEN n > 1 THEN $x + 1 END AS e";
  EXPECT_EQ(count_constants(kText, kThirdClusterVersion), 5);
  EXPECT_EQ(count_constants(kText, kFourthClusterVersion), 4);
  EXPECT_EQ(count_constants("UNWIND [1, 2] AS n RETURN n SKIP toInteger(rand() * 2) "
                            "LIMIT toInteger(rand() * 2)",
                            kFourthClusterVersion),
            2);
}

}  // namespace
}  // namespace epochgraph
