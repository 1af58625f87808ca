#include "io/thread_scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "io/epoll_event_loop.h"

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

TEST(ThreadSchedulingTest, LoopLeavesItsCpuOnlyWhilePinningIsSuspended) {
  std::thread([] {
    const std::vector<int> cpus = list_thread_cpus();
    EpollEventLoop loop(1);
    loop.set_pinning_suspended(false);
    EXPECT_FALSE(loop.is_pinned());
    loop.pin_to_cpu(cpus.back(), cpus);
    for (const bool is_suspended : {false, true, true, false}) {
      loop.set_pinning_suspended(is_suspended);
      EXPECT_EQ(loop.is_pinned(), !is_suspended);
      EXPECT_EQ(list_thread_cpus(), is_suspended ? cpus : std::vector{cpus.back()});
    }
  }).join();
}

TEST(ThreadSchedulingTest, UnpinnedWorkersUseTheirOwnCpus) {
  const std::vector<int> expected_cpus{list_thread_cpus().back()};
  EpollEventLoop loop(1);
  loop.confine_unpinned_workers(expected_cpus);
  std::vector<int> cpus;
  bool is_done = false;
  loop.run_on_worker(
      WorkerQueue::kUnpinned, [&] { cpus = list_thread_cpus(); }, [&] { is_done = true; });
  ASSERT_TRUE(loop.run_until([&] { return is_done; }, 60s));
  EXPECT_EQ(cpus, expected_cpus);
}

}  // namespace
}  // namespace epochgraph
