#include "io/worker_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>

#include <fstream>
#include <future>
#include <latch>

namespace epochgraph {
namespace {

TEST(WorkerPoolTest, RunsTasksWhileNoThreadCanStart) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer manages the stacks of threads";
#endif
  pthread_attr_t original;
  pthread_attr_t oversized;
  ASSERT_EQ(pthread_getattr_default_np(&original), 0);
  ASSERT_EQ(pthread_attr_init(&oversized), 0);
  ASSERT_EQ(pthread_attr_setstacksize(&oversized, std::size_t{1} << 60), 0);
  std::promise<void> completion;
  WorkerPool pool("test", 2, WorkerPool::Scheduling::kInherited);
  int task_count = 0;
  ASSERT_EQ(pthread_setattr_default_np(&oversized), 0);
  EXPECT_NO_THROW(pool.submit_task([&] { ++task_count; }));
  ASSERT_EQ(pthread_setattr_default_np(&original), 0);
  EXPECT_EQ(task_count, 1);

  pool.submit_task([&] { completion.set_value(); });
  completion.get_future().wait();
}

// The pages that count against RLIMIT_DATA.
std::int64_t read_data_kibibytes() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmData:";) {
  }
  std::int64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes;
}

TEST(WorkerPoolTest, StacksDoNotCountAgainstADataLimit) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer maps memory for each thread";
#endif
  constexpr int kThreadCount = 8;
  std::latch started(kThreadCount + 1);
  const std::int64_t initial_kibibytes = read_data_kibibytes();
  ASSERT_GT(initial_kibibytes, 0);
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_DATA, &original), 0);
  const rlimit limit{std::min(original.rlim_cur, rlim_t{1} << 40), original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &limit), 0);
  WorkerPool pool("test", kThreadCount, WorkerPool::Scheduling::kInherited);
  for (int index = 0; index < kThreadCount; ++index)
    pool.submit_task([&] { started.arrive_and_wait(); });
  started.arrive_and_wait();
  EXPECT_LT(read_data_kibibytes() - initial_kibibytes, kThreadCount * 1024);
  EXPECT_EQ(setrlimit(RLIMIT_DATA, &original), 0);
}

}  // namespace
}  // namespace epochgraph
