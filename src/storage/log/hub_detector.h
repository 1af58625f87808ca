// Selects the nodes whose split gains more than it costs. A split sends every read of the node's
// edges to all partitions. See journal/design/hub-splitting.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "graph/partition.h"
#include "storage/storage_settings.h"

namespace epochgraph::storage {

// Of one replica, since the previous call of HubDetector::select_hubs.
struct WriterLoad {
  Duration late_time{};             // See Replica::take_late_time.
  Duration reader_wait_time{};      // See WriterTurns::take_wait_time.
  bool is_behind_majority = false;  // Its backlog then throttles no ingestion.
  // The epoch time by which it has advanced. In a catch-up, that exceeds the elapsed time.
  Duration applied_time{};
};

struct HubSample : HubCandidate {
  WriterLoad writer;
};

class HubDetector {
 public:
  // `settings` outlives the detector.
  explicit HubDetector(const StorageSettings& settings) : settings_(settings) {}

  // `candidates` covers the `elapsed_time` since the previous call. The busiest hub is first.
  std::vector<NodeKey> select_hubs(std::span<const HubSample> candidates, Duration elapsed_time);
  // See SplitNodeLoad::threshold_ratio.
  double compute_threshold_ratio(const FragmentLoad& load) const;

 private:
  // Sums over consecutive samples of one node.
  struct LoadWindow {
    Duration elapsed_time{};
    Duration late_time{};
    Duration reader_wait_time{};
    double update_count = 0;
    double degree_growth = 0;
  };

  bool is_saturated(const LoadWindow& window) const;

  const StorageSettings& settings_;
  // For each node above the rate threshold: its updates since it was last below.
  std::map<NodeKey, double> update_counts_;
  // For each node that has most updates of its partition.
  std::map<NodeKey, LoadWindow> windows_;
};

}  // namespace epochgraph::storage
