// The purge of a dropped time property, for each way in which a list can depend on it.
#include <gtest/gtest.h>

#include <set>

#include "graph/test_support.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

// With this padding a block has 8 rows, so the hub's list has a neighbor index or a window index.
constexpr int kPaddingCount = 250;
constexpr std::size_t kEdgeCount = 300;
constexpr std::uint64_t kNeighborCount = 50;
constexpr WorkBudget kPartialBudget = 20'000;

struct EdgeIds {
  std::string_view type;
  int bit_count = 0;
};

class SchemaPurgerTest : public testing::TestWithParam<EdgeIds> {
 protected:
  static std::string make_schema_json(std::string_view time_declaration) {
    std::string padding;
    for (int index = 0; index < kPaddingCount; ++index)
      padding += fmt::format(R"(, "p{}": "int")", index);
    return fmt::format(R"({{"nodes": {{"N": {{"id": "int"}}}}, "edges": {{"E": {{
        "endpoints": [["N", "N"]], "id": "{}", "props": {{{} "amount": "int" {}}}}}}}}})",
                       GetParam().type, time_declaration, padding);
  }

  // Epoch 1 has edges from node 0 with random times. Epoch 2 drops the times.
  static std::unique_ptr<Partition> create_partition() {
    const auto catalog =
        std::make_shared<const Catalog>(make_catalog(make_schema_json(R"("at": "timestamp",)"), 1));
    std::string records;
    for (std::size_t index = 0; index < kEdgeCount; ++index) {
      const auto id = static_cast<std::int64_t>(mix_bits(index + 1) >> (64 - GetParam().bit_count));
      const std::string id_text = std::to_string(id);
      Record record{
          Operation::kUpsertEdge,
          {LabelId(), Scalar::make_int(0)},
          {LabelId(), Scalar::make_int(static_cast<std::int64_t>(1 + index % kNeighborCount))},
          EdgeTypeId(),
          GetParam().type == "string" ? Scalar::make_string(id_text) : Scalar::make_int(id)};
      const auto time = static_cast<TimestampMs>(mix_bits(index + kEdgeCount) >> 24);
      record.properties = {{PropertyId(0), Scalar::make_timestamp(time)},
                           {PropertyId(1), Scalar::make_int(id)}};
      append_record(record, records);
    }
    auto partition = std::make_unique<Partition>(PartitionId(), catalog);
    partition->apply_epoch(Epoch(1), 0, catalog,
                           slice_records(std::array{std::string_view(records)}, *catalog)[0]);
    const Catalog changed =
        *apply_schema(*catalog, *parse_schema_json(make_schema_json("")), SchemaConsent::kDataLoss);
    partition->apply_epoch(Epoch(2), 0, std::make_shared<const Catalog>(changed), {});
    partition->advance_horizon(Epoch(2));
    return partition;
  }

  static std::vector<std::string> checkpoint_next_epoch(Partition& partition) {
    partition.apply_epoch(partition.get_applied_epoch() + 1, 0, nullptr, {});
    partition.advance_horizon(partition.get_applied_epoch());
    return write_checkpoint(partition, partition.get_applied_epoch());
  }

  static std::size_t count_stored_times(const Partition& partition) {
    std::size_t time_count = 0;
    for (std::uint64_t id = 0; id <= kNeighborCount; ++id) {
      const AdjacencyKey list{EdgeTypeId(),
                              id == 0 ? EdgeDirection::kOutgoing : EdgeDirection::kIncoming};
      ScanCursor cursor;
      WorkBudget budget = kUnlimitedWork;
      partition.get_latest_snapshot().scan_edges(
          {NodeKey{id}, list}, cursor, budget, [&](const EdgeView& edge) {
            time_count += edge.get_property(PropertyId(0)).is_null() ? 0 : 1;
            return true;
          });
    }
    return time_count;
  }

  // Continues `cursor_` for up to `max_count` edges.
  void scan_edges(const Partition& partition, std::size_t max_count) {
    WorkBudget budget = kUnlimitedWork;
    partition.get_latest_snapshot().scan_edges(
        {.list = {EdgeTypeId(), EdgeDirection::kOutgoing}}, cursor_, budget,
        [&](const EdgeView& edge) {
          EXPECT_TRUE(amounts_.insert(edge.get_property(PropertyId(1)).bits).second);
          return --max_count > 0;
        });
  }

  ScanCursor cursor_;
  std::set<std::int64_t> amounts_;
};

TEST_P(SchemaPurgerTest, CheckpointHasNoTimesAfterAnInterruptedPurge) {
  std::unique_ptr<Partition> partition = create_partition();
  partition->run_maintenance_step(kPartialBudget);
  partition = *load_checkpoint(checkpoint_next_epoch(*partition));
  EXPECT_GT(count_stored_times(*partition), 0U);
  finish_maintenance(*partition);
  partition = *load_checkpoint(checkpoint_next_epoch(*partition));
  EXPECT_EQ(count_stored_times(*partition), 0U);
  scan_edges(*partition, SIZE_MAX);
  EXPECT_EQ(amounts_.size(), kEdgeCount);
}

TEST_P(SchemaPurgerTest, CursorResumesOnlyOnAReplicaWithTheSameOrder) {
  const std::array replicas{create_partition(), create_partition()};
  finish_maintenance(*replicas[0]);
  replicas[1]->run_maintenance_step(kPartialBudget);
  const auto restarted = *load_checkpoint(checkpoint_next_epoch(*replicas[0]));
  const auto interrupted = *load_checkpoint(checkpoint_next_epoch(*replicas[1]));
  scan_edges(*replicas[0], kEdgeCount / 2);
  for (const Partition* partition : {replicas[1].get(), interrupted.get()}) {
    EXPECT_EQ(static_cast<bool>(catch_error([&] { scan_edges(*partition, 1); })),
              GetParam().bit_count <= 40);
  }
  scan_edges(*restarted, SIZE_MAX);
  EXPECT_EQ(amounts_.size(), kEdgeCount);
}

TEST_P(SchemaPurgerTest, CursorResumesAfterALaterEpochAddsAWideId) {
  const std::unique_ptr<Partition> partition = create_partition();
  scan_edges(*partition, 1);
  const NodeReference node{LabelId(), Scalar::make_int(1)};
  std::string records;
  append_record({Operation::kUpsertEdge, node, node, EdgeTypeId(),
                 GetParam().type == "string" ? Scalar::make_string("new")
                                             : Scalar::make_int(std::int64_t{1} << 60)},
                records);
  partition->apply_epoch(Epoch(3), 0, nullptr, records);
  EXPECT_TRUE(partition->get_snapshot(Epoch(2))->can_resume_edge_scan(EdgeTypeId(), cursor_));
}

TEST_P(SchemaPurgerTest, MovesRowsOnlyWithSpareMemory) {
  const std::unique_ptr<Partition> partition = create_partition();
  const MaintenanceLimits limits{.spare_bytes = 0, .may_purge_early = false};
  const std::uint64_t version_bytes = partition->get_statistics().version_bytes;
  while (partition->has_maintenance_work(limits)) partition->run_maintenance_step(1000, limits);
  EXPECT_LE(partition->get_statistics().version_bytes, version_bytes);
  EXPECT_GT(count_stored_times(*partition), 0U);
  finish_maintenance(*partition);
  EXPECT_EQ(count_stored_times(**load_checkpoint(checkpoint_next_epoch(*partition))), 0U);
}

// Returns the retention periods of 1 s that the purge of 300,000 half-edges takes.
int count_purge_periods(const MaintenanceLimits& limits) {
  const auto make_schema_json = [](std::string_view properties) {
    return fmt::format(R"({{"nodes": {{"N": {{"id": "int"}}}}, "edges": {{"E": {{
        "endpoints": [["N", "N"]], "id": "int", "props": {{{}}}}}}}}})",
                       properties);
  };
  const Catalog catalog = make_catalog(make_schema_json(R"("at": "timestamp")"), 1);
  const NodeReference node{LabelId(), Scalar::make_int(0)};
  std::string records;
  for (std::int64_t index = 0; index < 150'000; ++index) {
    append_record({Operation::kUpsertEdge,
                   node,
                   node,
                   EdgeTypeId(),
                   Scalar::make_int((std::int64_t{1} << 60) + index),
                   {{PropertyId(), Scalar::make_timestamp(index)}}},
                  records);
  }
  Partition partition(PartitionId(), std::make_shared<const Catalog>(catalog));
  partition.apply_epoch(Epoch(1), 0, nullptr, records);
  partition.apply_epoch(
      Epoch(2), 0,
      std::make_shared<const Catalog>(*apply_schema(
          catalog, *parse_schema_json(make_schema_json("")), SchemaConsent::kDataLoss)),
      {});
  for (int period_count = 0;; ++period_count) {
    const Epoch horizon = partition.get_applied_epoch();
    partition.apply_epoch(horizon + 1, TimestampMs{1000} * (period_count + 1), nullptr, {});
    bool has_time = false;
    for (const EdgeDirection direction : {EdgeDirection::kOutgoing, EdgeDirection::kIncoming}) {
      ScanCursor cursor;
      WorkBudget budget = kUnlimitedWork;
      partition.get_latest_snapshot().scan_edges(
          {NodeKey{}, {EdgeTypeId(), direction}}, cursor, budget, [&](const EdgeView& edge) {
            has_time = has_time || !edge.get_property(PropertyId()).is_null();
            return !has_time;
          });
    }
    if (!has_time) return period_count;
    partition.advance_horizon(horizon);
    while (partition.has_maintenance_work(limits)) partition.run_maintenance_step(100'000, limits);
  }
}

TEST(SchemaPurgerPaceTest, FinishesWithinTheMaximumDuration) {
  EXPECT_GE(count_purge_periods({}), 3);
  EXPECT_EQ(count_purge_periods({.max_purge_duration_ms = 1000}), 1);
}

INSTANTIATE_TEST_SUITE_P(Ids, SchemaPurgerTest,
                         testing::Values(EdgeIds{"string", 63}, EdgeIds{"int", 63},
                                         EdgeIds{"int", 39}));

}  // namespace
}  // namespace epochgraph::graph_test
