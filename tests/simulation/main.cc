// Runs a range of simulation seeds in parallel, and prints each failing seed.
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "tests/simulation/scenario.h"

namespace {

using namespace epochgraph;
using namespace epochgraph::simulation;

// Formatted in advance, because a signal handler cannot format it.
thread_local std::string crash_message;

void report_crash(int signal_number) {
  [[maybe_unused]] const auto size =
      write(STDERR_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

int main(int argc, char** argv) {
  ScenarioOptions options;
  std::uint64_t seed_count = 1;
  unsigned thread_count = std::thread::hardware_concurrency();
  bool has_no_faults = false;
  std::vector<std::string> required_counts;
  CLI::App app("Simulates a cluster under load and faults, and checks every promise.");
  app.add_option("--seed", options.seed, "First seed");
  auto* count_option = app.add_option("--count", seed_count, "Number of seeds");
  app.add_option("--threads", thread_count, "Seeds that run in parallel");
  app.add_option("--defect", options.defect, "Number of a Defect of base/defect.h to inject");
  app.add_option("--require", required_counts, "Coverage counts that must not be 0");
  app.add_option("--faults", options.fault_kinds,
                 "Inject only these kinds of fault into the cluster");
  app.add_option("--replay-threads", options.replay_threads, "Shards in which a WAL is replayed");
  app.add_flag("--no-faults", has_no_faults, "Inject no faults");
  app.add_flag("--source-and-restore", options.has_source_and_restore,
               "Give every seed a Kafka source and a restore");
  app.add_flag("--verbose", options.is_verbose, "Print the servers' logs")->excludes(count_option);
  CLI11_PARSE(app, argc, argv);
  options.has_faults = !has_no_faults;
  std::signal(SIGABRT, report_crash);
  std::signal(SIGSEGV, report_crash);

  std::atomic<std::uint64_t> next_offset = 0;
  std::mutex mutex;  // Guards the two totals and the output.
  std::uint64_t failure_count = 0;
  std::map<std::string, std::uint64_t> coverage_counts;
  const auto run_seeds = [&] {
    for (std::uint64_t offset = next_offset++; offset < seed_count; offset = next_offset++) {
      ScenarioOptions own_options = options;
      own_options.seed += offset;
      crash_message = fmt::format("seed {}: crashed\n", own_options.seed);
      const ScenarioResult result = run_scenario(own_options);
      const std::scoped_lock lock(mutex);
      for (const auto& [name, count] : result.coverage_counts) coverage_counts[name] += count;
      if (!result.violation) continue;
      ++failure_count;
      fmt::print("seed {}: {}\n", own_options.seed, result.violation->description);
      std::fflush(stdout);
    }
  };
  {
    spdlog::set_level(spdlog::level::off);  // Before any thread starts; see unit_test_main.cc.
    std::vector<std::jthread> threads;
    while (threads.size() < thread_count) threads.emplace_back(run_seeds);
  }
  for (const auto& [name, count] : coverage_counts) fmt::print("{:>28} {}\n", name, count);
  fmt::print("{} passed, {} failed\n", seed_count - failure_count, failure_count);
  std::erase_if(required_counts,
                [&](const std::string& name) { return coverage_counts[name] > 0; });
  for (const std::string& name : required_counts) fmt::print("no seed has reached {}\n", name);
  return failure_count == 0 && required_counts.empty() ? 0 : 1;
}
