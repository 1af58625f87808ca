// Aggregates that the adjacency scan computes, against the same queries without any such rule.
#include "tests/queries/payment_graph.h"

namespace epochgraph {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::string_view kWindow =
    "MATCH (m:Merchant {id: 0})<-[p:PAID]-(c) WHERE p.at > datetime() - duration('PT1H') ";
constexpr std::array kPatterns{
    kWindow,
    std::string_view("MATCH (m:Merchant {id: 7})-[p:PAID]-(c) "),
    std::string_view("MATCH (m:Merchant {id: 999})<-[p:PAID]-(c) "),
    std::string_view("MATCH (:Card {id: 'c3'})-[:PAID]->(m)<-[p:PAID]-(c) WHERE p.amount > 200 "),
    std::string_view("MATCH (:Card {id: 'c900'})-[:PAID]->(m)<-[p:PAID]-(c) "),
    std::string_view("UNWIND [0, 1, 1] AS id MATCH (m:Merchant {id: id})-[p]-(c) "),
    std::string_view("MATCH (m:Merchant)<-[p:PAID]-(c) WHERE m.id < 3 "),
};

class AggregatePushdownTest : public testing::TestWithParam<int> {
 protected:
  // Column batches share their loops with the scan's aggregates, so they would hide a defect.
  PaymentGraph::Answer run_reference(PlannerRule rule, std::string_view text,
                                     std::string_view parameters = "{}") {
    return graph_.run_query(text, parameters,
                            PlannerRuleSet()
                                .set(static_cast<std::size_t>(rule))
                                .set(static_cast<std::size_t>(PlannerRule::kColumnBatches)));
  }
  void expect_pushdown(PlannerRule rule, std::string_view columns) {
    const std::string explain = fmt::format("EXPLAIN {}RETURN {}", kWindow, columns);
    EXPECT_THAT(graph_.run_query(explain).rows, Contains(HasSubstr("counting"))) << explain;
    EXPECT_THAT(graph_.run_without(rule, explain).rows,
                testing::Not(Contains(HasSubstr("counting"))))
        << explain;
    expect_reference_rows(columns);
  }
  void expect_reference_rows(std::string_view columns) {
    for (const std::string_view pattern : kPatterns) {
      for (const char* key : {"", "m.id, "}) {
        const std::string text = fmt::format("{}RETURN {}{}", pattern, key, columns);
        EXPECT_EQ(graph_.run_query(text).rows, run_reference(PlannerRule::kEdgeCounting, text).rows)
            << text;
      }
    }
  }

  const bool has_low_thresholds_ = GetParam() == 2;
  PaymentGraph graph_{{.partition_count = 4,
                       .server_count = 2,
                       .work_budget = has_low_thresholds_ ? 50 : 50'000,
                       .settings = {.threshold_shift = has_low_thresholds_ ? 10 : 0}},
                      GetParam() > 0};
};
INSTANTIATE_TEST_SUITE_P(Layouts, AggregatePushdownTest, testing::Range(0, 3));

TEST_P(AggregatePushdownTest, FoldsPropertiesExceptThoseOfMatchedEdges) {
  expect_pushdown(PlannerRule::kEdgeCounting,
                  "count(*), sum(p.amount), avg(p.fee), count(p.declined)");
  expect_pushdown(PlannerRule::kEdgeCounting, "min(p.at), max(p.amount), sum(p.fee)");
}

TEST_P(AggregatePushdownTest, FoldsEqualBatches) {
  for (const std::string_view pattern : kPatterns) {
    const std::string text = fmt::format(
        "{}RETURN count(*), sum(p.fee), avg(CASE WHEN p.declined THEN p.amount END)", pattern);
    const PaymentGraph::Answer expected = run_reference(PlannerRule::kEdgeTotals, text);
    std::uint64_t total_read_count = 0;
    bool has_built_tiles = false;
    for (int count = 0; count < 3; ++count) {
      const PaymentGraph::Answer answer = graph_.run_query(text);
      EXPECT_EQ(answer.rows, expected.rows) << text;
      total_read_count += answer.count_reads();
      if (answer.count_reads() <= expected.count_reads()) continue;
      // One of the first two may build tiles, which also hold edges outside of the window.
      EXPECT_FALSE(std::exchange(has_built_tiles, true) || count == 2) << text;
      EXPECT_LE(answer.count_reads(), 3 * expected.count_reads() / 2) << text;
    }
    EXPECT_LE(total_read_count, 3 * expected.count_reads()) << text;
  }
}

TEST_P(AggregatePushdownTest, ConditionsBecomeRanges) {
  for (const char* columns : {
           "count(*), percentileDisc(p.amount, 0.5), sum(CASE WHEN p.declined THEN 1 ELSE 0 END)",
           "count(*), sum(CASE WHEN p.at >= datetime() - duration('PT5M') THEN p.amount END)",
           "sum(toInteger(NOT p.declined)), sum(CASE p.status WHEN 'held' THEN p.fee ELSE 0 END)",
           "count(CASE WHEN p.declined AND p.at >= datetime() - duration('PT5M') THEN p END)",
           "avg(CASE WHEN p.amount > 99.5 THEN p.fee END), max(CASE WHEN p.status <> 'paid' THEN "
           "p.at END)",
           "sum(CASE WHEN 5000 < p.amount THEN p.fee ELSE 0 END)",
           "count(CASE WHEN p.amount >= 200 AND p.id < 900 THEN 'x' END), count(c)",
       }) {
    expect_pushdown(PlannerRule::kConditionalAggregates, columns);
  }
}

TEST_P(AggregatePushdownTest, FixedConditionsShareTheScanOfAllEdges) {
  const PaymentGraph::Answer plain =
      run_reference(PlannerRule::kEdgeCounting, fmt::format("{}RETURN count(*)", kWindow));
  for (const char* columns : {
           "count(*), sum(p.amount), sum(CASE WHEN p.declined THEN 1 ELSE 0 END)",
           "max(p.at), sum(toInteger(NOT p.declined)), count(CASE WHEN p.amount > 99.5 THEN c END)",
           "avg(p.fee), sum(CASE p.status WHEN 'held' THEN p.fee ELSE 0 END)",
       }) {
    const std::string text = fmt::format("{}RETURN {}", kWindow, columns);
    const std::uint64_t first_read_count = graph_.run_query(text).count_reads();
    // With low thresholds, the first query already builds tiles beyond the window.
    if (!has_low_thresholds_) {
      EXPECT_EQ(first_read_count, plain.count_reads()) << text;
    }
    expect_reference_rows(columns);
  }
}

TEST_P(AggregatePushdownTest, OtherCasesKeepTheirMeaning) {
  for (const char* column :
       {"count(CASE WHEN p.declined THEN 1 ELSE 0 END)",
        "avg(CASE WHEN p.declined THEN 1 ELSE 0 END)",
        "sum(CASE WHEN p.declined THEN 2 ELSE 0 END)", "sum(CASE WHEN p.amount > p.fee THEN 1 END)",
        "sum(DISTINCT CASE WHEN p.declined THEN 1 ELSE 0 END)", "sum(toInteger(p.fee))",
        "min(CASE WHEN p.declined THEN 1 END)", "count(CASE WHEN p.declined THEN null END)",
        "count(DISTINCT p.amount)"}) {
    const std::string text = fmt::format("{}RETURN {}", kWindow, column);
    EXPECT_EQ(graph_.run_query(text).rows, run_reference(PlannerRule::kEdgeCounting, text).rows)
        << text;
  }
}

TEST_P(AggregatePushdownTest, StringSetsAreTestedInTheScan) {
  constexpr std::string_view kParameters = R"({"none": null, "short": ["held", null], "empty": [],
      "long": ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o", "p", "paid"]})";
  for (const std::string_view predicate :
       {"p.status <> 'paid'", "'' <> p.status AND p.status <> 'absent'", "p.status <> $none",
        "p.status IN ['', 'held', 'absent', null]",
        "p.status IN ['paid', 'held'] AND p.status <> 'paid' AND p.status > 'a'",
        "p.status IN $short", "p.status IN $empty", "p.status IN $none", "p.status IN $long"}) {
    const std::string text = fmt::format("{}AND {} RETURN p.id", kWindow, predicate);
    const PaymentGraph::Answer answer = graph_.run_query(text, kParameters);
    EXPECT_EQ(answer.rows, run_reference(PlannerRule::kStringSetPushdown, text, kParameters).rows)
        << text;
    EXPECT_EQ(answer.counters.edge_count > answer.rows.size(), predicate.ends_with("$long"))
        << text;
    const std::string sum =
        fmt::format("{}AND {} RETURN count(*), sum(p.fee), count(DISTINCT c)", kWindow, predicate);
    EXPECT_EQ(graph_.run_query(sum, kParameters).rows,
              run_reference(PlannerRule::kStringSetPushdown, sum, kParameters).rows)
        << sum;
  }
}

TEST_P(AggregatePushdownTest, DistinctNeighborsAreCountedInEachFragment) {
  expect_pushdown(PlannerRule::kNeighborCounting, "count(DISTINCT c)");
  expect_pushdown(
      PlannerRule::kDistinctToCount,
      "count(*), count(DISTINCT c.id), count(DISTINCT CASE WHEN p.declined THEN c END)");
  for (const char* clauses : {"RETURN count(DISTINCT c)", "WITH DISTINCT c RETURN count(*)"}) {
    const PaymentGraph::Answer answer = graph_.run_query(std::string(kWindow) + clauses);
    EXPECT_THAT(answer.rows, testing::ElementsAre("[1800]"));
    EXPECT_EQ(answer.counters.reply_bytes > 100, has_low_thresholds_);
  }
}

TEST(NeighborCountTest, ContinuesAcrossSlices) {
  for (const int threshold_shift : {0, 6}) {
    PaymentGraph graph({.partition_count = 4,
                        .server_count = 2,
                        .work_budget = 50,
                        .settings = {.threshold_shift = threshold_shift}},
                       true);
    EXPECT_THAT(graph.run_query(std::string(kWindow) + "RETURN count(DISTINCT c)").rows,
                testing::ElementsAre("[1800]"));
  }
}

}  // namespace
}  // namespace epochgraph
