// Divides a host's CPUs among its nodes, for the setting pin_threads. Every node computes the same
// division from the configuration. See journal/cpu-scheduling.md.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "config/cluster_config.h"

namespace epochgraph {

// How many CPUs each use gets. The others are left to clients and to the operating system.
struct CpuBudget {
  std::size_t gateway_count = 0;
  std::size_t storage_count = 0;
  std::size_t shared_count = 0;  // For sequencers and all worker threads.
};

struct CpuAssignment {
  std::optional<int> loop_cpu;  // Absent for a sequencer, whose loop runs on `shared_cpus`.
  std::vector<int> shared_cpus;
};

inline constexpr std::size_t kMinPinnedCpuCount = 4;

// `cpu_count` is at least kMinPinnedCpuCount.
CpuBudget divide_cpus(std::size_t cpu_count, std::size_t gateway_node_count,
                      std::size_t storage_node_count);

// Divides `cpus` among the nodes whose address has the same host as that of `node`.
CpuAssignment assign_cpus(const ClusterConfig& config, const NodeConfig& node,
                          std::span<const int> cpus);

}  // namespace epochgraph
