// Selects the nodes whose split gains more than it costs. A split sends every read of the node's
// edges to all partitions. See journal/design/hub-splitting.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "graph/partition.h"
#include "storage/storage_settings.h"

namespace epochgraph::storage {

class HubDetector {
 public:
  // `settings` outlives the detector.
  explicit HubDetector(const StorageSettings& settings) : settings_(settings) {}

  // `candidates` covers the `elapsed_time` since the previous call. The busiest hub is first.
  std::vector<NodeKey> select_hubs(std::span<const HubCandidate> candidates, Duration elapsed_time);
  // See SplitNodeLoad::threshold_ratio.
  double compute_threshold_ratio(const FragmentLoad& load) const;

 private:
  const StorageSettings& settings_;
  // For each node above the rate threshold: its updates since it was last below.
  std::map<NodeKey, double> update_counts_;
};

}  // namespace epochgraph::storage
