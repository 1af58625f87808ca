#include "storage/widening_policy.h"

#include <gtest/gtest.h>

namespace epochgraph::storage {
namespace {

constexpr std::uint64_t kReserveBytes = 8000;

class WideningPolicyTest : public testing::Test {
 protected:
  static Headroom make_headroom(std::uint64_t room_bytes) {
    return {.limit_bytes = 1'000'000,
            .available_bytes = kReserveBytes + room_bytes,
            .reserve_bytes = kReserveBytes,
            .growth_log_bytes = room_bytes};
  }
  // Returns the allowance.
  std::uint64_t record_room(std::uint64_t memory_bytes, std::uint64_t disk_bytes,
                            std::optional<Epoch> applied_epoch = Epoch()) {
    headroom_ = {make_headroom(memory_bytes), make_headroom(disk_bytes)};
    policy_.divide_headroom(headroom_, applied_epoch);
    return policy_.get_allowance()->get_bytes();
  }

  WideningPolicy policy_;
  ResourceHeadroom headroom_;
};

TEST_F(WideningPolicyTest, AllowanceFollowsTheScarcerResource) {
  EXPECT_EQ(record_room(800, 8000), 100U);
  EXPECT_EQ(record_room(8000, 1600), 200U);
  EXPECT_EQ(record_room(8000, 0), 0U);
}

TEST_F(WideningPolicyTest, EventsAndTwoAllowancesLeaveThreeQuartersOfTheReserve) {
  for (const std::uint64_t room_bytes : {800, 8000, 16'000, 800'000}) {
    const std::uint64_t allowance_bytes = record_room(room_bytes, room_bytes);
    for (const Headroom& resource : {headroom_.memory, headroom_.disk}) {
      EXPECT_LE(resource.growth_log_bytes + 2 * allowance_bytes, room_bytes + kReserveBytes / 4);
      EXPECT_GE(resource.growth_log_bytes, room_bytes / 4 * 3);
    }
  }
}

TEST_F(WideningPolicyTest, AllowanceIsNotRenewedDuringABacklog) {
  policy_.record_committed_epoch(Epoch(100));
  ASSERT_EQ(record_room(8000, 8000, Epoch(1)), 1000U);
  ASSERT_TRUE(policy_.get_allowance()->try_take_bytes(600));
  EXPECT_EQ(record_room(8000, 8000, Epoch(99)), 400U);
  EXPECT_EQ(record_room(800, 8000, Epoch(99)), 100U);
  EXPECT_EQ(record_room(8000, 8000, std::nullopt), 100U);
  EXPECT_EQ(record_room(8000, 8000, Epoch(100)), 1000U);
}

}  // namespace
}  // namespace epochgraph::storage
