#include "resources/memory_budget.h"

#include <gmock/gmock.h>

#include <thread>

namespace epochgraph {
namespace {

using enum MemoryConsumer;
using enum MemoryPriority;
using testing::HasSubstr;

constexpr std::uint64_t kMebibyte = 1 << 20;

// The reserve is 160 MiB.
struct FakeMonitor final : MemoryMonitor {
  MemoryUsage read_usage() const override {
    ++read_count;
    return {0, {{ResourceKind::kCgroupMemory, 480 * kMebibyte, available_bytes}}};
  }

  std::uint64_t available_bytes = 300 * kMebibyte;
  mutable std::atomic<int> read_count = 0;
};

class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudgetTest() { budget_.measure_usage(); }

  FakeMonitor monitor_;
  MemoryBudget budget_{monitor_};
};

TEST_F(MemoryBudgetTest, EarlierPrioritiesHaveLessSpareMemory) {
  std::vector<std::uint64_t> spare_mebibytes(kMemoryPriorityCount);
  for (std::size_t index = 0; index < kMemoryPriorityCount; ++index)
    spare_mebibytes[index] = budget_.get_spare_bytes(static_cast<MemoryPriority>(index)) >> 20;
  EXPECT_THAT(spare_mebibytes,
              testing::ElementsAre(100, 120, 140, 160, 180, 220, 240, 260, 280, 290, 300));
}

TEST(MemoryFloorTest, EpochsLeaveRoomForTheAllocatorUnderASmallLimit) {
  const auto compute_floor = [](MemoryPriority priority, std::uint64_t limit_bytes) {
    return compute_memory_floor(priority, limit_bytes, compute_memory_reserve(limit_bytes, 0));
  };
  EXPECT_EQ(compute_floor(kClosingEpoch, 72 * kMebibyte), 3 * kMebibyte);
  EXPECT_EQ(compute_floor(kClosingEpoch, 144 * kMebibyte), 9 * kMebibyte);
  EXPECT_EQ(compute_floor(kClosingEpoch, 240 * kMebibyte), 12 * kMebibyte);
  EXPECT_EQ(compute_floor(kClosingEpoch, 480 * kMebibyte), 20 * kMebibyte);
  for (std::uint64_t limit_bytes = 64 * kMebibyte; limit_bytes < 1024 * kMebibyte; limit_bytes *= 2)
    EXPECT_LT(compute_floor(kClosingEpoch, limit_bytes), compute_floor(kDelete, limit_bytes));
}

TEST_F(MemoryBudgetTest, PromiseIsVisibleToOtherConsumersUntilItIsReleased) {
  {
    const auto query = budget_.reserve_bytes(kQuery, kQueries, 200 * kMebibyte);
    ASSERT_TRUE(query);
    EXPECT_EQ(budget_.measure_usage().limits[0].available_bytes, 100 * kMebibyte);
    EXPECT_FALSE(budget_.try_charge_bytes(kClosingEpoch, 90 * kMebibyte));
    const auto request = budget_.reserve_bytes(kRequest, kIngestRequests, 101 * kMebibyte);
    ASSERT_FALSE(request);
    EXPECT_EQ(request.get_error().code, ErrorCode::kThrottled);
    EXPECT_THAT(request.get_error().message, HasSubstr("largest consumers: queries 200 MiB"));
  }
  EXPECT_TRUE(budget_.reserve_bytes(kRequest, kIngestRequests, 300 * kMebibyte));
}

TEST_F(MemoryBudgetTest, PromiseRevokesEarlierCredit) {
  const auto request = budget_.reserve_bytes(kRequest, kIngestRequests, 290 * kMebibyte);
  ASSERT_TRUE(request);
  EXPECT_FALSE(budget_.try_charge_bytes(kClosingEpoch, 1000));
}

TEST_F(MemoryBudgetTest, AllocationOfAReleasedPromiseIsMeasuredBeforeTheNextCharge) {
  EXPECT_TRUE(budget_.reserve_bytes(kRequest, kIngestRequests, 290 * kMebibyte));
  monitor_.available_bytes = 10 * kMebibyte;
  EXPECT_FALSE(budget_.try_charge_bytes(kClosingEpoch, 1000));
}

TEST_F(MemoryBudgetTest, ChargesMeasureOncePerEighthOfTheRoom) {
  for (int index = 0; index < 35; ++index)
    EXPECT_TRUE(budget_.try_charge_bytes(kClosingEpoch, kMebibyte));
  EXPECT_EQ(monitor_.read_count, 1);
  monitor_.available_bytes = 20 * kMebibyte;
  EXPECT_FALSE(budget_.try_charge_bytes(kClosingEpoch, kMebibyte));
}

TEST_F(MemoryBudgetTest, QueuedBytesCountOnceBeforeAndAfterAMeasurement) {
  MemoryReservation bodies(budget_, kHttpRequests);
  bodies.set_held_bytes(30 * kMebibyte);
  monitor_.available_bytes -= 30 * kMebibyte;
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(bodies.get_queue_limit(), 50 * kMebibyte);
    EXPECT_EQ(budget_.get_queue_limit(kLeaderBatches), 45 * kMebibyte);
    budget_.measure_usage();
  }
}

TEST_F(MemoryBudgetTest, AssignmentReleasesTheReplacedReservation) {
  MemoryReservation reservation(budget_, kGraph);
  reservation.set_held_bytes(9 * kMebibyte);
  reservation = *budget_.reserve_bytes(kQuery, kQueries, 2 * kMebibyte);
  EXPECT_EQ(budget_.describe_largest_consumers(), "; largest consumers: queries 2 MiB");
  reservation = {};
  EXPECT_EQ(budget_.list_consumers().front().byte_count, 0);
}

TEST_F(MemoryBudgetTest, ConcurrentPromisesDoNotExceedTheSpareMemory) {
  std::vector<MemoryReservation> reservations(4);
  std::vector<std::jthread> threads;
  threads.reserve(reservations.size());
  for (MemoryReservation& reservation : reservations) {
    reservation = {budget_, kQueries};
    threads.emplace_back([&reservation] {
      while (reservation.reserve_bytes(kQuery, kMebibyte / 16)) {
      }
    });
  }
  threads.clear();
  EXPECT_EQ(budget_.list_consumers().front().byte_count, 240 * kMebibyte);
}

}  // namespace
}  // namespace epochgraph
