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
