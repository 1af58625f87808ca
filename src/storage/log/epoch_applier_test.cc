// The pipeline of apply, on a simulated server.
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

class EpochApplierTest : public StorageTest {
 protected:
  Epoch get_reported_epoch(PartitionId partition) {
    return log_.reports[kServer].replicas.at(partition.value).durable_epoch;
  }
};

TEST_F(EpochApplierTest, ReplicaDoesNotWaitForAnotherOneWithASlowReader) {
  start_cluster();
  run_workload(3);
  const Epoch initial_epoch = log_.get_last_epoch();
  {
    const ReadLatchScope scope;
    find_replica(kServer, PartitionId(0)).get_partition().get_latch().hold_shared();
    for (int count = 0; count < 5; ++count) append_edges(10);
    simulator_.scheduler.run_for(100ms);
    EXPECT_EQ(get_reported_epoch(PartitionId(0)), initial_epoch);
    EXPECT_EQ(get_reported_epoch(PartitionId(1)), log_.get_last_epoch());
  }
  expect_correct_state(kServer);
}

TEST_F(EpochApplierTest, ThreadContinuesAfterTheTurnOfSuspendedReaders) {
  start_cluster();
  run_workload(3);
  const auto count_thread_runs = [&] {
    const double initial_count = get_metric(kServer, "storage_parallel_apply_rounds_total");
    append_edges(2000);
    EXPECT_TRUE(wait_until_durable(kServer));
    return get_metric(kServer, "storage_parallel_apply_rounds_total") - initial_count;
  };
  const double uncontended_count = count_thread_runs();
  ASSERT_GT(uncontended_count, 0);
  for (const PartitionId partition : {PartitionId(0), PartitionId(1)}) {
    SharedLatch& latch = find_replica(kServer, partition).get_partition().get_latch();
    const std::lock_guard lock(latch);
    const ReadLatchScope scope;
    ASSERT_FALSE(latch.try_hold_shared());
  }
  EXPECT_EQ(count_thread_runs(), uncontended_count);
  expect_correct_state(kServer);
}

TEST_F(EpochApplierTest, OnlyLargeEpochsLeaveTheLoop) {
  start_cluster();
  run_workload(20);
  EXPECT_EQ(get_metric(kServer, "storage_parallel_apply_rounds_total"), 0);
  for (int count = 0; count < 10; ++count) append_edges(5'000);
  ASSERT_TRUE(wait_until_durable(kServer));
  EXPECT_GT(get_metric(kServer, "storage_parallel_apply_rounds_total"), 10);
  expect_correct_state(kServer);
}

}  // namespace
}  // namespace epochgraph::storage
