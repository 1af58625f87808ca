#include "io/thread_scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace epochgraph {
namespace {

TEST(ThreadSchedulingTest, ChangesOnlyTheCallingThreadAndKeepsItsNiceValue) {
  if (sched_getscheduler(0) != SCHED_OTHER) GTEST_SKIP() << "the test needs the default policy";
  std::thread([] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, gettid(), 19), 0);
    request_time_slice(200us);
    EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
    request_batch_scheduling();
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    EXPECT_EQ(getpriority(PRIO_PROCESS, gettid()), 19);
  }).join();
  EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
}

TEST(ThreadSchedulingTest, KeepsAPolicyThatTheOperatorChose) {
  std::thread([] {
    const sched_param parameters{};
    ASSERT_EQ(sched_setscheduler(0, SCHED_IDLE, &parameters), 0);
    request_time_slice(200us);
    request_batch_scheduling();
    EXPECT_EQ(sched_getscheduler(0), SCHED_IDLE);
  }).join();
}

}  // namespace
}  // namespace epochgraph
