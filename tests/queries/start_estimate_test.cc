// The choice between a hub and an index reads little more than the cheaper of the two.
#include <gmock/gmock.h>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

class StartEstimateTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(SplitHub, StartEstimateTest, testing::Bool());

TEST_P(StartEstimateTest, EstimateIsCheaperThanTheQuery) {
  TransferGraph graph({.partition_count = 2, .server_count = 2});
  for (int id = 1; id <= 40'000; ++id) {
    graph.add_account(id, id * 7 % 1000);
    graph.add_transfer(id, 0, id % 500);
  }
  graph.apply_changes();
  if (GetParam()) graph.split_account(0);
  const auto count_reads = [&] {
    return graph.get_counters().node_count + graph.get_counters().edge_count;
  };
  struct Case {
    const char* text;
    bool is_hub_cheap;
  };
  for (const auto& [text, is_hub_cheap] : std::initializer_list<Case>{
           {"MATCH ({id: 0})<-[s]-(a) WHERE s.id >= 39900 AND a.tier > 500 RETURN count(*)", true},
           {"RETURN EXISTS { ({id: 0})<--(a) WHERE a.tier > 700 }", true},
           {"MATCH ({id: 0})<-[s]-(a) WHERE a.tier > 700 RETURN s.id AS id ORDER BY id DESC LIMIT "
            "3",
            true},
           {"MATCH ({id: 0})<--(a) WHERE a.tier = 5 RETURN count(*)", false},
           {"MATCH ({id: 0})<--(a) WHERE 10 < a.tier < 20 RETURN count(*)", false}}) {
    SCOPED_TRACE(text);
    const std::vector<std::string> rows = graph.query_rows(text);
    EXPECT_LT(count_reads(), 4000U);
    graph.get_cluster().set_disabled_rules(
        PlannerRuleSet().set(static_cast<std::size_t>(PlannerRule::kStagedEstimate)));
    EXPECT_EQ(graph.query_rows(text), rows);
    EXPECT_EQ(count_reads() > 10'000, is_hub_cheap);
    graph.get_cluster().set_disabled_rules({});
  }
}

}  // namespace
}  // namespace epochgraph
