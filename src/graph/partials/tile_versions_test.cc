// Reads of a busy list at epochs that are older than its tiles.
#include <gtest/gtest-spi.h>

#include <random>

#include "graph/partials/test_folder.h"

namespace epochgraph::graph_test::single_partition {
namespace {

// The log of such a list holds over 10,000 changes.
constexpr int kLongListLength = 50'000;
constexpr int kNeighborCount = 997;
constexpr TimestampMs kOutlierTime = 900'000;

// The parameter is true if the ids are wide, so that the list is ordered by time and not by id.
class TileVersionsTest : public FoldTest, public testing::WithParamInterface<bool> {
 protected:
  void create_list(int edge_count) {
    while (edge_count_ < edge_count) write_edge(edge_count_++);
    commit_epoch();
  }

  std::int64_t get_edge_id(std::int64_t index) const {
    return GetParam() ? (std::int64_t{1} << 60) + index : index;
  }
  std::int64_t draw_below(std::int64_t limit) {
    return static_cast<std::int64_t>(random_() % limit);
  }
  void write_edge(std::int64_t index, TimestampMs time_shift = 0) {
    upsert_edge(1 + index % kNeighborCount, kHub, get_edge_id(index), index + time_shift,
                draw_below(1000));
  }
  void write_random_changes(int count) {
    for (; count > 0; --count) {
      const std::int64_t index = draw_below(edge_count_);
      switch (count % 4) {
        case 0:
          write_edge(edge_count_++);
          break;
        case 1:
          delete_edge(1 + index % kNeighborCount, kHub, get_edge_id(index));
          break;
        default:
          write_edge(index);
      }
    }
  }

  // Compares a fold of the times from `begin` to `end` with a scan.
  void verify_fold(AmountFolder& folder, Epoch epoch, TimestampMs begin, TimestampMs end,
                   WorkBudget step_budget, const Scalar& excluded_id) {
    const PropertyFilter window{kAt, {Scalar::make_timestamp(begin), Scalar::make_timestamp(end)}};
    EdgeScan scan = make_incoming_scan(kHub);
    scan.filters = {&window, 1};
    const std::int64_t expected = sum_visited_amounts(epoch, scan, kLargeBudget, excluded_id);
    folder.request.excluded_edges = {{excluded_id, {}}};
    scan.folder = &folder;
    const std::int64_t visited_sum = sum_visited_amounts(epoch, scan, step_budget, excluded_id);
    EXPECT_EQ(visited_sum + folder.reported.sum, expected)
        << "at epoch " << epoch.value << ", from " << begin << " to " << end;
  }

  // Returns the evaluations of a read whose window moves with `epoch`.
  int count_evaluations(Epoch epoch) {
    AmountFolder folder("sum", false);
    const auto shift = static_cast<TimestampMs>(epoch.value / 8);
    verify_fold(folder, epoch, 2000 + shift, kLongListLength - 2000 + shift, kLargeBudget,
                Scalar::make_int(get_edge_id(draw_below(edge_count_))));
    folded_count_ += folder.reported.sum > 0 ? 1 : 0;
    return folder.evaluation_count;
  }
  // Applies epochs and reads the newest. Returns the evaluations that the tiles need to follow.
  int advance_tiles(int epoch_count) {
    int evaluation_count = 0;
    for (; epoch_count > 0; --epoch_count) {
      write_random_changes(100);
      evaluation_count += count_evaluations(commit_epoch());
    }
    return evaluation_count;
  }

  void verify_window(Epoch epoch, TimestampMs begin, TimestampMs end) {
    AmountFolder folder("sum", false);
    verify_fold(folder, epoch, begin, end, kLargeBudget, Scalar::make_int(-1));
  }
  void delete_edges(int begin_index, int end_index) {
    for (int index = begin_index; index < end_index; ++index)
      delete_edge(1 + index % kNeighborCount, kHub, get_edge_id(index));
  }
  // Commits an epoch, and starts the log with tiles of only the first edges.
  Epoch commit_old_epoch() {
    const Epoch epoch = commit_epoch();
    for (int count = 0; count < 3; ++count) verify_window(epoch, 0, 4000);
    return epoch;
  }
  // Commits further changes. Reads both epochs without kOutlierTime, and then with it.
  void verify_widened_window(Epoch old_epoch) {
    for (int index = 6000; index < 6100; ++index) write_edge(index);
    const Epoch new_epoch = commit_epoch();
    for (const TimestampMs end : {kOutlierTime - 1, kOutlierTime}) {
      verify_window(new_epoch, 5000, end);
      verify_window(old_epoch, 5000, end);
    }
  }

  std::mt19937 random_{1};
  std::int64_t edge_count_ = 0;
  int folded_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(TimeOrder, TileVersionsTest, testing::Bool());

TEST_P(TileVersionsTest, LateReadsShareTheirCorrections) {
  constexpr int kEpochCount = 20;
  constexpr int kReadCount = 200;
  create_list(kLongListLength);
  advance_tiles(3);
  const int update_cost = advance_tiles(kEpochCount);
  int read_cost = 0;
  folded_count_ = 0;
  for (int count = 0; count < kReadCount; ++count)
    read_cost += count_evaluations(partition_.get_applied_epoch() - draw_below(kEpochCount));
  // Without versions, each read reverts half of the changes on average.
  EXPECT_LT(read_cost, 4 * update_cost);
  EXPECT_EQ(folded_count_, kReadCount);
}

TEST_P(TileVersionsTest, ReachesADistantEpochInShortStepsAndOnlyOnce) {
  create_list(kLongListLength);
  advance_tiles(3);
  const Epoch epoch = partition_.get_applied_epoch();
  advance_tiles(60);
  const PropertyFilter window{
      kAt, {Scalar::make_timestamp(2000), Scalar::make_timestamp(kLongListLength - 2000)}};
  AmountFolder folder("sum", false);
  EdgeScan scan = make_incoming_scan(kHub);
  scan.filters = {&window, 1};
  scan.folder = &folder;
  int step_count = 0;
  for (ScanCursor cursor; !cursor.is_done(); ++step_count) {
    WorkBudget budget = 1000;
    partition_.get_snapshot(epoch)->scan_edges(scan, cursor, budget,
                                               [](const EdgeView&) { return true; });
    EXPECT_LT(std::exchange(folder.evaluation_count, 0), 1024);
  }
  EXPECT_GT(step_count, 5);
  folded_count_ = 0;
  EXPECT_LE(count_evaluations(epoch), 1);  // The excluded edge.
  EXPECT_EQ(folded_count_, 1);
}

TEST_P(TileVersionsTest, ReadsAlternateBetweenThePinnedAndMuchNewerEpochs) {
  create_list(kLongListLength);
  advance_tiles(3);
  const Epoch closed_epoch = partition_.get_applied_epoch();
  partition_.pin_cache_epoch(closed_epoch);
  for (int round = 0; round < 10; ++round) {
    write_random_changes(3000);
    delete_node(1 + draw_below(kNeighborCount));
    timestamp_ += 1000;
    for (const Epoch epoch : {commit_epoch(), closed_epoch}) count_evaluations(epoch);
    EXPECT_LT(count_evaluations(closed_epoch), 1000);
    partition_.run_maintenance_step(2000);
  }
  EXPECT_EQ(folded_count_, 2 + 3 * 10);

  // The log shrinks once the pin has followed.
  const std::uint64_t pinned_bytes = partition_.get_cache_bytes();
  partition_.pin_cache_epoch(partition_.get_applied_epoch());
  for (int count = 0; count < 50; ++count) partition_.advance_horizon(closed_epoch);
  EXPECT_LT(partition_.get_cache_bytes(), pinned_bytes / 2);
}

TEST_P(TileVersionsTest, DistantReadsScanUntilTheirWindowRepeats) {
  create_list(kLongListLength);
  advance_tiles(3);
  const Epoch closed_epoch = partition_.get_applied_epoch();
  partition_.pin_cache_epoch(closed_epoch);
  for (int round = 0; round < 10; ++round) {
    for (int count = 0; count < 2000; ++count) write_edge(draw_below(kLongListLength));
    count_evaluations(commit_epoch());
  }
  const auto read_window = [&](TimestampMs begin, WorkBudget step_budget) {
    AmountFolder folder("sum", false);
    verify_fold(folder, closed_epoch, begin, kLongListLength - 2000, step_budget,
                Scalar::make_int(get_edge_id(draw_below(kLongListLength))));
    return std::pair(folder.evaluation_count, folder.reported.sum);
  };
  // The log has 40,000 changes, of which a new window reverts one step.
  for (TimestampMs begin = 5000; begin < 20'000; begin += 3000)
    EXPECT_LT(read_window(begin, begin % 2000 == 0 ? kLargeBudget : 500).first, 5000);
  for (int count = 0; count < 50; ++count) read_window(2000, kLargeBudget);
  const auto [evaluation_count, folded_sum] = read_window(2000, kLargeBudget);
  EXPECT_LE(evaluation_count, 1);  // The excluded edge.
  EXPECT_GT(folded_sum, 0);
}

class StalledTilesTest : public TileVersionsTest {
 protected:
  // Counts the evaluations of a new window at the closed epoch, after ten later epochs.
  std::int64_t count_evaluations_after(absl::FunctionRef<void()> write_epoch) {
    create_list(kLongListLength);
    advance_tiles(3);
    const Epoch closed_epoch = partition_.get_applied_epoch();
    partition_.pin_cache_epoch(closed_epoch);
    for (int round = 0; round < 10; ++round) {
      write_epoch();
      count_evaluations(commit_epoch());
    }
    AmountFolder folder("sum", false);
    verify_fold(folder, closed_epoch, 2000, 2 * kLongListLength, kLargeBudget,
                Scalar::make_int(get_edge_id(0)));
    return folder.evaluation_count;
  }
};

INSTANTIATE_TEST_SUITE_P(TimeOrder, StalledTilesTest, testing::Bool());

// The expected failure of CRASH-651.
TEST_P(StalledTilesTest, NewWindowRevertsFewInserts) {
  const std::int64_t evaluation_count = count_evaluations_after([&] {
    for (int count = 0; count < 1000; ++count) write_edge(edge_count_++);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(evaluation_count, 5000), "evaluation_count");
}

// The expected failure of CRASH-650.
TEST_P(StalledTilesTest, NewWindowRevertsFewDeletesOfNeighbors) {
  int neighbor_id = 1;
  const std::int64_t evaluation_count = count_evaluations_after([&] {
    for (int count = 0; count < 40; ++count) delete_node(++neighbor_id);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(evaluation_count, 5000), "evaluation_count");
}

TEST_P(TileVersionsTest, TilesAtThePinnedEpochOutlastALogWithoutMemory) {
  create_list(kLongListLength);
  advance_tiles(3);
  const Epoch closed_epoch = partition_.get_applied_epoch();
  partition_.pin_cache_epoch(closed_epoch);
  partition_.limit_cache_growth(0);
  folded_count_ = 0;
  for (int round = 0; round < 10; ++round) {
    write_random_changes(4000);
    delete_node(1 + draw_below(kNeighborCount));
    commit_epoch();
    partition_.run_maintenance_step(2000);
    count_evaluations(closed_epoch);
    EXPECT_LT(partition_.get_cache_bytes(), 3U << 20);
  }
  EXPECT_EQ(folded_count_, 10);
  count_evaluations(closed_epoch + 1);
  EXPECT_EQ(folded_count_, 10);
  partition_.limit_cache_growth(UINT64_MAX);
  for (const Epoch epoch : {partition_.get_applied_epoch(), closed_epoch}) count_evaluations(epoch);
}

TEST_P(TileVersionsTest, WiderWindowSeesADeletedEdgeThatNoTileCovers) {
  create_list(20'000);
  write_edge(8000, kOutlierTime - 8000);
  const Epoch old_epoch = commit_old_epoch();
  delete_edges(8000, 8001);
  verify_widened_window(old_epoch);
}

TEST_P(TileVersionsTest, WiderWindowSeesTheEdgesOfASkippedGap) {
  create_list(8000);
  for (; edge_count_ < 20'000; ++edge_count_)
    write_edge(edge_count_, edge_count_ < 12'000 ? kOutlierTime - edge_count_ : 0);
  commit_epoch();
  // No tile then has both outliers and other edges.
  delete_edges(8000, 9000);
  delete_edges(11'000, 12'000);
  verify_widened_window(commit_old_epoch());
}

TEST_P(TileVersionsTest, FoldsEqualScansInARandomHistory) {
  create_list(20'000);
  constexpr int kEpochCount = 100;
  constexpr int kReadsPerEpoch = 12;
  for (int round = 0; round < kEpochCount; ++round) {
    write_random_changes(static_cast<int>(draw_below(round % 4 == 0 ? 700 : 80)));
    if (round % 3 == 0) write_edge(draw_below(edge_count_), draw_below(400) - 200);
    if (round % 5 == 0) delete_node(1 + draw_below(kNeighborCount));
    const Epoch applied = commit_epoch();
    if (applied.value > 12) partition_.advance_horizon(applied - 12);
    partition_.run_maintenance_step(2000);
    for (int count = 0; count < kReadsPerEpoch; ++count) {
      const std::int64_t age = draw_below(
          1 + applied.value - std::max<std::uint64_t>(partition_.get_horizon().value, 1));
      AmountFolder folder("sum", count % 2 == 0);
      if (count % 5 == 0) folder.irremovable_amount = draw_below(1000);
      // Nearly equal windows share key ranges, on either side of their bounds.
      const TimestampMs begin = 2000 * draw_below(2) + 1000 + draw_below(200);
      const TimestampMs end = 18'000 * draw_below(2) + 3000 + draw_below(200);
      verify_fold(folder, count == 0 ? applied : applied - age, begin, end,
                  count % 4 == 3 ? 1 + draw_below(500) : kLargeBudget,
                  Scalar::make_int(get_edge_id(draw_below(edge_count_))));
      folded_count_ += folder.reported.sum > 0 && count % 2 == 1 ? 1 : 0;
    }
  }
  EXPECT_GT(folded_count_, kEpochCount * kReadsPerEpoch / 4);
}

}  // namespace
}  // namespace epochgraph::graph_test::single_partition
