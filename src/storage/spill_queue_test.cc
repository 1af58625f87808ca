#include "storage/spill_queue.h"

#include <gmock/gmock.h>

#include <random>

#include "sequencer/test_cluster.h"

namespace epochgraph::storage {
namespace {

class SpillQueueTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(server_.disk.create_directories(context_.directory)); }

  void push_record(std::size_t size) {
    expected_records_.push_back(std::to_string(++pushed_count_) + std::string(size, 'x'));
    queue_.push_record(expected_records_.back());
  }

  void pop_record() {
    const std::optional<std::string> record = queue_.try_pop_record();
    if (!record) return;
    ASSERT_FALSE(expected_records_.empty());
    EXPECT_TRUE(*record == expected_records_.front());
    expected_records_.pop_front();
  }

  void pop_all_records() {
    for (int count = 0; count < 10'000 && !queue_.is_empty(); ++count) {
      pop_record();
      cluster_.run_for(1ms);
    }
    EXPECT_EQ(expected_records_.size(), 0U);
    EXPECT_EQ(queue_.get_byte_count(), 0U);
    EXPECT_EQ(queue_.get_unwritten_bytes(), 0U);
  }

  void push_ten_chunks() {
    for (int count = 0; count < 10; ++count) push_record(SpillQueue::kChunkBytes);
    cluster_.run_for(1s);
  }

  TestCluster cluster_{ClusterShape{}};
  SimulatedServer& server_ = cluster_.simulator.add_server(ServerId(20), cluster_.catalog);
  StorageContext context_{server_.start_process(), {}};
  SpillQueue queue_{context_, [] {}};
  std::deque<std::string> expected_records_;
  int pushed_count_ = 0;
};

TEST_F(SpillQueueTest, KeepsTheOrderWhileReadsAndWritesAlternate) {
  std::mt19937 random(1);
  for (int step = 0; step < 2000; ++step) {
    const unsigned push_percent = step / 100 % 2 == 0 ? 70 : 10;
    random() % 100 < push_percent ? push_record(random() % 200'000) : pop_record();
    if (random() % 3 == 0) cluster_.run_for(1ms);
  }
  pop_all_records();
}

TEST_F(SpillQueueTest, FreesItsMemoryAndLeavesNoFile) {
  push_ten_chunks();
  EXPECT_EQ(queue_.get_unwritten_bytes(), 0U);
  EXPECT_THAT(*server_.disk.list_directory(context_.directory), testing::IsEmpty());
  pop_all_records();
}

TEST_F(SpillQueueTest, KeepsTheRecordsOfAFailedWrite) {
  push_ten_chunks();
  server_.disk.set_capacity(1);
  push_ten_chunks();
  EXPECT_FALSE(queue_.can_write());
  pop_all_records();
}

TEST_F(SpillQueueTest, ReadsWithoutAvailableMemoryOnlyIfTheCheckIsDisabled) {
  push_ten_chunks();
  server_.memory.limit_bytes = 1 << 30;
  server_.memory.get_used_bytes = [] { return 1 << 30; };
  context_.memory_guard.record_usage(server_.memory.read_usage());
  pop_record();
  cluster_.run_for(1s);
  EXPECT_FALSE(queue_.try_pop_record().has_value());
  queue_.disable_memory_check();
  pop_all_records();
}

TEST_F(SpillQueueTest, LeavesTwiceTheDiskReserve) {
  // The reserve is 25 MiB.
  cluster_.simulator.get_server(context_.server_id).disk.set_capacity(100 << 20);
  context_.disk.measure_space();
  context_.disk.record_written_bytes(50 << 20);
  push_ten_chunks();
  EXPECT_EQ(queue_.get_unwritten_bytes(), queue_.get_byte_count());
  pop_all_records();
}

}  // namespace
}  // namespace epochgraph::storage
