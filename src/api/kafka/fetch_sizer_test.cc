#include "api/kafka/fetch_sizer.h"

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

TEST(FetchSizerTest, ShareStaysForOutliersAndCompressedBatches) {
  for (const FetchVolume& volume : {FetchVolume{3 * kMegabyte, 2, 2 * kMegabyte, 3 * kMegabyte},
                                    FetchVolume{30 * kMegabyte, 9, kMegabyte, 30 * kMegabyte},
                                    FetchVolume{3 * kMegabyte, 30, 3 * kMegabyte, 30 * kMegabyte}})
    EXPECT_FALSE(FetchSizer().update_share(volume, true));
}

}  // namespace
}  // namespace epochgraph
