// PartitionModelTest compares sharded replays of random workloads with a reference graph. These
// tests cover what its small graphs do not reach.
#include "graph/replay/sharded_applier.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "graph/test_support.h"

namespace epochgraph::graph_test {
namespace {

constexpr std::string_view kSchema = R"({
  "nodes": {"N": {"id": "int", "props": {"round": "int"}}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "int",
                  "props": {"at": "timestamp", "tag": "string"}}}})";
constexpr PropertyId kAt(0);
constexpr PropertyId kTag(1);
constexpr std::int64_t kHub = 0;
constexpr std::int64_t kNeighborCount = 3000;

// Applies each epoch to `serial_` at once, and to `replayed_` in the next replay_epochs.
class ShardedApplierTest : public testing::Test {
 protected:
  static NodeReference make_node(std::int64_t id) { return {LabelId(), Scalar::make_int(id)}; }
  // The ids are wide, so the hub's list is in time order and has indexes.
  static Record make_edge(Operation operation, std::int64_t number) {
    return {operation, make_node(1 + number % kNeighborCount), make_node(kHub), EdgeTypeId(),
            Scalar::make_int(static_cast<std::int64_t>(mix_bits(number + 1)))};
  }
  void upsert_edge(std::int64_t number, std::string_view tag) {
    Record record = make_edge(Operation::kUpsertEdge, number);
    record.properties = {{kAt, Scalar::make_timestamp(number)}, {kTag, Scalar::make_string(tag)}};
    append_record(record, records_);
  }
  void delete_edge(std::int64_t number) {
    append_record(make_edge(Operation::kDeleteEdge, number), records_);
  }
  void delete_node(std::int64_t id) {
    append_record({Operation::kDeleteNode, make_node(id)}, records_);
  }

  void commit_epoch() {
    const Epoch epoch = serial_.get_applied_epoch() + 1;
    epochs_.push_back(
        {epoch, timestamp_ += 1000, nullptr, slices_.emplace_back(std::exchange(records_, {}))});
    serial_.apply_epoch(epoch, timestamp_, nullptr, slices_.back());
    serial_.advance_horizon(epoch);
  }
  void load_serial_checkpoint() {
    replayed_ = *load_checkpoint(write_checkpoint(serial_, serial_.get_applied_epoch()));
    epochs_.clear();
  }
  // Returns the number of divisions.
  std::uint64_t replay_epochs(bool may_divide = true) {
    ShardedApplier applier(*replayed_,
                           {.shard_count = 4,
                            .min_bytes_per_thread = 1000,
                            .may_divide_node = [=](std::uint64_t) { return may_divide; }});
    for (const ReplayedEpoch& epoch : std::exchange(epochs_, {})) applier.apply_epochs({&epoch, 1});
    applier.finish_replay();
    return applier.get_division_count();
  }
  void apply_epochs_serially() {
    for (const ReplayedEpoch& epoch : std::exchange(epochs_, {}))
      replayed_->apply_epoch(epoch.epoch, epoch.timestamp, nullptr, epoch.records);
  }

  EdgeScan make_hub_scan(std::span<const PropertyFilter> filters) const {
    return {.node = catalog_->make_key(LabelId(), Scalar::make_int(kHub)),
            .list = {EdgeTypeId(), EdgeDirection::kIncoming, LabelId()},
            .filters = filters};
  }
  std::size_t count_tagged_edges(std::string_view tag) const {
    const std::array filters{
        PropertyFilter{kTag, ValueRange::make_equal(Scalar::make_string(tag))}};
    std::size_t count = 0;
    ScanCursor cursor;
    WorkBudget budget = kUnlimitedWork;
    replayed_->get_latest_snapshot().scan_edges(make_hub_scan(filters), cursor, budget,
                                                [&](const EdgeView&) { return ++count > 0; });
    return count;
  }
  void expect_equal_graphs() {
    const Snapshot actual = replayed_->get_latest_snapshot();
    const Snapshot expected = serial_.get_latest_snapshot();
    EXPECT_EQ(finish_hash(GraphHasher(actual)), finish_hash(GraphHasher(expected)));
    const std::array window{PropertyFilter{kAt, {Scalar::make_timestamp(37'000), {}}}};
    WorkBudget budget = kUnlimitedWork;
    EXPECT_EQ(actual.count_neighbors(make_hub_scan(window), SIZE_MAX, budget).value(),
              expected.count_neighbors(make_hub_scan(window), SIZE_MAX, budget).value());
    for (bool is_complete = false; !is_complete;)
      is_complete = get_or_throw(replayed_->verify_indexes(100'000)).is_pass_complete;
  }

  CatalogPtr catalog_ = std::make_shared<const Catalog>(make_catalog(kSchema, 1));
  Partition serial_{PartitionId(), catalog_};
  std::unique_ptr<Partition> replayed_ = std::make_unique<Partition>(PartitionId(), catalog_);
  std::string records_;
  std::deque<std::string> slices_;
  std::vector<ReplayedEpoch> epochs_;
  TimestampMs timestamp_ = 0;
};

TEST_F(ShardedApplierTest, KeepsIndexesOfLongListAndLeaksNoMemory) {
  constexpr std::int64_t kEdgeCount = 40'000;
  for (std::int64_t number = 0; number < kEdgeCount; ++number) upsert_edge(number, "old");
  commit_epoch();
  load_serial_checkpoint();
  std::mt19937_64 random(1);
  const auto change_edges = [&](int epoch_count) {
    for (int epoch = 0; epoch < epoch_count; ++epoch) {
      for (int count = 0; count < 300; ++count) {
        upsert_edge(static_cast<std::int64_t>(random() % (kEdgeCount + 500)), "new");
        delete_edge(static_cast<std::int64_t>(random() % kEdgeCount));
      }
      delete_node(1 + static_cast<std::int64_t>(random() % kNeighborCount));
      commit_epoch();
    }
  };
  change_edges(30);
  EXPECT_EQ(replay_epochs(/*may_divide=*/false), 0U);
  expect_equal_graphs();
  load_serial_checkpoint();
  change_edges(30);
  EXPECT_EQ(replay_epochs(), 1U);
  expect_equal_graphs();
  change_edges(10);
  apply_epochs_serially();
  expect_equal_graphs();

  for (std::int64_t id = 0; id <= kNeighborCount; ++id) delete_node(id);
  commit_epoch();
  apply_epochs_serially();
  replayed_->advance_horizon(replayed_->get_applied_epoch());
  finish_maintenance(*replayed_);
  finish_maintenance(serial_);
  // Only the segments of the node table remain.
  EXPECT_EQ(replayed_->get_statistics().half_edge_count, 0U);
  EXPECT_LE(replayed_->get_graph_used_bytes(), serial_.get_graph_used_bytes());
  EXPECT_EQ(replayed_->estimate_checkpoint_bytes(), replayed_->get_graph_used_bytes());
}

// The edge creates the hub again in its neighbor's shard, and the conditional upsert must see that.
TEST_F(ShardedApplierTest, JoinsDividedNodeBeforeItsDelete) {
  constexpr std::uint64_t kRoundCount = 8;
  for (std::int64_t round = 0; std::cmp_less(round, kRoundCount); ++round) {
    for (std::int64_t number = 0; number < 5000; ++number) upsert_edge(number, "old");
    commit_epoch();
    delete_node(kHub);
    upsert_edge(round, "new");
    Record update{Operation::kUpsertNode, make_node(kHub)};
    update.properties = {{PropertyId(), Scalar::make_int(round)}};
    update.is_conditional = true;
    append_record(update, records_);
    commit_epoch();
  }
  EXPECT_GE(replay_epochs(), kRoundCount);
  expect_equal_graphs();
  EXPECT_EQ(count_tagged_edges("old"), 0U);
  EXPECT_EQ(count_tagged_edges("new"), 1U);
}

TEST_F(ShardedApplierTest, StoresMoreStringsThanDictionaryHasCodes) {
  for (std::int64_t number = 0; number < 6000; ++number) {
    upsert_edge(number, fmt::format("tag {}", number % 5000));
    if (number % 1000 == 999) commit_epoch();
  }
  replay_epochs();
  expect_equal_graphs();
  EXPECT_EQ(count_tagged_edges("tag 1"), 2U);
  EXPECT_EQ(count_tagged_edges("tag 4999"), 1U);
}

TEST_F(ShardedApplierTest, ReusesCodesOfStringsThatNoRowHas) {
  for (int epoch = 0; epoch < 60; ++epoch) {
    for (std::int64_t number = 0; number < 200; ++number)
      upsert_edge(number, fmt::format("a string of epoch {} and edge {}", epoch, number));
    commit_epoch();
  }
  replay_epochs();
  expect_equal_graphs();
  EXPECT_EQ(count_tagged_edges("a string of epoch 59 and edge 7"), 1U);
  EXPECT_EQ(count_tagged_edges("a string of epoch 58 and edge 7"), 0U);
  // A string without a code would be in the checkpoint twice, once for each half of its edge.
  std::string checkpoint;
  for (const std::string& chunk : write_checkpoint(*replayed_, replayed_->get_applied_epoch()))
    checkpoint += chunk;
  const std::string_view tag = "a string of epoch 59 and edge 199";
  EXPECT_EQ(checkpoint.find(tag), checkpoint.rfind(tag));
}

TEST_F(ShardedApplierTest, ReportsDigestsAgainFromNextWindow) {
  upsert_edge(0, "a");
  commit_epoch();
  replay_epochs();
  for (std::int64_t number = 1; number < 70; ++number) {
    const bool is_next_window = timestamp_ >= 60'000;
    upsert_edge(number, "a");
    commit_epoch();
    apply_epochs_serially();
    const Snapshot snapshot = replayed_->get_latest_snapshot();
    ASSERT_EQ(snapshot.get_digest_version() != 0, is_next_window) << timestamp_;
    if (!is_next_window) continue;
    ASSERT_EQ(snapshot.get_digest(), serial_.get_latest_snapshot().get_digest());
  }
}

}  // namespace
}  // namespace epochgraph::graph_test
