// Proposes random nodes for splitting. Unless they reach a threshold, the leader merges them again,
// so that splits and merges overlap with the faults and with each other.
#pragma once

#include <map>
#include <string>

#include "tests/simulation/simulated_cluster.h"

namespace epochgraph::simulation {

class HubWorkload {
 public:
  // `simulator` and `cluster` outlive it.
  HubWorkload(Simulator& simulator, SimulatedCluster& cluster)
      : simulator_(simulator), cluster_(cluster) {}

  // Proposes nodes until the simulation ends.
  void start_proposals();
  // Adds the merges that one gateway has observed.
  void add_coverage(std::map<std::string, std::uint64_t>& counts) const;

 private:
  void record_catalog(const CatalogPtr& catalog);
  void propose_node(ServerId sender, Epoch applied_epoch);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  CatalogPtr catalog_ = std::make_shared<const Catalog>();
  std::uint64_t merge_count_ = 0;
  std::uint64_t abandoned_merge_count_ = 0;
};

}  // namespace epochgraph::simulation
