#include "tools/load/progress_wait.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include "base/result.h"

namespace epochgraph {
namespace {

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 1s;
constexpr Duration kReportInterval = 10s;

}  // namespace

void add_wait_option(CLI::App& command, std::uint32_t& wait_seconds) {
  command
      .add_option("--wait-seconds", wait_seconds,
                  fmt::format("Timeout of a bulk load without progress (default {})", wait_seconds))
      ->type_name("N");
}

void ProgressWait::sleep_until_next_poll(const std::string& subject,
                                         const std::vector<std::string>& problems) {
  const MonotonicTime now = get_thread_runtime().get_time();
  std::string description = subject;
  for (const std::string& problem : problems) description += "\n  " + problem;
  if (std::exchange(subject_, subject) != subject) progress_time_ = now;
  if (now - progress_time_ > timeout_) {
    throw_error(ErrorCode::kDeadlineExceeded, "no progress for {} s while waiting for {}",
                timeout_ / 1s, description);
  }
  if (now - report_time_ >= kReportInterval) {
    report_time_ = now;
    get_thread_runtime().print_diagnostic("Waiting for " + description);
  }
  // Polling lengthens the wait by at most a tenth.
  get_thread_runtime().sleep_for(
      std::clamp<Duration>((now - start_time_) / 10, kMinPollInterval, kMaxPollInterval));
}

}  // namespace epochgraph
