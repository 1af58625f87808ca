#include "storage/reads/scan_runner.h"

#include "query/coordinator/query_execution.h"
#include "query/planner/planner.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

TEST(ContentionPacerTest, PausesOnlyAfterPreemptionAndKeepsTheMinimumShare) {
  ContentionPacer pacer;
  EXPECT_EQ(pacer.compute_pause(2ms, 1980us, 20), 0s);
  EXPECT_EQ(pacer.compute_pause(2ms, 1860us, 20), 1600us);
  EXPECT_EQ(pacer.compute_pause(2ms, 960us, 20), 8ms);
  EXPECT_TRUE(pacer.is_contended());
  EXPECT_EQ(pacer.compute_pause(2ms, 2ms, 20), 8ms);
  EXPECT_EQ(pacer.compute_pause(2ms, 2ms, 20), 0s);
  EXPECT_EQ(pacer.compute_pause(2ms, 1ms, 100), 0s);
  EXPECT_FALSE(pacer.is_contended());
}

class ScanRunnerTest : public StorageTest {
 protected:
  static constexpr std::int64_t kRepeatCount = 50;

  void SetUp() override {
    start_cluster(1);
    run_workload(2, 1000);
    // A second reader stands for a worker.
    worker_view_.emplace(storage_servers_.at(kServer)->get_shared_replicas(),
                         simulator_.get_server(kServer).get_loop(), [] {});
    query_.start(*compile_plan(fmt::format("MATCH (:Item {{id: 0}})-[:LINK]->(b) "
                                           "WHERE b.id > -1 - rand() "
                                           "RETURN sum(reduce(total = 0, n IN range(1, {}) | "
                                           "total + n + 0 * b.id))",
                                           kRepeatCount),
                               std::make_shared<Catalog>(log_.catalog), {}),
                 {}, {log_.closed_epoch});
    ASSERT_EQ(query_.run(100'000), ExecutionState::kWaiting);
    ASSERT_EQ(query_.get_new_requests().size(), 1U);
    request_ = query_.get_new_requests().front();
  }

  // Returns once the read has restarted.
  std::uint64_t start_scan(std::chrono::microseconds timeout = 10s) {
    const auto count_restarts = [&] { return get_metric(kServer, "storage_threaded_reads_total"); };
    const double initial_count = count_restarts();
    const std::uint64_t id = send_scan(timeout);
    EXPECT_TRUE(
        simulator_.scheduler.run_until([&] { return count_restarts() > initial_count; }, 1s));
    return id;
  }
  std::uint64_t send_scan(std::chrono::microseconds timeout = 10s) {
    return send_read(kServer, {.partition = request_.partition,
                               .epoch = log_.closed_epoch,
                               .timeout = timeout,
                               .priority = ReadPriority::kBackground,
                               .payload = request_.bytes});
  }
  SharedLatch& get_latch() {
    return find_replica(kServer, request_.partition).get_partition().get_latch();
  }

  std::optional<ReplicaView> worker_view_;
  QueryExecution query_{settings_.query};
  SubRequest request_;
};

TEST_F(ScanRunnerTest, RestartedReadCountsEachRowOnceAtItsEpoch) {
  const std::uint64_t id = start_scan();
  log_.horizon = log_.closed_epoch = append_edges(100);
  query_.add_reply(request_.id, wait_for_reply(id).payload);
  ASSERT_EQ(query_.run(kUnlimitedWork), ExecutionState::kFinished);
  EXPECT_EQ(query_.get_result().values.at(0).get_int(),
            2000 * kRepeatCount * (kRepeatCount + 1) / 2);
}

TEST_F(ScanRunnerTest, CancelsAndTimesOutReadsThatWaitForALatch) {
  for (const bool is_cancelled : {true, false}) {
    const std::uint64_t id = start_scan(is_cancelled ? 10s : 100ms);
    const std::lock_guard lock(get_latch());
    if (is_cancelled)
      simulator_.get_server(kGateway).get_context().messenger.send_message(kServer, ReadCancel{id});
    simulator_.scheduler.run_for(120ms);
    EXPECT_EQ(get_metric(kServer, "storage_queued_reads"), 0);
    ASSERT_EQ(replies_.contains(id), !is_cancelled);
    EXPECT_TRUE(is_cancelled || replies_.at(id).status == ReadStatus::kTimedOut);
  }
}

}  // namespace
}  // namespace epochgraph::storage
