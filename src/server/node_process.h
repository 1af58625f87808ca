// One running node: the event loop, the network, its roles and its client listeners.
// Threads: the caller's thread becomes the loop's.
#pragma once

#include <optional>
#include <string>

#include "api/bolt/bolt_server.h"
#include "api/http/http_api.h"
#include "api/kafka/kafka_sources.h"
#include "config/cluster_config.h"
#include "io/linux_memory_monitor.h"
#include "io/posix_file_system.h"
#include "sequencer/sequencer.h"
#include "server/node_credentials.h"
#include "storage/storage_server.h"

namespace epochgraph {

class NodeProcess {
 public:
  // Starts the roles and the listeners, or throws an ErrorException. The caller holds the lock of
  // `data_directory`.
  NodeProcess(const ClusterConfig& config, const NodeConfig& node, const std::string& config_path,
              const std::string& data_directory);
  ~NodeProcess();

  EpollEventLoop& get_loop() { return loop_; }
  // Runs the loop until the node can exit without failing a request, or until a timeout or
  // EpollEventLoop::request_stop. Storage needs no preparation: when its connections close, the
  // gateways repeat its reads on other replicas at once.
  void drain_roles();

 private:
  void drain_gateway();
  void start_roles(const NodeConfig& node);
  void start_client_protocols(const NodeConfig& node, const std::string& config_path);
  MetricSamples collect_metrics() const;

  const NodeSettings settings_;
  EpollEventLoop loop_;
  PosixFileSystem file_system_;
  LinuxMemoryMonitor memory_;
  NodeCredentials credentials_;
  TcpNetwork network_;
  Messenger messenger_;
  const ServerContext context_;

  std::optional<Sequencer> sequencer_;
  std::optional<StorageServer> storage_;
  std::optional<Gateway> gateway_;
  std::optional<KafkaSources> sources_;
  std::optional<HttpApi> http_api_;
  std::optional<HttpServer> http_server_;
  std::optional<BoltServer> bolt_server_;
};

}  // namespace epochgraph
