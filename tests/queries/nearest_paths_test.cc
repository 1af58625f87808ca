// One search for all targets of a shortest path, against one search for each target.
#include <gmock/gmock.h>

#include <random>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

std::vector<std::string> query_rows_per_target(TransferGraph& graph, std::string_view text) {
  graph.get_cluster().set_disabled_rules(
      PlannerRuleSet().set(static_cast<std::size_t>(PlannerRule::kNearestPaths)));
  std::vector<std::string> rows = graph.query_rows(text);
  graph.get_cluster().set_disabled_rules({});
  return rows;
}

// {0} is an account id. Only allShortestPaths defines which edges a path has.
constexpr const char* kQueries[] = {
    "MATCH p = shortestPath((a {{id: {0}}})-[*..4]-(b {{tier: 3}})) WHERE b <> a RETURN b.id, "
    "length(p)",
    "MATCH p = allShortestPaths((b)-[r*0..3]->({{id: {0}}})) WHERE b.region = 1 RETURN b.id, "
    "b.weight, [n IN nodes(p) | n.id], [s IN r | s.id]",
    "MATCH p = allShortestPaths((a {{id: {0}}})-[r*0..]->(b)) WHERE b.id IN [1, 5, 9, 77, 999] "
    "RETURN b.id, [s IN r | s.id]",
    "MATCH p = shortestPath((a {{id: {0}}})-[*]->(b)) WHERE b.tier > 30 AND b <> a RETURN "
    "min(length(p))",
    "MATCH (a {{id: {0}}})--(m) OPTIONAL MATCH p = shortestPath((m)-[*0..2]->(b {{region: 2}})) "
    "WHERE b.tier < m.tier RETURN m.id, min(length(p))",
    "MATCH (a {{tier: {0} % 40}}) OPTIONAL MATCH p = shortestPath((a)-[*0..2]->(b {{tier: 7}})) "
    "RETURN a.id, b.id, length(p) AS hops ORDER BY hops, a.id, b.id LIMIT 3",
    "MATCH p = shortestPath((a {{id: {0}}})-[r*0..]-(b)) WHERE b.region = 0 AND all(s IN r WHERE "
    "s.amount < 6) RETURN b.id, size(r) AS hops ORDER BY hops, b.id SKIP 2 LIMIT 3",
    "MATCH p = allShortestPaths((a {{id: {0}}})-[r*0..4]-(b)) WHERE b.tier < 9 AND all(n IN "
    "nodes(p) WHERE n.tier <> 5 AND n.id <> a.id + 1) RETURN [s IN r | s.id] AS ids ORDER BY "
    "length(p), ids LIMIT 7",
    "MATCH (a {{id: {0}}})-[x]-(m), p = shortestPath((m)-[*0..3]-(b {{tier: 2}})) RETURN x.id, "
    "b.id, length(p)",
    "MATCH p = shortestPath((a {{id: {0}}})-[*0..3]-(b)) WHERE EXISTS {{ (b)-[{{amount: 4}}]->() "
    "}} "
    "RETURN min(length(p)), count(*)",
    // Every target matters to these.
    "MATCH p = shortestPath(({{id: {0}}})-[*0..4]->(b)) RETURN b.region, min(length(p))",
    "MATCH p = shortestPath(({{id: {0}}})-[*0..4]->(b)) WITH b.tier AS tier, length(p) AS hops "
    "RETURN tier, min(hops)",
    "MATCH p = shortestPath(({{id: {0}}})-[*0..4]->(b)) RETURN b.id ORDER BY length(p) DESC, b.id "
    "LIMIT 2",
    "MATCH p = shortestPath(({{id: {0}}})-[*0..4]->(b)) WITH b, length(p) AS hops WHERE hops > 1 "
    "RETURN b.id ORDER BY hops, b.id LIMIT 2",
    "MATCH p = shortestPath(({{id: {0}}})-[*0..4]->(b)) RETURN DISTINCT length(p) AS hops ORDER BY "
    "hops LIMIT 3",
};

class NearestPathsTest : public testing::TestWithParam<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, NearestPathsTest, testing::Range(1U, 7U));

TEST_P(NearestPathsTest, OneSearchEqualsOneForEachTarget) {
  constexpr int kAccountCount = 150;
  // From 9, a search tests the nodes near its source before it lists the targets.
  constexpr std::array kThresholdShifts{0, 9, 12};
  const std::uint32_t seed = GetParam();
  std::mt19937 random(seed);
  const auto draw_below = [&](int bound) { return static_cast<int>(random() % bound); };
  TransferGraph graph({.partition_count = seed,
                       .server_count = (seed + 1) / 2,
                       .work_budget = 1 + draw_below(300),
                       .reply_order_seed = seed,
                       .settings = {.threshold_shift = kThresholdShifts[seed % 3]}});
  for (int id = 0; id < kAccountCount; ++id) graph.add_account(id, id % 40, draw_below(3), id);
  for (int index = 0; index < 400; ++index) {
    const int from = draw_below(kAccountCount);
    graph.add_transfer(from, index % 8 == 0 ? 0 : (from + draw_below(9)) % kAccountCount,
                       draw_below(12));
  }
  graph.apply_changes();
  if (seed > 3) graph.split_account(0);

  for (const char* query : kQueries) {
    std::size_t row_count = 0;
    for (const int id : {0, kAccountCount, draw_below(kAccountCount), draw_below(kAccountCount)}) {
      const std::string text = fmt::format(fmt::runtime(query), id);
      const std::vector<std::string> rows = graph.query_rows(text);
      EXPECT_THAT(rows, testing::UnorderedElementsAreArray(query_rows_per_target(graph, text)))
          << text;
      row_count += rows.size();
    }
    EXPECT_GT(row_count, 0U) << query;
  }
}

// Account n sends to n + 1, and every fifth has tier 1.
TransferGraph make_chain(int account_count) {
  TransferGraph graph({.partition_count = 2, .settings = {.threshold_shift = 5}});
  for (int id = 0; id < account_count; ++id) {
    graph.add_account(id, id % 5 == 0 ? 1 : 0);
    graph.add_transfer(id, id + 1);
  }
  graph.apply_changes();
  return graph;
}

TEST(NearestPaths, ReadsDoNotGrowWithTheTargets) {
  TransferGraph graph = make_chain(20'000);
  const auto count_reads = [&] {
    return graph.get_counters().node_count + graph.get_counters().edge_count;
  };
  for (const auto& [result, expected_row] :
       {std::pair("min(length(p))", "[4]"),
        std::pair("b.id ORDER BY length(p) SKIP 1 LIMIT 1", "[10]")}) {
    const std::string text = fmt::format(
        "MATCH p = shortestPath(({{id: 1}})-[*..12]->(b {{tier: 1}})) RETURN {}", result);
    EXPECT_THAT(graph.query_rows(text), testing::ElementsAre(expected_row));
    EXPECT_LT(count_reads(), 200U);
    EXPECT_THAT(query_rows_per_target(graph, text), testing::ElementsAre(expected_row));
    EXPECT_GT(count_reads(), 4000U);
  }
}

TEST(NearestPaths, SourceAmongTheTargetsNeedsMinimumLengthZero) {
  for (const int account_count : {20, 1000}) {
    TransferGraph graph = make_chain(account_count);
    const auto outcome = graph.get_cluster().run_query(
        "MATCH p = shortestPath(({id: 0})-[*]->(b {tier: 1})) RETURN min(length(p))");
    ASSERT_FALSE(outcome);
    EXPECT_THAT(outcome.get_error().message, HasSubstr("different start and end nodes"));
  }
}

}  // namespace
}  // namespace epochgraph
