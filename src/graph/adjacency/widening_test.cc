// Updates that widen edge blocks, in a partition without a WideningAllowance and in one with it.
#include <gtest/gtest.h>

#include <random>

#include "graph/replay/sharded_applier.h"
#include "graph/test_support.h"
#include "model/edge_isolation_cost.h"

namespace epochgraph::graph_test {
namespace {

// The property `at` precedes `score_count` others.
std::string make_schema(int score_count) {
  std::string properties = R"("at": "timestamp")";
  for (int index = 0; index < score_count; ++index)
    properties += fmt::format(R"(, "score{:04}": "int")", index);
  return R"({"nodes": {"N": {"id": "int"}},
             "edges": {"E": {"endpoints": [["N", "N"]], "id": "int", "props": {)" +
         properties + "}}}}";
}

struct WideningCase {
  int score_count = 0;
  std::int64_t list_length = 0;
  std::int64_t first_id = 0;  // A wide id orders the rows by time.
};

class WideningTest : public testing::TestWithParam<WideningCase> {
 protected:
  static constexpr std::int64_t kEdgeCount = 20'000;

  WideningTest() {
    for (std::int64_t index = 0; index < kEdgeCount; ++index) upsert_edge(index, 0);
    collect_garbage();
    Catalog catalog = *apply_schema(*catalog_, *parse_schema_json(make_schema(score_count_)));
    catalog.version = limited_.get_applied_epoch() + 1;
    catalog_ = std::make_shared<const Catalog>(catalog);
    commit_epoch(catalog_);
    limited_.set_widening_allowance(allowance_);
  }

  static Record make_record(Operation operation, std::int64_t index) {
    const std::int64_t source = index / GetParam().list_length;
    return {operation,
            {LabelId(), Scalar::make_int(source)},
            {LabelId(), Scalar::make_int(source + 1)},
            EdgeTypeId(),
            Scalar::make_int(GetParam().first_id + index)};
  }
  void upsert_edge(std::int64_t index, int score_count, bool is_null = false) {
    Record record = make_record(Operation::kUpsertEdge, index);
    record.properties.push_back({PropertyId(), Scalar::make_timestamp(index)});
    for (PropertyId property(1); property.value <= score_count; ++property) {
      const Scalar score = Scalar::make_int(static_cast<std::int64_t>(random_()));
      record.properties.push_back({property, is_null ? Scalar() : score});
    }
    append_record(record, records_);
  }
  Epoch commit_epoch(const CatalogPtr& catalog = nullptr) {
    const Epoch epoch = limited_.get_applied_epoch() + 1;
    for (Partition* partition : {&limited_, &unlimited_})
      partition->apply_epoch(epoch, static_cast<TimestampMs>(epoch.value), catalog, records_);
    records_.clear();
    return epoch;
  }
  // Sweeps, and keeps the epochs from `horizon` on.
  void collect_garbage(std::optional<Epoch> horizon = std::nullopt) {
    append_record({Operation::kUpsertNode, {LabelId(), Scalar::make_int(-1)}}, records_);
    append_record({Operation::kDeleteNode, {LabelId(), Scalar::make_int(-1)}}, records_);
    for (int round = 0; round < 3; ++round) {
      const Epoch epoch = commit_epoch();
      for (Partition* partition : {&limited_, &unlimited_}) {
        partition->advance_horizon(horizon.value_or(epoch));
        partition->request_immediate_sweep();
        finish_maintenance(*partition);
      }
    }
  }

  static std::uint64_t hash_graph(const Partition& partition, Epoch epoch) {
    return finish_hash(GraphHasher(*partition.get_snapshot(epoch)));
  }
  static std::uint64_t count_checkpoint_bytes(const Partition& partition, Epoch epoch) {
    std::uint64_t byte_count = 0;
    for (const std::string& chunk : write_checkpoint(partition, epoch)) byte_count += chunk.size();
    return byte_count;
  }
  // The edges of node 0 whose last score is positive; the scan skips blocks by their ranges.
  std::size_t count_positive_scores(const Partition& partition, Epoch epoch) const {
    const std::array filters{PropertyFilter{PropertyId(score_count_), {Scalar::make_int(1)}}};
    const EdgeScan scan{.node = catalog_->make_key(LabelId(), Scalar::make_int(0)),
                        .filters = filters};
    ScanCursor cursor;
    WorkBudget budget = kUnlimitedWork;
    std::size_t count = 0;
    partition.get_snapshot(epoch)->scan_edges(scan, cursor, budget,
                                              [&](const EdgeView&) { return ++count > 0; });
    return count;
  }
  void expect_equal_contents(Epoch epoch) {
    EXPECT_EQ(hash_graph(limited_, epoch), hash_graph(unlimited_, epoch));
    EXPECT_EQ(limited_.get_snapshot(epoch)->get_digest(),
              unlimited_.get_snapshot(epoch)->get_digest());
    EXPECT_EQ(count_positive_scores(limited_, epoch), count_positive_scores(unlimited_, epoch));
  }

  const int score_count_ = GetParam().score_count;
  std::mt19937_64 random_{1};
  CatalogPtr catalog_ = std::make_shared<const Catalog>(make_catalog(make_schema(0), 1));
  std::shared_ptr<WideningAllowance> allowance_ = std::make_shared<WideningAllowance>(0);
  Partition limited_{PartitionId(), catalog_};
  Partition unlimited_{PartitionId(), catalog_};
  std::string records_;
};

TEST_P(WideningTest, ScatteredUpdatesTakeOnlyTheirCharge) {
  for (const std::int64_t stride : {2003, 101, 103}) {
    const std::uint64_t old_bytes = limited_.get_graph_used_bytes();
    const std::uint64_t old_estimate = limited_.estimate_checkpoint_bytes();
    std::uint64_t half_count = 0;
    for (std::int64_t index = 50; index < kEdgeCount; index += stride, half_count += 2)
      upsert_edge(index, score_count_);
    const std::uint64_t disk_charge =
        2 * records_.size() + half_count * compute_isolation_block_bytes(score_count_ + 1);
    const std::uint64_t memory_charge =
        disk_charge + half_count * (compute_isolation_branch_bytes(score_count_ + 1) +
                                    (is_wide_id(GetParam().first_id) ? kIsolationIndexBytes : 0));
    commit_epoch();
    EXPECT_LE(limited_.get_graph_used_bytes(), old_bytes + memory_charge);
    collect_garbage();
    EXPECT_LE(limited_.get_graph_used_bytes(), old_bytes + memory_charge);
    EXPECT_LE(limited_.estimate_checkpoint_bytes(), old_estimate + disk_charge);
  }
  const Epoch epoch = limited_.get_applied_epoch();
  EXPECT_LE(count_checkpoint_bytes(limited_, epoch), limited_.estimate_checkpoint_bytes());
  EXPECT_EQ(hash_graph(**load_checkpoint(write_checkpoint(limited_, epoch)), epoch),
            hash_graph(unlimited_, epoch));
}

TEST_P(WideningTest, MergesKeepTheCheckpointOfAnEarlierEpochWithinItsEstimate) {
  for (std::int64_t index = 0; index < kEdgeCount; index += 41) upsert_edge(index, score_count_);
  collect_garbage();
  const Epoch horizon = limited_.get_applied_epoch();
  const std::uint64_t estimate = limited_.estimate_checkpoint_bytes();
  for (std::int64_t index = 0; index < kEdgeCount; index += 41)
    upsert_edge(index, score_count_, /*is_null=*/true);
  collect_garbage(horizon);
  EXPECT_LE(count_checkpoint_bytes(limited_, horizon), estimate);
}

TEST_P(WideningTest, RowsStayIsolatedIfReplayDividesTheirNode) {
  for (std::int64_t index = 50; index < kEdgeCount; index += 101) upsert_edge(index, score_count_);
  collect_garbage();
  const Epoch epoch = limited_.get_applied_epoch();
  const std::unique_ptr<Partition> replayed = *load_checkpoint(write_checkpoint(limited_, epoch));
  const std::uint64_t old_bytes = replayed->estimate_checkpoint_bytes();
  for (std::int64_t count = 0; count < kEdgeCount; ++count) upsert_edge(0, 0);
  const ReplayedEpoch next{epoch + 1, static_cast<TimestampMs>(epoch.value), nullptr, records_};
  ShardedApplier applier(*replayed, {.shard_count = 4});
  applier.apply_epochs({&next, 1});
  applier.finish_replay();
  EXPECT_EQ(applier.get_division_count(), 2U);
  EXPECT_LE(replayed->estimate_checkpoint_bytes(), old_bytes * 3 / 2);
  commit_epoch();
  EXPECT_EQ(hash_graph(*replayed, next.epoch), hash_graph(limited_, next.epoch));
}

TEST_P(WideningTest, ContentsDoNotDependOnTheAllowance) {
  Epoch previous_epoch = limited_.get_applied_epoch();
  for (int round = 0; round < 6; ++round) {
    allowance_->set_bytes(round % 3 == 2 ? 100'000 : 0);
    for (int count = 0; count < 600; ++count) {
      // Half of the updates go to a few blocks, whose chains become long.
      const auto index = static_cast<std::int64_t>(random_() % (count % 2 == 0 ? kEdgeCount : 200));
      if (random_() % 4 == 0) {
        append_record(make_record(Operation::kDeleteEdge, index), records_);
      } else {
        upsert_edge(index, round == 0 ? 0 : score_count_, random_() % 4 == 0);
      }
    }
    const Epoch epoch = commit_epoch();
    if (round % 2 == 1) collect_garbage(previous_epoch);
    expect_equal_contents(std::exchange(previous_epoch, epoch));
  }
  expect_equal_contents(previous_epoch);
  EXPECT_GT(count_positive_scores(limited_, previous_epoch), 0U);
  const Result<IndexVerification> verification = limited_.verify_indexes(kUnlimitedWork);
  EXPECT_TRUE(verification && verification->is_pass_complete);
}

INSTANTIATE_TEST_SUITE_P(Shapes, WideningTest,
                         testing::Values(WideningCase{2, 100}, WideningCase{16, 100},
                                         WideningCase{60, 100}, WideningCase{60, 20'000},
                                         WideningCase{2, 100, std::int64_t{1} << 50},
                                         WideningCase{16, 20'000, std::int64_t{1} << 50}));

}  // namespace
}  // namespace epochgraph::graph_test
