#include "gateway/query/projected_queue.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

class ProjectedQueueTest : public testing::Test {
 protected:
  // Starts one statement per millisecond, each after `queue_delay`.
  void start_statements(int count, Duration queue_delay) {
    for (int index = 0; index < count; ++index, now += 1ms)
      queue.record_start(now - queue_delay, now);
  }
  Duration project_delay(int statement_count) const {
    ProjectedQueue copy = queue;
    for (int index = 0; index < statement_count; ++index) copy.add_statement(now);
    return copy.get_delay(now);
  }

  ProjectedQueue queue;
  MonotonicTime now = MonotonicTime() + 1000s;
};

TEST_F(ProjectedQueueTest, DelayFollowsTheRateOfABackloggedQueue) {
  start_statements(700, 20ms);
  EXPECT_EQ(project_delay(100) / 1ms, 103);
}

TEST_F(ProjectedQueueTest, RateExpiresWithoutStartsOrWithoutABacklog) {
  start_statements(700, 20ms);
  now += 400ms;
  EXPECT_EQ(project_delay(100), 0s);
  start_statements(700, 20ms);
  start_statements(400, 0ms);
  EXPECT_EQ(project_delay(100), 0s);
}

TEST_F(ProjectedQueueTest, SingleStallCausesNoDelay) {
  for (const Duration stall : {50ms, 150ms, 300ms, 5000ms}) {
    start_statements(700, 0ms);
    now += stall;
    start_statements(1, stall);
    for (int index = 0; index < 700; ++index, start_statements(1, 0ms))
      ASSERT_EQ(project_delay(100), 0s) << "after a stall of " << stall / 1ms << " ms";
  }
}

}  // namespace
}  // namespace epochgraph
