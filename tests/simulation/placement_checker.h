// Checks each placement that the gateways learn of against the failure domains and the sites.
#pragma once

#include "tests/simulation/simulated_cluster.h"

namespace epochgraph::simulation {

// The arguments outlive the checker, and the scheduler runs no task after its destruction.
class PlacementChecker {
 public:
  PlacementChecker(Simulator& simulator, SimulatedCluster& cluster, History& history,
                   std::map<std::string, std::uint64_t>& coverage_counts)
      : simulator_(simulator), cluster_(cluster), history_(history), counts_(coverage_counts) {}

  void start_checks();

 private:
  void check_catalog(const CatalogPtr& catalog);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  History& history_;
  std::map<std::string, std::uint64_t>& counts_;
  CatalogPtr catalog_;  // The newest one checked.
};

}  // namespace epochgraph::simulation
