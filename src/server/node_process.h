// One running node: the main loop with the node's roles, the workers, and the listeners.
// Threads: the caller's thread becomes the main loop's.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "gateway/status/headroom_reporter.h"
#include "io/linux_memory_monitor.h"
#include "io/posix_file_system.h"
#include "kafka/kafka_sources.h"
#include "resources/disk_budget.h"
#include "rpc/status_messages.h"
#include "sequencer/sequencer.h"
#include "server/client_distributor.h"
#include "server/probe_server.h"
#include "server/query_memory.h"
#include "server/thread_counts.h"
#include "server/worker.h"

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
  // Starts a ProbeServer, or throws an ErrorException.
  void listen_for_probes(const std::string& address);

 private:
  // Succeeds if this node can take over from another one: its sequencer votes, its replicas have
  // caught up since the start, and its gateway is ready.
  Status check_readiness();
  void drain_gateway();
  void start_roles(const NodeConfig& node, const std::string& config_path);
  void create_workers(const ClusterConfig& config);
  void start_worker_threads();
  // Spreads the connections of other servers' workers over the first `active_count` workers.
  void route_reads_to_workers(std::size_t active_count);
  void listen_for_clients(const NodeConfig& node);
  void stop_loops();
  void send_report(ServerId receiver, const ServerReportRequest& request);
  MetricSamples collect_main_metrics() const;

  const NodeSettings settings_;
  const ThreadCounts thread_counts_;
  LinuxMemoryMonitor memory_monitor_;
  MemoryBudget memory_{memory_monitor_};  // Outlives the reservations in the loops' tasks.
  PosixFileSystem file_system_;
  DiskBudget disk_budget_{file_system_};  // Likewise.
  EpollEventLoop loop_;
  // They outlive the roles, whose pending callbacks post to them when they are destroyed.
  std::deque<EpollEventLoop> worker_loops_;
  QueryMemory query_memory_{loop_, memory_};
  NodeCredentials credentials_;
  const ProcessContext process_;
  PeerEndpoint endpoint_;

  std::optional<Sequencer> sequencer_;
  std::optional<StorageServer> storage_;
  std::optional<Gateway> gateway_;
  std::optional<HeadroomReporter> headroom_reporter_;
  std::optional<KafkaSources> sources_;
  std::optional<HttpApi> http_api_;
  std::optional<ClientServers> client_servers_;  // Only without workers.
  std::vector<std::unique_ptr<Worker>> workers_;
  std::optional<ClientDistributor> clients_;
  std::optional<LoopThreadPool> worker_threads_;
  std::optional<ProbeServer> probes_;
  // Never reset: a rebuild gives all servers recovering replicas at once, and they keep serving.
  bool have_replicas_caught_up_ = false;
};

}  // namespace epochgraph
