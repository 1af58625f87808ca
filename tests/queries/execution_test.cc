// What execution promises besides the right rows: bounded work, memory and messages.
#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <set>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr int kSenderCount = 40'000;

// Accounts 1 to kSenderCount each pay the hub 0 and their successor.
void add_hub(TransferGraph& graph) {
  graph.add_account(0);
  for (int id = 1; id <= kSenderCount; ++id) {
    graph.add_account(id, id % 10'000, id % 2);
    graph.add_transfer(id, 0, id);
    graph.add_transfer(id, id % kSenderCount + 1);
  }
  graph.apply_changes();
}

class HubTest : public testing::TestWithParam<bool> {
 protected:
  HubTest() {
    add_hub(graph_);
    if (GetParam()) graph_.split_account(0);
  }

  void expect_rows(std::string_view text, const std::string& row, std::uint64_t max_element_count) {
    SCOPED_TRACE(text);
    EXPECT_THAT(graph_.query_rows(text), ElementsAre(row));
    EXPECT_LE(graph_.get_counters().edge_count + graph_.get_counters().node_count,
              max_element_count);
  }

  TransferGraph graph_{{.partition_count = 4}};
};
INSTANTIATE_TEST_SUITE_P(SplitOrNot, HubTest, testing::Bool());

TEST_P(HubTest, PatternsAvoidEnumeratingTheHub) {
  expect_rows("MATCH (:Account {id: 0})<-[s]-(:Account {id: 7}) RETURN s.amount", "[7]", 5);
  expect_rows("MATCH (:Account {id: 0})<-[s]-()<--(:Account {id: 7}) RETURN s.amount", "[8]", 5);
  expect_rows("MATCH (:Account {id: 7})-->(h)<--(b)<--(:Account {id: 9}) RETURN b.id", "[10]", 20);
  expect_rows("MATCH (:Account {id: 0})<-[*1..2]-(:Account {id: 7}) RETURN count(*)", "[2]", 20);
  expect_rows("MATCH (:Account {id: 0})<--(a:Account {tier: 5}) RETURN count(*)", "[4]", 50);
  expect_rows("MATCH (:Account {id: 0})<--(a) WHERE a.id IN [3, 4] RETURN count(*)", "[2]", 20);
  expect_rows("MATCH (:Account {id: 0})<-[s]-() WHERE s.amount > 39998 RETURN count(*)", "[2]", 5);
  expect_rows("MATCH p = shortestPath((:Account {id: 0})-[*]-(:Account {id: 7})) RETURN length(p)",
              "[1]", 2000);
}

TEST_P(HubTest, EquivalentSpellingsAvoidScans) {
  expect_rows("MATCH (a)-->(b) MATCH (b)-->(:Account {id: 9}) RETURN a.id", "[7]", 20);
  expect_rows("MATCH (a)-[s]->(b) WITH a, s WHERE a.id = 7 AND s.amount > 1 RETURN s.amount", "[7]",
              5);
  expect_rows("MATCH (a:Account) WHERE (a)-->(:Account {id: 9}) RETURN a.id", "[8]", 5);
  expect_rows("MATCH (a:Account) WHERE a.tier = 5 OR a.tier = 6 RETURN count(*)", "[8]", 8);
  expect_rows(
      "MATCH (a {tier: 5}) WITH collect(a) AS list MATCH (b)-->() WHERE b IN list RETURN count(*)",
      "[8]", 20);
  expect_rows("MATCH (:Account {id: 0})<-[s]-(a) RETURN a.region ORDER BY s.amount LIMIT 1", "[1]",
              200);
  expect_rows(
      "MATCH (:Account {id: 7})-[r*]->() WHERE all(i IN range(0, size(r) - 2) WHERE r[i].amount < "
      "r[i + 1].amount) "
      "RETURN count(*)",
      "[3]", 10);
}

TEST_P(HubTest, ReachabilityReadsEachEdgeABoundedNumberOfTimes) {
  expect_rows("MATCH (:Account {id: 0})-[*]-(b) RETURN count(DISTINCT b)", "[40001]",
              10 * kSenderCount);
}

TEST_P(HubTest, LargeSortsMergeTheirRuns) {
  expect_rows(
      "MATCH (:Account {id: 0})<-[s]-() WITH s.amount AS amount ORDER BY amount DESC "
      "RETURN collect(amount) = range(40000, 1, -1)",
      "[true]", kSenderCount);
}

TEST_P(HubTest, LargeSubqueryResultsSpanManySlices) {
  expect_rows(
      "RETURN COLLECT { MATCH (:Account {id: 0})<-[s]-() RETURN s.amount } = range(1, 40000)",
      "[true]", kSenderCount);
  expect_rows(
      "MATCH (a:Account) OPTIONAL MATCH (a)-->()-[s]->(b {id: 0}) "
      "RETURN count(*), sum(s.amount), count(DISTINCT s.amount % 30000)",
      "[40001,800020000,30000]", 10 * kSenderCount);
}

TEST_P(HubTest, ExistsAndLimitStopEarly) {
  expect_rows("RETURN EXISTS { (:Account {id: 0})<--() }", "[true]", 4);
  expect_rows("MATCH (:Account {id: 0})<--(a) WITH a LIMIT 3 RETURN count(*)", "[3]", 12);
  expect_rows("MATCH (a:Account {tier: 7}) WHERE EXISTS { (a)-[*]->({region: 1}) } RETURN count(*)",
              "[4]", 100);
  expect_rows("MATCH (a:Account) WITH a LIMIT 3 RETURN count(*)", "[3]", 12);
  expect_rows("MATCH (:Account {id: 0})<--(a {region: 1}) WITH a LIMIT 3 RETURN count(*)", "[3]",
              kSenderCount / 4);
  expect_rows("MATCH (a:Account)-->(b)-->(c) WITH c LIMIT 3 RETURN count(*)", "[3]",
              kSenderCount / 4);
}

TEST_P(HubTest, AggregatesAndTopRowsAreReducedOnStorage) {
  for (const auto& [text, row] : std::map<std::string, std::string>{
           {"MATCH (:Account {id: 0})<-[s]-() RETURN sum(s.amount)", "[800020000]"},
           {"MATCH (:Account {id: 0})<-[s]-() RETURN s.amount ORDER BY s.amount DESC LIMIT 1",
            "[40000]"},
           {"MATCH (a:Account) RETURN count(DISTINCT a.region)", "[2]"},
           {"MATCH (a:Account) WHERE a.id > 0 AND COUNT { (a)-->() } <> 2 RETURN count(*)", "[0]"},
       }) {
    EXPECT_THAT(graph_.query_rows(text), ElementsAre(row));
    EXPECT_LT(graph_.get_counters().reply_bytes, 1000U) << text;
  }
}

TEST_P(HubTest, LargeTraversalsArePagedWithoutLosingRows) {
  const std::string text =
      "MATCH (:Account {id: 0})<-[s]-(a)-[t]->(b)-[u]->(c) "
      "RETURN count(*), count(DISTINCT c), sum(s.amount + u.amount + b.region)";
  EXPECT_THAT(graph_.query_rows(text), ElementsAre("[80000,40001,2400140000]"));
  EXPECT_GT(graph_.get_counters().sub_request_count, 3U * 4);
}

TEST(Execution, ReadsItsEpochWhileLaterOnesAreApplied) {
  TransferGraph graph({.partition_count = 2, .work_budget = 2500});
  add_hub(graph);
  int slice_count = 0;
  graph.get_cluster().slice_callback = [&] {
    graph.delete_account(++slice_count * 7 % kSenderCount + 1);
    graph.add_transfer(kSenderCount + slice_count, 0);
    graph.apply_changes();
  };
  EXPECT_THAT(graph.query_rows("MATCH (a:Account)<--(b) RETURN count(*), sum(b.region)"),
              ElementsAre("[80000,40000]"));
  EXPECT_GT(slice_count, 100);
}

TEST(Execution, ValueJoinReadsEachSideOnce) {
  TransferGraph graph({.partition_count = 4});
  for (int id = 0; id < 3000; ++id) graph.add_account(id, 0, id / 2);
  graph.apply_changes();
  EXPECT_THAT(graph.query_rows("MATCH (a:Account), (b:Account) "
                               "WHERE a.region = b.region AND a <> b RETURN count(*)"),
              ElementsAre("[3000]"));
  EXPECT_LE(graph.get_counters().node_count, 3 * 3000U);
  EXPECT_LE(graph.get_counters().round_count, 3U);
}

TEST(Execution, RunIsDueOnlyWhenARoundIsCompleteOrMayEndTheQuery) {
  TransferGraph graph({.partition_count = 4});
  for (int id = 0; id < 100; ++id) graph.add_account(id, 0, id);
  graph.apply_changes();
  InProcessCluster& cluster = graph.get_cluster();
  const auto list_due_flags = [&](std::string_view text) {
    const QuerySettings settings;
    QueryExecution execution(settings);
    execution.start(*PlanCache(settings).get_plan(text, cluster.get_catalog()), {},
                    {cluster.get_epoch()});
    EXPECT_EQ(execution.run(5000), ExecutionState::kWaiting);
    std::vector<bool> flags;
    for (const SubRequest& request : execution.get_new_requests()) {
      flags.push_back(execution.add_reply(
          request.id, cluster.run_fragment(request.partition, request.bytes, cluster.get_epoch())));
    }
    EXPECT_EQ(execution.run(5000), ExecutionState::kFinished);
    return flags;
  };
  EXPECT_THAT(list_due_flags("MATCH (a:Account) RETURN count(*)"),
              ElementsAre(false, false, false, true));
  EXPECT_THAT(list_due_flags("RETURN EXISTS { (:Account {region: -1}) }"),
              ElementsAre(false, false, false, true));
  EXPECT_THAT(list_due_flags("RETURN EXISTS { (:Account) }"), testing::Each(true));
}

TEST(Execution, PartitionsWithTheSameReplicasShareASubRequest) {
  TransferGraph graph({.partition_count = 60, .server_count = 3});
  for (int id = 0; id < 500; ++id) graph.add_account(id);
  graph.apply_changes();
  EXPECT_THAT(graph.query_rows("MATCH (a:Account) RETURN count(*)"), ElementsAre("[500]"));
  EXPECT_EQ(graph.get_counters().sub_request_count, 3U);
}

TEST(Execution, ShortestPathSearchSpansManySlices) {
  InProcessOptions options{.partition_count = 4, .work_budget = 100};
  options.settings.max_expression_steps = 2000;  // Far less than one level of the search.
  TransferGraph graph(options);
  for (int id = 10; id < 5000; ++id) {
    graph.add_transfer(0, id);
    graph.add_transfer(id + 5000, 1);
  }
  graph.add_transfer(4321, 9876);
  graph.apply_changes();
  EXPECT_THAT(graph.query_rows(
                  "MATCH p = shortestPath(({id: 0})-[*]->({id: 1})) RETURN [n IN nodes(p) | n.id]"),
              ElementsAre("[[0,4321,9876,1]]"));
}

TEST(Execution, FloatSumsDoNotDependOnTheLayout) {
  std::set<std::vector<std::string>> results;
  for (const std::uint32_t partition_count : {1, 3, 7}) {
    TransferGraph graph({.partition_count = partition_count, .reply_order_seed = partition_count});
    for (int id = 0; id < 500; ++id) graph.add_account(id, 0, id % 3, std::pow(-1.1, id % 300));
    graph.apply_changes();
    results.insert(graph.query_rows(
        "MATCH (a:Account) RETURN a.region, sum(a.weight), stDev(a.weight), collect(a.id)[..3]"));
  }
  EXPECT_EQ(results.size(), 1U);
}

TEST(Execution, ExceededLimitsFailAndNameTheirSetting) {
  InProcessOptions options{.partition_count = 4};
  options.settings.max_memory_bytes = 6 << 20;
  options.settings.max_result_bytes = 1 << 20;
  options.settings.max_reply_bytes = 1 << 20;
  options.settings.max_expression_steps = 100'000;
  TransferGraph graph(options);
  add_hub(graph);
  for (const auto& [text, setting] : std::map<std::string, std::string>{
           {"UNWIND range(1, 1000) AS x UNWIND range(1, 1000) AS y RETURN x", "max_result_bytes"},
           {"MATCH (a)-[s]->(b) RETURN size(collect(s))", "max_memory_bytes"},
           {"MATCH (a:Account {id: 1})-[*]->(b) RETURN count(*)", "max_memory_bytes"},
           {"RETURN size([x IN range(1, 999) | [y IN range(1, 999) WHERE y < 0]])",
            "max_expression_steps"},
           {"WITH range(1, 40000) AS l RETURN [x IN l | 1], [x IN l | 2], [x IN l | 3], [x IN l | "
            "4]",
            "twice max_expression_steps"},
           {"MATCH (a:Account {id: 1}) WITH range(a.id, 40000) AS l "
            "RETURN any(x IN l WHERE x < 0), any(x IN l WHERE x = 0), any(x IN l WHERE x < -1)",
            "twice max_expression_steps"},
           {"WITH range(4000000000000000000, 4000000000000140000) AS ids "
            "MATCH (a:Account {id: 1})-->(b) WHERE b.region IN ids "
            "RETURN 1",
            "max_reply_bytes"},
       }) {
    const Result<QueryOutcome> outcome = graph.get_cluster().run_query(text);
    ASSERT_FALSE(outcome.is_ok()) << text;
    EXPECT_EQ(outcome.get_error().code, ErrorCode::kLimitExceeded) << text;
    EXPECT_THAT(outcome.get_error().message, HasSubstr(setting)) << text;
  }
  // The failures left no memory accounted.
  EXPECT_THAT(graph.query_rows("MATCH (a:Account) RETURN count(DISTINCT a.tier)"),
              ElementsAre("[10000]"));
}

TEST(Execution, StorageForwardsOnlyRowsWithLongEvaluations) {
  // Account 15,000 has a list of 15,000 elements, and the others one of at most 4.
  const std::string match =
      "MATCH (a:Account) WITH a, CASE a.id WHEN 15000 THEN a.id ELSE a.id % 5 END AS n ";
  const std::string total = "reduce(s = 0, x IN range(1, n) | s + size([x, x]) - 1)";
  TransferGraph graph({.partition_count = 4});
  TransferGraph unlimited({.partition_count = 4, .settings = {.max_event_loop_steps = 1 << 30}});
  add_hub(graph);
  add_hub(unlimited);
  for (const std::string& text : {
           match + "WHERE " + total + " > 4 RETURN count(*)",
           match + "RETURN sum(" + total + ")",
           match + "MATCH (b:Account) WHERE b.id IN [" + total + "] RETURN sum(b.tier)",
           match + "MATCH (a)-[e]->() WHERE e.amount >= " + total + " RETURN sum(e.amount)",
       }) {
    SCOPED_TRACE(text);
    EXPECT_EQ(graph.query_rows(text), unlimited.query_rows(text));
    EXPECT_NE(graph.get_counters().reply_bytes, unlimited.get_counters().reply_bytes);
    EXPECT_LT(graph.get_counters().reply_bytes, unlimited.get_counters().reply_bytes + 100);
  }
}

TEST(Execution, ForwardedRowsCountTowardTheSlice) {
  TransferGraph graph({.work_budget = 5000});
  for (int id = 0; id < 100; ++id) {
    graph.add_account(id);
    graph.add_transfer(id, id);
  }
  graph.apply_changes();
  int slice_count = 0;
  graph.get_cluster().slice_callback = [&] { ++slice_count; };
  EXPECT_THAT(graph.query_rows("MATCH (a:Account) WHERE a.id < 0 OR EXISTS { (a)-[s]->() WHERE "
                               "size(range(s.id, 20000)) > 0 } RETURN count(*)"),
              ElementsAre("[100]"));
  EXPECT_GE(slice_count, 15);
}

TEST(Execution, LongMembershipListIsHashedOverSeveralRows) {
  TransferGraph graph({.partition_count = 2});
  add_hub(graph);
  // The first rows of each partition need the end of the list, which is not hashed yet.
  EXPECT_THAT(graph.query_rows("MATCH (a:Account) WITH -a.id IN range(-200000, -2, 2) AS is_member "
                               "RETURN is_member, count(*) ORDER BY is_member"),
              ElementsAre("[false,20001]", "[true,20000]"));
  EXPECT_LT(graph.get_counters().reply_bytes, 1000U);
  EXPECT_THAT(graph.query_rows("MATCH (a:Account) WITH -a.id IN range(-200000, -2, 2) + [null] AS "
                               "is_member RETURN is_member, count(*) ORDER BY is_member"),
              ElementsAre("[true,20000]", "[null,20001]"));
}

TEST(Execution, IndexScansArePaged) {
  InProcessOptions options{.partition_count = 2};
  options.settings.max_reply_bytes = 80 << 10;
  TransferGraph graph(options);
  add_hub(graph);
  // Accounts 10,000, 20,000, 30,000 and 40,000 have tier 0, like the hub.
  EXPECT_THAT(graph.query_rows("MATCH (a:Account) WHERE a.tier > 0 WITH a.id AS id ORDER BY id "
                               "RETURN collect(id) = [x IN range(1, 40000) WHERE x % 10000 > 0]"),
              ElementsAre("[true]"));
  EXPECT_EQ(graph.get_counters().node_count, kSenderCount - 4);
  EXPECT_GT(graph.get_counters().reply_bytes, 2 * options.settings.max_reply_bytes);
}

TEST(Execution, QueryAndValueLimitsAreSettings) {
  InProcessOptions options{.partition_count = 2};
  options.settings.max_query_bytes = 200;
  options.settings.max_expression_depth = 20;
  options.settings.max_value_bytes = 10'000;
  options.settings.max_value_depth = 3;
  TransferGraph limited_graph(options);
  TransferGraph default_graph({.partition_count = 2});
  for (TransferGraph* graph : {&limited_graph, &default_graph}) {
    graph->add_account(1, 5000);
    graph->apply_changes();
  }
  const std::string parameters = R"({"nested": [[[[1]]]]})";
  for (const auto& [text, setting] : std::map<std::string, std::string>{
           {"RETURN 1" + std::string(200, ' '), "max_query_bytes (200)"},
           {"RETURN " + std::string(30, '(') + "1" + std::string(30, ')'),
            "max_expression_depth (20)"},
           {"RETURN size(range(1, 1000))", "max_value_bytes (10000)"},
           {"MATCH (a:Account) WHERE size(range(1, a.tier)) > 0 RETURN 1",
            "max_value_bytes (10000)"},
           {"UNWIND range(1, 2) AS x UNWIND range(1, 500) AS y RETURN size(collect(y))",
            "max_value_bytes (10000)"},
           {"UNWIND [1] AS x RETURN [[[[x]]]]", "max_value_depth (3)"},
           {"RETURN $nested", "max_value_depth (3)"},
       }) {
    const Result<QueryOutcome> outcome = limited_graph.get_cluster().run_query(text, parameters);
    ASSERT_FALSE(outcome.is_ok()) << text;
    EXPECT_EQ(outcome.get_error().code, ErrorCode::kLimitExceeded) << text;
    EXPECT_THAT(outcome.get_error().message, HasSubstr(setting)) << text;
    EXPECT_TRUE(default_graph.get_cluster().run_query(text, parameters).is_ok()) << text;
  }
}

TEST(Execution, QueryLengthLimitCanBeRaised) {
  InProcessOptions options{.partition_count = 2};
  options.settings.max_query_bytes = 1 << 20;
  TransferGraph graph(options);
  graph.add_account(1);
  graph.apply_changes();
  EXPECT_THAT(graph.query_rows("MATCH (a:Account) RETURN a.id" + std::string(900'000, ' ')),
              ElementsAre("[1]"));
}

TEST(Execution, OversizedPlansAreRefused) {
  TransferGraph graph({});
  std::string text;
  for (int index = 0; index < 3000; ++index) text += "MATCH (:Account {id: 1})-->() ";
  EXPECT_EQ(graph.get_cluster().run_query(text + "RETURN 1").get_error().code,
            ErrorCode::kLimitExceeded);
}

TEST(Execution, StorageAsksForTheTextOfAnUnknownPlan) {
  TransferGraph graph({.partition_count = 4});
  for (int id = 0; id < 50; ++id) graph.add_account(id);
  graph.apply_changes();
  // Only the first executions carry the text, and they reach at most two of the four servers.
  std::set<std::uint32_t> request_counts;
  for (int id = 0; id < 50; ++id) {
    const auto outcome = graph.get_cluster().run_query("MATCH (a:Account {id: $id}) RETURN a.id",
                                                       fmt::format(R"({{"id": {}}})", id));
    EXPECT_EQ(outcome->rows.at(0).at(0).get_int(), id);
    request_counts.insert(outcome->counters.sub_request_count);
  }
  EXPECT_THAT(request_counts, ElementsAre(1, 2));
}

TEST(Execution, ExplainReadsNothingAndProfileCounts) {
  TransferGraph graph({.partition_count = 4});
  graph.add_transfer(1, 2);
  graph.apply_changes();
  const std::string text = "MATCH (:Account {id: 1})-[s]->(b) WHERE s.amount > 0 RETURN b.id";
  EXPECT_THAT(graph.query_rows("EXPLAIN " + text),
              testing::Contains(testing::ContainsRegex("Expand .* where amount > 0")));
  EXPECT_EQ(graph.get_counters().sub_request_count, 0U);

  const QueryOutcome outcome = *graph.get_cluster().run_query("PROFILE " + text);
  EXPECT_EQ(outcome.rows.size(), 1U);
  for (const char* key : {"rounds", "partitions", "edges_read"}) {
    EXPECT_EQ(outcome.profile.find_entry(key)->get_int(), 1) << key;
  }
}

TEST(PlanCacheTest, EvictsTheLeastRecentlyUsedPlanAndSeparatesCatalogs) {
  const CatalogPtr catalog = TransferGraph({}).get_cluster().get_catalog();
  PlanCache cache({.plan_cache_bytes = 20'000});
  const QueryPlanPtr first = *cache.get_plan("RETURN 0", catalog);
  for (int index = 1; index <= 100; ++index) {
    ASSERT_TRUE(cache.get_plan(fmt::format("RETURN {}", index), catalog).is_ok());
    EXPECT_EQ(*cache.get_plan("RETURN 0", catalog), first);
  }
  EXPECT_LT(cache.get_plan_count(), 50U);
  EXPECT_EQ(cache.get_compile_count(), 101U);

  auto successor = std::make_shared<Catalog>(*catalog);
  ++successor->version;
  EXPECT_NE(*cache.get_plan("RETURN 0", successor), first);
}

}  // namespace
}  // namespace epochgraph
