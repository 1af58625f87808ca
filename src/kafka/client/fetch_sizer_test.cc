#include "kafka/client/fetch_sizer.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

constexpr std::uint64_t kMegabyte = 1'000'000;

TEST(FetchSizerTest, ShareFollowsLargeBatchesUntilTheyAreHighlyCompressed) {
  FetchSizer sizer;
  EXPECT_TRUE(sizer.update_share({3 * kMegabyte, 30, 3 * kMegabyte, 9 * kMegabyte}, true));
  EXPECT_EQ(sizer.get_min_share(), 200'000);
  sizer.start_session();
  EXPECT_FALSE(sizer.update_share({10 * kMegabyte, 0, 0, 40 * kMegabyte}, true));
  EXPECT_TRUE(sizer.update_share({11 * kMegabyte, 0, 0, 90 * kMegabyte}, true));
  EXPECT_EQ(sizer.get_min_share(), 0);
}

TEST(FetchSizerTest, BusyPartitionRaisesTheShareWithinTheMemoryBound) {
  const auto compute_share = [](std::uint64_t partition_count, std::uint64_t ratio) {
    FetchSizer sizer;
    sizer.update_share({.batch_bytes = 3 * kMegabyte,
                        .message_bytes = ratio * 3 * kMegabyte,
                        .full_count = 200,
                        .full_bytes = 3 * kMegabyte,
                        .share = 16 << 10,
                        .partition_count = partition_count},
                       true);
    return sizer.get_min_share();
  };
  EXPECT_EQ(compute_share(128, 1), 256 << 10);
  EXPECT_EQ(compute_share(128, 8), 64 << 10);
  EXPECT_EQ(compute_share(128, 9), 0);
  EXPECT_EQ(compute_share(1024, 4), 0);
}

TEST(FetchSizerTest, ShareStaysForOutliersAndCompressedBatches) {
  for (const FetchVolume& volume : {FetchVolume{3 * kMegabyte, 2, 2 * kMegabyte, 3 * kMegabyte},
                                    FetchVolume{30 * kMegabyte, 9, kMegabyte, 30 * kMegabyte},
                                    FetchVolume{3 * kMegabyte, 30, 3 * kMegabyte, 30 * kMegabyte}})
    EXPECT_FALSE(FetchSizer().update_share(volume, true));
}

}  // namespace
}  // namespace epochgraph
