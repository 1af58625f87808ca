// Counting, sort bounds, prefilters and selecting groups on storage: each against a spelling that
// defeats it, and each with a bound on its work.
#include <gmock/gmock.h>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;

constexpr int kAccountCount = 6000;

struct Layout {
  std::uint32_t partition_count;
  std::int64_t work_budget;
  bool splits_hub;
  bool has_null_amounts;
};

// Account 0 receives one transfer from each account, with amounts that grow with the edge id, and
// sends one to each, with random amounts. Tiers are random and have ties.
class SinkPushdownTest : public testing::TestWithParam<Layout> {
 protected:
  SinkPushdownTest() {
    std::mt19937 random(1);
    for (int id = 0; id < kAccountCount; ++id) {
      graph_.add_account(id, static_cast<int>(random() % 1000), id % 3,
                         (id * 37 % 4001 - 2000) / 8.0);
      const bool is_null = GetParam().has_null_amounts && id % 2500 == 7;
      graph_.add_transfer(id, 0, is_null ? std::nullopt : std::optional(id / 3));
      graph_.add_transfer(0, id, is_null ? std::nullopt : std::optional<int>(random() % 5000));
      graph_.add_transfer(id, (id * 7 + 1) % kAccountCount, id % 11);
    }
    graph_.apply_changes();
    if (GetParam().splits_hub) graph_.split_account(0);
  }

  // `{0}` in `text` is empty in the optimized spelling. Returns the counters of that one.
  QueryCounters expect_equivalence(std::string_view text, std::string_view obstacle,
                                   std::string_view plan_marker) {
    const std::string optimized = fmt::format(fmt::runtime(text), "");
    const std::string plain = fmt::format(fmt::runtime(text), obstacle);
    SCOPED_TRACE(optimized);
    const auto has_marker = testing::Contains(testing::HasSubstr(plan_marker));
    EXPECT_THAT(graph_.query_rows("EXPLAIN " + optimized), has_marker);
    EXPECT_THAT(graph_.query_rows("EXPLAIN " + plain), testing::Not(has_marker));
    const std::vector<std::string> expected = graph_.query_rows(plain);
    EXPECT_FALSE(expected.empty());
    EXPECT_EQ(graph_.query_rows(optimized), expected);
    return graph_.get_counters();
  }

  TransferGraph graph_{
      {.partition_count = GetParam().partition_count, .work_budget = GetParam().work_budget}};
};
INSTANTIATE_TEST_SUITE_P(Layouts, SinkPushdownTest,
                         testing::Values(Layout{1, 10'000, false, false}, Layout{3, 7, false, true},
                                         Layout{4, 500, true, true}));

TEST_P(SinkPushdownTest, CountsEqualThoseOfEnumeratedEdges) {
  for (const char* text : {
           "MATCH (:Account {{id: 0}})<-[s]-(b) {0} RETURN count(*), count(s), count(b)",
           "MATCH (:Account {{id: 0}})-[s]-(b) {0} RETURN count(s)",
           "MATCH (:Account {{id: 0}})-[s {{amount: 5}}]-(b) {0} RETURN count(b)",
           "MATCH (:Account {{id: 5}})-->(h)-[s]-(b) {0} RETURN h.id, count(*)",
           "MATCH (a:Account)-[s]->(b) {0} RETURN a.region, count(s), count(a.tier)",
           "MATCH (a {{tier: 5}}) RETURN a.id, COUNT {{ MATCH (a)-->()<-[s]-(b) {0} }}",
       }) {
    expect_equivalence(text, "WHERE s.id + b.id >= 0", "counting");
  }
}

TEST_P(SinkPushdownTest, FoldedPropertiesEqualThoseOfEnumeratedEdges) {
  for (const char* pattern : {"(a:Account {{id: 0}})<-[s]-(b)", "(a:Account {{id: 0}})-[s]-(b)",
                              "(a:Account {{id: 0}})-[s {{amount: 5}}]-(b)",
                              "(:Account {{id: 5}})-->(a)-[s]-(b)", "(a:Account)-[s]->(b)"}) {
    expect_equivalence(
        "MATCH " + std::string(pattern) +
            " {0} RETURN a.id % 40, count(*), count(s.amount), sum(s.amount), "
            "avg(s.amount), min(s.amount), max(s.amount), sum(s.fee), min(s.fee), max(s.fee)",
        "WHERE s.id + b.id >= 0", "counting");
  }
}

TEST_P(SinkPushdownTest, OptionalMatchesAreAggregatedWithoutBeingCollected) {
  const auto for_starts = [&](std::string_view pattern, std::string_view columns) {
    for (const char* start : {"MATCH (a:Account {{id: 0}})", "MATCH (a:Account {{id: 9}})",
                              "MATCH (a:Account {{id: -1}})",
                              "UNWIND [7, 0, 7, -1] AS id OPTIONAL MATCH (a:Account {{id: id}})",
                              "MATCH (:Account {{id: 5}})--(a)", "MATCH (a:Account {{tier: 5}})"}) {
      // The obstacle is a clause between the match and the aggregation.
      const std::string text =
          fmt::format("{} OPTIONAL MATCH {} {{0}} RETURN {}", start, pattern, columns);
      const std::string optimized = fmt::format(fmt::runtime(text), "");
      const std::string plain = fmt::format(fmt::runtime(text), "WITH * WHERE true");
      const auto has_copy = testing::Contains(testing::HasSubstr("if true"));
      EXPECT_THAT(graph_.query_rows("EXPLAIN " + optimized), has_copy) << optimized;
      EXPECT_THAT(graph_.query_rows("EXPLAIN " + plain), testing::Not(has_copy)) << plain;
      EXPECT_EQ(graph_.query_rows(optimized), graph_.query_rows(plain)) << optimized;
    }
  };
  for_starts("(a)-[s]->(b) WHERE s.amount < 4", "a.id, count(s), sum(s.amount), max(s.fee)");
  for_starts("(a)<-[s {{amount: 3}}]-(b)",
             "count(DISTINCT a), count(b), sum(b.region), min(a.tier)");
  for_starts("(a)-[{{amount: 9}}]-(b) WHERE b.region = a.region",
             "a, collect(b.tier), count(DISTINCT b.region)");
  for_starts("(a)-[s]->(b:Account {{id: 36}})", "a.region, count(b), avg(s.amount)");
  for_starts("(a)-[:SENT*1..2 {{amount: 9}}]->(b)", "a.id, count(DISTINCT b)");
  for_starts("(a)-[{{amount: 5}}]->()-[s {{amount: 3}}]->(b)", "a.id, count(s.id)");

  graph_.query_rows(
      "MATCH (a:Account {id: 0}) OPTIONAL MATCH (a)<-[s]-() RETURN a.id, sum(s.amount)");
  EXPECT_LT(graph_.get_counters().reply_bytes, 500U);
  EXPECT_THAT(graph_.query_rows("MATCH (a:Account {id: 9}) OPTIONAL MATCH (a)-[s {amount: -1}]->() "
                                "RETURN count(*), count(a), count(s)"),
              ElementsAre("[1,1,0]"));
  expect_equivalence(
      "MATCH (a:Account) OPTIONAL MATCH (a)-[s {{amount: 3}}]->() "
      "RETURN a.id{0} AS id, count(s) AS n ORDER BY n, id DESC LIMIT 5",
      " + 0", "in each partition");
}

TEST_P(SinkPushdownTest, SubqueriesSendOnlyTheBestRowsOfEachArgument) {
  const auto make_text = [](std::string_view ending) {
    return fmt::format(
        "UNWIND [5, 0, 9] AS id MATCH (a:Account {{id: id}}) RETURN COLLECT {{ "
        "MATCH (a)-[s]-() RETURN s.id ORDER BY s.amount DESC, s.id {}",
        ending);
  };
  const std::vector<std::string> expected = graph_.query_rows(make_text("}[1..4]"));
  EXPECT_EQ(graph_.query_rows(make_text("SKIP 1 LIMIT 3 }")), expected);
  EXPECT_LT(graph_.get_counters().reply_bytes, 1000U);
}

TEST_P(SinkPushdownTest, CountsAreOfTheirEpochWhileLaterOnesAreApplied) {
  const std::string text = "MATCH (:Account)-[s]->() RETURN count(s), sum(s.amount)";
  const std::vector<std::string> expected = graph_.query_rows(text);
  EXPECT_THAT(expected, ElementsAre(testing::StartsWith("[18000,")));
  int slice_count = 0;
  graph_.get_cluster().slice_callback = [&] {
    if (++slice_count > 50) return;
    graph_.delete_account(slice_count * 113 % kAccountCount);
    graph_.add_transfer(slice_count, 0);
    graph_.apply_changes();
  };
  EXPECT_EQ(graph_.query_rows(text), expected);
  EXPECT_GT(slice_count, 0);
  graph_.get_cluster().slice_callback = [] {};
  expect_equivalence("MATCH (:Account {{id: 0}})<-[s]-(b) {0} RETURN count(*)",
                     "WHERE s.id + b.id >= 0", "counting");
}

TEST_P(SinkPushdownTest, SortBoundsSkipMostEdges) {
  for (const char* pattern : {"<-[s]-(b)", "-[s]->(b)", "-[s]-(b) WHERE s.amount < 900",
                              "<-[s]-(b) WHERE b.id % 2 = 0", "-[s]->(b) WHERE s.id > 50"}) {
    for (const char* order : {"", "DESC"}) {
      const std::string text = fmt::format(
          "MATCH (:Account {{{{id: 0}}}}){} RETURN s.amount{{0}} AS amount, s.id, b.id "
          "ORDER BY amount {} SKIP 1 LIMIT 6",
          pattern, order);
      EXPECT_LT(expect_equivalence(text, " + 0", "bounded").edge_count, kAccountCount / 4U) << text;
    }
  }
}

TEST_P(SinkPushdownTest, DescendingScansContinueFromTheEndUntilTheyHaveABound) {
  // The tail of the list may have fewer rows than the limit, depending on where the filter ends.
  const auto expect_few_edges = [&](int max_amount, int limit) {
    const std::string text = fmt::format(
        "MATCH (:Account {{{{id: 0}}}})<-[s]-() WHERE s.amount < {} "
        "RETURN s.amount{{0}} AS amount, s.id ORDER BY amount DESC LIMIT {}",
        max_amount, limit);
    // Each fragment of a split hub fills a sink of its own.
    const std::uint64_t fragment_count = GetParam().splits_hub ? GetParam().partition_count : 1;
    EXPECT_LT(expect_equivalence(text, " + 0", "bounded").edge_count,
              fragment_count * (3 * limit + 600))
        << text;
  };
  for (int max_amount = 1300; max_amount < 1450; max_amount += 7) expect_few_edges(max_amount, 30);
  expect_few_edges(2000, 300);
  expect_few_edges(2000, 1100);
}

TEST_P(SinkPushdownTest, SortBoundsEndIndexScans) {
  for (const char* filter :
       {"a.tier IS NOT NULL", "a.tier < 500 AND a.region = 1", "a.tier >= 30"}) {
    for (const char* order : {"", "DESC"}) {
      const std::string text = fmt::format(
          "MATCH (a:Account) WHERE {} RETURN a.tier{{0}} AS tier, a.id ORDER BY tier {} LIMIT 20",
          filter, order);
      EXPECT_LT(expect_equivalence(text, " + 0", "bounded").node_count, kAccountCount / 10U)
          << text;
    }
  }
}

TEST_P(SinkPushdownTest, OnlyTheBestGroupsLeaveAServerThatHasAllRows) {
  for (const char* text : {
           "MATCH (:Account {{id: 0}})-[s]-(b) WITH b, sum(s.amount) AS total WHERE total % 2 = 0 "
           "{0} "
           "RETURN b.id, total ORDER BY total DESC SKIP 2 LIMIT 5",
           "MATCH (:Account {{id: 0}})-[s]->(b) WITH s.amount AS amount, count(DISTINCT b) AS n "
           "WHERE n > 1 {0} RETURN amount, n ORDER BY n DESC, amount LIMIT 5",
       }) {
    const QueryCounters counters = expect_equivalence(text, "AND rand() < 2", "best groups");
    EXPECT_TRUE(GetParam().splits_hub || counters.reply_bytes < 500) << text;
  }
  // Rows that reach several servers are grouped on the coordinator.
  expect_equivalence(
      "MATCH (:Account {{id: 9}})-->()-[s]->(b) WITH b.id % 50 AS key, sum(s.amount) AS total "
      "WHERE total > 0 {0} RETURN key, total ORDER BY total LIMIT 5",
      "AND rand() < 2", "best groups");
}

TEST_P(SinkPushdownTest, SortBoundsApplyToEdgeIdsAndLabelScans) {
  for (const char* order : {"", "DESC"}) {
    const auto make_text = [&](std::string_view text) {
      return fmt::format("{} {} LIMIT 5", text, order);
    };
    for (const char* filter : {"true", "s.id > 9000", "s.id < 9000"}) {
      const std::string text = make_text("MATCH (:Account {{id: 0}})-[s]-() WHERE " +
                                         std::string(filter) + " RETURN s.id{0} AS id ORDER BY id");
      EXPECT_LT(expect_equivalence(text, " + 0", "bounded").edge_count, kAccountCount / 4U) << text;
    }
    for (const char* text :
         {"MATCH (a:Account) RETURN a.id, a.weight{0} AS key ORDER BY key",
          "MATCH (a:Account) RETURN a.id, a.tier{0} AS key ORDER BY key",
          "MATCH (a:Account)-[s]->() RETURN s.id, s.amount{0} AS key ORDER BY key"}) {
      EXPECT_LT(expect_equivalence(make_text(text), " + 0", "bounded").node_count,
                kAccountCount / 4U)
          << text << order;
    }
  }
}

TEST_P(SinkPushdownTest, WideIndexRangesEqualLabelScans) {
  for (const char* bound : {"10", "500", "800", "990"}) {
    expect_equivalence(
        "MATCH (a:Account) WHERE a.tier{0} > " + std::string(bound) + " RETURN count(*), sum(a.id)",
        " + 0", "IndexScan");
  }
}

TEST_P(SinkPushdownTest, MinimumAndMaximumBoundTheScan) {
  for (const char* function : {"min", "max"}) {
    for (const char* pattern : {"<-[s]-()", "-[s]->()", "-[s]-() WHERE s.amount % 7 = 3"}) {
      const std::string text = fmt::format(
          "MATCH (:Account {{{{id: 0}}}}){} RETURN {}(s.amount{{0}})", pattern, function);
      EXPECT_LT(expect_equivalence(text, " + 0", "bounded").edge_count, kAccountCount / 4U) << text;
    }
  }
}

TEST_P(SinkPushdownTest, GroupsOfAScannedNodeAreSelectedInItsPartition) {
  for (const char* text : {
           "MATCH (a:Account)-[s]->() RETURN a.id{0} AS id, sum(s.amount) AS total "
           "ORDER BY total DESC, id SKIP 1 LIMIT 5",
           "MATCH ()-[s]->(b:Account) WITH b.id{0} AS id, count(*) AS n, max(s.amount) AS top "
           "WHERE n > 1 RETURN id, n, top ORDER BY top, id LIMIT 5",
           "MATCH (a:Account {{tier: 5}})-[s]-(b) RETURN a.id{0} AS id, s.amount % 2 AS parity, "
           "count(DISTINCT b) AS n ORDER BY n DESC, id, parity LIMIT 5",
           "MATCH (a:Account)-[s]->() WITH a.id{0} AS id, sum(s.amount) AS total WHERE total > "
           "1995 "
           "RETURN id, total",
           "MATCH (a:Account)-[s]-() WITH a.id{0} AS id, count(s) AS n "
           "RETURN n, count(*), count(DISTINCT id % 9)",
           "MATCH (a:Account)-[s]->() WITH a.id{0} AS id, sum(s.amount) AS total WHERE total < 0 "
           "RETURN count(*), max(total)",
       }) {
    const QueryCounters counters = expect_equivalence(text, " + 0", "in each partition");
    EXPECT_LT(counters.reply_bytes, 5000U) << text;
  }
  // Rows that leave their partition make their groups partial.
  expect_equivalence(
      "MATCH (a:Account)-[s]->(b) WHERE s.amount > 9 AND (a.region = 1 OR b.region = 2) "
      "RETURN a.id{0} AS id, count(*) AS n, sum(s.amount) AS total ORDER BY total DESC, id LIMIT 9",
      " + 0", "in each partition");
  expect_equivalence(
      "MATCH (a:Account)-[s]->(b) WHERE a.id % 100 > 0 OR EXISTS {{ (b)-[{{amount: 3}}]->() }} "
      "RETURN a.id{0} AS id, count(*) AS n ORDER BY n, id LIMIT 7000",
      " + 0", "in each partition");
}

TEST_P(SinkPushdownTest, LongEvaluationsDoNotChangePushedResults) {
  // True, but too long for a storage server's loop if `number` is a multiple of 500.
  const auto make_filter = [](std::string_view number) {
    return fmt::format("size(range(0, CASE {} % 500 WHEN 0 THEN 20000 ELSE 0 END)) > 0", number);
  };
  // Before a grouping that each partition completes.
  expect_equivalence("MATCH (a:Account)-[s]->() WHERE " + make_filter("s.id") +
                         " RETURN a.id{0} AS id, count(*) AS n ORDER BY n, id LIMIT 600",
                     " + 0", "in each partition");
  // In these places a storage server could not pass the row to the coordinator.
  const auto expect_no_pushdown = [&](const std::string& text, std::string_view obstacle,
                                      std::string_view plan_marker) {
    const std::string candidate = fmt::format(fmt::runtime(text), "");
    EXPECT_THAT(graph_.query_rows("EXPLAIN " + candidate),
                testing::Not(testing::Contains(testing::HasSubstr(plan_marker))));
    const std::vector<std::string> expected =
        graph_.query_rows(fmt::format(fmt::runtime(text), obstacle));
    EXPECT_FALSE(expected.empty());
    EXPECT_EQ(graph_.query_rows(candidate), expected);
  };
  expect_no_pushdown("MATCH (a:Account)-[s]->() WITH a.id{0} AS id, count(*) AS n WHERE " +
                         make_filter("(id + n)") + " RETURN id, n ORDER BY n, id LIMIT 600",
                     " + 0", "in each partition");
  expect_no_pushdown("MATCH (:Account {{id: 0}})-[s]->(b) WITH b.id AS id, count(*) AS n WHERE " +
                         make_filter("(id + n)") + " {0} RETURN id, n ORDER BY n, id LIMIT 600",
                     "AND rand() < 2", "best groups");
  // Behind an expansion that only counts its edges.
  expect_no_pushdown("MATCH (a:Account)-[s]->(b) {0} WITH a, " + make_filter("a.id") +
                         " AS key RETURN key, count(*)",
                     "WHERE s.id + b.id >= 0", "counting");
}

TEST_P(SinkPushdownTest, LabelScansSkipNodesThatFailAComparison) {
  for (const char* filter :
       {"a.region{0} = 1", "a.region{0} >= 1 AND a.region{0} > 1", "a.region{0} < 0.5"}) {
    const std::string text = fmt::format("MATCH (a:Account) WHERE {} RETURN sum(a.id)", filter);
    expect_equivalence(text, " + 0", "prefiltered");
  }
  EXPECT_EQ(expect_equivalence("MATCH (a:Account) WHERE 1 < a.region{0} RETURN sum(a.id)", " + 0",
                               "prefiltered")
                .node_count,
            kAccountCount / 3U);
}

TEST_P(SinkPushdownTest, LabelScansSkipNodesWithoutAMatchingEdge) {
  for (const char* pattern : {"-[s]->", "<-[s]-", "-[s]-"}) {
    const std::string text = "MATCH (a:Account)" + std::string(pattern) +
                             "() WHERE s.amount{0} > 1990 AND s.amount{0} < 2010 "
                             "RETURN count(*), sum(a.id), sum(s.id)";
    EXPECT_LT(expect_equivalence(text, " + 0", "where amount").node_count, 100U) << text;
  }
}

TEST_P(SinkPushdownTest, PrefiltersAreOfTheirEpochWhileLaterOnesAreApplied) {
  const std::string text =
      "MATCH (a:Account)-[s]->() WHERE a.region < 2 AND s.amount >= 7 RETURN count(*), sum(s.id)";
  const std::vector<std::string> expected = graph_.query_rows(text);
  int slice_count = 0;
  graph_.get_cluster().slice_callback = [&] {
    if (++slice_count > 1) return;
    for (int id = 0; id < kAccountCount; ++id) {
      if (id % 5 == 0) graph_.add_account(id, 0, 2);
      if (id % 5 == 1) graph_.delete_account(id);
      if (id % 5 == 2) graph_.set_amount(id, (id * 7 + 1) % kAccountCount, 3 * id + 2, 1);
    }
    graph_.apply_changes();
  };
  EXPECT_EQ(graph_.query_rows(text), expected);
  EXPECT_GT(slice_count, 0);
  EXPECT_NE(graph_.query_rows(text), expected);
}

}  // namespace
}  // namespace epochgraph
