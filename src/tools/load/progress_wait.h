// Paces the polling of a wait for other processes, reports its cause, and ends it if it stalls.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "io/thread_runtime.h"

namespace CLI {
class App;
}  // namespace CLI

namespace epochgraph {

// Covers the validation of another shard's files, and the build of a partition.
inline constexpr std::uint32_t kDefaultWaitSeconds = 1800;

// Adds --wait-seconds.
void add_wait_option(CLI::App& command, std::uint32_t& wait_seconds);

class ProgressWait {
 public:
  explicit ProgressWait(Duration timeout) : timeout_(timeout) {}

  // `subject` follows "Waiting for", and any change of it counts as progress. Throws
  // kDeadlineExceeded after `timeout` without progress.
  void sleep_until_next_poll(const std::string& subject,
                             const std::vector<std::string>& problems = {});

 private:
  const Duration timeout_;
  const MonotonicTime start_time_ = get_thread_runtime().get_time();
  MonotonicTime progress_time_ = start_time_;
  MonotonicTime report_time_ = start_time_;
  std::string subject_;
};

}  // namespace epochgraph
