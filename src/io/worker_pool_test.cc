#include "io/worker_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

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

}  // namespace
}  // namespace epochgraph
