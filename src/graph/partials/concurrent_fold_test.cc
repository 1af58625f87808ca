// Several threads build and update the stored aggregates of one list beside its writer.
#include <atomic>
#include <future>
#include <random>
#include <thread>

#include "graph/distinct/distinct_count.h"
#include "graph/partials/background_build.h"
#include "graph/partials/step_lock.h"
#include "graph/partials/test_folder.h"

namespace epochgraph::graph_test::single_partition {
namespace {

// The parameter is true if the folder adds whole blocks.
class ConcurrentFoldTest : public FoldTest, public testing::WithParamInterface<bool> {
 protected:
  void compare_readers_with_scans(bool has_builder);

  // Builds or updates both sets of tiles and a sliding window. Returns true if all are stored.
  bool run_background_builds(std::atomic<std::uint64_t>& pinned_epoch) {
    {
      const ReadLatchScope latch_scope;
      partition_.get_latch().hold_shared();
      pinned_epoch = partition_.get_applied_epoch().value;
    }
    const Epoch epoch(pinned_epoch);
    const PropertyFilter window{kAt, {Scalar::make_timestamp(0)}};
    EdgeScan scan = make_incoming_scan(kHub);
    scan.filters = {&window, 1};
    std::array<BackgroundBuild, 3> builds;
    for (std::size_t index = 0; index < 2; ++index) {
      thread_background_build = &builds[index];
      AmountFolder folder(std::to_string(index), GetParam());
      scan.folder = &folder;
      EXPECT_EQ(sum_visited_amounts(epoch, scan) + folder.reported.sum, 0);
    }
    thread_background_build = &builds[2];
    scan.folder = nullptr;
    for (DistinctCount count; !count.is_done();) {
      const ReadLatchScope latch_scope;
      partition_.get_latch().hold_shared();
      WorkBudget budget = 1000;
      partition_.get_snapshot(epoch)->advance_distinct_count(scan, {.property = kAmount}, count,
                                                             budget);
    }
    thread_background_build = nullptr;
    partition_.take_changed_incarnations();
    return std::ranges::all_of(builds, &BackgroundBuild::is_stored);
  }
};

INSTANTIATE_TEST_SUITE_P(Blocks, ConcurrentFoldTest, testing::Bool());

void ConcurrentFoldTest::compare_readers_with_scans(bool has_builder) {
  constexpr int kReaderCount = 3;
  constexpr int kReadCount = 150;
  // The window of a distinct count needs a longer list.
  const int initial_edge_count = has_builder ? 6000 : 4000;
  constexpr int kNeighborCount = 997;
  std::int64_t next_id = 0;
  const auto write_edge = [&](std::int64_t id, std::int64_t amount) {
    upsert_edge(1 + id % kNeighborCount, kHub, id, id, amount);
  };
  for (; next_id < initial_edge_count; ++next_id) write_edge(next_id, next_id);
  commit_epoch();

  std::array<std::atomic<std::uint64_t>, kReaderCount + 1> pinned_epochs{
      1, 1, 1, has_builder ? 1 : UINT64_MAX};
  std::atomic<int> started_read_count = 0;
  std::atomic<int> written_epoch_count = 0;
  std::atomic<int> folded_read_count = 0;
  std::atomic<int> block_count = 0;
  const auto run_reader = [&](int index) {
    std::mt19937 random(index);
    for (int count = 0; count < kReadCount; ++count) {
      // Each read overlaps one epoch. Without epochs, no read would be as new as the list's log.
      const int read_index = started_read_count++;
      started_read_count.notify_one();
      for (int epoch_count = 0; (epoch_count = written_epoch_count) < read_index;)
        written_epoch_count.wait(epoch_count);
      {
        const ReadLatchScope latch_scope;
        partition_.get_latch().hold_shared();
        const std::uint64_t applied = partition_.get_applied_epoch().value;
        pinned_epochs[index] =
            applied - std::min<std::uint64_t>(random() % 4, applied - pinned_epochs[index]);
      }
      const Epoch epoch(pinned_epochs[index]);
      const PropertyFilter window{kAt, {Scalar::make_timestamp(static_cast<int>(random() % 2000))}};
      AmountFolder folder(std::to_string(count % 2), GetParam());
      EdgeScan scan = make_incoming_scan(kHub);
      scan.filters = {&window, 1};
      const std::int64_t expected = sum_visited_amounts(epoch, scan);
      scan.folder = &folder;
      const std::int64_t visited_sum = sum_visited_amounts(epoch, scan);
      EXPECT_EQ(visited_sum + folder.reported.sum, expected) << "at epoch " << epoch.value;
      if (folder.reported.sum > visited_sum) ++folded_read_count;
      block_count += folder.block_count;
    }
  };
  std::vector<std::jthread> readers(kReaderCount);
  for (int index = 0; index < kReaderCount; ++index)
    readers[index] = std::jthread(run_reader, index);

  if (has_builder) {
    readers.emplace_back([&] {
      for (int epoch_count = 0; epoch_count < kReaderCount * kReadCount;) {
        written_epoch_count.wait(epoch_count);
        epoch_count = written_epoch_count;
        run_background_builds(pinned_epochs.back());
      }
    });
  }

  std::mt19937 random(kReaderCount);
  while (written_epoch_count < kReaderCount * kReadCount) {
    started_read_count.wait(written_epoch_count);
    const auto draw_id = [&] { return static_cast<std::int64_t>(random() % next_id); };
    for (int count = 0; count < 4; ++count) {
      write_edge(next_id++, 1);
      write_edge(draw_id(), count);
    }
    const std::int64_t id = draw_id();
    id % 2 == 0 ? delete_node(1 + id % kNeighborCount)
                : delete_edge(1 + id % kNeighborCount, kHub, id);
    const std::lock_guard lock(partition_.get_latch());
    commit_epoch();
    partition_.advance_horizon(Epoch(*std::ranges::min_element(pinned_epochs, std::less<>())));
    partition_.run_maintenance_step(500);
    ++written_epoch_count;
    written_epoch_count.notify_all();
  }
  readers.clear();
  EXPECT_GT(folded_read_count, kReaderCount * kReadCount / 2);
  EXPECT_EQ(block_count > 0, GetParam());
  if (!has_builder) return;
  // The first builds only start the list's log, and the thread may have run only once.
  write_edge(next_id, 1);
  commit_epoch();
  EXPECT_TRUE(run_background_builds(pinned_epochs.back()));
}

TEST_P(ConcurrentFoldTest, ReadersAtDifferentEpochsAgreeWithScans) {
  compare_readers_with_scans(false);
}

TEST_P(ConcurrentFoldTest, ReadersAgreeWithScansBesideABackgroundBuild) {
  compare_readers_with_scans(true);
}

TEST_P(ConcurrentFoldTest, ReaderEndsItsStepWhileAnotherUpdatesTheTiles) {
  for (std::int64_t id = 0; id < 4000; ++id) upsert_edge(1 + id, kHub, id, id, 1);
  Epoch epoch = commit_epoch();
  EdgeScan scan = make_incoming_scan(kHub);
  for (int count = 0; count < 3; ++count) {
    AmountFolder folder("sum", GetParam());
    scan.folder = &folder;
    sum_visited_amounts(epoch, scan);
  }
  upsert_edge(1, kHub, 0, 0, 2);
  epoch = commit_epoch();

  // Returns the number of blocked steps.
  const auto run_second_reader = [&, scan]() mutable {
    AmountFolder folder("sum", GetParam());
    scan.folder = &folder;
    ScanCursor cursor;
    WorkBudget budget = kLargeBudget;
    partition_.get_snapshot(epoch)->scan_edges(scan, cursor, budget,
                                               [](const EdgeView&) { return true; });
    EXPECT_FALSE(cursor.is_done());
    return thread_blocked_step_count;
  };
  AmountFolder folder("sum", GetParam());
  folder.on_evaluation = [&] {
    EXPECT_EQ(std::async(std::launch::async, run_second_reader).get(), 1);
  };
  scan.folder = &folder;
  EXPECT_EQ(sum_visited_amounts(epoch, scan), 0);
  EXPECT_EQ(folder.reported.sum, 4001);
  EXPECT_EQ(folder.evaluation_count, 2);
}

}  // namespace
}  // namespace epochgraph::graph_test::single_partition
