// One simulation: a random cluster under load and faults, then a check that it recovers.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/defect.h"
#include "tests/simulation/history.h"

namespace epochgraph::simulation {

struct ScenarioOptions {
  std::uint64_t seed = 0;
  Defect defect = Defect::kNone;
  bool has_faults = true;
  std::vector<std::string> fault_kinds;  // Of the FaultInjector. If empty, the seed decides.
  bool has_source_and_restore = false;   // Otherwise the seed decides.
  std::int64_t replay_threads = 0;       // The setting. By default, one replays so small a graph.
  // Prints the servers' logs with simulated times. Only one such scenario may run at a time.
  bool is_verbose = false;
};

struct ScenarioResult {
  std::optional<Violation> violation;
  // What the run reached: faults by kind, checked answers, checkpoints and so on.
  std::map<std::string, std::uint64_t> coverage_counts;
};

// The result is a function of `options`. Threads: scenarios may run in parallel.
ScenarioResult run_scenario(const ScenarioOptions& options);

}  // namespace epochgraph::simulation
