// Progress on standard error: a bar on a terminal, otherwise a line every ten seconds.
// Threads: any.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>

namespace epochgraph {

class ProgressBar {
 public:
  // `total` is the amount of work, in any unit.
  ProgressBar(std::string title, std::uint64_t total);
  // Erases the bar.
  ~ProgressBar();

  void add_progress(std::uint64_t work, std::uint64_t row_count);
  double get_elapsed_seconds() const;

 private:
  using Clock = std::chrono::steady_clock;

  const std::string title_;
  const std::uint64_t total_;
  const bool is_terminal_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;  // Guards the members below.
  Clock::time_point print_time_ = start_time_;
  std::uint64_t done_ = 0;
  std::uint64_t row_count_ = 0;
};

}  // namespace epochgraph
