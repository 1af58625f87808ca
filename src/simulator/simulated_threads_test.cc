#include "simulator/simulated_threads.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "simulator/simulated_loop.h"

namespace epochgraph {
namespace {

class SimulatedThreadsTest : public testing::Test {
 protected:
  Scheduler scheduler;
  Random random{1};
  MachineConditions conditions;
  SimulatedLoop loop{scheduler, random, conditions};
  SimulatedThreads runtime{loop};
  std::vector<Duration> times;
};

TEST_F(SimulatedThreadsTest, JoinsInSimulatedTimeAndPausesWithTheLoop) {
  const auto thread = runtime.start_thread([&] {
    get_thread_runtime().start_thread([] { get_thread_runtime().sleep_for(1h); }).reset();
    times.push_back(scheduler.get_elapsed_time());
    runtime.sleep_for(1h);
    times.push_back(scheduler.get_elapsed_time());
  });
  scheduler.run_for(90min);
  loop.pause_tasks();
  scheduler.run_for(90min);
  loop.resume_tasks();
  EXPECT_EQ(times, (std::vector<Duration>{1h, 3h}));
  EXPECT_NE(&get_thread_runtime(), &runtime);
}

TEST_F(SimulatedThreadsTest, WaitEndsAtItsTimeoutOrOnceItsConditionHolds) {
  const auto variable = runtime.create_condition_variable();
  std::mutex mutex;
  bool is_set = false;
  const auto thread = runtime.start_thread([&] {
    std::unique_lock lock(mutex);
    for (const bool expected : {false, true}) {
      EXPECT_EQ(variable->wait_until(lock, [&] { return is_set; }, 2s), expected);
      times.push_back(scheduler.get_elapsed_time());
    }
  });
  scheduler.run_for(1s);
  variable->notify_all();
  scheduler.run_for(2s);
  is_set = true;
  variable->notify_all();
  scheduler.run_for(5s);
  EXPECT_EQ(times, (std::vector<Duration>{2s, 3s}));
}

TEST_F(SimulatedThreadsTest, JoinFromTheLoopUnwindsTheThreadAndItsChildren) {
  const auto sleep_forever = [&] {
    const absl::Cleanup record_time = [&] { times.push_back(scheduler.get_elapsed_time()); };
    while (true) runtime.sleep_for(1h);
  };
  auto thread = runtime.start_thread([&] {
    const auto running_child = runtime.start_thread(sleep_forever);
    runtime.start_thread(sleep_forever).reset();
    sleep_forever();
  });
  scheduler.run_for(1s);
  thread.reset();
  scheduler.run_for(2h);
  EXPECT_EQ(times, std::vector<Duration>(3, 1s));
}

}  // namespace
}  // namespace epochgraph
