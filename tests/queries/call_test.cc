#include <gmock/gmock.h>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

TEST(CallSubquery, NewestEdgesOfEachHubAreFoundWithoutReadingTheOthers) {
  constexpr int kEdgeCount = 40'000;
  TransferGraph graph({.partition_count = 3});
  for (int index = 0; index < kEdgeCount; ++index) graph.add_transfer(index + 2, index % 2, index);
  graph.apply_changes();
  EXPECT_THAT(graph.query_rows(
                  "UNWIND [1, 0] AS id MATCH (hub:Account {id: id}) "
                  "CALL (hub) { MATCH (hub)<-[s]-(a) RETURN s, a ORDER BY s.amount DESC LIMIT 2 } "
                  "RETURN hub.id, s.amount, a.id"),
              testing::ElementsAre("[1,39999,40001]", "[1,39997,39999]", "[0,39998,40000]",
                                   "[0,39996,39998]"));
  EXPECT_LT(graph.get_counters().edge_count, kEdgeCount / 20);
}

class ParallelCallTest : public testing::Test {
 protected:
  ParallelCallTest() {
    for (int id = 0; id < 8; ++id) graph.add_transfer(id, (id + 1) % 8, 10 * id);
    graph.apply_changes();
  }
  // Requires the same rows with and without the rule. Returns the round counts in that order.
  std::pair<int, int> count_rounds(std::string_view text,
                                   const std::vector<std::string>& expected_rows) {
    graph.get_cluster().set_disabled_rules(
        PlannerRuleSet().set(static_cast<std::size_t>(PlannerRule::kParallelCalls)));
    EXPECT_EQ(graph.query_rows(text), expected_rows);
    const std::uint32_t sequential_count = graph.get_counters().round_count;
    graph.get_cluster().set_disabled_rules({});
    EXPECT_EQ(graph.query_rows(text), expected_rows);
    return {graph.get_counters().round_count, sequential_count};
  }

  TransferGraph graph{{.partition_count = 61}};
};

TEST_F(ParallelCallTest, TakeTheRoundsOfTheDeepest) {
  EXPECT_EQ(count_rounds("CALL { MATCH (:Account {id: 1})-[s]->() RETURN sum(s.amount) AS a } "
                         "CALL { MATCH (:Account {id: 2})-->()-[s]->() RETURN max(s.amount) AS b } "
                         "WITH *, a + b AS total "
                         "CALL { OPTIONAL MATCH (:Account {id: 99})-[s]->() RETURN s.amount AS c } "
                         "OPTIONAL CALL { MATCH (:Account {id: 4})-[s]->() RETURN s.amount AS d } "
                         "CALL { MATCH (:Account {id: 5})-[s]-() RETURN s.amount AS e ORDER BY e } "
                         "RETURN total, c, d, e",
                         {"[40,null,40,40]", "[40,null,40,50]"}),
            std::pair(2, 6));
}

TEST_F(ParallelCallTest, ImportTheSameVariable) {
  EXPECT_EQ(
      count_rounds("UNWIND [2, 1] AS id "
                   "CALL (id) { MATCH (:Account {id: id})-[s]->() RETURN sum(s.amount) AS a } "
                   "CALL (id) { MATCH (:Account {id: id})<-[s]-() RETURN sum(s.amount) AS b } "
                   "RETURN id, a, b",
                   {"[2,20,10]", "[1,10,0]"}),
      std::pair(1, 2));
}

TEST_F(ParallelCallTest, DependentSubqueryWaitsForItsArgument) {
  EXPECT_EQ(
      count_rounds("CALL { MATCH (:Account {id: 1})-->(b) RETURN min(b.id) AS next } "
                   "WITH next + 1 AS id "
                   "CALL (id) { MATCH (:Account {id: id})-[s]->() RETURN sum(s.amount) AS a } "
                   "RETURN a",
                   {"[30]"}),
      std::pair(2, 2));
}

TEST_F(ParallelCallTest, SubqueryDoesNotRunAfterOneWithoutRows) {
  for (const std::string_view body :
       {"MATCH (:Account {id: 99})-[s]->() RETURN s.amount AS a",
        "MATCH (b:Account {id: 99})-->() RETURN b.id AS a, count(*) AS n",
        "MATCH (:Account {id: 1})-->() WITH count(*) AS a WHERE a > 1 RETURN a",
        "MATCH (:Account {id: 1})-->() RETURN count(*) AS a SKIP 1",
        "MATCH (:Account {id: 1})-->() RETURN count(*) AS a LIMIT 0"}) {
    SCOPED_TRACE(body);
    count_rounds(fmt::format("CALL {{ RETURN 1 AS one }} CALL {{ {} }} "
                             "CALL {{ MATCH (:Account {{id: 0}})-[s]->() "
                             "RETURN sum(1 / s.amount) AS b }} RETURN one, a, b",
                             body),
                 {});
  }
}

TEST(CallSubquery, DeepNestingIsRefused) {
  TransferGraph graph({});
  const auto nest_calls = [](int depth) {
    std::string text = "RETURN 1 AS x";
    for (int level = 0; level < depth; ++level) text = fmt::format("CALL {{ {} }} RETURN x", text);
    return text;
  };
  EXPECT_THAT(graph.query_rows(nest_calls(190)), testing::ElementsAre("[1]"));
  EXPECT_EQ(graph.get_cluster().run_query(nest_calls(900)).get_error().code,
            ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace epochgraph
