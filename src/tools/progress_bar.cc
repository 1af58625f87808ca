#include "tools/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/time.h"

namespace epochgraph {
namespace {

constexpr int kBarWidth = 20;
constexpr std::string_view kEraseLine = "\r\x1b[K";

}  // namespace

ProgressBar::ProgressBar(std::string title, std::uint64_t total)
    : title_(std::move(title)), total_(total), is_terminal_(isatty(STDERR_FILENO) == 1) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_) std::fputs(kEraseLine.data(), stderr);
}

void ProgressBar::add_progress(std::uint64_t work, std::uint64_t row_count) {
  const std::lock_guard lock(mutex_);
  done_ += work;
  row_count_ += row_count;
  if (done_ == 0 || Clock::now() - print_time_ < (is_terminal_ ? Duration(100ms) : Duration(10s)))
    return;
  print_time_ = Clock::now();
  const double fraction = static_cast<double>(done_) / static_cast<double>(std::max(total_, done_));
  const double seconds = get_elapsed_seconds();
  const std::string bar(static_cast<std::size_t>(fraction * kBarWidth), '#');
  fmt::print(stderr, "{}{} [{:<{}}] {:3.0f}%  {} rows  {:.0f}/s  {:.0f} s left{}",
             is_terminal_ ? kEraseLine : "", title_, bar, kBarWidth, 100 * fraction, row_count_,
             static_cast<double>(row_count_) / seconds, seconds * (1 - fraction) / fraction,
             is_terminal_ ? "" : "\n");
}

double ProgressBar::get_elapsed_seconds() const {
  return std::chrono::duration<double>(Clock::now() - start_time_).count();
}

}  // namespace epochgraph
