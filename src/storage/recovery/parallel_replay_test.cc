#include <gtest/gtest.h>

#include "graph/maintenance/graph_hasher.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

class ParallelReplayTest : public StorageTest {
 protected:
  ParallelReplayTest() { settings_.replay_threads = 3; }

  SimulatedServer& get_machine() { return simulator_.get_server(kServer); }

  // Of each partition, at each epoch from the horizon on.
  std::vector<std::uint64_t> hash_retained_epochs() {
    std::vector<std::uint64_t> hashes;
    for (PartitionId id; id.value < kPartitionCount; ++id) {
      for (Epoch epoch = log_.horizon; epoch <= log_.get_last_epoch(); ++epoch) {
        GraphHasher hasher(
            get_or_throw(find_replica(kServer, id).get_partition().get_snapshot(epoch)));
        WorkBudget budget = kUnlimitedWork;
        hasher.run_step(budget);
        hashes.push_back(hasher.get_hash());
      }
    }
    return hashes;
  }

  // Only a parallel replay leaves an epoch without a digest.
  int count_parallel_replays() {
    int count = 0;
    for (PartitionId id; id.value < kPartitionCount; ++id) {
      const Partition& partition = find_replica(kServer, id).get_partition();
      count += partition.get_latest_snapshot().get_digest_version() == 0 ? 1 : 0;
    }
    return count;
  }

  // Leaves the server without power, and the sequencers without any epoch to send it.
  std::vector<std::uint64_t> hash_epochs_and_cut_power() {
    EXPECT_TRUE(wait_until_durable(kServer));
    std::vector<std::uint64_t> hashes = hash_retained_epochs();
    log_.trimmed_epoch = log_.get_last_epoch();
    get_machine().cut_power();
    return hashes;
  }
};

TEST_F(ParallelReplayTest, KeepsEveryRetainedEpoch) {
  settings_.checkpoint_min_wal_bytes = 32 << 10;
  start_cluster(1);
  for (const int epoch_count : {40, 450, 1, 90}) {
    run_workload(epoch_count);
    const std::vector<std::uint64_t> expected_hashes = hash_epochs_and_cut_power();
    start_server(kServer);
    simulator_.scheduler.run_for(1s);
    EXPECT_EQ(hash_retained_epochs(), expected_hashes);
    EXPECT_EQ(count_parallel_replays(), 2);
    EXPECT_EQ(get_metric(kServer, "replica_half_edges"), 2 * edge_count_);
  }
  EXPECT_GT(find_replica(kServer, PartitionId()).get_checkpoint().position.epoch, Epoch());
}

// Memory runs out at each of its measurements in turn: before, during and after the parallel part.
TEST_F(ParallelReplayTest, EndsEarlyIfMemoryRunsOut) {
  settings_.wal_segment_bytes = 1 << 20;
  settings_.checkpoint_min_wal_bytes = 1 << 30;
  start_cluster(1);
  run_workload(60, 200);
  const std::vector<std::uint64_t> expected_hashes = hash_epochs_and_cut_power();
  constexpr std::uint64_t kLimitBytes = 100 << 20;
  std::set<int> replay_counts;
  // The number of measurements depends on the allocator, which differs with sanitizers.
  for (int free_count = 0; free_count < 12 || (!replay_counts.contains(2) && free_count < 100);
       ++free_count) {
    get_machine().memory.limit_bytes = kLimitBytes;
    get_machine().memory.get_used_bytes = [free_count, count = std::make_shared<int>()] {
      return (*count)++ < free_count ? 0 : kLimitBytes;
    };
    start_server(kServer);
    simulator_.scheduler.run_for(300ms);
    get_machine().memory.get_used_bytes = [] { return 0; };
    simulator_.scheduler.run_for(1s);
    EXPECT_EQ(hash_retained_epochs(), expected_hashes) << free_count;
    replay_counts.insert(count_parallel_replays());
    get_machine().cut_power();
  }
  EXPECT_EQ(replay_counts, (std::set{0, 1, 2}));
}

}  // namespace
}  // namespace epochgraph::storage
