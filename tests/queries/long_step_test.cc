// Work that cannot pause must leave the event loops.
#include <gmock/gmock.h>

#include "cypher/functions/regex.h"
#include "query/planner/planner.h"
#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

// Whether a query without a pattern leaves a gateway's event loop.
bool needs_worker(std::string_view text, const Value& parameters = {}) {
  TransferGraph graph({});
  const QuerySettings settings;
  QueryExecution execution(settings, ExecutionThread::kEventLoop);
  execution.start(get_or_throw(compile_plan(text, graph.get_cluster().get_catalog(), settings)),
                  parameters, {});
  while (execution.run(10'000) == ExecutionState::kRunnable) {
  }
  return execution.needs_worker();
}

Value make_list_parameters() {
  const std::vector<Value> elements(100'000, Value::make_int(1));
  return Value::make_map({{"a", Value::make_list(elements)}, {"b", Value::make_list(elements)}});
}

TEST(LongStep, LargeRegularExpressionsRunOnAWorker) {
  EXPECT_FALSE(needs_worker(R"(RETURN 'ann@mail.example' =~ '\\w+@spam\\.example')"));
  EXPECT_TRUE(needs_worker(R"(RETURN 'ann@mail.example' =~ '.{1,999}@spam1\\.example')"));
  EXPECT_TRUE(needs_worker("RETURN any(n IN range(1, 999) WHERE 'a' =~ '.{1,50}' + n)"));
  EXPECT_TRUE(
      needs_worker("RETURN $text =~ '.*[0-9].{200}z'",
                   Value::make_map({{"text", Value::make_string(std::string(100'000, '1'))}})));
}

TEST(LongStep, RepeatedUnicodeClassesNeedNoWorker) {
  EXPECT_FALSE(needs_worker(R"(RETURN 'Rent 1 März' =~ '\\p{L}{3,20} \\d+ Mai')"));
  EXPECT_FALSE(needs_worker(R"(RETURN 'änn@mail.example' =~ '[\\p{L}\\p{N}.]{1,64}@\\p{Ll}+')"));
}

TEST(LongStep, ComparisonsOfLongListsRunOnAWorker) {
  for (const char* text : {
           "RETURN [n IN range(1, 50) | CASE [$a, n] WHEN [$b, 0] THEN 1 END IS NULL]",
           "RETURN [n IN range(1, 50) | nullIf([$a, $b][n % 1], $b) IS NULL]",
           "UNWIND range(1, 50) AS n WITH n, CASE WHEN n % 2 = 0 THEN $a ELSE $b END AS key "
           "ORDER BY key RETURN count(n)",
       }) {
    EXPECT_TRUE(needs_worker(text, make_list_parameters())) << text;
  }
}

TEST(LongStep, StringFunctionsStayOutOfScanBounds) {
  TransferGraph graph({});
  EXPECT_THAT(graph.query_rows("EXPLAIN MATCH (a:Account {id: 1})-[s:SENT]->() "
                               "WHERE s.amount > size(toUpper(toString(a.tier))) RETURN s.id"),
              testing::Contains(testing::ContainsRegex("Assign .*toUpper")));
}

TEST(LongStep, RowsForALargePatternAreForwardedUntried) {
  TransferGraph graph({});
  constexpr int kEdgeCount = 2000;
  for (int index = 0; index < kEdgeCount; ++index) graph.add_transfer(0, index + 1);
  graph.apply_changes();
  const WorkBudget initial_work = thread_charged_work;
  EXPECT_THAT(graph.query_rows(R"(MATCH (:Account {id: 0})-[s]->() WHERE toString(s.id) =~ )"
                               R"('x|[0-9]|[a-z]{999}[a-z]{999}[a-z]{999}[a-z]{999}[a-z]{999}' )"
                               "RETURN count(*)"),
              testing::ElementsAre("[10]"));
  // The matches take about 270 units for each row, and an exception 500 more.
  EXPECT_LT(thread_charged_work - initial_work, kEdgeCount * 650);
}

TEST(LongStep, OnlyOneLongMatchRunsAtATime) {
  TransferGraph graph({});
  const Value parameters =
      Value::make_map({{"text", Value::make_string(std::string(1'000'000, '1'))}});
  const auto run_match = [&] {
    return graph.get_cluster().run_query("RETURN $text =~ '[a-z]{500}'", parameters);
  };
  {
    const LongMatchSlot slot;
    const Result<QueryOutcome> outcome = run_match();
    ASSERT_FALSE(outcome);
    EXPECT_EQ(outcome.get_error().code, ErrorCode::kThrottled);
  }
  EXPECT_TRUE(run_match());
}

TEST(LongStep, SlowMatchIsInterruptibleAndKeepsItsResult) {
  TransferGraph graph({});
  // The automaton has a state for each sequence of the last 1,001 letters.
  std::string text(300'000, 'a');
  std::mt19937 random(1);
  for (char& letter : text) letter = random() % 2 == 0 ? 'a' : 'b';
  const auto run_match = [&](char decisive_letter) {
    text[text.size() - 1001] = decisive_letter;
    return graph.get_cluster().run_query("RETURN $text =~ '[ab]*a[ab]{1000}'",
                                         Value::make_map({{"text", Value::make_string(text)}}));
  };
  std::atomic<bool> is_cancelled = true;
  const MatchCancellationScope scope(is_cancelled);
  const Result<QueryOutcome> outcome = run_match('a');
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.get_error().code, ErrorCode::kCancelled);

  is_cancelled = false;
  // A shorter random part still overflows the automaton, and saves time.
  std::fill(text.begin(), text.end() - 10'000, 'b');
  EXPECT_TRUE(get_or_throw(run_match('a')).rows[0][0].get_bool());
  EXPECT_FALSE(get_or_throw(run_match('b')).rows[0][0].get_bool());
}

TEST(LongStep, LoadingAResultTakesNoExpressionSteps) {
  TransferGraph graph({.settings = {.max_expression_steps = 1000}});
  for (int id = 0; id < 900; ++id) graph.add_account(id);
  graph.apply_changes();
  EXPECT_EQ(graph.query_rows("MATCH (a:Account) RETURN collect(a)").size(), 1);
}

TEST(LongStep, BoundListOfEdgesRestrictsTheSearch) {
  TransferGraph graph({});
  for (int index = 0; index < 16; ++index) {
    if (index / 4 != index % 4) graph.add_transfer(index / 4, index % 4);
  }
  graph.apply_changes();
  EXPECT_THAT(graph.query_rows("MATCH ()-[r*2]->() WITH r MATCH ()-[r*]->() RETURN count(*)"),
              testing::ElementsAre("[36]"));
  EXPECT_LT(graph.get_counters().edge_count, 2000);
}

TEST(LongStep, PlanSizeGrowsWithTheSchema) {
  std::string labels;
  for (int index = 0; index < 1000; ++index) {
    labels += fmt::format(R"({}"L{}": {{"id": "int", "props": {{"p": "int"}}}})",
                          index > 0 ? "," : "", index);
  }
  const auto cluster = *InProcessCluster::create(R"({"nodes": {)" + labels + "}}", {});
  const QueryPlanPtr plan =
      *compile_plan("MATCH (n {id: 1}) RETURN n.p", cluster->get_catalog(), {});
  EXPECT_GT(plan->byte_size, 1000 * sizeof(LoadNodeOperator::LabelAccess));
}

TEST(LongStep, DistinctCountsOfAHubPause) {
  TransferGraph graph({.work_budget = 1000, .settings = {.threshold_shift = 8}});
  for (int index = 0; index < 40'000; ++index) graph.add_transfer(0, index + 1, index % 1000 * 2);
  graph.apply_changes();
  WorkBudget previous_work = thread_charged_work;
  WorkBudget max_slice_work = 0;
  const auto end_slice = [&] {
    max_slice_work = std::max(
        max_slice_work, thread_charged_work - std::exchange(previous_work, thread_charged_work));
  };
  graph.get_cluster().slice_callback = end_slice;
  std::string text = "MATCH (:Account {id: 0})-[s:SENT]->(b) RETURN max(s.amount)";
  for (int amount = 1000; amount < 1008; ++amount) {
    text += fmt::format(", count(DISTINCT CASE WHEN s.amount = {} THEN b END)", amount);
  }
  EXPECT_THAT(graph.query_rows(text), testing::ElementsAre("[1998,40,0,40,0,40,0,40,0]"));
  end_slice();
  EXPECT_LT(max_slice_work, 10'000);
}

}  // namespace
}  // namespace epochgraph
