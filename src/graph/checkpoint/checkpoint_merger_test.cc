#include "graph/checkpoint/checkpoint_merger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "graph/test_workload.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

using PartitionPtr = std::unique_ptr<Partition>;

// The replicas write alternate sections, whose chunks interleave at random.
Result<PartitionPtr> copy_sections(const std::array<PartitionPtr, 2>& replicas, Epoch epoch,
                                   std::uint32_t section_count) {
  std::deque<CheckpointWriter> writers;
  for (std::uint32_t index = 0; index < section_count; ++index)
    writers.emplace_back(*replicas[index % 2], epoch, CheckpointSection{index, section_count});
  std::mt19937 random(section_count);
  std::vector<std::string> chunks;
  for (CheckpointMerger merger(section_count); !merger.is_done();) {
    const auto index = static_cast<std::uint32_t>(random() % section_count);
    if (writers[index].is_done()) continue;
    RETURN_IF_ERROR(merger.add_chunk(index, writers[index].write_chunk(50), chunks));
  }
  return load_checkpoint(chunks);
}

std::uint64_t hash_graph(const Partition& partition, Epoch epoch) {
  return finish_hash(GraphHasher(*partition.get_snapshot(epoch)));
}

// Equal graphs whose dictionaries have their codes in opposite order. One string has no code and
// exceeds a chunk.
std::array<PartitionPtr, 2> make_replicas(std::int64_t text_count) {
  const auto catalog = std::make_shared<const Catalog>(make_catalog(
      R"({"nodes": {"N": {"id": "int"}},
          "edges": {"E": {"endpoints": [["N", "N"]], "props": {"note": "string"}}}})",
      1));
  std::array<PartitionPtr, 2> replicas;
  for (const bool is_reversed : {false, true}) {
    std::string records;
    for (std::int64_t count = 0; count < text_count; ++count) {
      const std::int64_t index = is_reversed ? text_count - 1 - count : count;
      const std::string note =
          fmt::format("{:{}}", index, index == 7 ? CheckpointWriter::kMaxChunkBytes + 1 : 1);
      append_record({Operation::kUpsertEdge,
                     {LabelId(), Scalar::make_int(index % 3)},
                     {LabelId(), Scalar::make_int(index)},
                     EdgeTypeId(),
                     {},
                     {{PropertyId(), Scalar::make_string(note)}}},
                    records);
    }
    auto replica = std::make_unique<Partition>(PartitionId(), catalog);
    // The record digest restarts between these epochs.
    replica->apply_epoch(Epoch(1), 60'000, nullptr, records);
    replica->apply_epoch(Epoch(2), 60'001, nullptr, {});
    replicas[is_reversed ? 1 : 0] = std::move(replica);
  }
  return replicas;
}

TEST(CheckpointMergerTest, JoinsSectionsOfRandomGraphAtOldEpoch) {
  for (const std::uint32_t section_count : {1U, 2U, 7U, CheckpointSection::kMaxCount}) {
    RandomWorkload workload(section_count, 2);
    auto catalog = std::make_shared<const Catalog>(workload.get_catalog());
    std::array<PartitionPtr, 2> replicas;
    for (PartitionPtr& replica : replicas)
      replica = std::make_unique<Partition>(PartitionId(), catalog);
    for (Epoch epoch(1); epoch.value <= 12; ++epoch) {
      if (workload.begin_epoch(epoch))
        catalog = std::make_shared<const Catalog>(workload.get_catalog());
      std::string records;
      while (records.size() < 8000) append_record(workload.make_record(), records);
      for (const PartitionPtr& replica : replicas) {
        replica->apply_epoch(epoch, workload.get_timestamp(), catalog,
                             slice_records(std::array{std::string_view(records)}, *catalog)[0]);
        finish_maintenance(*replica);
      }
    }
    EXPECT_EQ(hash_graph(**copy_sections(replicas, Epoch(10), section_count), Epoch(10)),
              hash_graph(*replicas[0], Epoch(10)));
  }
}

TEST(CheckpointMergerTest, TranslatesConflictingDictionaryCodes) {
  const std::array<PartitionPtr, 2> replicas = make_replicas(600);
  EXPECT_EQ(hash_graph(**copy_sections(replicas, Epoch(2), 4), Epoch(2)),
            hash_graph(*replicas[0], Epoch(2)));
}

TEST(CheckpointMergerTest, RefusesSectionsThatCannotBeJoined) {
  const std::array<PartitionPtr, 2> replicas = make_replicas(9000);
  EXPECT_THAT(copy_sections(replicas, Epoch(1), 2).get_error().message,
              testing::HasSubstr("different headers"));
  EXPECT_THAT(copy_sections(replicas, Epoch(2), 2).get_error().message,
              testing::HasSubstr("too many dictionary codes"));
  EXPECT_TRUE(copy_sections(replicas, Epoch(2), 1));
}

}  // namespace
}  // namespace epochgraph::graph_test
