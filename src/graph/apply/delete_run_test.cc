// Runs of consecutive node deletes, which Applier::apply_delete_run applies.
#include <gmock/gmock.h>

#include "graph/test_partition.h"

namespace epochgraph::graph_test::single_partition {
namespace {

class DeleteRunTest : public PartitionTest {};

TEST_F(DeleteRunTest, DeletesExactlyTheEdgesThatPrecedeEachDelete) {
  constexpr std::int64_t kNodeCount = 6000;
  for (std::int64_t id = 1; id <= kNodeCount; ++id) upsert_edge(id, kHub, id, id, id);
  const Epoch loaded_epoch = commit_epoch();
  // Every run ends with an edge of its last node. The second pass deletes half of those again.
  std::set<std::int64_t> expected_amounts;
  for (const std::int64_t run_length : {101, 7}) {
    for (std::int64_t id = run_length == 101 ? 1 : kNodeCount / 2; id <= kNodeCount; ++id) {
      if (id % 3 == 0) {
        expected_amounts.insert(id);
        continue;
      }
      delete_node(id);
      expected_amounts.erase(id);
      if (id % run_length != 0) continue;
      upsert_edge(id, kHub, id, id, id);
      expected_amounts.insert(id);
    }
  }
  const Epoch epoch = commit_epoch();
  const EdgeScan scan = make_incoming_scan(kHub);
  EXPECT_EQ(read_amounts(loaded_epoch, scan).size(), kNodeCount);
  EXPECT_THAT(read_amounts(epoch, scan), testing::ElementsAreArray(expected_amounts));
  collect_garbage();
  EXPECT_THAT(read_amounts(partition_.get_applied_epoch(), scan),
              testing::ElementsAreArray(expected_amounts));
}

TEST_F(DeleteRunTest, DeleteOfAnotherPartitionsNodeCostsAFractionOfARecord) {
  constexpr std::int64_t kDeleteCount = 10'000;
  constexpr WorkBudget kStepBudget = 2000;
  for (std::int64_t id = 0; id < kDeleteCount; ++id) delete_node(id);
  const auto catalog = std::make_shared<const Catalog>(make_catalog(kSchema, 60));
  Partition partition(PartitionId(), catalog);
  partition.begin_epoch(Epoch(1), 1, nullptr, records_, {});
  while (partition.has_replicated_work()) partition.apply_replicated_step(kLargeBudget);
  int step_count = 0;
  std::size_t counted_bytes = 0;
  for (bool is_done = false; !is_done; ++step_count) {
    counted_bytes += partition.count_step_record_bytes(kStepBudget);
    is_done = partition.apply_step(kStepBudget);
  }
  EXPECT_LT(step_count, kDeleteCount / 200);
  EXPECT_GE(counted_bytes + kDeleteCount, records_.size());  // Without the length prefixes.

  Partition single_step_partition(PartitionId(), catalog);
  single_step_partition.apply_epoch(Epoch(1), 1, nullptr, records_);
  EXPECT_EQ(partition.get_latest_snapshot().get_digest(),
            single_step_partition.get_latest_snapshot().get_digest());
}

}  // namespace
}  // namespace epochgraph::graph_test::single_partition
