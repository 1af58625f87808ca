// The extent hooks. A sanitizer build has no jemalloc, so they are not installed there.
#include "server/heap_tuning.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <thread>

namespace epochgraph {
namespace {

void free_blocks_on_new_threads() {
  constexpr unsigned kTimeoutSeconds = 30;
  alarm(kTimeoutSeconds);
  install_extent_hooks();
  for (int round = 0; round < 50; ++round) {
    std::array<void*, 16> blocks{};
    for (void*& block : blocks) block = std::malloc(64 << 10);
    // Each free merges extents, and the thread has never allocated.
    std::thread([&] {
      for (void* block : blocks) std::free(block);
    }).join();
  }
  std::_Exit(0);
}

TEST(HeapTuningTest, ThreadThatHasNeverAllocatedFreesAdjacentBlocks) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(free_blocks_on_new_threads(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace epochgraph
