// An overload of requests that wait for an epoch between their admission and their execution.
// journal/design/carried-checkouts.md has the figures that these tests record.
#include "model/schema_json.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

enum class RequestKind : std::uint8_t { kPlain, kEvents, kMinEpoch };

struct OutcomeCounts {
  int answered_count = 0;
  Duration total_latency{};  // Of the answered.
  int refused_count = 0;     // On arrival.
  int failed_count = 0;      // After its admission.
};

// The concurrency limit and the round trip allow kCapacity requests per second.
class WaitingOverloadTest : public ClusterTestFixture {
 protected:
  static constexpr int kStatementCount = 4;
  static constexpr int kCapacity = 1000;
  static constexpr int kEpochIntervalMs = 10;

  WaitingOverloadTest()
      : ClusterTestFixture({.gateway_count = 1, .storage_count = 3, .partition_count = 1},
                           {.sequencer = {.min_epoch_interval_ms = kEpochIntervalMs},
                            .gateway = {.max_concurrent_queries = 2 * kStatementCount}}) {
    simulator.network.conditions.min_latency = simulator.network.conditions.max_latency = 1ms;
    run_for(2s);
    submit_command(ExtendSchema{*parse_schema_json(R"({"nodes": {"Card": {"id": "int"}}})")});
    run_for(200ms);
  }

  void set_disk_latency(Duration latency) {
    for (const ServerDescriptor& server : cluster.get_topology().servers) {
      MachineConditions& conditions = simulator.get_server(server.id).conditions;
      conditions.min_disk_latency = conditions.max_disk_latency = server.is_storage ? latency : 1ms;
    }
  }

  QueryRequest make_request(RequestKind kind) {
    const TimelineEntry& newest = get_gateway().get_view().get_timeline().get_newest_entry();
    QueryRequest request{.options = {.timeout = 200ms}};
    for (int index = 0; index < kStatementCount; ++index)
      request.statements.push_back({"MATCH (c:Card {id: 1}) RETURN count(c)"});
    if (kind == RequestKind::kMinEpoch) request.options.min_epoch = newest.epoch;
    if (kind == RequestKind::kEvents) {
      request.events = {.json = R"([{"op":"upsert_node","label":"Card","id":1}])",
                        .request_id = std::to_string(++request_count),
                        .request_time = newest.timestamp};
    }
    return request;
  }

  // Sends `rate` requests per second for two seconds, and counts the outcomes of the second one.
  OutcomeCounts measure_load(RequestKind kind, int rate) {
    OutcomeCounts counts;
    OutcomeCounts warmup_counts;
    const Scheduler& scheduler = simulator.scheduler;
    for (int index = 0; index < 2 * rate; ++index, run_for(Duration(1s) / rate)) {
      get_gateway().get_frontend().execute_queries(
          make_request(kind),
          [&, &target = index < rate ? warmup_counts : counts,
           send_time = scheduler.get_elapsed_time()](const Result<QueryResponse>& response) {
            if (response &&
                std::ranges::all_of(response->results, &Result<StatementResult>::is_ok)) {
              ++target.answered_count;
              target.total_latency += scheduler.get_elapsed_time() - send_time;
            } else {
              ++(scheduler.get_elapsed_time() == send_time ? target.refused_count
                                                           : target.failed_count);
            }
          });
    }
    run_for(1s);
    RecordProperty(fmt::format("kind_{}_rate_{}", static_cast<int>(kind), rate),
                   fmt::format("{} answered, {} refused, {} failed", counts.answered_count,
                               counts.refused_count, counts.failed_count));
    return counts;
  }

  void expect_capacity_under_overload(RequestKind kind) {
    for (const int rate : {2 * kCapacity, 5 * kCapacity}) {
      const OutcomeCounts counts = measure_load(kind, rate);
      EXPECT_GE(counts.answered_count, kCapacity * 9 / 10) << "at rate " << rate;
      EXPECT_EQ(counts.failed_count, 0) << "at rate " << rate;
    }
  }

  int request_count = 0;
};

TEST_F(WaitingOverloadTest, PlainRequestsReachTheCapacity) {
  set_disk_latency(30ms);
  EXPECT_NEAR(measure_load(RequestKind::kPlain, 2 * kCapacity).answered_count, kCapacity, 50);
}

TEST_F(WaitingOverloadTest, AdmittedPlainRequestsAreAnsweredEarly) {
  constexpr int kSlowCapacity = kCapacity / 5;
  simulator.network.conditions.min_latency = simulator.network.conditions.max_latency = 5ms;
  const OutcomeCounts counts = measure_load(RequestKind::kPlain, 2 * kSlowCapacity);
  ASSERT_GE(counts.answered_count, kSlowCapacity * 9 / 10);
  // The bound on the queue alone allows 25 ms before an execution of 10 ms.
  EXPECT_LT(counts.total_latency / counts.answered_count / 1ms, 28);
  constexpr int kRate = kSlowCapacity * 9 / 10;
  EXPECT_EQ(measure_load(RequestKind::kPlain, kRate).answered_count, kRate);
}

TEST_F(WaitingOverloadTest, RequestsWithEventsAreRefusedBeforeTheyWrite) {
  set_disk_latency(30ms);
  expect_capacity_under_overload(RequestKind::kEvents);
}

TEST_F(WaitingOverloadTest, RequestsWithMinEpochAreRefusedBeforeTheyWait) {
  set_disk_latency(30ms);
  expect_capacity_under_overload(RequestKind::kMinEpoch);
}

TEST_F(WaitingOverloadTest, BurstsBelowTheCapacityAreNotRefused) {
  set_disk_latency(30ms);
  constexpr int kRate = kCapacity * 8 / 10;
  EXPECT_EQ(measure_load(RequestKind::kEvents, kRate).answered_count, kRate);
}

TEST_F(WaitingOverloadTest, RefusalsEndWithTheOverload) {
  set_disk_latency(1ms);
  EXPECT_GT(measure_load(RequestKind::kEvents, 2 * kCapacity).refused_count, 0);
  simulator.network.conditions.min_latency = simulator.network.conditions.max_latency = 200us;
  EXPECT_EQ(measure_load(RequestKind::kEvents, 2 * kCapacity).answered_count, 2 * kCapacity);
}

}  // namespace
}  // namespace epochgraph::simulation
