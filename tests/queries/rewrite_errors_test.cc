// A query that succeeds without any planner rule succeeds with all of them, with the same rows.
#include "tests/queries/transfer_graph.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

namespace epochgraph {
namespace {

// Each divides by zero, or takes many steps, for the rows that its guard removes.
constexpr auto kFilters = std::to_array<std::string_view>({
    "WHERE s.amount % 7 <> 0 OR null WITH a, s, b WHERE 70 / (s.amount % 7) > 15",
    "WHERE s.amount > 0 WITH a, s, b WHERE 70 / s.amount > 15",
    "WHERE s.id <> 3 WITH a, s, b WHERE 70 / (s.id - 3) > 1",
    "WHERE b.tier <> 0 WITH a, s, b WHERE s.amount / b.tier > 1",
    "WITH a, s, b WHERE a.tier <> 0 WITH a, s, b WHERE s.amount / a.tier > 1",
    "WITH a, s, b WHERE a.tier <> 0 WITH a, s, b WHERE s.amount > 10 / a.tier",
    "WITH a, s, b WHERE a.region = 1 WITH a, s, b WHERE s.amount / a.region > 1",
    "WITH a, s, b, a.tier * 2 AS t WHERE t <> 0 WITH a, s, b, t WHERE s.amount / t > 1",
    "WITH a, s, b WHERE $zero <> 0 WITH a, s, b WHERE s.amount / $zero > 1",
    "WHERE s.amount % 2 = 5 WITH a, s, b WHERE 1 / a.tier > 0",
    "WHERE s.amount < -1 WITH a, s, b WHERE 1 / a.tier > 0",
    "WHERE s.amount % 2 = 5 WITH a, s, b, 1 / a.tier AS t WHERE t > 0",
    "WHERE s.amount > 0 WITH a, s, b WHERE EXISTS { (b)<-[t]-() WHERE t.amount > 70 / s.amount }",
    "WHERE b.tier > 0 WITH a, s, b WHERE COUNT { (b)<-[t]-() } > 1 / b.tier",
    "WHERE b.tier > 0 MATCH (d:Account {id: 2 / b.tier})",
    "WHERE b.tier > 0 MATCH (d:Account) WHERE d.tier = 2 / b.tier AND d.id < 3",
    "WHERE s.amount > 18 MATCH (b)<-[t]-() WHERE t.amount > 70 / s.amount",
    "WHERE s.amount > 18 MATCH (b)-[t*1..2]-() WHERE all(u IN t WHERE u.amount > 70 / s.amount)",
    "WHERE s.amount > 0 WITH a, s, b ORDER BY 70 / s.amount, s.id LIMIT 5",
    "WITH a, s, b ORDER BY s.id LIMIT 2 WITH a, s, b WHERE 70 / (s.id - 3) < 0",
    "WHERE CASE WHEN s.amount = 0 THEN false ELSE 70 / s.amount > 15 END",
});
constexpr auto kResults = std::to_array<std::string_view>({
    "count(*)",
    "count(DISTINCT b)",
    "count(DISTINCT s.amount)",
    "count(DISTINCT s)",
    "a.id, count(DISTINCT b)",
    "count(DISTINCT b), sum(s.amount)",
    "size(collect(DISTINCT b))",
    "sum(s.amount), max(s.amount)",
    "count(*), sum(CASE WHEN s.amount > 3 THEN s.amount END)",
    "sum(CASE WHEN s.amount > 0 THEN 70 / s.amount END)",
    "percentileDisc(s.amount, 0.5)",
    "s.id ORDER BY s.id DESC LIMIT 3",
    "DISTINCT b.id ORDER BY b.id LIMIT 3",
});
constexpr auto kPatterns = std::to_array<std::string_view>({
    "MATCH (a:Account {id: 0})-[s:SENT]->(b)",
    "MATCH (a:Account {id: 0}) OPTIONAL MATCH (a)-[s:SENT]->(b)",
    "MATCH (a:Account)-[s:SENT]->(b)",
    "MATCH (a:Account {tier: 0})-[s:SENT]-(b)",
    "MATCH (:Account {id: 1})<-[:SENT {id: 0}]-(a)-[s:SENT]->(b)",
    "MATCH (:Account {id: 1})-[*1..2]-(a) WITH DISTINCT a MATCH (a)-[s:SENT]->(b)",
    "MATCH (a:Account {id: 0}) CALL { WITH a MATCH (a)-[s:SENT]->(b) RETURN s, b } WITH a, s, b",
    "MATCH (a:Account {id: 0})-[s:SENT]->(b) MATCH (c:Account {tier: b.tier, id: 2})",
});

class RewriteErrorsTest : public testing::TestWithParam<InProcessOptions> {
 protected:
  void add_hub(int edge_count) {
    graph_.add_account(0, /*tier=*/0, /*region=*/1);
    for (int id = 1; id <= edge_count; ++id) {
      graph_.add_account(id, id % 3);
      graph_.add_transfer(0, id, id % 11 == 5 ? std::nullopt : std::optional(id % 20));
    }
    graph_.apply_changes();
  }

  // The sorted rows, or the error's message.
  std::string run_query(const std::string& text, const PlannerRuleSet& disabled_rules) {
    InProcessCluster& cluster = graph_.get_cluster();
    cluster.set_disabled_rules(disabled_rules);
    const Result<QueryOutcome> outcome = cluster.run_query(text, R"({"zero": 0})");
    if (!outcome) return "error: " + outcome.get_error().message;
    std::vector<std::string> rows;
    for (const std::vector<Value>& row : outcome->rows) rows.push_back(cluster.format_row(row));
    std::ranges::sort(rows);
    return fmt::format("{}", rows);
  }

  void expect_unoptimized_rows(const std::string& text) {
    const std::string expected = run_query(text, PlannerRuleSet().set());
    if (!expected.starts_with('[')) return;
    ++compared_count_;
    EXPECT_EQ(run_query(text, {}), expected) << text;
  }

  TransferGraph graph_{GetParam()};
  std::size_t compared_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(
    Layouts, RewriteErrorsTest,
    testing::Values(InProcessOptions{.settings = {.max_expression_steps = 1000}},
                    InProcessOptions{
                        .partition_count = 3,
                        .work_budget = 50,
                        .settings = {.max_expression_steps = 1000, .threshold_shift = 8}}));

TEST_P(RewriteErrorsTest, FiltersGuardLaterClauses) {
  add_hub(40);
  std::size_t combination_count = 0;
  std::size_t query_count = 0;
  for (const std::string_view pattern : kPatterns) {
    for (const std::string_view filter : kFilters) {
      for (const std::string_view result : kResults) {
        // A sample of the other patterns bounds the time under a sanitizer.
        if (pattern != kPatterns[0] && ++combination_count % 6 != 0) continue;
        ++query_count;
        expect_unoptimized_rows(fmt::format("{} {} RETURN {}", pattern, filter, result));
      }
    }
  }
  EXPECT_GT(compared_count_, query_count * 3 / 4);
}

TEST_P(RewriteErrorsTest, EachEdgeAndFilterHasItsOwnStepLimit) {
  add_hub(300);
  // Each takes about 600 steps.
  const std::string text(38'000, '1');
  const std::string filter = fmt::format("WHERE '{}' CONTAINS toString(s.amount)", text);
  for (const std::string_view result : kResults) {
    expect_unoptimized_rows(fmt::format("{} {} RETURN {}", kPatterns[0], filter, result));
    expect_unoptimized_rows(
        fmt::format("{0} {1} WITH a, s, b {1} RETURN {2}", kPatterns[0], filter, result));
  }
  EXPECT_EQ(compared_count_, 2 * kResults.size());
}

}  // namespace
}  // namespace epochgraph
