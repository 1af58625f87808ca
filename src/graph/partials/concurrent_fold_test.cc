// Several threads build and update the stored aggregates of one list beside its writer.
#include <atomic>
#include <random>
#include <thread>

#include "base/shared_latch.h"
#include "graph/adjacency/edge_rows.h"
#include "graph/partials/edge_folder.h"
#include "graph/test_partition.h"

namespace epochgraph::graph_test::single_partition {
namespace {

struct AmountSum final : EdgeAggregate {
  void merge_aggregate(const EdgeAggregate& other) override {
    sum += static_cast<const AmountSum&>(other).sum;
  }
  std::size_t measure_bytes() const override { return sizeof(*this); }

  std::int64_t sum = 0;
};

class AmountFolder final : public EdgeFolder {
 public:
  AmountFolder(std::string key, bool adds_blocks)
      : key_(std::move(key)), adds_blocks_(adds_blocks) {}

  const FoldRequest* prepare_request() override { return &request_; }
  std::unique_ptr<EdgeAggregate> create_aggregate() override {
    return std::make_unique<AmountSum>();
  }
  bool try_append_key(std::string& key) override {
    key += key_;
    return true;
  }
  bool try_add_rows(const graph_internal::EdgeRows& rows, EdgeAggregate& aggregate,
                    WorkBudget& /*budget*/) override {
    if (!adds_blocks_) return false;
    ++block_count;
    for (std::size_t index = 0; index < rows.get_row_count(); ++index) {
      evaluate_edge(EdgeView(rows.get_row(index)));
      add_edge(aggregate);
    }
    return true;
  }
  Verdict evaluate_edge(const EdgeView& edge) override {
    amount_ = edge.get_property(kAmount).bits;
    return Verdict::kAccepted;
  }
  void add_edge(EdgeAggregate& aggregate) override {
    static_cast<AmountSum&>(aggregate).sum += amount_;
  }
  bool subtract_edge(EdgeAggregate& aggregate) override {
    static_cast<AmountSum&>(aggregate).sum -= amount_;
    return true;
  }
  void exchange_dependencies(std::set<std::uint16_t>& /*dependencies*/) override {}
  void report_aggregate(const EdgeAggregate& aggregate) override {
    reported.merge_aggregate(aggregate);
  }

  AmountSum reported;
  int block_count = 0;

 private:
  const std::string key_;
  const bool adds_blocks_;
  const FoldRequest request_;
  std::int64_t amount_ = 0;
};

// The parameter is true if the folder adds whole blocks.
class ConcurrentFoldTest : public PartitionTest, public testing::WithParamInterface<bool> {
 protected:
  // Releases the latch between short steps.
  std::int64_t sum_visited_amounts(Epoch epoch, const EdgeScan& scan) {
    std::int64_t sum = 0;
    for (ScanCursor cursor; !cursor.is_done();) {
      const ReadLatchScope latch_scope;
      partition_.get_latch().hold_shared();
      WorkBudget budget = 1000;
      partition_.get_snapshot(epoch)->scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
        sum += edge.get_property(kAmount).bits;
        return true;
      });
    }
    return sum;
  }
};

INSTANTIATE_TEST_SUITE_P(Blocks, ConcurrentFoldTest, testing::Bool());

TEST_P(ConcurrentFoldTest, ReadersAtDifferentEpochsAgreeWithScans) {
  constexpr int kReaderCount = 3;
  constexpr int kReadCount = 150;
  constexpr int kInitialEdgeCount = 4000;
  constexpr int kNeighborCount = 997;
  std::int64_t next_id = 0;
  const auto write_edge = [&](std::int64_t id, std::int64_t amount) {
    upsert_edge(1 + id % kNeighborCount, kHub, id, id, amount);
  };
  for (; next_id < kInitialEdgeCount; ++next_id) write_edge(next_id, next_id);
  commit_epoch();

  std::array<std::atomic<std::uint64_t>, kReaderCount> pinned_epochs{1, 1, 1};
  std::atomic<int> started_read_count = 0;
  std::atomic<int> folded_read_count = 0;
  std::atomic<int> block_count = 0;
  const auto run_reader = [&](int index) {
    std::mt19937 random(index);
    for (int count = 0; count < kReadCount; ++count) {
      {
        const ReadLatchScope latch_scope;
        partition_.get_latch().hold_shared();
        const std::uint64_t applied = partition_.get_applied_epoch().value;
        pinned_epochs[index] =
            applied - std::min<std::uint64_t>(random() % 4, applied - pinned_epochs[index]);
      }
      ++started_read_count;
      started_read_count.notify_one();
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

  std::mt19937 random(kReaderCount);
  for (int read_count = 0; read_count < kReaderCount * kReadCount;
       read_count = started_read_count) {
    started_read_count.wait(read_count);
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
  }
  readers.clear();
  EXPECT_GT(folded_read_count, kReaderCount * kReadCount / 2);
  EXPECT_EQ(block_count > 0, GetParam());
}

}  // namespace
}  // namespace epochgraph::graph_test::single_partition
