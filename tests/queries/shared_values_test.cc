// A large value that many rows carry costs its size once, not once per row.
#include <gmock/gmock.h>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

constexpr int kDegree = 3000;

class SharedValuesTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  // The hubs 0 and 1 each have kDegree senders. A copy of their list per row would take 288 MB.
  SharedValuesTest() {
    for (int id = 2; id < 2 * kDegree + 2; ++id) {
      graph_.add_account(id, 0, id % 3);
      graph_.add_transfer(id, id % 2, id);
    }
    graph_.apply_changes();
    if (GetParam() > 1) graph_.split_account(1);
  }

  TransferGraph graph_{{.partition_count = GetParam(), .settings = {.max_memory_bytes = 16 << 20}}};
};

INSTANTIATE_TEST_SUITE_P(PartitionCounts, SharedValuesTest, testing::Values(1U, 4U));

TEST_P(SharedValuesTest, WorkAndTrafficAreLinearInTheDegree) {
  for (const auto& [hubs, hub_count] : {std::pair("m.id = 0", 1), std::pair("m.id IN [0, 1]", 2)}) {
    for (const char* clauses : {
             "OPTIONAL MATCH (m)<-[p]-() WITH m, list, collect(p.amount) AS amounts UNWIND amounts "
             "AS x",
             "OPTIONAL MATCH (m)<-[p]-() WITH list, p.amount AS x, count(*) AS n",
             "MATCH (m)<--(d) WHERE d IN list",
             "MATCH (m)<-[p]-(d) WITH d, {lists: [list], amount: p.amount} AS entry ORDER BY p.id "
             "MATCH (d)-->() WITH DISTINCT entry UNWIND entry.lists AS list",
             "MATCH (m)<--(d) WITH DISTINCT list, d, d.region AS region",
             "MATCH (m)<-[p]-(d) WITH list, d ORDER BY p.amount LIMIT 9999 MATCH (d)-->()",
             "UNWIND list AS d MATCH (d)-[p]->() WITH list, p.id AS x, max(p.amount) AS amount",
             "UNWIND list AS d WITH list, d WHERE EXISTS { (d)-[p]->() WHERE p.amount > "
             "-size(list) }",
         }) {
      const std::string text = fmt::format(
          "MATCH (m:Account)<--(c) WHERE {} WITH m, collect(c) AS list {} RETURN count(*), "
          "count(DISTINCT list), min(size(list))",
          hubs, clauses);
      SCOPED_TRACE(text);
      const WorkBudget initial_work = thread_charged_work;
      const int row_count = hub_count * kDegree;
      EXPECT_THAT(graph_.query_rows(text),
                  testing::ElementsAre(fmt::format("[{},{},{}]", row_count, hub_count, kDegree)));
      EXPECT_LT(thread_charged_work - initial_work, 500 * row_count);
      EXPECT_LT(graph_.get_counters().request_bytes + graph_.get_counters().reply_bytes,
                600U * row_count);
    }
  }
}

TEST_P(SharedValuesTest, ResultCountsEachCopyTowardItsLimit) {
  const Result<QueryOutcome> outcome = graph_.get_cluster().run_query(
      "MATCH (m:Account)<--(c) WITH m, collect(c.id) AS list MATCH (m)<--() RETURN list");
  ASSERT_FALSE(outcome.is_ok());
  EXPECT_THAT(outcome.get_error().message, testing::HasSubstr("max_result_bytes"));
}

TEST_P(SharedValuesTest, EquivalentValuesKeepTheirTypes) {
  EXPECT_THAT(graph_.query_rows("UNWIND [1, 1.0] AS x WITH [x] + range(1, 99) AS list MATCH ({id: "
                                "2})-->() RETURN toString(list[0])"),
              testing::ElementsAre(R"(["1"])", R"(["1.0"])"));
}

}  // namespace
}  // namespace epochgraph
