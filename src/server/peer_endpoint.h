// The connections of one event loop to the other servers, and the context of its roles.
// Threads: the loop's.
#pragma once

#include "config/cluster_config.h"
#include "rpc/server_context.h"
#include "server/node_credentials.h"

namespace epochgraph {

// What all loops of a process share. Every reference outlives the endpoints.
struct ProcessContext {
  ServerId server_id;
  std::string cluster_fingerprint;
  CatalogPtr bootstrap_catalog;
  const NodeSettings& settings;
  const NodeCredentials& credentials;
  FileSystem& file_system;
  std::string data_directory;
  MemoryBudget& memory;
  DiskBudget& disk_budget;
  std::unique_ptr<LogBinding> log_binding;
};

struct PeerEndpoint {
  // `worker_number` is 0 for the main loop.
  PeerEndpoint(EpollEventLoop& event_loop, const ProcessContext& process,
               const ClusterConfig& config, std::uint32_t worker_number);

  // Includes those of the loop.
  void collect_metrics(MetricSamples& samples) const;

  EpollEventLoop& loop;
  const std::uint32_t number;
  TcpNetwork network;
  Messenger messenger;
  const ServerContext context;
};

}  // namespace epochgraph
