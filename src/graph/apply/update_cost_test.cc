// Bounds on the work and memory of large values and frequently updated elements.
#include <gtest/gtest.h>

#include <random>

#include "graph/test_epochs.h"

namespace epochgraph::graph_test {
namespace {

constexpr std::string_view kSchema = R"({
  "nodes": {"N": {"id": "int", "props": {"count": "int", "text": "string"}, "index": ["count"]}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "int", "props": {"count": "int", "text": "string"}}}})";
constexpr PropertyId kCount(0);
constexpr PropertyId kText(1);

using CountsById = std::map<std::int64_t, std::int64_t>;

PropertyUpdate make_count(std::int64_t count) { return {kCount, Scalar::make_int(count)}; }
PropertyUpdate make_text(std::string_view text) { return {kText, Scalar::make_string(text)}; }
NodeReference make_node(std::int64_t id) { return {LabelId(), Scalar::make_int(id)}; }

WorkBudget measure_work(absl::FunctionRef<void()> function) {
  const WorkBudget previous_work = thread_charged_work;
  function();
  return thread_charged_work - previous_work;
}

// The edges lead from node 0 to `target_id_`.
class UpdateCostTest : public EpochFixture {
 protected:
  UpdateCostTest() { create_partition(); }

  NodeKey make_key(std::int64_t id) const {
    return catalog_.make_key(LabelId(), Scalar::make_int(id));
  }
  void create_partition() {
    partition_ = std::make_unique<Partition>(catalog_.get_owner(make_key(0)),
                                             std::make_shared<const Catalog>(catalog_));
  }
  void upsert_node(const PropertyUpdate& update) {
    append_record(
        {.operation = Operation::kUpsertNode, .node = make_node(0), .properties = {update}},
        records_);
  }
  void upsert_edge(std::int64_t id, const PropertyUpdate& update) {
    append_record({Operation::kUpsertEdge,
                   make_node(0),
                   make_node(target_id_),
                   EdgeTypeId(),
                   Scalar::make_int(id),
                   {update}},
                  records_);
  }
  void delete_edge(std::int64_t id) {
    append_record({Operation::kDeleteEdge, make_node(0), make_node(target_id_), EdgeTypeId(),
                   Scalar::make_int(id)},
                  records_);
  }
  std::uint64_t get_used_bytes() const {
    const PartitionStatistics statistics = partition_->get_statistics();
    return statistics.graph_used_bytes + statistics.version_bytes + statistics.index_bytes;
  }

  NodeView find_node(Epoch epoch) const {
    return partition_->get_snapshot(epoch)->find_node(make_key(0));
  }
  // Scans in steps of the smallest budget, and stores the work of the longest in max_step_work_.
  void scan_edges(Epoch epoch, EdgeVisitor visitor, std::span<const PropertyFilter> filters = {}) {
    const EdgeScan scan{.node = make_key(0), .filters = filters};
    for (ScanCursor cursor; !cursor.is_done();) {
      WorkBudget budget = 1;
      partition_->get_snapshot(epoch)->scan_edges(scan, cursor, budget, visitor);
      max_step_work_ = std::max(max_step_work_, 1 - budget);
    }
  }
  CountsById read_counts(Epoch epoch, std::span<const PropertyFilter> filters = {}) {
    CountsById counts;
    scan_edges(
        epoch,
        [&](const EdgeView& edge) {
          EXPECT_TRUE(counts.emplace(edge.get_id().bits, edge.get_property(kCount).bits).second);
          return counts.size() % 50 != 0;
        },
        filters);
    return counts;
  }
  std::string_view read_edge_text(Epoch epoch) {
    std::string_view text;
    scan_edges(epoch, [&](const EdgeView& edge) {
      text = edge.get_property(kText).text;
      return true;
    });
    return text;
  }

  const std::string large_text_ = std::string(2 << 20, 'x');
  Catalog catalog_ = make_catalog(kSchema, 1);
  std::int64_t target_id_ = 1;
  WorkBudget max_step_work_ = 0;
};

TEST_F(UpdateCostTest, UpdateOfAnotherPropertyCopiesNoString) {
  upsert_node(make_text(large_text_));
  for (const int id : {0, 1}) upsert_edge(id, make_text(large_text_));
  const Epoch first_epoch = commit_epoch();
  const char* node_text = find_node(first_epoch).get_property(kText).text.data();
  const char* edge_text = read_edge_text(first_epoch).data();
  const std::uint64_t initial_bytes = get_used_bytes();
  for (int index = 0; index < 5000; ++index) {
    upsert_node(make_count(index));
    upsert_edge(index % 2, make_count(index));
    if (index % 10 == 0) commit_epoch();
  }
  EXPECT_LT(get_used_bytes() - initial_bytes, large_text_.size() / 4);
  for (const Epoch epoch : {first_epoch, commit_epoch()}) {
    EXPECT_TRUE(find_node(epoch).get_property(kText).text.data() == node_text);
    EXPECT_TRUE(read_edge_text(epoch).data() == edge_text);
  }
}

TEST_F(UpdateCostTest, FragmentSharesStringsWithTheOtherHalf) {
  catalog_ = make_catalog(kSchema, 2);
  while (catalog_.get_owner(make_key(target_id_)) == catalog_.get_owner(make_key(0))) ++target_id_;
  catalog_.split_nodes = {{make_key(target_id_)}};
  create_partition();
  upsert_edge(0, make_text(large_text_));
  for (int index = 0; index < 20; ++index) {
    commit_epoch();
    upsert_edge(0, make_count(index));
  }
  EXPECT_EQ(partition_->get_statistics().half_edge_count, 2U);
  EXPECT_LT(get_used_bytes(), large_text_.size() * 3 / 2);
  delete_edge(0);
  collect_garbage();
  EXPECT_LT(get_used_bytes(), large_text_.size() / 2);
}

TEST_F(UpdateCostTest, ReplacedStringIsChargedAndRetainedUntilTheHorizonPasses) {
  upsert_node(make_text(large_text_));
  upsert_edge(0, make_text(large_text_));
  EXPECT_GT(measure_work([&] { commit_epoch(); }), 2 * compute_byte_cost(large_text_.size()));
  const std::string other_text(large_text_.size(), 'y');
  for (const std::string_view text : {std::string_view(other_text), std::string_view("z")}) {
    upsert_node(make_text(text));
    upsert_edge(0, make_text(text));
    commit_epoch();
    finish_maintenance(*partition_);
  }
  EXPECT_TRUE(find_node(Epoch(1)).get_property(kText).text == large_text_);
  EXPECT_TRUE(read_edge_text(Epoch(1)) == large_text_);
  collect_garbage();
  EXPECT_LT(get_used_bytes(), large_text_.size() / 2);
}

TEST_F(UpdateCostTest, ReadsHotNodeAndItsIndexAtEveryOldEpoch) {
  constexpr std::int64_t kEpochCount = 500;
  constexpr std::int64_t kUpdatesPerEpoch = 100;
  for (std::int64_t count = 1; count <= kEpochCount * kUpdatesPerEpoch; ++count) {
    upsert_node(make_count(count));
    if (count % kUpdatesPerEpoch == 0) commit_epoch();
  }
  for (Epoch epoch(1); epoch.value <= kEpochCount; ++epoch) {
    const WorkBudget work = measure_work([&] {
      EXPECT_EQ(find_node(epoch).get_property(kCount).bits, epoch.value * kUpdatesPerEpoch);
      EXPECT_TRUE(find_node(epoch).get_property(kText).is_null());
    });
    ASSERT_LT(work, 100);
  }
  int match_count = 0;
  const WorkBudget work = measure_work([&] {
    ScanCursor cursor;
    WorkBudget budget = kUnlimitedWork;
    partition_->get_snapshot(Epoch(1))->scan_index(
        LabelId(), {kCount}, cursor, budget, [&](const NodeView&) { return ++match_count > 0; });
  });
  EXPECT_EQ(match_count, 1);
  EXPECT_LT(work, 100 * kEpochCount);
}

TEST_F(UpdateCostTest, ReadsAndSweepsRepeatedlyDeletedNodeInBoundedSteps) {
  for (int count = 1; count <= 20'000; ++count) {
    append_record({Operation::kDeleteNode, make_node(0)}, records_);
    upsert_node(make_count(count));
    if (count % 100 == 0) commit_epoch();
  }
  for (Epoch epoch(1); epoch <= partition_->get_applied_epoch(); ++epoch) {
    ASSERT_EQ(find_node(epoch).get_property(kCount).bits, epoch.value * 100);
  }
  partition_->advance_horizon(commit_epoch());
  while (partition_->has_maintenance_work()) {
    ASSERT_LT(measure_work([&] { partition_->run_maintenance_step(1000); }), 5000);
  }
  EXPECT_LT(partition_->get_statistics().graph_used_bytes, 10'000U);
}

TEST_F(UpdateCostTest, ReadsHotBlockAtOldEpochInWorkProportionalToItsRows) {
  CountsById expected;
  for (int round = 0; round < 300; ++round) {
    for (int id = 0; id < 100; ++id) {
      upsert_edge(id, make_count(round + id));
      expected.emplace(id, round + id);
    }
    commit_epoch();
  }
  EXPECT_LT(measure_work([&] { EXPECT_EQ(read_counts(Epoch(1)), expected); }), 100 * 100);
}

TEST_F(UpdateCostTest, SuspendsScanOfBlockWithManyDeletedRows) {
  upsert_edge(1'000'000, make_count(7));
  const Epoch epoch = commit_epoch();
  for (int id = 0; id < 20'000; ++id) {
    upsert_edge(id, make_count(id));
    delete_edge(id);
  }
  commit_epoch();
  EXPECT_EQ(read_counts(epoch), (CountsById{{1'000'000, 7}}));
  EXPECT_LT(max_step_work_, 2000);
}

// Indexed blocks split, return to linked chains, and merge, while filters prune by their ranges.
TEST_F(UpdateCostTest, HotListEqualsReferenceAtEveryRetainedEpoch) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    create_partition();
    std::mt19937_64 random(seed);
    const auto draw_below = [&](std::int64_t end) {
      return static_cast<std::int64_t>(random() >> 1) % end;
    };
    std::vector<CountsById> states(1);
    for (std::int64_t epoch = 1; epoch <= 150; ++epoch) {
      CountsById state = states.back();
      for (int index = 0; index < 60; ++index) {
        const std::int64_t new_id =
            seed % 2 == 0 ? draw_below(1500) : 1000 + 8 * epoch + draw_below(40);
        const std::int64_t id = draw_below(4) == 0 ? new_id : 1000 + draw_below(30);
        if (draw_below(10) < (epoch < 110 ? 1 : 8)) {
          delete_edge(id);
          state.erase(id);
        } else {
          upsert_edge(id, make_count(state[id] = epoch));
        }
      }
      states.push_back(std::move(state));
      commit_epoch();
      const std::int64_t horizon = std::max<std::int64_t>(epoch - 30, 0);
      partition_->advance_horizon(Epoch(horizon));
      finish_maintenance(*partition_);
      const std::int64_t read_epoch = horizon + draw_below(epoch - horizon + 1);
      CountsById expected = states[read_epoch];
      ASSERT_EQ(read_counts(Epoch(read_epoch)), expected) << "seed " << seed;
      std::erase_if(expected, [&](const auto& entry) { return entry.second != read_epoch; });
      const PropertyFilter filter{kCount, ValueRange::make_equal(Scalar::make_int(read_epoch))};
      ASSERT_EQ(read_counts(Epoch(read_epoch), {&filter, 1}), expected) << "seed " << seed;
      ASSERT_TRUE(load_checkpoint(write_checkpoint(*partition_, Epoch(read_epoch))));
    }
  }
}

TEST_F(UpdateCostTest, InsertsIntoABusyBlockNeedNoUndoRecords) {
  constexpr std::int64_t kEpochCount = 100;
  constexpr std::int64_t kInsertsPerEpoch = 1000;
  // The ids of the first epoch are new, so its blocks begin without insert epochs.
  for (std::int64_t index = 0; index < kEpochCount * kInsertsPerEpoch;) {
    upsert_edge(-index, make_count(1));
    if (++index % kInsertsPerEpoch == 0) commit_epoch();
  }
  EXPECT_LE(partition_->get_statistics().version_bytes, 256U << 10);
  for (const std::int64_t epoch : {1, 2, 50}) {
    std::int64_t edge_count = 0;
    scan_edges(Epoch(static_cast<std::uint64_t>(epoch)), [&](const EdgeView& edge) {
      ++edge_count;
      EXPECT_GT(edge.get_id().bits, -epoch * kInsertsPerEpoch);
      return true;
    });
    EXPECT_EQ(edge_count, epoch * kInsertsPerEpoch);
  }
}

TEST_F(UpdateCostTest, CheckpointChunksAreBoundedByBytes) {
  upsert_node(make_text(large_text_));
  for (int id = 0; id < 128; ++id) {
    upsert_edge(
        id,
        make_text(std::string_view(large_text_).substr(0, id < 127 ? 50'000 : std::string::npos)));
  }
  const Epoch epoch = commit_epoch();
  std::vector<std::string> chunks;
  for (CheckpointWriter writer(*partition_, epoch); !writer.is_done();) {
    ASSERT_LE(chunks.emplace_back(writer.write_chunk(10'000)).size(),
              CheckpointWriter::kMaxChunkBytes + 8);
    if (chunks.back().size() < CheckpointWriter::kMaxChunkBytes) continue;
    // The writer is within one of these strings.
    upsert_node(make_text("new"));
    upsert_edge(127, make_text("new"));
    commit_epoch();
    partition_->advance_horizon(epoch);
    finish_maintenance(*partition_);
  }
  partition_ = *load_checkpoint(chunks);
  EXPECT_TRUE(find_node(epoch).get_property(kText).text == large_text_);
  EXPECT_TRUE(read_edge_text(epoch) == large_text_);
  EXPECT_EQ(read_counts(epoch).size(), 128U);
}

}  // namespace
}  // namespace epochgraph::graph_test
