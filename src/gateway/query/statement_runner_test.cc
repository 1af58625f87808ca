#include "gateway/query/statement_runner.h"

#include <gmock/gmock.h>

#include "gateway/fake_cluster.h"
#include "gateway/view/cluster_follower.h"
#include "model/schema_json.h"
#include "query/plan/plan_compiler.h"
#include "query/planner/planner.h"

namespace epochgraph {
namespace {

// The replicas stay paused, so a scan holds its low-priority slot until it is cancelled.
class StatementRunnerTest : public testing::Test {
 protected:
  static constexpr std::string_view kScan = "MATCH (a:A) RETURN count(*)";

  StatementRunnerTest() {
    for (const ServerId server : FakeCluster::kReplicas) cluster.get_loop(server).pause_tasks();
    cluster.commit_schema(*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})"));
    const SharedQueryLoad load;
    runner.share_limits_with(load);
    other_runner.share_limits_with(load);
    dispatcher.start();
    follower.start();
    cluster.run_for(100ms);
  }

  std::uint64_t run_statement(StatementRunner& target, std::string_view text,
                              std::int64_t count = 0, Duration timeout = 60s) {
    const MonotonicTime now = context.loop.get_time();
    const std::uint64_t id = target.start_statement(
        {.plan = *compile_plan(text, view.get_timeline().get_newest_catalog(), settings.query),
         .parameters = Value::make_map({{"count", Value::make_int(count)}}),
         .snapshot = {view.get_timeline().get_closed_epoch()},
         .deadline = now + timeout},
        true, now);
    cluster.run_for(50ms);
    return id;
  }
  StatementRunner::CompletionHandler make_handler() {
    return [this](std::uint64_t, std::size_t, const Result<StatementResult>& result) {
      success_count += result ? 1 : 0;
    };
  }

  FakeCluster cluster;
  ServerContext& context = cluster.get_gateway_context();
  GatewaySettings settings{.max_low_priority_queries = 2, .query = {.expensive_work_units = 1000}};
  QueryMetrics metrics;
  ClusterFollower follower{context, settings};
  ClusterView& view = follower.get_view();
  ReadDispatcher dispatcher{context, settings, view, metrics};
  ConcurrencyLimit limit{settings};
  StatementRunner runner{context.loop, settings, dispatcher, limit, metrics, make_handler()};
  StatementRunner other_runner{context.loop, settings, dispatcher, limit, metrics, make_handler()};
  int success_count = 0;
};

TEST_F(StatementRunnerTest, QueuedStatementTakesTheSlotThatAnotherWorkerFrees) {
  const std::uint64_t other_id = run_statement(other_runner, kScan);
  run_statement(runner, kScan);
  run_statement(runner, kScan);
  ASSERT_EQ(metrics.read_count, 2);
  other_runner.cancel_statement(other_id);
  cluster.run_for(50ms);
  EXPECT_EQ(metrics.read_count, 3);
}

TEST_F(StatementRunnerTest, NewStatementPassesOneThatHasWaitedForHalfItsTimeout) {
  const std::uint64_t running_id = run_statement(runner, kScan);
  run_statement(runner, kScan);
  const std::uint64_t late_id = run_statement(runner, kScan, 0, 240ms);
  cluster.run_for(30ms);
  run_statement(runner, kScan);
  runner.cancel_statement(running_id);
  cluster.run_for(10ms);
  ASSERT_EQ(metrics.read_count, 3);
  EXPECT_THAT(runner.describe_timeout(late_id).message, testing::HasSubstr("waited"));
}

TEST_F(StatementRunnerTest, ShortTextIsNotCompiledBehindLongOnes) {
  PlanCache cache(settings.query);
  PlanCompiler compiler(context.loop, cache);
  std::vector<std::size_t> compiled_sizes;
  for (const std::size_t size : {100'000, 100'001, 100'002, 100'003, 100'004, 100'005, 3000}) {
    compiler.compile_on_worker("RETURN 1" + std::string(size, ' '),
                               view.get_timeline().get_newest_catalog(), MonotonicTime::max(),
                               [&, size](const Compilation&) { compiled_sizes.push_back(size); });
  }
  cluster.run_for(1s);
  ASSERT_EQ(compiled_sizes.size(), 7);
  EXPECT_NE(compiled_sizes.back(), 3000);
}

TEST_F(StatementRunnerTest, TextThatWasExpensiveRecoversWhileAllSlotsAreTaken) {
  const std::string_view text = "UNWIND range(1, $count) AS n RETURN sum(n)";
  for (int index = 0; index < 10; ++index) run_statement(runner, text, 10'000);
  ASSERT_EQ(runner.predict_cost(text), CostClass::kExpensive);
  for (int index = 0; index < 2; ++index) run_statement(runner, kScan);
  success_count = 0;
  for (int index = 0; index < 20; ++index) run_statement(runner, text, 1);
  EXPECT_EQ(success_count, 20);
}

}  // namespace
}  // namespace epochgraph
