// The limit max_row_bytes.
#include <gmock/gmock.h>

#include "tests/queries/in_process_cluster.h"

namespace epochgraph {
namespace {

TEST(RowSize, LimitAppliesToTheStringsThatARowReadsFromOneElement) {
  constexpr std::string_view kSchema = R"({
    "nodes": {"N": {"id": "int", "props": {"a": "string", "b": "string"}}},
    "edges": {"E": {"endpoints": [["N", "N"]], "props": {"a": "string", "b": "string"}}}})";
  const auto cluster = *InProcessCluster::create(kSchema, {.settings = {.max_row_bytes = 1000}});
  const std::string props =
      fmt::format(R"("props": {{"a": "{0}", "b": "{0}"}}}})", std::string(600, 'x'));
  ASSERT_TRUE(cluster->apply_events(
      R"({"seq": 1, "op": "upsert_node", "label": "N", "id": 1, )" + props + "\n" +
      R"({"seq": 2, "op": "upsert_edge", "type": "E", "from": {"label": "N", "id": 1}, )" +
      R"("to": {"label": "N", "id": 1}, )" + props));

  for (const std::string match : {"MATCH (x:N) ", "MATCH (x:N {id: 1}) ", "MATCH ()-[x]->() "}) {
    for (const std::string items : {"x", "x.a, x.b", "properties(x)"}) {
      const Result<QueryOutcome> outcome = cluster->run_query(match + "RETURN " + items);
      ASSERT_FALSE(outcome.is_ok()) << match << items;
      EXPECT_EQ(outcome.get_error().code, ErrorCode::kLimitExceeded);
      EXPECT_THAT(outcome.get_error().message, testing::HasSubstr("max_row_bytes (1000)"));
    }
    const Result<QueryOutcome> outcome =
        cluster->run_query(match + "UNWIND [1, 2] AS i RETURN x.b");
    ASSERT_EQ(outcome->rows.size(), 2);
    EXPECT_EQ(outcome->rows[1][0].get_string().size(), 600);
  }
}

}  // namespace
}  // namespace epochgraph
