// Selects the split nodes that one partition would handle well, from the partitions' reports.
#pragma once

#include <map>
#include <optional>

#include "model/catalog.h"
#include "rpc/hub_messages.h"

namespace epochgraph {

class MergeSelector {
 public:
  void record_load(const SplitNodeLoad& load, const Catalog& catalog, MonotonicTime now);
  // Returns the node whose load has been low for the longest time, if that is at least
  // `min_duration`, and forgets its reports.
  std::optional<NodeKey> take_candidate(const Catalog& catalog, Duration min_duration,
                                        MonotonicTime now);

 private:
  struct NodeLoads {
    std::vector<float> threshold_ratios;  // Indexed by PartitionId. Infinite until reported.
    std::optional<MonotonicTime> low_load_start_time;
  };

  std::map<NodeKey, NodeLoads> nodes_;
};

}  // namespace epochgraph
