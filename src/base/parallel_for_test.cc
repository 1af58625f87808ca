#include "base/parallel_for.h"

#include <gtest/gtest.h>
#include <pthread.h>

namespace epochgraph {
namespace {

TEST(ParallelForTest, RunsAllItemsWhileNoThreadCanStart) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer manages the stacks of threads";
#endif
  pthread_attr_t original;
  pthread_attr_t oversized;
  ASSERT_EQ(pthread_getattr_default_np(&original), 0);
  ASSERT_EQ(pthread_attr_init(&oversized), 0);
  ASSERT_EQ(pthread_attr_setstacksize(&oversized, std::size_t{1} << 60), 0);
  std::vector<int> call_counts(10);
  ASSERT_EQ(pthread_setattr_default_np(&oversized), 0);
  EXPECT_NO_THROW(run_parallel_for(call_counts.size(), 4,
                                   [&](std::size_t, std::size_t index) { ++call_counts[index]; }));
  ASSERT_EQ(pthread_setattr_default_np(&original), 0);
  EXPECT_EQ(call_counts, std::vector<int>(10, 1));
}

}  // namespace
}  // namespace epochgraph
