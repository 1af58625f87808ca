// Windows on a hub whose edge ids are random, against a reference of every retained epoch.
#include "graph/adjacency/sketch_cache.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "graph/test_support.h"

namespace epochgraph::graph_test {
namespace {

using graph_internal::SketchCache;

constexpr std::string_view kSchema = R"({"nodes": {"N": {"id": "int"}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "int", "props": {"at": "int"}}}})";
constexpr PropertyId kAt(0);
constexpr std::int64_t kNeighborCount = 500;
constexpr WorkBudget kLargeBudget = 1'000'000'000;

// By edge id. The neighbor of an edge is 1 + id % kNeighborCount, and the hub is 0.
using Times = std::map<std::int64_t, std::optional<std::int64_t>>;
using EdgeIds = std::vector<std::int64_t>;

class SketchCacheTest : public testing::Test {
 protected:
  static NodeReference make_node(std::int64_t id) { return {LabelId(), Scalar::make_int(id)}; }
  static PropertyFilter make_window(std::int64_t begin, std::int64_t end,
                                    bool accepts_null = false) {
    return {kAt, {Scalar::make_int(begin), Scalar::make_int(end), true, false}, accepts_null};
  }
  static EdgeIds select_ids(const Times& times, const PropertyFilter& filter) {
    EdgeIds ids;
    for (const auto& [id, at] : times) {
      if (at ? matches_range(Scalar::make_int(*at), filter.range) : filter.accepts_null) {
        ids.push_back(id);
      }
    }
    return ids;
  }

  std::int64_t draw_below(std::int64_t count) {
    return static_cast<std::int64_t>(random_() % count);
  }
  void write_edge(Operation operation, std::int64_t id, std::optional<std::int64_t> at = {}) {
    Record record{operation, make_node(1 + id % kNeighborCount), make_node(0), EdgeTypeId(),
                  Scalar::make_int(id)};
    if (operation == Operation::kUpsertEdge) {
      record.properties = {{kAt, at ? Scalar::make_int(*at) : Scalar{}}};
      times_[id] = at;
    } else {
      times_.erase(id);
    }
    append_record(record, records_);
  }
  void delete_neighbor(std::int64_t index) {
    append_record({Operation::kDeleteNode, make_node(1 + index)}, records_);
    std::erase_if(times_, [&](const auto& edge) { return edge.first % kNeighborCount == index; });
  }
  Epoch commit_epoch(TimestampMs elapsed_ms = 1) {
    partition_.apply_epoch(partition_.get_applied_epoch() + 1, timestamp_ += elapsed_ms, nullptr,
                           std::exchange(records_, {}));
    return partition_.get_applied_epoch();
  }
  Epoch create_hub(std::int64_t degree) {
    for (std::int64_t at = 0; at < degree; ++at)
      write_edge(Operation::kUpsertEdge, draw_below(std::int64_t{1} << 40), at);
    return commit_epoch();
  }

  EdgeScan make_scan(std::span<const PropertyFilter> filters) const {
    return {.node = catalog_->make_key(LabelId(), Scalar::make_int(0)),
            .list = {EdgeTypeId(), EdgeDirection::kIncoming, LabelId()},
            .filters = filters};
  }
  // Resumes after every `step_budget`, and stores the total cost in work_.
  EdgeIds read_ids(Epoch epoch, const EdgeScan& scan, WorkBudget step_budget = kLargeBudget) {
    EdgeIds ids;
    work_ = 0;
    for (ScanCursor cursor; !cursor.is_done();) {
      WorkBudget budget = step_budget;
      partition_.get_snapshot(epoch)->scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
        ids.push_back(edge.get_id().bits);
        return step_budget == kLargeBudget || draw_below(10) > 0;
      });
      work_ += step_budget - budget;
    }
    return ids;
  }
  EdgeIds read_ids(Epoch epoch, const PropertyFilter& filter, WorkBudget budget = kLargeBudget) {
    return read_ids(epoch, make_scan({&filter, 1}), budget);
  }
  std::uint64_t get_sketch_bytes() const { return partition_.get_statistics().index_bytes; }

  CatalogPtr catalog_ = std::make_shared<const Catalog>(make_catalog(kSchema, 1));
  Partition partition_{PartitionId(), catalog_};
  std::mt19937_64 random_{1};
  Times times_;
  std::string records_;
  TimestampMs timestamp_ = 0;
  WorkBudget work_ = 0;
};

TEST_F(SketchCacheTest, WindowInThePastSkipsBlocksAndRebuildsOnlyChangedOnes) {
  constexpr std::int64_t kDegree = 100'000;
  Epoch epoch = create_hub(kDegree);
  EXPECT_EQ(get_sketch_bytes(), 0U);
  read_ids(epoch, make_window(40000, 40010));
  EXPECT_GT(work_, kDegree / 4);

  const PropertyFilter window = make_window(50'000, 50'010);
  EXPECT_EQ(read_ids(epoch, window), select_ids(times_, window));
  EXPECT_LT(work_, kDegree / 50);
  write_edge(Operation::kUpsertEdge, draw_below(std::int64_t{1} << 40), 50'005);
  epoch = commit_epoch();
  EXPECT_EQ(read_ids(epoch, window), select_ids(times_, window));
  EXPECT_LT(work_, kDegree / 30);
}

TEST_F(SketchCacheTest, FindsEdgesToOneNeighbor) {
  const Epoch epoch = create_hub(20'000);
  EdgeScan scan = make_scan({});
  scan.neighbor = catalog_->make_key(LabelId(), Scalar::make_int(8));
  EdgeIds expected;
  for (const auto& [id, at] : times_) {
    if (id % kNeighborCount == 7) expected.push_back(id);
  }
  EXPECT_EQ(read_ids(epoch, scan), expected);
  EXPECT_EQ(read_ids(epoch, scan), expected);
  EXPECT_LT(work_, 1000);
}

TEST_F(SketchCacheTest, OrderedOrUnselectiveFiltersBuildNoSketch) {
  for (std::int64_t id = 0; id < 20'000; ++id) write_edge(Operation::kUpsertEdge, id, id);
  const Epoch ordered = commit_epoch();
  EXPECT_EQ(read_ids(ordered, make_window(5000, 8000)).size(), 3000U);
  // No row is null, so the ranges also serve a filter that accepts null.
  EXPECT_EQ(read_ids(ordered, make_window(5000, 5010, true)).size(), 10U);
  EXPECT_LT(work_, 200);
  for (std::int64_t id = 0; id < 20'000; ++id) write_edge(Operation::kUpsertEdge, id, id % 100);
  partition_.advance_horizon(commit_epoch());
  EXPECT_EQ(read_ids(partition_.get_applied_epoch(), make_window(0, 20'000)).size(), 20'000U);
  EXPECT_EQ(get_sketch_bytes(), 0U);
}

TEST_F(SketchCacheTest, NullInAnAppendedBlockIsKnownToAllBranches) {
  for (std::int64_t id = 0; id < 20'000; ++id) write_edge(Operation::kUpsertEdge, id, id);
  write_edge(Operation::kUpsertEdge, 20'000, std::nullopt);
  // Loading a checkpoint appends whole blocks.
  const auto loaded = *load_checkpoint(write_checkpoint(partition_, commit_epoch()));
  const PropertyFilter filter = make_window(5, 6, true);
  EdgeIds ids;
  ScanCursor cursor;
  WorkBudget budget = kLargeBudget;
  loaded->get_latest_snapshot().scan_edges(make_scan({&filter, 1}), cursor, budget,
                                           [&](const EdgeView& edge) {
                                             ids.push_back(edge.get_id().bits);
                                             return true;
                                           });
  EXPECT_EQ(ids, (EdgeIds{5, 20'000}));
}

TEST_F(SketchCacheTest, DropsSketchesThatNoReadUses) {
  read_ids(create_hub(20'000), make_window(100, 110));
  const std::uint64_t byte_count = get_sketch_bytes();
  EXPECT_GT(byte_count, 2 * 20'000U);
  EXPECT_LT(byte_count, 4 * 20'000U);
  for (int round = 0; round < 4; ++round) {
    partition_.advance_horizon(commit_epoch(SketchCache::kIdleTimeoutMs / 2));
    EXPECT_EQ(get_sketch_bytes(), byte_count);
    read_ids(partition_.get_applied_epoch(), make_window(100, 110));
  }
  partition_.advance_horizon(commit_epoch(2 * SketchCache::kIdleTimeoutMs));
  EXPECT_EQ(get_sketch_bytes(), 0U);
}

// The hub grows and shrinks twice, so that blocks and branches split, merge, move and are freed.
TEST_F(SketchCacheTest, ReadsEqualReferenceWhileTheListChanges) {
  constexpr std::int64_t kIdCount = 12'000;
  constexpr std::int64_t kTimeCount = 1'000'000;
  std::deque<std::pair<Epoch, Times>> history;
  std::size_t row_count = 0;
  for (int round = 0; round < 600; ++round) {
    const bool is_growing = round / 150 % 2 == 0;
    const std::int64_t cluster_id = draw_below(kIdCount);
    for (std::int64_t count = draw_below(3) == 0 ? 400 : 3; count > 0; --count) {
      const std::int64_t id =
          round % 2 == 0 ? draw_below(kIdCount) : (cluster_id + count) % kIdCount;
      std::optional<std::int64_t> at = draw_below(kTimeCount);
      if (round > 200 && draw_below(2000) == 0) at = std::nullopt;
      if (draw_below(5000) == 0) at = std::numeric_limits<std::int64_t>::min();
      const bool is_upsert = (draw_below(10) > 0) == is_growing;
      write_edge(is_upsert ? Operation::kUpsertEdge : Operation::kDeleteEdge, id, at);
    }
    if (draw_below(10) == 0) delete_neighbor(draw_below(kNeighborCount));
    const Epoch epoch = commit_epoch();
    history.emplace_back(epoch, times_);
    if (history.size() > 5) history.pop_front();
    partition_.advance_horizon(history.front().first);
    if (partition_.has_maintenance_work()) partition_.run_maintenance_step(draw_below(20'000));

    for (int read = 0; read < 4; ++read) {
      const auto& [read_epoch, times] = history[draw_below(std::ssize(history))];
      const std::int64_t begin = draw_below(kTimeCount);
      const PropertyFilter filter =
          make_window(begin, begin + draw_below(kTimeCount / 20), read % 2 == 0);
      const EdgeIds expected = select_ids(times, filter);
      ASSERT_EQ(read_ids(read_epoch, filter, read < 2 ? kLargeBudget : 1 + draw_below(300)),
                expected)
          << "round " << round;
      row_count += expected.size();
    }
  }
  EXPECT_GT(row_count, 100'000U);
  EXPECT_GT(get_sketch_bytes(), 0U);
}

}  // namespace
}  // namespace epochgraph::graph_test
