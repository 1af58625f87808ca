#include "server/thread_counts.h"

#include <algorithm>

#include "io/socket_address.h"

namespace epochgraph {
namespace {

// With fewer, a worker would only compete with the main loop.
constexpr std::size_t kMinCpusForWorkers = 3;
constexpr std::size_t kMinComputeThreadCount = 4;

std::string get_host(const NodeConfig& node) {
  const std::string host = get_or_throw(parse_address(node.server.address)).host;
  return is_loopback_host(host) ? "localhost" : host;
}

bool serves_queries(const NodeConfig& node) {
  return !node.is_removed && (node.server.is_gateway || node.server.is_storage);
}

std::size_t get_count_or(std::int64_t setting, std::size_t default_count) {
  return setting == kAutomaticSetting ? default_count : static_cast<std::size_t>(setting);
}

}  // namespace

ThreadCounts choose_thread_counts(const ClusterConfig& config, const NodeConfig& node,
                                  const ProcessSettings& settings, std::size_t cpu_count) {
  if (!serves_queries(node))
    return {0, get_count_or(settings.compute_threads, kMinComputeThreadCount)};
  const std::string host = get_host(node);
  const std::size_t cpu_share =
      cpu_count / std::ranges::count_if(config.nodes, [&](const NodeConfig& peer) {
        return serves_queries(peer) && get_host(peer) == host;
      });
  const std::size_t worker_count = cpu_share < kMinCpusForWorkers
                                       ? 0
                                       : std::min<std::size_t>(cpu_share * 3 / 4, kMaxWorkerCount);
  return {get_count_or(settings.worker_threads, worker_count),
          get_count_or(settings.compute_threads, std::max(cpu_share, kMinComputeThreadCount))};
}

}  // namespace epochgraph
