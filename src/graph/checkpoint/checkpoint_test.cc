// Damaged checkpoints. partition_model_test.cc covers the contents of intact ones.
#include "graph/checkpoint/checkpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/test_workload.h"

namespace epochgraph::graph_test {
namespace {

std::vector<std::string> write_random_checkpoint() {
  RandomWorkload workload(1, 1);
  Partition partition(PartitionId(), std::make_shared<const Catalog>(workload.get_catalog()));
  std::string records;
  for (int index = 0; index < 300; ++index) append_record(workload.make_record(), records);
  partition.apply_epoch(Epoch(1), workload.get_timestamp(), nullptr, records);
  std::vector<std::string> chunks;
  for (CheckpointWriter writer(partition, Epoch(1)); !writer.is_done();)
    chunks.push_back(writer.write_chunk(20));
  return chunks;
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
    const Result<std::unique_ptr<Partition>> loaded = load_checkpoint(damaged);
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
