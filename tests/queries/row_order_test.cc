// The order of tied rows follows from the query and the data, whichever plan an index selects.
#include <gmock/gmock.h>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

PlannerRuleSet make_rule_set(PlannerRule rule) {
  return PlannerRuleSet().set(static_cast<std::size_t>(rule));
}

class RowOrderTest : public testing::Test {
 protected:
  RowOrderTest() {
    for (const InProcessOptions& options : std::vector<InProcessOptions>{
             {.partition_count = 1},
             {.partition_count = 3, .replicates_indexes = false},
             {.partition_count = 3,
              .work_budget = 1,
              .replicates_indexes = false,
              .settings = {.threshold_shift = 16}},
             {.partition_count = 4,
              .replicates_indexes = false,
              .settings = {.disabled_rules = make_rule_set(PlannerRule::kIndexStart)}},
             {.partition_count = 2,
              .replicates_indexes = false,
              .settings = {.disabled_rules = make_rule_set(PlannerRule::kLateProjection)}},
         }) {
      TransferGraph& graph = graphs_.emplace_back(options);
      for (int id = 0; id < 40; ++id) {
        graph.add_account(id, id * 17 % 23, id * 7 % 5);
        graph.add_transfer(0, id, id % 3);
        graph.add_transfer(id, id * 11 % 40, id % 4);
      }
      graph.apply_changes();
    }
  }

  std::vector<std::string> query_all_graphs(const std::string& text) {
    std::vector<std::string> rows = graphs_[0].query_rows(text);
    EXPECT_FALSE(rows.empty()) << text;
    for (TransferGraph& graph : graphs_) EXPECT_EQ(graph.query_rows(text), rows) << text;
    return rows;
  }

  std::vector<TransferGraph> graphs_;
};

TEST_F(RowOrderTest, TiesAreBrokenByTheReturnedValues) {
  EXPECT_THAT(
      query_all_graphs("MATCH ({id: 0})-[s]->(b) RETURN b.tier ORDER BY s.amount DESC LIMIT 3"),
      testing::ElementsAre("[0]", "[2]", "[3]"));
}

TEST_F(RowOrderTest, LimitedRowsAreASliceOfAllRows) {
  for (const std::string text : {
           "MATCH ({id: 0})-[s]->(b) RETURN b.tier ORDER BY s.amount",
           "MATCH (a)-[s]->(b) RETURN a.region, b.tier, s.id ORDER BY s.amount DESC",
           "MATCH ({id: 0})-[s]->(b) RETURN COUNT { (b)--() }, b.region, b ORDER BY s.amount",
           "MATCH (a)-->(b) WITH b, count(*) AS n RETURN b.tier ORDER BY n",
           "UNWIND [2, 1] AS x MATCH ({id: 0})-[s]->(b) RETURN b.tier, x ORDER BY s.amount",
           "MATCH ({id: 0})-[s]->(b) RETURN b.tier, s.amount",
           "MATCH (a) WHERE a.tier IN [9, 3, 20, 1, 7] RETURN a.region, a.id",
       }) {
    const std::vector<std::string> rows = query_all_graphs(text);
    for (const auto& [skip, limit] : {std::pair(0, 1), std::pair(2, 5)}) {
      EXPECT_THAT(query_all_graphs(fmt::format("{} SKIP {} LIMIT {}", text, skip, limit)),
                  testing::ElementsAreArray(&rows.at(skip), limit))
          << text;
    }
  }
}

TEST(RowOrder, MemoryDoesNotGrowWithTheNumberOfTies) {
  // The 30,000 tied rows would take about 1 MB.
  TransferGraph graph(
      {.partition_count = 3, .settings = {.max_memory_bytes = 300'000, .threshold_shift = 7}});
  for (int id = 1; id <= 30'000; ++id) {
    graph.add_account(id, 0, id * 7919 % 30'011);
    graph.add_transfer(0, id);
  }
  graph.add_account(12'345, 0, -1);
  graph.add_account(29'999, 0, -2);
  graph.apply_changes();
  EXPECT_THAT(
      graph.query_rows("MATCH ({id: 0})-[s]->(b) RETURN b.region, b.id ORDER BY s.amount LIMIT 2"),
      testing::ElementsAre("[-2,29999]", "[-1,12345]"));
}

TEST_F(RowOrderTest, LaterClausesSeeTheSameOrder) {
  for (const char* text : {
           "MATCH ({id: 0})-[s]->(b) WITH b ORDER BY s.amount DESC LIMIT 2 RETURN b.tier",
           "MATCH (a)-[s]->(b) WHERE b.tier > 3 WITH s, a ORDER BY s.amount LIMIT 4 RETURN "
           "a.region, s.fee",
           "MATCH (a)-->(b) WHERE a.region > 0 AND b.tier > 3 RETURN collect(b.tier), "
           "collect(a.region)",
           "MATCH ({id: 0})-->(b) UNWIND [2, 1] AS x RETURN b.tier, x",
           "MATCH (a {tier: 0}) RETURN COLLECT { MATCH (a)-[s]->(b) RETURN b.tier ORDER BY "
           "s.amount LIMIT 2 }",
           "MATCH (b) WHERE b.tier > 3 AND ({id: 0})<--()-->(b) OR b.region = 1 RETURN b.tier",
           "MATCH (b) WHERE b.tier > 3 AND ({id: 0})-->()-->(b) RETURN b.region",
       }) {
    query_all_graphs(text);
  }
}

}  // namespace
}  // namespace epochgraph
