// Decides how many workers serve clients and reads, and which connections move between them. A
// few busy workers send fewer and fuller messages than many idle ones, so only the first few are
// active, and their number follows the load. It performs no I/O. See journal/design/workers.md.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/time.h"

namespace epochgraph {

struct WorkerLoad {
  double utilization = 0;            // The share of the last interval in which it was busy.
  std::size_t connection_count = 0;  // Those with recent queries.
};

struct ConnectionMove {
  std::size_t source_index = 0;
  std::size_t target_index = 0;
  std::size_t connection_count = 0;
};

class WorkerBalancer {
 public:
  static constexpr Duration kInterval = 100ms;

  explicit WorkerBalancer(std::size_t worker_count) : worker_count_(worker_count) {}

  std::size_t get_active_count() const { return active_count_; }
  // Polling gives a small client pool 15 to 55% more queries per second, and costs each active
  // worker its short waits. So only a single worker polls, or all do while few such waits remain.
  bool should_poll() const { return active_count_ == 1 || are_all_busy_; }
  // The index of the worker for a new connection.
  std::size_t select_worker() { return selection_count_++ % active_count_; }
  // Called every kInterval with the load of each worker. The moves give the active workers equal
  // numbers of connections.
  std::vector<ConnectionMove> plan_moves(std::span<const WorkerLoad> loads);

 private:
  static constexpr Duration kMinShrinkDelay = 1s;

  void update_active_count(std::span<const WorkerLoad> active_loads);

  const std::size_t worker_count_;
  std::size_t active_count_ = 1;
  bool are_all_busy_ = false;
  std::size_t selection_count_ = 0;
  Duration overload_duration_{};
  Duration underload_duration_{};
  Duration time_since_shrink_ = 1h;
  Duration shrink_delay_ = kMinShrinkDelay;
};

}  // namespace epochgraph
