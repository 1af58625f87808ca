// Damaged checkpoints and parallel loads. partition_model_test.cc covers the contents of intact
// ones.
#include "graph/checkpoint/checkpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/test_workload.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

std::vector<std::string> write_small_chunks(const Partition& partition) {
  std::vector<std::string> chunks;
  for (CheckpointWriter writer(partition, partition.get_applied_epoch()); !writer.is_done();)
    chunks.push_back(writer.write_chunk(20));
  return chunks;
}

std::vector<std::string> write_random_checkpoint() {
  RandomWorkload workload(1, 1);
  Partition partition(PartitionId(), std::make_shared<const Catalog>(workload.get_catalog()));
  std::string records;
  for (int index = 0; index < 300; ++index) append_record(workload.make_record(), records);
  partition.apply_epoch(Epoch(1), workload.get_timestamp(), nullptr, records);
  return write_small_chunks(partition);
}

Result<std::unique_ptr<Partition>> load_in_parallel(const std::vector<std::string>& chunks) {
  CheckpointLoader loader({.thread_count = 3, .min_run_bytes = 200});
  for (const std::string& chunk : chunks) RETURN_IF_ERROR(loader.load_chunk(chunk));
  return loader.finish_loading();
}

// The calling thread builds some runs of the first half, and all of the second.
Result<std::unique_ptr<Partition>> load_with_short_runs(const std::vector<std::string>& chunks) {
  CheckpointLoader loader({.thread_count = 3, .min_run_bytes = 200, .max_run_bytes = 600});
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    if (index == chunks.size() / 2) loader.stop_buffering();
    RETURN_IF_ERROR(loader.load_chunk(chunks[index]));
  }
  return loader.finish_loading();
}

bool contains_bits(std::string_view bytes, std::uint32_t value) {
  std::uint64_t window = 0;
  for (const unsigned char byte : bytes) {
    window = window >> 8 | std::uint64_t{byte} << 32;
    for (int shift = 1; shift <= 8; ++shift) {
      if (static_cast<std::uint32_t>(window >> shift) == value) return true;
    }
  }
  return false;
}

TEST(CheckpointTest, RemovedValueDoesNotRemainAsTheBaseOfABlock) {
  constexpr std::uint32_t kId = 1'798'147'859;
  constexpr std::uint32_t kPhone = 1'283'333'525;
  Partition partition(PartitionId(), std::make_shared<const Catalog>(make_catalog(
                                         R"({"nodes": {"A": {"id": "int"}},
          "edges": {"E": {"endpoints": [["A", "A"]], "props": {"phone": "int"}}}})",
                                         1)));
  const auto encode_edge = [](std::int64_t from_id, std::int64_t to_id, std::int64_t phone) {
    Record record{Operation::kUpsertEdge,
                  {LabelId(), Scalar::make_int(from_id)},
                  {LabelId(), Scalar::make_int(to_id)}};
    record.properties.push_back({PropertyId(), Scalar::make_int(phone)});
    std::string records;
    append_record(record, records);
    return records;
  };
  const auto apply_and_write = [&](const std::string& records) {
    const Epoch epoch(partition.get_applied_epoch().value + 1);
    partition.apply_epoch(epoch, 0, nullptr, records);
    partition.advance_horizon(epoch);
    finish_maintenance(partition);
    std::string bytes;
    for (const std::string& chunk : write_small_chunks(partition)) bytes += chunk;
    return bytes;
  };
  // Each pair of values fills a field of 8 bits, so the base is exactly the smaller one.
  std::string bytes = apply_and_write(encode_edge(1, kId, 0) + encode_edge(1, kId + 255, 0) +
                                      encode_edge(2, 3, kPhone) + encode_edge(2, 4, kPhone + 255));
  ASSERT_TRUE(contains_bits(bytes, kId) && contains_bits(bytes, kPhone));
  std::string records = encode_edge(2, 3, kPhone + 200);
  append_record({Operation::kDeleteNode, {LabelId(), Scalar::make_int(kId)}}, records);
  bytes = apply_and_write(records);
  EXPECT_FALSE(contains_bits(bytes, kId));
  EXPECT_FALSE(contains_bits(bytes, kPhone));
  EXPECT_TRUE(load_in_parallel(write_small_chunks(partition)));
}

// One replica restarts every few epochs, and must stay equal to one that never does.
TEST(CheckpointTest, ParallelLoadYieldsEquivalentPartition) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    RandomWorkload workload(seed, 2);
    auto catalog = std::make_shared<const Catalog>(workload.get_catalog());
    Partition expected(PartitionId(), catalog);
    auto restarted = std::make_unique<Partition>(PartitionId(), catalog);
    for (Epoch epoch(1); epoch.value <= 12; ++epoch) {
      workload.begin_epoch(epoch);
      catalog = std::make_shared<const Catalog>(workload.get_catalog());
      std::string records;
      for (int index = 0; index < 1500; ++index) append_record(workload.make_record(), records);
      const std::string slice = slice_records(std::array{std::string_view(records)}, *catalog)[0];
      const auto apply_slice = [&](Partition& partition) {
        finish_maintenance(partition);
        partition.apply_epoch(epoch, workload.get_timestamp(), catalog, slice);
        const std::uint64_t old_hash = finish_hash(GraphHasher(*partition.get_snapshot(epoch - 1)));
        partition.advance_horizon(epoch);
        return std::pair(old_hash, finish_hash(GraphHasher(partition.get_latest_snapshot())));
      };
      ASSERT_EQ(apply_slice(*restarted), apply_slice(expected)) << "seed " << seed;
      if (epoch.value % 3 != 0) continue;
      restarted = get_or_throw(load_in_parallel(write_small_chunks(*restarted)));
      if (epoch.value % 6 == 3)
        restarted = get_or_throw(load_with_short_runs(write_small_chunks(*restarted)));
    }
  }
}

TEST(CheckpointTest, RefusesMissingAndRepeatedChunks) {
  const std::vector<std::string> chunks = write_random_checkpoint();
  ASSERT_GT(chunks.size(), 2U);
  EXPECT_TRUE(load_checkpoint(chunks).is_ok());
  EXPECT_EQ(load_checkpoint({}).get_error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(load_checkpoint({chunks.begin(), chunks.end() - 1}).get_error().code,
            ErrorCode::kDataLoss);
  EXPECT_EQ(load_checkpoint({chunks.begin() + 1, chunks.end()}).get_error().code,
            ErrorCode::kDataLoss);
  EXPECT_EQ(load_checkpoint({chunks[0], chunks[0]}).get_error().code, ErrorCode::kDataLoss);
}

TEST(CheckpointTest, NamesUnknownVersion) {
  std::vector<std::string> chunks = write_random_checkpoint();
  chunks[0][1] = 9;
  EXPECT_THAT(load_checkpoint(chunks).get_error().message, testing::HasSubstr("version 9"));
}

// Checksums are the caller's job, so some damage goes unnoticed; it must not corrupt memory.
TEST(CheckpointTest, DamagedBytesFailOrYieldUsablePartition) {
  const std::vector<std::string> chunks = write_random_checkpoint();
  std::mt19937_64 random(1);
  int failure_count = 0;
  for (int round = 0; round < 2000; ++round) {
    std::vector<std::string> damaged = chunks;
    std::string& chunk = damaged[random() % damaged.size()];
    chunk[random() % chunk.size()] ^= static_cast<char>(1 << random() % 8);
    const Result<std::unique_ptr<Partition>> loaded =
        round % 8 == 0 ? load_in_parallel(damaged) : load_checkpoint(damaged);
    if (loaded) {
      EXPECT_FALSE(write_checkpoint(**loaded, (*loaded)->get_applied_epoch()).empty());
    } else {
      EXPECT_THAT(loaded.get_error().code,
                  testing::AnyOf(ErrorCode::kDataLoss, ErrorCode::kIoError));
      ++failure_count;
    }
  }
  EXPECT_GT(failure_count, 100);
}

}  // namespace
}  // namespace epochgraph::graph_test
