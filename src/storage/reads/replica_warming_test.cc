// Reads of one replica keep the stored aggregates and sliding windows of the others current.
#include "query/coordinator/query_execution.h"
#include "query/planner/planner.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

// The timestamp of an epoch is its number.
class ReplicaWarmingTest : public StorageTest,
                           public testing::WithParamInterface<std::string_view> {
 protected:
  struct Answer {
    std::int64_t value = 0;
    std::uint64_t edge_count = 0;
  };
  static constexpr std::uint64_t kRetainedEpochCount = 1000;

  ReplicaWarmingTest() {
    settings_ = {};
    start_cluster();
  }

  void append_epochs(int epoch_count, int edge_count) {
    for (int count = 1; count < epoch_count; ++count) append_edges(0);
    const Epoch epoch = append_edges(edge_count);
    for (const ServerId server : kReplicas) ASSERT_TRUE(wait_until_durable(server));
    log_.closed_epoch = epoch;
    if (epoch.value > kRetainedEpochCount) log_.horizon = epoch - kRetainedEpochCount;
  }

  // Sends all sub-requests to `server`.
  Answer run_query(ServerId server) {
    QueryExecution query(settings_.query);
    query.start(*compile_plan(fmt::format("MATCH (:Item {{id: 0}})-[:LINK]->(b) {}", GetParam()),
                              std::make_shared<Catalog>(log_.catalog), {}),
                {}, {log_.closed_epoch});
    while (query.run(100'000) == ExecutionState::kWaiting) {
      for (const SubRequest& request : query.get_new_requests()) {
        const std::uint64_t id = send_read(server, {.partition = request.partition,
                                                    .epoch = log_.closed_epoch,
                                                    .is_epoch_closed = true,
                                                    .payload = request.bytes});
        query.add_reply(request.id, wait_for_reply(id).payload);
      }
    }
    simulator_.scheduler.run_for(50ms);
    return {query.get_result().values.at(0).get_int(), query.get_counters().edge_count};
  }

  void run_queries(int query_count) {
    for (int count = 0; count < query_count; ++count) {
      append_epochs(100, 10);
      run_query(kServer);
    }
  }

  // Requires that `server` answers as kServer does, after reading fewer than `max_edge_count`.
  void expect_warm_replica(ServerId server, std::uint64_t max_edge_count) {
    const Answer answer = run_query(server);
    EXPECT_LT(answer.edge_count, max_edge_count);
    EXPECT_EQ(answer.value, run_query(kServer).value);
  }
};
INSTANTIATE_TEST_SUITE_P(Aggregates, ReplicaWarmingTest,
                         testing::Values("RETURN sum(b.id % 7)", "RETURN count(DISTINCT b)"));

TEST_P(ReplicaWarmingTest, FirstReadOfAnotherReplicaDoesNotScan) {
  append_epochs(1, 20'000);
  run_queries(10);
  expect_warm_replica(kReplicas[1], 2000);
  // The aggregates outlive the retention, and follow a burst of changes.
  run_queries(25);
  append_epochs(1, 3000);
  run_query(kServer);
  expect_warm_replica(kReplicas[2], 2000);
  // The 37 reads of kServer have caused few others.
  EXPECT_LT(get_metric(kReplicas[2], "storage_reads_total"), 20);
  EXPECT_GT(get_metric(kReplicas[2], "storage_reads_total"), 5);
}

TEST_P(ReplicaWarmingTest, ReadsOfAShortListStayOnTheirReplica) {
  append_epochs(1, 10'000);
  run_queries(10);
  expect_warm_replica(kServer, 2000);
  EXPECT_EQ(get_metric(kReplicas[1], "storage_reads_total"), 0);
}

}  // namespace
}  // namespace epochgraph::storage
