// How many threads a server runs.
#pragma once

#include <cstddef>

#include "config/cluster_config.h"

namespace epochgraph {

struct ThreadCounts {
  std::size_t worker_count = 0;
  std::size_t compute_count = 0;
};

// By default, the gateways and storage servers of the host of `node` have equal shares of its
// `cpu_count` CPUs. All loopback addresses are one host.
ThreadCounts choose_thread_counts(const ClusterConfig& config, const NodeConfig& node,
                                  const ProcessSettings& settings, std::size_t cpu_count);

}  // namespace epochgraph
