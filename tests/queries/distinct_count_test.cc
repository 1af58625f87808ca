// Distinct counts and percentiles that storage computes, against the same queries row by row.
#include "tests/queries/payment_graph.h"

namespace epochgraph {
namespace {

using enum PlannerRule;

constexpr std::string_view kHub =
    "MATCH (m:Merchant {id: 0})<-[p:PAID]-(c) WHERE p.at > datetime() - duration('PT1H') ";

// Without `rule`, the query sends far more bytes to the coordinator.
struct Spelling {
  PlannerRule rule;
  std::string text;
  bool reduces_split_hub = true;
};

std::vector<Spelling> list_spellings() {
  const std::string hub(kHub);
  return {
      {kCountSpellings, hub + "RETURN size(collect(DISTINCT c)), count(p.amount)"},
      {kCountSpellings, hub + "WITH DISTINCT c.id AS card RETURN count(*)"},
      {kCountSpellings, hub + "WITH DISTINCT p.amount AS amount RETURN count(amount)", false},
      {kCountSpellings, "RETURN COUNT { " + hub + "RETURN DISTINCT c }"},
      {kCountSpellings,
       "MATCH (m:Merchant) RETURN m.id, COUNT { MATCH (m)<-[:PAID]-(c) RETURN DISTINCT c.id }"},
      {kValueCounting, hub + "RETURN count(DISTINCT p), count(DISTINCT c)"},
      {kValueCounting, hub + "AND p.id <> 4 AND 5 <> p.id AND p.id <> 4.0 AND p.id <> 7 RETURN "
                             "count(DISTINCT c), count(*)"},
      {kValueCounting,
       hub + "RETURN count(DISTINCT p.amount), count(DISTINCT p.fee), count(DISTINCT p.status), "
             "count(DISTINCT c), count(DISTINCT CASE WHEN p.declined THEN p.at END), sum(p.amount)",
       false},
      {kConditionCounting, hub + "AND (p.declined IS NULL OR p.amount % 2 = 0) AND p.id <> 8 AND "
                                 "size(p.status) <> 4 RETURN count(DISTINCT c)"},
      {kConditionCounting,
       hub + "AND p.amount > p.fee RETURN count(DISTINCT p.fee), count(DISTINCT c)", false},
      {kDistinctBranch, hub + "AND p.amount % 2 = 0 RETURN m.id, count(*), count(DISTINCT c), "
                              "avg(p.amount / 100.0), max(m.id)"},
      {kDistinctBranch,
       "MATCH (:Card {id: 'c3'})-[:PAID {id: 6}]->()<-[p:PAID]-(c) RETURN max(p.status), "
       "count(DISTINCT c)"},
      {kOptionalCounting,
       "MATCH (m:Merchant {id: 0}) OPTIONAL MATCH (m)<-[p:PAID]-(c) RETURN m.id, count(DISTINCT "
       "c), count(p), sum(p.amount)"},
      {kSoleMatchCounting,
       "MATCH (:Card {id: 'c3'})-[:PAID {id: 6}]->(m)<-[p:PAID]-(c) WHERE p.declined RETURN "
       "count(DISTINCT c)"},
      {kStatisticBatches,
       hub + "AND p.amount < 20 RETURN percentileCont(p.amount, 0.333), percentileDisc(p.amount, "
             "1), count(DISTINCT c)",
       false},
      {kCollectLimit, hub + "RETURN collect(p.amount)[2..9]"},
      {kCollectLimit, hub + "WITH collect(p.fee) AS fees RETURN head(fees), fees[4]"},
  };
}

class DistinctCountTest : public testing::TestWithParam<int> {
 protected:
  PaymentGraph::Answer run_row_by_row(const std::string& text) {
    PlannerRuleSet rules = PlannerRuleSet().set() << static_cast<std::size_t>(kFirstVersion4Rule);
    return graph_.run_query(text, "{}", rules.set(static_cast<std::size_t>(kEdgeCounting)));
  }

  const bool is_split_ = GetParam() == 1;
  const bool has_low_thresholds_ = GetParam() == 2;
  PaymentGraph graph_{{.partition_count = 4,
                       .server_count = 2,
                       .work_budget = has_low_thresholds_ ? 50 : 50'000,
                       .settings = {.threshold_shift = has_low_thresholds_ ? 8 : 0}},
                      is_split_};
};
INSTANTIATE_TEST_SUITE_P(Layouts, DistinctCountTest, testing::Range(0, 3));

TEST_P(DistinctCountTest, SpellingsSendNoRows) {
  for (const auto& [rule, text, reduces_split_hub] : list_spellings()) {
    const PaymentGraph::Answer answer = graph_.run_query(text);
    EXPECT_EQ(answer.rows, run_row_by_row(text).rows) << text;
    if (has_low_thresholds_ || (is_split_ && !reduces_split_hub)) continue;
    // These two rules would otherwise take over from `rule`.
    PlannerRuleSet rules;
    for (const PlannerRule disabled : {rule, kConditionCounting, kDistinctBranch})
      rules.set(static_cast<std::size_t>(disabled));
    EXPECT_LT(4 * answer.counters.reply_bytes,
              graph_.run_query(text, "{}", rules).counters.reply_bytes)
        << text;
  }
}

TEST_P(DistinctCountTest, SimilarQueriesKeepTheirMeaning) {
  const std::string hub(kHub);
  for (const std::string& text : std::vector<std::string>{
           // Card 0 has two payments with the id 0.
           "MATCH (:Card {id: 'c0'})-[:PAID {id: 0}]->(m)<-[p:PAID]-(c) RETURN count(DISTINCT c), "
           "count(DISTINCT p.amount), count(*)",
           "MATCH (m:Merchant {id: 5}) OPTIONAL MATCH (m)-[:OWNS]->(c) RETURN m.id, count(DISTINCT "
           "c)",
           "MATCH (m:Merchant {id: 0})-[p]-(c) RETURN count(DISTINCT p), count(DISTINCT p.amount)",
           "MATCH (:Merchant {id: 0})<-[p:PAID]-(c) WHERE p.id IN [3, 3.0, null, 8, -1] RETURN "
           "p.id, c.id",
           hub + "AND p.id = 3 RETURN m.id, count(DISTINCT p.amount)",
           hub + "AND p.id <> 8 AND 5000 / (p.id - 8) > 2 RETURN count(DISTINCT c)",
           hub + "RETURN count(DISTINCT p), sum(p.amount * 2)",
           "UNWIND [2, 3, 2] AS n RETURN n, COUNT { " + hub +
               "AND p.amount % n = 0 RETURN DISTINCT c }",
           hub + "WITH DISTINCT p.status AS status RETURN count(*)",
           "RETURN COUNT { " + hub + "RETURN DISTINCT p.declined }",
           hub + "AND p.id < 9 WITH collect(DISTINCT p.status) AS all RETURN size(all), all",
           hub + "AND p.id <> null RETURN count(DISTINCT c)",
           hub + "RETURN collect(DISTINCT p.status)[..3]",
           hub + "WITH collect(p.amount) AS all RETURN all[..2], all[-1]",
           hub + "RETURN percentileCont(p.fee, 0.1), percentileDisc(p.fee, 0.9), stDev(p.fee), "
                 "percentileCont(CASE WHEN p.declined THEN p.amount END, 0.77)",
           hub + "RETURN percentileDisc(p.amount, p.amount / 1000.0)",
           hub + "AND p.amount < 0 RETURN percentileCont(p.amount, 0.5), count(DISTINCT p.fee)",
       }) {
    EXPECT_EQ(graph_.run_query(text).rows, run_row_by_row(text).rows) << text;
  }
}

TEST(DistinctCountPlans, NewRulesWaitForClusterVersion4) {
  for (const ClusterVersion version : {kThirdClusterVersion, kFourthClusterVersion}) {
    PaymentGraph graph({.cluster_version = version}, false);
    for (const Spelling& spelling : list_spellings()) {
      const std::string text = "EXPLAIN " + spelling.text;
      EXPECT_EQ(graph.run_query(text).rows == graph.run_without(spelling.rule, text).rows,
                version == kThirdClusterVersion)
          << text;
    }
  }
}

}  // namespace
}  // namespace epochgraph
