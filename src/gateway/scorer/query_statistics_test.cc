#include "gateway/scorer/query_statistics.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace epochgraph {
namespace {

std::uint64_t count_calls(const QueryStatisticsReport& report) {
  std::uint64_t count = report.omitted_call_count;
  for (const QueryTotals& totals : report.queries) count += totals.call_count;
  return count;
}

TEST(QueryStatisticsTest, EstimatesEveryLatencyWithinSevenPercent) {
  for (Duration latency = 10us; latency < 1h; latency += latency / 37) {
    QueryStatistics statistics;
    statistics.record_statement({.text = "q", .latency = latency});
    const Duration estimate = estimate_latency(statistics.make_report().queries.at(0), 0.5);
    EXPECT_LE(std::chrono::abs(estimate - latency) * 100, latency * 7) << latency.count();
  }
}

TEST(QueryStatisticsTest, MergesEqualNamesAndKeepsTheTail) {
  QueryStatistics fast;
  QueryStatistics slow;
  for (int index = 0; index < 98; ++index)
    fast.record_statement({"velocity", "old", std::nullopt, 1ms, {10us, 3}});
  slow.record_statement({"velocity", "new", ErrorCode::kDeadlineExceeded, 50ms});
  slow.record_statement({"velocity", "new", ErrorCode::kEvaluationError, 50ms});
  slow.record_statement({.text = "velocity"});
  QueryStatisticsReport report;
  merge_reports(fast.make_report(), report);
  merge_reports(slow.make_report(), report);
  ASSERT_EQ(report.queries.size(), 2U);
  const QueryTotals& totals = report.queries[0];
  EXPECT_EQ(
      std::tie(totals.call_count, totals.error_count, totals.timeout_count, totals.edge_count),
      std::tuple(100U, 2U, 1U, 294U));
  EXPECT_EQ(totals.cpu_time, 980us);
  EXPECT_LT(estimate_latency(totals, 0.98), 2ms);
  EXPECT_GT(estimate_latency(totals, 0.99), 45ms);
}

TEST(QueryStatisticsTest, CallsThatNeverStartedDoNotChangeTheLatency) {
  QueryStatistics statistics;
  statistics.record_statement({.text = "q", .latency = 1ms});
  for (int index = 0; index < 9; ++index)
    statistics.record_statement({.text = "q", .error_code = ErrorCode::kDeadlineExceeded});
  const QueryTotals totals = statistics.make_report().queries.at(0);
  EXPECT_EQ(totals.call_count, 10U);
  EXPECT_LT(std::chrono::abs(estimate_latency(totals, 0.5) - 1ms), 100us);
}

TEST(QueryStatisticsTest, ReplyWithoutDetailsHasTheEncodingOfVersionFour) {
  struct FormerTotals {
    std::string name;
    std::string text;
    std::uint64_t call_count;
    std::uint64_t error_count;
    std::uint64_t timeout_count;
    Duration cpu_time;
    std::uint64_t edge_count;
    std::vector<std::uint64_t> latency_counts;
  };
  struct FormerReply {
    std::uint64_t request_id;
    std::vector<FormerTotals> queries;
    std::uint64_t omitted_call_count;
  };
  EXPECT_EQ(
      encode_to_string(QueryStatisticsReply{7, {{{"n", "q", 3, 2, 1, 4us, 5, {6}, "set"}}, 8}}),
      encode_to_string(FormerReply{7, {{"n", "q", 3, 2, 1, 4us, 5, {6}}}, 8}));
}

TEST(QueryStatisticsTest, UniqueTextsEvictNeitherNamesNorFrequentTexts) {
  QueryStatistics statistics;
  statistics.record_statement({"rare", "q"});
  for (int index = 0; index < 20'000; ++index) {
    statistics.record_statement({.text = std::to_string(index)});
    if (index % 20 == 0) statistics.record_statement({.text = "frequent"});
  }
  const QueryStatisticsReport report = statistics.make_report();
  EXPECT_LE(report.queries.size(), QueryStatistics::kMaxUnnamedCount + 1);
  EXPECT_EQ(count_calls(report), 21'001U);
  EXPECT_EQ(std::ranges::count(report.queries, "rare", &QueryTotals::name), 1);
  const auto frequent = std::ranges::find(report.queries, "frequent", &QueryTotals::text);
  ASSERT_NE(frequent, report.queries.end());
  EXPECT_EQ(frequent->call_count, 1000U);
}

TEST(QueryStatisticsTest, BoundsTheMergedReportAndKeepsNames) {
  QueryStatisticsReport report{{{.name = "cheap", .call_count = 1}}};
  QueryStatisticsReport source;
  for (int index = 0; index < 3000; ++index)
    source.queries.push_back({.text = std::to_string(index), .call_count = 1, .cpu_time = 1ms});
  merge_reports(std::move(source), report);
  EXPECT_EQ(report.queries.size(), kMaxReportedQueryCount);
  EXPECT_EQ(report.queries.back().name, "cheap");
  EXPECT_EQ(count_calls(report), 3001U);
}

}  // namespace
}  // namespace epochgraph
