#include "storage/recovery/checkpoint_load.h"

#include <gtest/gtest.h>

#include "simulator/simulated_disk.h"

namespace epochgraph::storage {
namespace {

constexpr std::uint64_t kGibibyte = std::uint64_t{1} << 30;

TEST(CheckpointLoadTest, StepEndsAtARefusedBatchAndTheNextOneRepeatsIt) {
  SimulatedDisk disk;
  ASSERT_TRUE(disk.create_directories("/data"));
  CheckpointFileWriter writer(disk, "/data", {});
  for (const char* batch : {"first", "second"}) ASSERT_TRUE(writer.append_batch(batch));
  ASSERT_TRUE(writer.commit_checkpoint());
  CheckpointFileReader reader(disk, get_checkpoint_path("/data", {}));
  EXPECT_TRUE(reader.read_step([](std::uint64_t, bool) { return false; })->is_refused());
  const auto allow_first_batch = [](std::uint64_t, bool is_first_batch) { return is_first_batch; };
  EXPECT_EQ(reader.read_step(allow_first_batch)->batches, std::vector<std::string>{"first"});
  const CheckpointFileReader::Step last = get_or_throw(reader.read_step(allow_first_batch));
  EXPECT_EQ(last.batches, std::vector<std::string>{"second"});
  EXPECT_TRUE(last.is_last);
}

// CRASH-241.
TEST(CheckpointLoadTest, BoundedLoadHasTheThreadsWhoseBuffersFitInTheReserve) {
  EXPECT_EQ(plan_bounded_load(16 * kGibibyte, 4).thread_count, 4U);
  EXPECT_EQ(plan_bounded_load(16 * kGibibyte, 64).thread_count, 11U);
  EXPECT_EQ(plan_bounded_load(4 * kGibibyte, 64).thread_count, 3U);
  EXPECT_EQ(plan_bounded_load(kGibibyte, 64).thread_count, 1U);
  EXPECT_EQ(plan_bounded_load(1000, 64).thread_count, 1U);
}

}  // namespace
}  // namespace epochgraph::storage
