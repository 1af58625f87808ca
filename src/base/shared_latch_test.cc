#include "base/shared_latch.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <thread>
#include <vector>

namespace epochgraph {
namespace {

bool try_write_on_other_thread(SharedLatch& latch) {
  return std::async(std::launch::async,
                    [&] { return std::unique_lock(latch, std::try_to_lock).owns_lock(); })
      .get();
}

TEST(SharedLatchTest, IsHeldUntilTheScopeOfItsFirstAcquisitionEnds) {
  SharedLatch outer_latch;
  SharedLatch inner_latch;
  {
    const ReadLatchScope outer_scope;
    outer_latch.hold_shared();
    {
      const ReadLatchScope inner_scope;
      outer_latch.hold_shared();
      inner_latch.hold_shared();
      EXPECT_FALSE(try_write_on_other_thread(inner_latch));
    }
    EXPECT_TRUE(try_write_on_other_thread(inner_latch));
    EXPECT_FALSE(try_write_on_other_thread(outer_latch));
  }
  EXPECT_TRUE(try_write_on_other_thread(outer_latch));
}

TEST(SharedLatchTest, ExcludesTheWriterForReadersBeyondTheFirstChunkOfSlots) {
  constexpr std::ptrdiff_t kIdleThreadCount = 2 * kReaderSlotsPerChunk;
  std::latch assigned_slots(kIdleThreadCount);
  std::latch test_end(1);
  std::vector<std::jthread> idle_threads;
  idle_threads.reserve(kIdleThreadCount);
  for (std::ptrdiff_t index = 0; index < kIdleThreadCount; ++index) {
    idle_threads.emplace_back([&] {
      const ReadLatchScope scope;
      assigned_slots.count_down();
      test_end.wait();
    });
  }
  assigned_slots.wait();
  SharedLatch latch;
  EXPECT_TRUE(try_write_on_other_thread(latch));
  std::jthread([&] {
    const ReadLatchScope scope;
    latch.hold_shared();
    EXPECT_FALSE(try_write_on_other_thread(latch));
  }).join();
  EXPECT_TRUE(try_write_on_other_thread(latch));
  test_end.count_down();
}

TEST(SharedLatchTest, AdmitsReadersWhileTheWriterWaitsForASlowReader) {
  SharedLatch latch;
  std::atomic<bool> has_written = false;
  std::jthread writer;
  const ReadLatchScope slow_scope;
  latch.hold_shared();
  writer = std::jthread([&] {
    const std::lock_guard lock(latch);
    has_written = true;
  });
  std::jthread([&] {
    for (int count = 0; count < 100; ++count) {
      std::this_thread::sleep_for(50us);
      const ReadLatchScope scope;
      latch.hold_shared();
    }
  }).join();
  EXPECT_FALSE(has_written);
}

TEST(SharedLatchTest, FailedAttemptLeavesTheLatchFreeAndIsReportedOnce) {
  SharedLatch latch;
  const LatchCounts initial_counts = get_thread_latch_counts();
  const ReadLatchScope scope;
  latch.lock();
  EXPECT_FALSE(latch.try_hold_shared());
  latch.unlock();
  EXPECT_EQ(get_thread_latch_counts().conflict_count, initial_counts.conflict_count + 1);
  EXPECT_EQ(get_thread_latch_counts().sleep_count, initial_counts.sleep_count);
  EXPECT_TRUE(latch.take_reader_conflict());
  EXPECT_FALSE(latch.take_reader_conflict());
  EXPECT_TRUE(try_write_on_other_thread(latch));
  EXPECT_TRUE(latch.try_hold_shared());
  EXPECT_FALSE(try_write_on_other_thread(latch));
}

TEST(SharedLatchTest, ReaderEntersDuringAWriteThatAdmitsReaders) {
  SharedLatch latch;
  bool has_read = false;
  const std::lock_guard lock(latch);
  const std::jthread reader([&] {
    const ReadLatchScope scope;
    latch.hold_shared();
    has_read = true;
  });
  while (!has_read) latch.admit_readers();
  const ReadLatchScope scope;
  EXPECT_FALSE(latch.try_hold_shared());
}

TEST(SharedLatchTest, IsFreeOnlyDuringTheWorkBesideReaders) {
  SharedLatch latch;
  const auto try_read = [&] {
    const ReadLatchScope scope;
    return latch.try_hold_shared(LatchWait::kLong);
  };
  latch.lock();
  bool has_read = false;
  latch.run_beside_readers([&] { has_read = try_read(); });
  EXPECT_TRUE(has_read);
  EXPECT_FALSE(try_read());
  latch.unlock();
  latch.run_beside_readers([] {});
  EXPECT_TRUE(try_read());
}

TEST(SharedLatchTest, WriterSkipsAdmissionsAfterASlowReader) {
  SharedLatch latch;
  {
    const ReadLatchScope scope;
    latch.hold_shared();
    ASSERT_FALSE(try_write_on_other_thread(latch));
  }
  const std::lock_guard lock(latch);
  int skipped_count = -1;
  for (bool has_read = false; !has_read && skipped_count < 100; ++skipped_count) {
    latch.run_beside_readers([&] {
      const ReadLatchScope scope;
      has_read = latch.try_hold_shared();
    });
  }
  EXPECT_EQ(skipped_count, 16);
}

bool try_read(SharedLatch& latch, ReaderPriority priority, LatchWait wait = LatchWait::kBrief) {
  const ReaderPriorityScope priority_scope(priority);
  const ReadLatchScope scope;
  return latch.try_hold_shared(wait);
}

// CRASH-104. An attempt fails if this thread is preempted for longer than the writer's turn.
TEST(SharedLatchTest, RefusesOnlyScansFromASlowScanUntilTheWriterEndsItsTurn) {
  bool is_refused = false;
  for (int attempt = 0; attempt < 1000 && !is_refused; ++attempt) {
    SharedLatch latch;
    {
      const ReaderPriorityScope priority_scope(ReaderPriority::kScan);
      const ReadLatchScope scope;
      latch.hold_shared();
      ASSERT_FALSE(latch.try_lock());
    }
    is_refused = !try_read(latch, ReaderPriority::kScan);
    ASSERT_TRUE(latch.try_lock());
    latch.unlock();
    is_refused &= !try_read(latch, ReaderPriority::kScan);
    EXPECT_TRUE(try_read(latch, ReaderPriority::kNormal));
    EXPECT_TRUE(try_read(latch, ReaderPriority::kScan, LatchWait::kLong));
    EXPECT_FALSE(latch.take_reader_conflict());
    latch.end_turn();
    EXPECT_TRUE(try_read(latch, ReaderPriority::kScan));
  }
  EXPECT_TRUE(is_refused);
}

// Starvation of either side is a timeout.
TEST(SharedLatchTest, WriterAndSlowReadersOfBothPrioritiesProgress) {
  SharedLatch latch;
  std::array<std::uint64_t, 2> values{};
  std::atomic<int> unfinished_count = 4;
  const auto read_slowly = [&](ReaderPriority priority) {
    const ReaderPriorityScope priority_scope(priority);
    for (int count = 0; unfinished_count > 0; std::this_thread::yield()) {
      const ReadLatchScope scope;
      if (!latch.try_hold_shared()) continue;
      const std::uint64_t first_value = values[0];
      spin_until([] { return false; }, 200us);
      EXPECT_EQ(values[1], first_value);
      if (++count == 50) --unfinished_count;
    }
  };
  const std::jthread first_scan(read_slowly, ReaderPriority::kScan);
  const std::jthread second_scan(read_slowly, ReaderPriority::kScan);
  const std::jthread short_read(read_slowly, ReaderPriority::kNormal);
  for (int count = 0; unfinished_count > 0; std::this_thread::yield()) {
    const std::unique_lock lock(latch, std::try_to_lock);
    if (!lock) continue;
    for (std::uint64_t& value : values) ++value;
    latch.admit_readers();
    if (++count == 200) --unfinished_count;
  }
}

// Every thread runs until all have reached their count, so starvation or a deadlock is a timeout.
TEST(SharedLatchTest, ExcludesWritersFromReadersThatNestInOppositeOrders) {
  struct Counters {
    SharedLatch latch;
    std::array<std::uint64_t, 32> values{};
  };
  std::array<Counters, 2> counters;
  constexpr int kThreadCount = 6;
  std::atomic<int> finished_count = 0;
  const auto repeat_action = [&](auto action) {
    for (int count = 1; finished_count < kThreadCount; ++count) {
      action();
      if (count == 300) ++finished_count;
    }
  };
  std::vector<std::jthread> threads;
  for (Counters& written : counters) {
    threads.emplace_back(repeat_action, [&written] {
      const std::lock_guard lock(written.latch);
      for (std::uint64_t& value : written.values) ++value;
    });
  }
  while (threads.size() < kThreadCount) {
    threads.emplace_back(repeat_action, [&, first = threads.size() % 2] {
      const ReadLatchScope scope;
      for (Counters* read : {&counters[first], &counters[1 - first]}) {
        read->latch.hold_shared();
        EXPECT_EQ(read->values.front(), read->values.back());
      }
    });
  }
}

}  // namespace
}  // namespace epochgraph
