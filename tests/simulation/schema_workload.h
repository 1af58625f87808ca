// Drops and adds a property and an edge type, and changes that type's TTL, while events arrive.
#pragma once

#include <map>
#include <string>

#include "tests/simulation/simulated_cluster.h"

namespace epochgraph::simulation {

// The arguments outlive the workload, and the scheduler runs no task after its destruction.
class SchemaWorkload {
 public:
  SchemaWorkload(Simulator& simulator, SimulatedCluster& cluster, History& history)
      : simulator_(simulator), cluster_(cluster), history_(history) {}

  // Requires that the first schema is acknowledged.
  void start_changes();
  // A change that has been sent is still completed.
  void stop_changes() { is_active_ = false; }
  bool has_unacknowledged_change() const {
    return acknowledged_count_ < history_.get_schema_versions().size();
  }
  // Adds the acknowledged changes by kind.
  void add_coverage(std::map<std::string, std::uint64_t>& counts) const;

 private:
  void begin_change();
  void send_change();
  void handle_reply(std::size_t version_count, const Result<Epoch>& reply);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  History& history_;
  bool is_active_ = true;
  std::size_t acknowledged_count_ = 1;  // Of the history's schema versions.
};

}  // namespace epochgraph::simulation
