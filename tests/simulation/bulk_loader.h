// Loads the first events of stream 0 as a bulk load, through random gateways and under faults. The
// History then checks every answer against those events, as if the log had carried them.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "gateway/load/load_coordinator.h"
#include "tests/simulation/simulated_cluster.h"

namespace epochgraph::simulation {

// The arguments outlive the loader, and the scheduler runs no task after its destruction.
class BulkLoader {
 public:
  BulkLoader(Simulator& simulator, SimulatedCluster& cluster, History& history)
      : simulator_(simulator), cluster_(cluster), history_(history) {}

  // Requires a schema and no events. May first abort a load of other events. Returns once the load
  // has begun, or false after `timeout`; the remaining requests follow in the background.
  bool start_load(Duration timeout);
  bool is_committed() const { return !steps_.empty() && step_index_ == steps_.size(); }
  const Error& get_last_error() const { return last_error_; }

 private:
  // Sends one request, and reports whether it is done.
  using Step = std::function<void(LoadCoordinator&, std::function<void(Result<bool>)>)>;

  std::vector<Event> generate_upserts();
  void add_begin_step(std::uint32_t share_count);
  // Returns the shares of the runs.
  std::vector<LoadShare> add_run_steps(std::span<const Event> events, std::uint32_t share_count);
  void add_final_steps(std::span<const LoadShare> shares);
  void run_step();
  void finish_attempt(std::uint64_t attempt, const Result<bool>& is_done);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  History& history_;
  std::vector<Step> steps_;
  std::size_t step_index_ = 0;
  std::size_t first_run_index_ = 0;  // In `steps_`, of the load that is committed.
  std::uint64_t attempt_count_ = 0;
  Duration max_step_delay_{};
  Error last_error_;
};

}  // namespace epochgraph::simulation
