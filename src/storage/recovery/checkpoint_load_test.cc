#include "storage/recovery/checkpoint_load.h"

#include <gtest/gtest.h>

namespace epochgraph::storage {
namespace {

constexpr std::uint64_t kGibibyte = std::uint64_t{1} << 30;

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
