#include "tools/cluster/child_process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace epochgraph {
namespace {

// The child is this program, which repeats an empty selection of tests until it is killed.
TEST(ChildProcessTest, SpawnedProcessIsRecognizedAtOnce) {
  const std::vector<std::string> arguments = {"--gtest_filter=None", "--gtest_repeat=-1"};
  for (int count = 0; count < 30; ++count) {
    const pid_t pid = get_or_throw(spawn_detached(arguments, "/dev/null"));
    EXPECT_TRUE(has_process_argument(pid, arguments.back())) << "start " << count;
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

}  // namespace
}  // namespace epochgraph
