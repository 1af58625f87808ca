// A row that is suspended, or whose evaluation is abandoned and repeated elsewhere, must get the
// result of an uninterrupted evaluation. That includes the distribution of its random values.
#include <gmock/gmock.h>

#include <set>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;

TEST(Suspension, AbandonedSearchIsNotTakenAsComplete) {
  for (const std::int64_t max_steps : {0, 300, 5000, 20'000, 50'000}) {
    TransferGraph graph({.settings = {.max_event_loop_steps = max_steps}});
    for (int index = 0; index < 24; ++index) graph.add_transfer(index / 2, index / 2 + 1);
    graph.apply_changes();
    EXPECT_THAT(graph.query_rows("UNWIND [1, 2] AS u MATCH p = allShortestPaths(({id: "
                                 "0})-[*]->({id: 12})) RETURN u, count(*)"),
                ElementsAre("[1,4096]", "[2,4096]"))
        << max_steps;
  }
}

class RandomValueTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  RandomValueTest() {
    for (int id = 0; id < 1000; ++id) graph_.add_transfer(id, (id + 1) % 1000);
    graph_.apply_changes();
  }

  int query_count(const std::string& text) {
    return std::stoi(graph_.query_rows(text).at(0).substr(1));
  }

  TransferGraph graph_{{.partition_count = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(PartitionCounts, RandomValueTest, testing::Values(1U, 5U));

TEST_P(RandomValueTest, NoTwoCallsShareAValue) {
  for (const char* text : {
           "RETURN rand()",
           "MATCH (a:Account) RETURN rand() AS x UNION ALL MATCH (a:Account) RETURN rand() AS x",
           "UNWIND range(1, 20) AS i RETURN COLLECT { RETURN rand() }",
           "UNWIND range(1, 20) AS i MATCH (a {id: 1}) RETURN [(a)-->()-->() | rand()]",
           "UNWIND [i IN [1, 1, 1] | COLLECT { MATCH ({id: 1}) RETURN rand() }] AS x RETURN x",
           "MATCH (a:Account) UNWIND [i IN [1, 2] | rand()] + [i IN [1, 2] | rand()] AS x RETURN x",
           "MATCH (a:Account)--()--() MATCH ({id: 1}) RETURN rand()",
       }) {
    std::set<std::string> values;
    for (int execution = 0; execution < 3; ++execution) {
      for (const std::string& row : graph_.query_rows(text)) {
        ASSERT_TRUE(values.insert(row).second) << text;
      }
    }
    EXPECT_GE(values.size(), 3U) << text;
  }
}

TEST_P(RandomValueTest, RepeatedSamplesDiffer) {
  std::set<std::vector<std::string>> samples;
  for (int execution = 0; execution < 10; ++execution) {
    samples.insert(graph_.query_rows("MATCH (a:Account) RETURN a.id ORDER BY rand() LIMIT 4"));
  }
  EXPECT_EQ(samples.size(), 10U);
}

// Each query keeps each of 1,000 rows with probability 0.5; the standard deviation is 16.
TEST_P(RandomValueTest, SuspensionDoesNotBiasAValue) {
  for (const char* clauses : {
           "UNWIND range(0, 999) AS i WITH i WHERE rand() < 0.5 OR EXISTS { ({id: i})-->({id: -1}) "
           "}",
           "MATCH (a:Account) WHERE CASE WHEN rand() < 0.5 THEN COUNT { (a)-[*3]->() } = 1 END",
           "MATCH (a:Account) WHERE EXISTS { ({id: 1}) WHERE rand() < 0.5 }",
           "UNWIND range(0, 999) AS i OPTIONAL MATCH (a {id: 1}) WHERE rand() < 0.5 WITH a WHERE a "
           "IS NULL",
       }) {
    EXPECT_NEAR(query_count(std::string(clauses) + " RETURN count(*)"), 500, 80) << clauses;
  }
}

}  // namespace
}  // namespace epochgraph
