#include <gmock/gmock.h>

#include "gateway/fake_cluster.h"
#include "gateway/query/session.h"
#include "model/schema_json.h"
#include "query/plan/plan_compiler.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

constexpr std::string_view kLocalQuery = "RETURN 1 AS one";
constexpr std::string_view kStorageQuery = "MATCH (a:A {id: 1}) RETURN a.id";

// The fake replicas cannot execute a sub-request, so they stay paused: kStorageQuery never ends.
class QueryCoordinatorTest : public testing::Test {
 protected:
  QueryCoordinatorTest() {
    for (const ServerId server : FakeCluster::kReplicas) cluster.get_loop(server).pause_tasks();
    cluster.commit_schema(*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})"));
    cluster.run_for(50ms);
  }

  Outcome<QueryResponse>& send_request(QueryRequest request) {
    Outcome<QueryResponse>& outcome = outcomes.emplace_back();
    gateway.get_frontend().execute_queries(std::move(request), outcome.make_callback(cluster));
    return outcome;
  }
  Outcome<QueryResponse>& send_query(std::string_view text, QueryOptions options = {}) {
    return send_request({{{text}}, std::move(options), session});
  }
  Result<QueryResponse>& run_query(std::string_view text, QueryOptions options = {}) {
    return send_query(text, std::move(options)).wait_for_result(cluster);
  }
  void fill_iterations() {
    cluster.simulator.get_server(FakeCluster::kGateway).conditions.iteration_duration = 1s;
  }
  static const Error& get_error(const Result<QueryResponse>& response) {
    return response ? response->results.at(0).get_error() : response.get_error();
  }
  double get_metric(std::string_view name) const {
    MetricSamples samples;
    gateway.collect_metrics(samples);
    const auto found = std::ranges::find(samples, name, &MetricSample::name);
    return found == samples.end() ? -1 : found->value;
  }

  std::deque<Outcome<QueryResponse>> outcomes;
  FakeCluster cluster;
  Gateway& gateway =
      cluster.start_gateway({.max_concurrent_queries = 4, .max_pending_queries = 53});
  SessionPtr session = QueryFrontend::create_session();
};

// The catalog gives no other server a role, so there is no witness to wait for. A reply that is not
// immediate has another cause.
class ImmediateReplyTest : public QueryCoordinatorTest {
 protected:
  ImmediateReplyTest() {
    Catalog catalog = *gateway.get_catalog();
    catalog.version = cluster.get_committed_epoch() + 1;
    for (ServerDescriptor& server : catalog.topology.servers)
      server.is_sequencer = server.is_storage = server.is_gateway;
    cluster.commit_epoch({}, catalog);
    cluster.run_for(50ms);
  }
};

TEST_F(QueryCoordinatorTest, LabelsAResult) {
  cluster.commit_epoch({{"s", 5}});
  const Result<QueryResponse>& response =
      run_query(kLocalQuery, {.min_positions = {{"s", 5}}, .include_positions = true});
  EXPECT_EQ(response->results.at(0)->values.at(0).get_int(), 1);
  EXPECT_EQ(response->label.positions, (std::vector<StreamSeq>{{"s", 5}}));
  EXPECT_TRUE(response->label.is_closed);
  EXPECT_LT(response->label.age_ms, 50);
}

TEST_F(QueryCoordinatorTest, StatementWithItsOwnTimeoutFailsAlone) {
  auto& outcome = send_request({{{.text = kStorageQuery, .timeout = 10ms},
                                 {.text = kLocalQuery, .timeout = 1ms},
                                 {.text = kStorageQuery, .timeout = 20ms}}});
  const auto& results = outcome.wait_for_result(cluster)->results;
  EXPECT_THAT(results.at(0).get_error().message, HasSubstr("timeout"));
  EXPECT_EQ(results.at(1)->values.at(0).get_int(), 1);
  EXPECT_THAT(results.at(2).get_error().message, HasSubstr("timeout"));
  EXPECT_GE(outcome.elapsed, 20ms);
  EXPECT_LT(outcome.elapsed, 25ms);
}

TEST_F(QueryCoordinatorTest, RequestTimeoutBoundsTheTimeoutOfAStatement) {
  auto& outcome = send_request({{{.text = kStorageQuery, .timeout = 1s}}, {.timeout = 20ms}});
  EXPECT_THAT(get_error(outcome.wait_for_result(cluster)).message, HasSubstr("timeout"));
  EXPECT_LT(outcome.elapsed, 20ms);
}

TEST_F(QueryCoordinatorTest, DeadlineUnderABacklogAllowsForLateTimers) {
  constexpr std::string_view kScanQuery = "MATCH (a:A) RETURN count(a)";
  const auto stall_loop = [&] {
    send_request({{{kStorageQuery}}, {.timeout = 8ms}});
    cluster.get_loop(FakeCluster::kGateway).pause_tasks();
    cluster.run_for(27ms);
    cluster.get_loop(FakeCluster::kGateway).resume_tasks();
    cluster.run_for(1ms);
  };
  const auto measure_timeout = [&] {
    auto& outcome = send_request({{{kScanQuery}}, {.timeout = 160ms}});
    outcome.wait_for_result(cluster);
    return outcome.elapsed;
  };
  stall_loop();
  EXPECT_GE(measure_timeout(), 139ms);
  for (int count = 0; count < 20; ++count) send_request({{{kScanQuery}}});
  stall_loop();
  EXPECT_LT(measure_timeout(), 105ms);
  cluster.run_for(1s);
  EXPECT_GE(measure_timeout(), 139ms);
}

TEST_F(ImmediateReplyTest, LongTextIsCompiledOnceAndOffTheLoop) {
  const std::string text = std::string(kMaxInlineCompileBytes, ' ') + "RETURN 7";
  auto& first = send_query(text);
  auto& other_client = send_request({{{text}}});
  auto& pipelined = send_query(kLocalQuery);
  EXPECT_FALSE(first.result || other_client.result || pipelined.result);
  EXPECT_TRUE(send_request({{{kLocalQuery}}}).result);
  EXPECT_EQ(first.wait_for_result(cluster)->results.at(0)->values.at(0).get_int(), 7);
  EXPECT_TRUE(other_client.wait_for_result(cluster)->results.at(0));
  EXPECT_TRUE(pipelined.wait_for_result(cluster)->results.at(0));
  EXPECT_EQ(get_metric("query_compilations_total"), 2);
  EXPECT_TRUE(send_query(text).result);
}

TEST_F(QueryCoordinatorTest, LongTextReportsItsErrorOrItsTimeout) {
  const std::string padding(kMaxInlineCompileBytes, ' ');
  EXPECT_EQ(get_error(run_query(padding + "RETURN (")).code, ErrorCode::kInvalidQuery);
  EXPECT_THAT(get_error(run_query(padding + "MATCH (b:B) RETURN b")).message,
              HasSubstr("not declared"));
  EXPECT_THAT(get_error(run_query(padding + "RETURN 1", {.timeout = 1us})).message,
              HasSubstr("compiled"));
  EXPECT_TRUE(run_query(kLocalQuery)->results.at(0));
}

TEST_F(QueryCoordinatorTest, LongEvaluationMovesToAWorker) {
  const Value parameters = Value::make_map({{"count", Value::make_int(10'000)}});
  const std::vector<std::pair<std::string_view, std::int64_t>> cases = {
      {"RETURN size(range(1, 100 * $count))", 1'000'000},
      {"UNWIND [1] AS n RETURN reduce(s = 0, x IN range(n, $count) | "
       "s + reduce(t = 0, y IN [1, 2, 3, 4, 5] | t + y + x - x))",
       150'000},
      {"WITH reduce(s = 'a', x IN range(1, 10) | s + s) AS s RETURN size(replace(s, 'a', s))",
       1 << 20}};
  for (const auto& [text, expected] : cases) {
    Outcome<QueryResponse>& outcome = send_request({{{text, parameters}}});
    EXPECT_FALSE(outcome.result) << text;
    EXPECT_EQ(outcome.wait_for_result(cluster)->results.at(0)->values.at(0).get_int(), expected);
  }
  EXPECT_EQ(get_metric("query_worker_total"), cases.size());
  EXPECT_THAT(get_error(run_query("RETURN size(range(1, 5000000))")).message,
              HasSubstr("max_expression_steps"));
}

TEST_F(ImmediateReplyTest, FullIterationOnlyQueuesCompilationsAndStatements) {
  EXPECT_TRUE(send_query(kLocalQuery).result);
  fill_iterations();
  auto& compiled = send_query(kLocalQuery);
  EXPECT_FALSE(compiled.result);
  EXPECT_EQ(get_metric("queries_queued"), 1);
  auto& uncompiled = send_query("RETURN 2");
  EXPECT_EQ(get_metric("query_compilations_total"), 1);
  EXPECT_EQ(compiled.wait_for_result(cluster)->results.at(0)->values.at(0).get_int(), 1);
  EXPECT_EQ(uncompiled.wait_for_result(cluster)->results.at(0)->values.at(0).get_int(), 2);
}

TEST_F(QueryCoordinatorTest, FullIterationQueuesOnlyTheStartOfABatch) {
  run_query(kLocalQuery);
  fill_iterations();
  QueryRequest batch;
  batch.statements.resize(40, {kLocalQuery});
  auto& outcome = send_request(std::move(batch));
  EXPECT_EQ(get_metric("queries_queued"), 16);
  EXPECT_THAT(outcome.wait_for_result(cluster)->results,
              testing::AllOf(testing::SizeIs(40), testing::Each(testing::Property(
                                                      &Result<StatementResult>::is_ok, true))));
}

TEST(WorkerExecutionTest, AcceptsAnUnusedParameterAboveTheValueLimits) {
  FakeCluster cluster;
  GatewaySettings settings;
  settings.query.max_value_depth = 8;
  Gateway& gateway = cluster.start_gateway(settings);
  Value parameters = Value::make_map({});
  for (int depth = 0; depth < 16; ++depth) parameters = Value::make_map({{"unused", parameters}});
  Outcome<QueryResponse> outcome;
  gateway.get_frontend().execute_queries({{{"RETURN size(range(1, 100000))", parameters}}},
                                         outcome.make_callback(cluster));
  EXPECT_EQ(outcome.wait_for_result(cluster)->results.at(0)->values.at(0).get_int(), 100'000);
}

TEST_F(QueryCoordinatorTest, StatementOnAWorkerEndsAtItsDeadlineAndFreesItsSlot) {
  constexpr std::string_view kEndlessQuery =
      "UNWIND range(1, 100000) AS x UNWIND range(1, 100000) AS y RETURN count(*)";
  for (int index = 0; index <= GatewaySettings().max_low_priority_queries; ++index) {
    EXPECT_EQ(get_error(run_query(kEndlessQuery, {.timeout = 2ms})).code,
              ErrorCode::kDeadlineExceeded);
  }
  EXPECT_TRUE(run_query("RETURN size(range(1, 100000))")->results.at(0));
}

TEST_F(ImmediateReplyTest, PipelinedQueryWaitsForTheEpochOfItsPredecessor) {
  const Epoch old_epoch = run_query(kLocalQuery)->label.epoch;
  const Epoch future_epoch = cluster.get_committed_epoch() + 20;
  const auto& first = send_query(kLocalQuery, {.min_epoch = future_epoch});
  auto& second = send_query(kLocalQuery);
  EXPECT_TRUE(send_query(kLocalQuery, {.at_epoch = old_epoch}).result);
  EXPECT_TRUE(send_request({{{kLocalQuery}}}).result);
  EXPECT_GE(second.wait_for_result(cluster)->label.epoch, future_epoch);
  EXPECT_GE((*second.result)->label.epoch, (*first.result)->label.epoch);
}

TEST_F(QueryCoordinatorTest, PredecessorThatTimesOutReleasesTheSession) {
  const auto& first = send_query(kLocalQuery, {.timeout = 100ms, .min_epoch = Epoch(1'000'000)});
  EXPECT_TRUE(run_query(kLocalQuery));
  EXPECT_EQ(get_error(*first.result).code, ErrorCode::kDeadlineExceeded);
  EXPECT_LT(outcomes.back().elapsed, 100ms);
}

TEST_F(QueryCoordinatorTest, OnlyAReportedUnclosedEpochBindsTheSession) {
  cluster.is_closing = false;
  cluster.health.stalled_partitions = {{PartitionId(0), cluster.closed_epoch}};
  cluster.run_for(3s);
  EXPECT_EQ(get_error(run_query(kStorageQuery, {.max_staleness = 2s})).code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(outcomes.back().elapsed, 0s);
  EXPECT_EQ(run_query(kLocalQuery)->label.epoch, cluster.closed_epoch);

  const SnapshotLabel& label = run_query(kLocalQuery, {.max_staleness = 2s})->label;
  EXPECT_FALSE(label.is_closed);
  EXPECT_EQ(run_query(kLocalQuery)->label.epoch, label.epoch);
}

TEST_F(QueryCoordinatorTest, PausedGatewayDoesNotMistakeBufferedMessagesForFreshOnes) {
  SimulatedLoop& loop = cluster.get_loop(FakeCluster::kGateway);
  const MonotonicTime arrival_time = loop.get_time();
  loop.pause_tasks();
  cluster.run_for(100ms);
  cluster.simulator.isolate_servers({FakeCluster::kGateway});
  cluster.run_for(3s);
  loop.resume_tasks();
  cluster.run_for(10ms);
  auto& outcome = send_request({.statements = {{kLocalQuery}}, .arrival_time = arrival_time});
  EXPECT_GE(outcome.wait_for_result(cluster)->label.age_ms, 3000);
  EXPECT_EQ(get_error(run_query(kLocalQuery, {.timeout = 200ms, .max_staleness = 2s})).code,
            ErrorCode::kStaleSnapshot);
  EXPECT_LT(outcomes.back().elapsed, 200ms);
  EXPECT_FALSE(gateway.check_readiness());
}

TEST_F(QueryCoordinatorTest, ZeroStalenessReadsEverythingCommittedBeforeTheQuery) {
  const Epoch epoch = cluster.commit_epoch();
  const Result<QueryResponse>& response = run_query(kLocalQuery, {.max_staleness = 0ms});
  EXPECT_GE(response->label.epoch, epoch);
  EXPECT_EQ(response->label.age_ms, 0);
}

TEST_F(QueryCoordinatorTest, CompilesAgainstASchemaThatTheFeedHasNotDeliveredYet) {
  cluster.commit_schema(
      *parse_schema_json(R"({"nodes": {"A": {"id": "int"}, "B": {"id": "int"}}})"));
  EXPECT_TRUE(run_query("EXPLAIN MATCH (b:B) RETURN b")->results.at(0));
  EXPECT_EQ(get_error(run_query("MATCH (c:C) RETURN c")).code, ErrorCode::kInvalidQuery);
}

TEST_F(QueryCoordinatorTest, SchemaThatIsNotKnownToBeClosedMakesTheErrorRetryable) {
  cluster.is_closing = false;
  cluster.health.stalled_partitions = {{PartitionId(0), cluster.closed_epoch}};
  cluster.commit_schema(
      *parse_schema_json(R"({"nodes": {"A": {"id": "int"}, "B": {"id": "int"}}})"));
  cluster.run_for(3s);
  EXPECT_TRUE(is_retryable(get_error(run_query("MATCH (b:B) RETURN b", {.timeout = 200ms})).code));
}

TEST_F(QueryCoordinatorTest, InvalidStatementFailsAloneWithoutALeader) {
  const Value parameters =
      Value::make_map({{"node", Value::make_node(NodeData{{}, Value::make_int(1), {}})},
                       {"key", Value::make_string("typo")}});
  cluster.hint.leader.reset();
  for (const Duration max_elapsed : {150ms, 20ms}) {
    for (const std::string_view text : {"MATCH (a:A) RETURN a.typo", "RETURN $node[$key]"}) {
      auto& outcome =
          send_request({{{kLocalQuery}, {text, parameters}, {"RETURN"}}, {.timeout = 300ms}});
      const Result<QueryResponse>& response = outcome.wait_for_result(cluster);
      ASSERT_TRUE(response) << response.get_error().message;
      EXPECT_LT(outcome.elapsed, max_elapsed);
      EXPECT_TRUE(response->results.at(0));
      EXPECT_EQ(response->results.at(1).get_error().code, ErrorCode::kUnavailable);
      EXPECT_THAT(response->results.at(1).get_error().message, HasSubstr("typo"));
      EXPECT_EQ(response->results.at(2).get_error().code, ErrorCode::kInvalidQuery);
    }
    cluster.run_for(3s);
  }
}

TEST_F(QueryCoordinatorTest, StatementOfAnUnclosedSchemaFailsAlone) {
  cluster.is_closing = false;
  cluster.commit_schema(
      *parse_schema_json(R"({"nodes": {"A": {"id": "int"}, "B": {"id": "int"}}})"));
  const Result<QueryResponse>& response =
      send_request({{{kLocalQuery}, {"MATCH (b:B) RETURN b"}}}).wait_for_result(cluster);
  ASSERT_TRUE(response) << response.get_error().message;
  EXPECT_TRUE(response->results.at(0));
  EXPECT_EQ(response->results.at(1).get_error().code, ErrorCode::kUnavailable);
}

TEST_F(QueryCoordinatorTest, RequestsAtOneEpochEachGetThePositions) {
  cluster.commit_epoch({{"s", 5}});
  cluster.run_for(50ms);
  for (const Duration timeout : {100ms, 200ms})
    send_request(
        {{{kLocalQuery}, {kStorageQuery}}, {.timeout = timeout, .include_positions = true}});
  for (Outcome<QueryResponse>& outcome : outcomes)
    EXPECT_EQ(outcome.wait_for_result(cluster)->label.positions,
              (std::vector<StreamSeq>{{"s", 5}}));
}

TEST_F(QueryCoordinatorTest, ValidatesAtEpoch) {
  cluster.horizon = Epoch(5);
  cluster.run_for(50ms);
  EXPECT_EQ(run_query(kLocalQuery, {.at_epoch = Epoch(5)})->label.epoch, Epoch(5));
  EXPECT_EQ(get_error(run_query(kLocalQuery, {.at_epoch = Epoch(4)})).code,
            ErrorCode::kSnapshotExpired);
  EXPECT_EQ(get_error(run_query(kLocalQuery, {.at_epoch = Epoch(9999)})).code,
            ErrorCode::kInvalidRequest);
  EXPECT_EQ(get_error(run_query(kLocalQuery, {.min_epoch = Epoch(5), .at_epoch = Epoch(5)})).code,
            ErrorCode::kInvalidRequest);
}

TEST_F(QueryCoordinatorTest, ShortTextIsCompiledOnAWorkerUnderALargeSchema) {
  std::string labels = R"("A": {"id": "int"})";
  std::string endpoints = R"(["A", "A"])";
  for (int index = 0; index < 40 * 100; ++index) {
    if (index < 100) labels += fmt::format(R"(, "L{}": {{"id": "int"}})", index);
    endpoints += fmt::format(R"(, ["L{}", "L{}"])", index / 100, index % 100);
  }
  cluster.commit_schema(*parse_schema_json(fmt::format(
      R"({{"nodes": {{{}}}, "edges": {{"T": {{"endpoints": [{}]}}}}}})", labels, endpoints)));
  cluster.run_for(50ms);
  std::string text = "EXPLAIN MATCH (:L0 {id: 1})";
  for (int hop = 0; hop < 30; ++hop) text += "--()";
  auto& outcome = send_query(text + " RETURN count(*)");
  EXPECT_FALSE(outcome.result);
  EXPECT_TRUE(outcome.wait_for_result(cluster)->results.at(0));
}

TEST_F(QueryCoordinatorTest, ComputedKeyOfANewerSchemaRunsAgain) {
  const Value parameters =
      Value::make_map({{"node", Value::make_node(NodeData{{}, Value::make_int(1), {}})},
                       {"key", Value::make_string("added")}});
  const auto run_lookup = [&]() -> Result<QueryResponse>& {
    return send_request({{{"RETURN $node[$key]", parameters}}, {}, session})
        .wait_for_result(cluster);
  };
  EXPECT_EQ(get_error(run_lookup()).code, ErrorCode::kEvaluationError);
  cluster.commit_schema(
      *parse_schema_json(R"({"nodes": {"A": {"id": "int", "props": {"added": "int"}}}})"));
  EXPECT_TRUE(run_lookup()->results.at(0));
}

TEST_F(QueryCoordinatorTest, BatchKeepsItsFinishedResultsAtTheDeadline) {
  auto& outcome =
      send_request({{{kLocalQuery}, {kStorageQuery}, {"RETURN 1 / 0"}}, {.timeout = 200ms}});
  const Result<QueryResponse>& response = outcome.wait_for_result(cluster);
  EXPECT_LT(outcome.elapsed, 200ms);
  EXPECT_TRUE(response->results.at(0));
  EXPECT_THAT(response->results.at(1).get_error().message, HasSubstr("partition 0"));
  EXPECT_EQ(response->results.at(2).get_error().code, ErrorCode::kEvaluationError);
}

TEST_F(QueryCoordinatorTest, QueriesThatWaitForAPausedPartitionReleaseTheirSlots) {
  for (int index = 0; index < 8; ++index) send_query(kStorageQuery);
  EXPECT_TRUE(run_query(kLocalQuery)->results.at(0));
  EXPECT_LT(outcomes.back().elapsed, 200ms);
}

TEST_F(QueryCoordinatorTest, BoundedQueriesStopWaitingForASilentPartition) {
  const QueryOptions options{.timeout = 200ms, .max_staleness = 2s};
  cluster.is_closing = false;
  EXPECT_EQ(get_error(run_query(kStorageQuery, options)).code, ErrorCode::kUnavailable);
  EXPECT_LT(outcomes.back().elapsed, 110ms);
  EXPECT_TRUE(send_query(kStorageQuery, options).result);
  EXPECT_FALSE(send_query(kStorageQuery, {.timeout = 200ms}).result);
  cluster.is_closing = true;
  cluster.run_for(20ms);
  EXPECT_FALSE(send_query(kStorageQuery, options).result);
}

TEST_F(ImmediateReplyTest, EndedStatementsRetainTheirSlotsWhileTheirRequestRuns) {
  constexpr std::string_view kText = "UNWIND $ids AS id MATCH (a:A {id: id}) RETURN count(a)";
  const Statement immediate{kText, Value::make_map({{"ids", Value::make_list({})}})};
  const Statement waiting{
      .text = kText, .parameters = Value::make_map({{"ids", Value::make_int(1)}}), .timeout = 3ms};
  ASSERT_TRUE(send_request({{immediate}}).result);
  send_request({{waiting, immediate, immediate}});
  EXPECT_TRUE(send_request({{immediate}}).result);
  cluster.run_for(5ms);
  send_request({{waiting, immediate, immediate, immediate}});
  auto& queued = send_request({{immediate}});
  EXPECT_EQ(get_metric("queries_queued"), 1);
  EXPECT_TRUE(queued.wait_for_result(cluster)->results.at(0));
  EXPECT_LT(queued.elapsed, 5ms);
}

TEST_F(QueryCoordinatorTest, RefusesAtOnceWhenTheQueueIsTooSlowOrFull) {
  for (int index = 0; index < 49; ++index) send_query(kStorageQuery);
  cluster.run_for(10ms);
  EXPECT_EQ(get_error(*send_query(kLocalQuery, {.timeout = 50ms}).result).code,
            ErrorCode::kThrottled);
  EXPECT_FALSE(send_query(kLocalQuery).result);
  EXPECT_EQ(get_error(*send_query(kLocalQuery).result).code, ErrorCode::kThrottled);
  cluster.run_for(5s);
  gateway.list_queries([](const auto& queries) { EXPECT_THAT(queries, testing::IsEmpty()); });
  EXPECT_TRUE(run_query(kLocalQuery)->results.at(0));
}

TEST_F(ImmediateReplyTest, RequestsThatWaitForAnEpochGetNoOtherRefused) {
  run_query(kLocalQuery);
  for (int index = 0; index < 100; ++index)
    send_request({{{kLocalQuery}}, {.min_epoch = Epoch(1'000'000)}});
  EXPECT_EQ(get_error(*outcomes.back().result).code, ErrorCode::kThrottled);
  for (const std::string_view text : {kLocalQuery, {"RETURN 2"}}) {
    const Result<QueryResponse>& response = run_query(text);
    EXPECT_TRUE(response && response->results.at(0)) << text;
  }
  cluster.run_for(5s);
}

TEST_F(ImmediateReplyTest, RequestsThatWaitForAnEpochGetNoReadOfAClosedEpochRefused) {
  const Epoch closed_epoch = cluster.commit_epoch({{"s", 5}});
  cluster.run_for(50ms);
  ASSERT_TRUE(run_query(kLocalQuery, {.min_epoch = closed_epoch}));
  for (int index = 0; index < 100; ++index)
    send_request({{{kLocalQuery}}, {.min_epoch = Epoch(1'000'000)}});
  EXPECT_TRUE(run_query(kLocalQuery, {.min_epoch = closed_epoch}));
  EXPECT_TRUE(run_query(kLocalQuery, {.min_positions = {{"s", 5}}}));
  EXPECT_EQ(get_error(run_query(kLocalQuery, {.min_positions = {{"s", 6}}})).code,
            ErrorCode::kThrottled);
  cluster.run_for(5s);
}

TEST(QueryAdmissionTest, OneRequestWithLargeParametersGetsNoOtherRefused) {
  constexpr std::size_t kLimitBytes = 1 << 20;
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway({.max_pending_query_bytes = kLimitBytes});
  cluster.commit_schema(*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})"));
  cluster.run_for(50ms);
  std::deque<Outcome<QueryResponse>> outcomes;
  // An admitted request waits for its epoch until its timeout.
  const auto is_admitted = [&](QueryRequest request) {
    request.options = {.timeout = 1s, .min_epoch = Epoch(1'000'000)};
    gateway.get_frontend().execute_queries(std::move(request),
                                           outcomes.emplace_back().make_callback(cluster));
    return !outcomes.back().result;
  };
  const auto make_parameters = [](std::size_t byte_count) {
    return Value::make_map({{"text", Value::make_string(std::string(byte_count, 'x'))}});
  };

  const Value shared = make_parameters(kLimitBytes / 8);
  QueryRequest batch;
  for (int index = 0; index < 20; ++index) {
    batch.statements.push_back({kLocalQuery, shared});
    batch.statements.push_back(
        {kLocalQuery, Value::make_map({shared.get_entries()[0], {"own", Value::make_int(index)}})});
  }
  EXPECT_TRUE(is_admitted(std::move(batch)));
  EXPECT_TRUE(is_admitted({{{kLocalQuery, make_parameters(kLimitBytes / 4 * 3)}}}));
  EXPECT_FALSE(is_admitted({{{kLocalQuery, make_parameters(kLimitBytes / 4)}}}));
  cluster.run_for(2s);

  EXPECT_TRUE(is_admitted({{{kLocalQuery, make_parameters(2 * kLimitBytes)}}}));
  EXPECT_TRUE(is_admitted({{{kLocalQuery}}}));
  EXPECT_FALSE(is_admitted({{{kLocalQuery, make_parameters(2 * kLimitBytes)}}}));
  cluster.run_for(2s);
}

TEST_F(QueryCoordinatorTest, RefusesBeforeParsingWhenEvenCheapQueriesWaitTooLong) {
  run_query(kLocalQuery);
  fill_iterations();
  for (int index = 0; index < 49; ++index) send_query(kLocalQuery);
  EXPECT_EQ(get_error(*send_query(kLocalQuery, {.timeout = 50ms}).result).code,
            ErrorCode::kThrottled);
  EXPECT_TRUE(gateway.get_frontend().refuse_before_parsing(*session));
  EXPECT_FALSE(send_query(kLocalQuery).result);
  EXPECT_FALSE(gateway.get_frontend().refuse_before_parsing(*session));
}

TEST_F(ImmediateReplyTest, OtherQueriesCannotGetACheapOneRefusedOrQueued) {
  run_query(kLocalQuery);
  for (const std::string_view text : {kStorageQuery, {"MATCH (a:A) RETURN count(*)"}}) {
    for (int index = 0; index < 100; ++index) send_query(text);
    EXPECT_EQ(get_error(*outcomes.back().result).code, ErrorCode::kThrottled);
    cluster.run_for(10ms);
    const auto& result = send_query(kLocalQuery, {.timeout = 50ms}).result;
    EXPECT_TRUE(result && *result && (*result)->results.at(0));
    EXPECT_FALSE(gateway.get_frontend().refuse_before_parsing(*session));
    cluster.run_for(5s);
  }
}

TEST_F(QueryCoordinatorTest, ListsAndCancelsAScan) {
  auto& outcome = send_query("MATCH (a:A) RETURN count(*)");
  cluster.run_for(30ms);
  std::vector<RunningQuery> queries;
  gateway.list_queries([&](auto running_queries) { queries = std::move(running_queries); });
  ASSERT_EQ(queries.size(), 1);
  EXPECT_TRUE(queries[0].is_low_priority);
  gateway.cancel_query(queries[0].id, [](bool is_found) { EXPECT_TRUE(is_found); });
  EXPECT_EQ(get_error(*outcome.result).code, ErrorCode::kCancelled);
  gateway.cancel_query(queries[0].id, [](bool is_found) { EXPECT_FALSE(is_found); });
}

TEST_F(QueryCoordinatorTest, CancelsOnlyTheLongQueriesOfAClientWhoseInputHasEnded) {
  session->set_input_end_flag(std::make_shared<std::atomic<bool>>(true));
  auto& first = send_query(kStorageQuery, {.timeout = 300ms});
  auto& second = send_query(kStorageQuery, {.timeout = 1h});
  EXPECT_EQ(get_error(second.wait_for_result(cluster)).code, ErrorCode::kCancelled);
  EXPECT_NEAR(second.elapsed / 1ms, 1000, 5);
  EXPECT_THAT(get_error(*first.result).message, HasSubstr("timeout"));
}

TEST_F(QueryCoordinatorTest, CancelsTheQueriesOfADisconnectedClient) {
  auto& outcome = send_query(kStorageQuery, {.timeout = 1h});
  QueryFrontend::close_session(*session);
  EXPECT_EQ(get_error(outcome.wait_for_result(cluster)).code, ErrorCode::kCancelled);
}

}  // namespace
}  // namespace epochgraph
