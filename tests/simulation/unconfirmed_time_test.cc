// Queries and ingestion while a gap separates epoch time from the clocks of the sequencers.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "model/schema_json.h"
#include "rpc/version_messages.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration kTtl = 30min;
constexpr std::string_view kSchema = R"({
  "nodes": {"A": {"id": "int", "props": {"zone": "string"}}},
  "edges": {"E": {"endpoints": [["A", "A"]], "id": "int",
                  "props": {"at": "timestamp", "weight": "int"},
                  "ttl": {"property": "at", "duration": "PT30M"}},
            "F": {"endpoints": [["A", "A"]]}}})";
// Each counts the live edges of type E, with a different access path.
constexpr std::array<std::string_view, 6> kCountQueries{
    "MATCH (:A {id: 0})-[e:E]->() RETURN count(e)",
    "MATCH (:A {id: 0})-[e:E]->() RETURN sum(e.weight)",
    "MATCH (:A {id: 0})-[:E]->(b) RETURN count(DISTINCT b)",
    "MATCH (b:A) WHERE EXISTS { (b)<-[:E]-() } RETURN count(b)",
    "MATCH (:A {id: -1})-[:F]->()-[e:E]->(b) WHERE b.zone IS NULL RETURN count(e)",
    "MATCH ()-[e:E]->() WHERE e.at > datetime() - duration('PT30M') AND e.at <= datetime() "
    "RETURN count(e)"};

class UnconfirmedTimeTest : public ClusterTestFixture {
 protected:
  explicit UnconfirmedTimeTest(ClusterVersion version = kNewestClusterVersion)
      : ClusterTestFixture({.storage_count = 6, .partition_count = 4},
                           {.initial_version = version}) {
    // Without these replies the leader does not raise the cluster version.
    simulator.network.message_filter = [](ServerId, ServerId, MessageType type, std::string_view) {
      return type != VersionReply::kType;
    };
    run_for(2s);
    submit_command(ExtendSchema{*parse_schema_json(kSchema)});
    std::string body = format_edge("F", -1, 0, "");
    // The edges expire in 10 to 30 minutes.
    for (Duration age = 20min; age > 0s; age -= 200ms) body += format_new_edge(age);
    ingest_events(body);
  }

  TimestampMs get_true_time() {
    return SimulatedLoop::kStartWallTime + simulator.scheduler.get_elapsed_time() / 1ms;
  }
  void set_clock_error(Duration error) {
    for (const ServerDescriptor& server : cluster.get_topology().servers)
      simulator.get_server(server.id).conditions.wall_clock_offset = error;
  }
  void cut_power(Duration downtime, Duration clock_error = {}) {
    const std::vector<ServerDescriptor> servers = cluster.get_topology().servers;
    for (const ServerDescriptor& server : servers) simulator.get_server(server.id).cut_power();
    run_for(downtime);
    set_clock_error(clock_error);
    // The simulator has one boot id, so the files would account for the downtime.
    for (const ServerId member : sequencers)
      ASSERT_TRUE(simulator.get_server(member).disk.remove_file("/data/sequencer/clock"));
    for (const ServerDescriptor& server : servers) cluster.restart_server(server.id);
    run_for(5s);
  }

  std::string format_edge(std::string_view type, int from, std::size_t to,
                          std::string_view fields) {
    return fmt::format(R"({{"seq": {}, "op": "upsert_edge", "type": "{}", )"
                       R"("from": {{"label": "A", "id": {}}}, "to": {{"label": "A", "id": {}}}{}}})"
                       "\n",
                       ++last_seq, type, from, to, fields);
  }
  // Upserts the edge `id`, which is its index in `edge_times` plus 1.
  std::string format_edge_time(std::size_t id, Duration age, std::string_view properties = "") {
    edge_times.resize(std::max(edge_times.size(), id));
    edge_times[id - 1] = get_true_time() - age / 1ms;
    return format_edge("E", 0, id,
                       fmt::format(R"(, "id": {}, "props": {{"at": "{}"{}}})", id,
                                   format_timestamp(edge_times[id - 1]), properties));
  }
  std::string format_new_edge(Duration age = 10ms) {
    return format_edge_time(edge_times.size() + 1, age, R"(, "weight": 1)");
  }
  void ingest_events(const std::string& body) {
    const auto progress = wait_for_result<Result<StreamProgress>>([&](auto callback) {
      get_gateway().ingest_events({"s", body, IngestWait::kAcknowledged, 10s}, callback);
    });
    ASSERT_TRUE(progress) << progress.get_error().message;
  }

  std::int64_t fetch_integer(std::string_view query, Epoch epoch) {
    QueryResponse response = get_or_throw(run_query(query, {.at_epoch = epoch}));
    return get_or_throw(std::move(response.results[0])).values.at(0).get_int();
  }
  void check_results(const SnapshotLabel& label) {
    const TimestampMs read_time = label.get_read_time();
    EXPECT_EQ(fetch_integer("RETURN timestamp()", label.epoch), read_time);
    // A storage server evaluates this call.
    EXPECT_EQ(fetch_integer("MATCH (a:A) WHERE a.id < 9 "
                            "RETURN min(datetime({timezone: coalesce(a.zone, 'UTC')}).epochMillis)",
                            label.epoch),
              read_time);
    const std::int64_t expected_count = std::ranges::count_if(
        edge_times, [&](TimestampMs time) { return read_time < time + kTtl / 1ms; });
    for (const std::string_view query : kCountQueries)
      EXPECT_EQ(fetch_integer(query, label.epoch), expected_count) << query;
  }
  // Checks that the closed epoch is read at the true time plus `clock_error`.
  SnapshotLabel check_reads(Duration clock_error = {}) {
    SnapshotLabel label = get_or_throw(run_query("RETURN 1", {.max_staleness = 2s})).label;
    EXPECT_LT(std::abs(get_true_time() + clock_error / 1ms - label.get_read_time()), 200);
    check_results(label);
    return label;
  }
  void expect_time_refusal() {
    const QueryResponse response = get_or_throw(run_query("RETURN datetime()"));
    ASSERT_FALSE(response.results[0]);
    EXPECT_THAT(response.results[0].get_error().message, HasSubstr("/v1/clock"));
    EXPECT_EQ(response.label.time_offset_ms, 0);
    EXPECT_EQ(fetch_integer(kCountQueries[0], response.label.epoch), std::ssize(edge_times));
  }

  std::uint64_t last_seq = 0;
  std::vector<TimestampMs> edge_times;
};

TEST_F(UnconfirmedTimeTest, QueriesAndIngestionResumeAfterEachPowerCut) {
  for (const Duration downtime : {Duration(65s), Duration(17min), Duration(6h), Duration(6h)}) {
    cut_power(downtime);
    ingest_events(format_new_edge());
    EXPECT_GE(check_reads().time_offset_ms, downtime / 1ms);
    EXPECT_THAT(fetch_status().problems, ElementsAre(HasSubstr("queries read at")));
  }
  submit_command(ConfirmTime{get_true_time()});
  run_for(1s);
  EXPECT_EQ(check_reads().time_offset_ms, 0);
  EXPECT_THAT(fetch_status().problems, testing::IsEmpty());

  // The gaps before the confirmation no longer raise the limit.
  cut_power(7h);
  EXPECT_FALSE(run_query("RETURN datetime()")->results[0]);
}

class SuppressionTimeTest : public UnconfirmedTimeTest, public testing::WithParamInterface<bool> {
 protected:
  Duration clock_error_{};

  std::string format_node_event(int id, std::string_view fields) {
    return fmt::format(R"({{"seq": {}, "label": "A", "id": {}, {}}})", ++last_seq, id, fields);
  }
  void suppress_node(int id, std::string_view duration) {
    ingest_events(format_node_event(
        id, fmt::format(R"("op": "delete_node", "suppress_for": "{}")", duration)));
  }
  bool is_upsert_suppressed(int id) {
    const std::string body = format_node_event(id, R"("op": "upsert_node")");
    const StreamProgress progress =
        get_or_throw(wait_for_result<Result<StreamProgress>>([&](auto callback) {
          get_gateway().ingest_events({"s", body, IngestWait::kAcknowledged, 10s}, callback);
        }));
    const Epoch epoch = check_reads(clock_error_).epoch;
    const bool is_absent =
        fetch_integer(fmt::format("MATCH (a:A {{id: {}}}) RETURN count(a)", id), epoch) == 0;
    EXPECT_EQ(progress.suppressed_count, is_absent ? 1U : 0U);
    return is_absent;
  }
};

TEST_P(SuppressionTimeTest, ConfirmationShortensNoSuppressionFromAfterThePowerCut) {
  suppress_node(-10, "PT1H");
  suppress_node(-11, "PT1H");
  suppress_node(-12, "forever");
  suppress_node(-15, "PT1H");
  cut_power(2h);
  for (const int id : {-11, -12, -13}) suppress_node(id, "PT60S");
  for (const int id : {-15, -14}) suppress_node(id, "PT2S");
  EXPECT_TRUE(is_upsert_suppressed(-14));
  run_for(3s);
  EXPECT_FALSE(is_upsert_suppressed(-14));
  EXPECT_TRUE(is_upsert_suppressed(-15));

  submit_command(ConfirmTime{get_true_time()});
  if (GetParam()) {
    // The first epoch of the next leader could take the step.
    const std::vector<ServerDescriptor> servers = cluster.get_topology().servers;
    for (const ServerDescriptor& server : servers) simulator.get_server(server.id).cut_power();
    for (const ServerDescriptor& server : servers) cluster.restart_server(server.id);
    submit_command(ConfirmTime{get_true_time()});
  }
  run_for(40s);
  EXPECT_EQ(check_reads().time_offset_ms, 0);
  EXPECT_FALSE(is_upsert_suppressed(-10));
  for (const int id : {-11, -12, -13}) EXPECT_TRUE(is_upsert_suppressed(id)) << id;
  run_for(20s);
  EXPECT_FALSE(is_upsert_suppressed(-13));
  // Each node is suppressed until the later of its two deadlines.
  EXPECT_FALSE(is_upsert_suppressed(-11));
  EXPECT_TRUE(is_upsert_suppressed(-12));
}

TEST_P(SuppressionTimeTest, StepOfRunningClocksShortensNoLaterSuppression) {
  const Duration step = GetParam() ? Duration(2h) : Duration(50s);
  suppress_node(-10, "PT3H");
  clock_error_ = step;
  set_clock_error(step);
  run_for(1s);
  for (const int id : {-10, -11}) suppress_node(id, "PT60S");
  submit_command(ConfirmTime{get_true_time() + step / 1ms});
  run_for(55s);
  EXPECT_EQ(check_reads(step).time_offset_ms, 0);
  EXPECT_TRUE(is_upsert_suppressed(-11));
  run_for(7s);
  EXPECT_FALSE(is_upsert_suppressed(-11));
  EXPECT_TRUE(is_upsert_suppressed(-10));
}

TEST_P(SuppressionTimeTest, AdoptionOfADowntimeShortensNoLaterSuppression) {
  suppress_node(-10, "PT1S");
  const Duration step = GetParam() ? 20s : 50s;
  // The members reboot during a larger step, and so adopt this one later as their downtime.
  cut_power(0s, 2min);
  set_clock_error(0s);
  run_for(5s);
  clock_error_ = step;
  set_clock_error(step);
  run_for(1s);
  suppress_node(-11, "PT60S");
  run_for(55s);
  EXPECT_EQ(check_reads(step).time_offset_ms, 0);
  EXPECT_TRUE(is_upsert_suppressed(-11));
  run_for(7s);
  EXPECT_FALSE(is_upsert_suppressed(-11));
}

TEST_P(SuppressionTimeTest, LaterGapDoesNotPostponeASuppression) {
  suppress_node(-10, "PT1S");
  cut_power(GetParam() ? 20min : 2min);
  suppress_node(-11, "PT1H");
  submit_command(ConfirmTime{get_true_time()});
  run_for(2s);
  cut_power(58min);
  submit_command(ConfirmTime{get_true_time()});
  run_for(100s);
  EXPECT_TRUE(is_upsert_suppressed(-11));
  run_for(20s);
  EXPECT_FALSE(is_upsert_suppressed(-11));
}

TEST_P(SuppressionTimeTest, GapThatDisappearsAndReturnsShortensNoSuppression) {
  suppress_node(-10, "PT1S");
  cut_power(2h);
  suppress_node(-11, "PT1H");
  set_clock_error(-2h);
  run_for(GetParam() ? 1s : 40s);
  set_clock_error(0s);
  run_for(5s);
  submit_command(ConfirmTime{get_true_time()});
  run_for(40s);
  EXPECT_EQ(check_reads().time_offset_ms, 0);
  EXPECT_TRUE(is_upsert_suppressed(-11));
}

TEST_P(SuppressionTimeTest, GrowthOfTheGapDoesNotPostponeASuppression) {
  suppress_node(-10, "PT1S");
  cut_power(GetParam() ? 2h : 7h);
  suppress_node(-11, "PT1H");
  cut_power(58min);
  suppress_node(-12, "PT1H");
  submit_command(ConfirmTime{get_true_time()});
  run_for(100s);
  EXPECT_TRUE(is_upsert_suppressed(-11));
  run_for(25s);
  EXPECT_FALSE(is_upsert_suppressed(-11));
  EXPECT_TRUE(is_upsert_suppressed(-12));
}

TEST_P(SuppressionTimeTest, LargerGapAfterACorrectionPostponesASuppressionByTheFirstOnly) {
  suppress_node(-10, "PT1S");
  cut_power(0s, 2h);
  suppress_node(-11, "PT1H");
  set_clock_error(0s);
  run_for(5s);
  EXPECT_EQ(check_reads().time_offset_ms, 0);
  cut_power(GetParam() ? 4h : 3h + 1min);
  submit_command(ConfirmTime{get_true_time()});
  run_for(1s);
  EXPECT_FALSE(is_upsert_suppressed(-11));
}

TEST_P(SuppressionTimeTest, SecondDeleteInASmallerGapShortensNoSuppression) {
  suppress_node(-10, "PT1S");
  cut_power(2h);
  suppress_node(-11, "PT10M");
  set_clock_error(GetParam() ? -2h : -1h);
  run_for(5s);
  suppress_node(-11, "PT20M");
  set_clock_error(0s);
  run_for(5s);
  submit_command(ConfirmTime{get_true_time()});
  run_for(40s);
  EXPECT_EQ(check_reads().time_offset_ms, 0);
  EXPECT_TRUE(is_upsert_suppressed(-11));
}

INSTANTIATE_TEST_SUITE_P(Variants, SuppressionTimeTest, testing::Bool());

TEST_F(UnconfirmedTimeTest, LongerGapFailsOnlyQueriesThatReadTheTime) {
  cut_power(7h);
  expect_time_refusal();
}

TEST_F(UnconfirmedTimeTest, ClocksTwoHoursAheadAfterAPowerCutDestroyNoEdge) {
  cut_power(65s, 2h);
  // The edge has expired by the clocks, but keeps its weight.
  ingest_events(format_edge_time(1, 0s));
  ingest_events(format_new_edge());
  // Longer than the retention period, after which the sweep frees expired edges.
  run_for(150s);
  check_reads(2h);
  cut_power(1s, 2h);
  const SnapshotLabel wrong_label = check_reads(2h);

  set_clock_error(0s);
  run_for(1s);
  const SnapshotLabel label = check_reads();
  EXPECT_EQ(fetch_integer(kCountQueries[1], label.epoch), std::ssize(edge_times));
  EXPECT_GT(label.epoch_time, wrong_label.epoch_time);
  check_results(wrong_label);
}

// Up to the correction, a power cut of two hours gives the cluster the same input.
TEST_F(UnconfirmedTimeTest, UpsertAtTheTimeOfWrongClocksKeepsTheOtherProperties) {
  cut_power(65s, 2h);
  ingest_events(format_edge_time(1, -2h));
  set_clock_error(0s);
  run_for(1s);
  const Epoch epoch = get_or_throw(run_query("RETURN 1", {.max_staleness = 2s})).label.epoch;
  EXPECT_EQ(fetch_integer("MATCH ()-[e:E]->(:A {id: 1}) RETURN count(e.weight)", epoch), 1);
}

TEST_F(UnconfirmedTimeTest, CorrectionOfAStepOfTwoHoursConfirmsTheTime) {
  set_clock_error(2h);
  run_for(29s);
  EXPECT_EQ(check_reads().time_offset_ms, 0);
  run_for(5s);
  check_reads(2h);
  set_clock_error(0s);
  run_for(1s);
  EXPECT_EQ(check_reads().time_offset_ms, 0);
  EXPECT_THAT(fetch_status().problems, testing::IsEmpty());
}

TEST_F(UnconfirmedTimeTest, CorrectedSmallStepDestroysNoEdge) {
  set_clock_error(55s);
  run_for(150s);
  check_reads(55s);
  set_clock_error(0s);
  run_for(1s);
  check_reads();
}

TEST_F(UnconfirmedTimeTest, LongerTtlWaitsForTheConfirmation) {
  const auto change_ttl = [&](std::string_view duration) {
    Schema schema = *parse_schema_json(
        absl::StrReplaceAll(std::string(kSchema), {{"PT30M", std::string(duration)}}));
    return wait_for_result<Result<Epoch>>([&](auto callback) {
      get_gateway().submit_command(ExtendSchema{schema, SchemaConsent::kDataLoss}, 2s, callback);
    });
  };
  cut_power(1h);
  const Result<Epoch> refusal = change_ttl("P1D");
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.get_error().message, HasSubstr("/v1/clock"));
  EXPECT_TRUE(change_ttl("PT29M"));
  submit_command(ConfirmTime{get_true_time()});
  EXPECT_EQ(fetch_integer(kCountQueries[0], get_or_throw(change_ttl("P1D"))), 0);
}

class RequestTimeTest : public UnconfirmedTimeTest {
 protected:
  using UnconfirmedTimeTest::UnconfirmedTimeTest;

  // Returns the request's skipped_count.
  Result<std::uint64_t> send_checkout(std::string id, TimestampMs request_time) {
    const auto reply = wait_for_result<Result<QueryResponse>>([&](auto callback) {
      get_gateway().get_frontend().execute_queries(
          {.statements = {{"RETURN 1"}},
           .events = RequestEvents{R"([{"op": "upsert_node", "label": "A", "id": 1}])",
                                   std::move(id), request_time}},
          callback);
    });
    RETURN_IF_ERROR(reply);
    return reply->receipt->skipped_count;
  }
  void expect_refusal(std::string id, TimestampMs request_time, const std::string& reason) {
    const Result<std::uint64_t> reply = send_checkout(std::move(id), request_time);
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.get_error().message, HasSubstr(reason));
  }
};

TEST_F(RequestTimeTest, RequestFromWrongClocksIsRecognizedWhenItsTimeComes) {
  const TimestampMs future_time = get_true_time() + 5min / 1ms;
  set_clock_error(5min);
  run_for(1s);
  EXPECT_EQ(get_or_throw(send_checkout("early", future_time)), 0U);
  set_clock_error(0s);
  run_for(4min);
  cut_power(50s);
  EXPECT_EQ(get_or_throw(send_checkout("early", future_time)), 1U);
  EXPECT_EQ(get_or_throw(send_checkout("new", future_time)), 0U);
}

TEST_F(RequestTimeTest, ForgottenRequestIsRefusedWhenTheClocksReturnToItsTime) {
  const TimestampMs old_time = get_true_time();
  EXPECT_EQ(get_or_throw(send_checkout("old", old_time)), 0U);
  run_for(200s);
  cut_power(0s, -200s);
  expect_refusal("old", old_time, "forgotten");
  EXPECT_EQ(get_or_throw(send_checkout("new", old_time + 5000)), 0U);
}

TEST_F(RequestTimeTest, RetryIsRecognizedAcrossTheConfirmation) {
  cut_power(7h);
  const TimestampMs time = get_true_time();
  EXPECT_EQ(get_or_throw(send_checkout("a", time)), 0U);
  expect_refusal("b", time - 1h / 1ms, "from the sequencers' clocks");
  submit_command(ConfirmTime{time});
  run_for(25s);
  EXPECT_EQ(get_or_throw(send_checkout("a", time)), 1U);
}

class FourthVersionTimeTest : public RequestTimeTest {
 protected:
  FourthVersionTimeTest() : RequestTimeTest(kFourthClusterVersion) {}
};

TEST_F(FourthVersionTimeTest, RequestsFromBeforeTheUpgradeAreNotAppliedAgain) {
  const TimestampMs old_time = get_true_time();
  EXPECT_EQ(get_or_throw(send_checkout("forgotten", old_time)), 0U);
  run_for(100s);
  const TimestampMs recent_time = get_true_time();
  EXPECT_EQ(get_or_throw(send_checkout("remembered", recent_time)), 0U);
  cut_power(1h);
  // A member of release 0.3.0 would forget this id too early.
  expect_refusal("new", get_true_time(), "from epoch time");

  simulator.network.message_filter = nullptr;
  run_for(5s);
  EXPECT_EQ(get_or_throw(send_checkout("new", get_true_time())), 0U);
  EXPECT_EQ(get_or_throw(send_checkout("remembered", recent_time)), 1U);
  cut_power(0s, (old_time - get_true_time()) * 1ms);
  expect_refusal("forgotten", old_time, "forgotten");
}

class ThirdVersionTimeTest : public UnconfirmedTimeTest {
 protected:
  ThirdVersionTimeTest() : UnconfirmedTimeTest(kThirdClusterVersion) {}
};

TEST_F(ThirdVersionTimeTest, LogHasNoTimeOffset) {
  cut_power(65s);
  expect_time_refusal();
}

}  // namespace
}  // namespace epochgraph::simulation
