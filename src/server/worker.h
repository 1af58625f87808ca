// An event loop that serves its own clients' queries, and other servers' reads.
// Threads: constructed and destroyed on the main thread; otherwise its loop's.
#pragma once

#include <optional>

#include "io/loop_thread_pool.h"
#include "server/client_servers.h"
#include "server/peer_endpoint.h"
#include "server/worker_roles.h"

namespace epochgraph {

class Worker {
 public:
  // `main_api` is null unless the server is a gateway. `number` starts at 1.
  Worker(EpollEventLoop& loop, const ProcessContext& process, const ClusterConfig& config,
         std::uint32_t number, MainRoles main_roles, const HttpApi* main_api);

  // Tells `threads`, which runs the worker's loop, whenever the worker has many requests. May be
  // called from any thread.
  void report_load_to(LoopThreadPool& threads);

  // These may be called from any thread.
  EventLoop& get_loop() const { return endpoint_.loop; }
  ClientServers& get_client_servers() { return *client_servers_; }
  void set_connection_router(TcpNetwork::ConnectionRouter router);
  TcpNetwork& get_network() { return endpoint_.network; }
  void set_peer_address(ServerId peer, const std::string& address);

  void collect_metrics(MetricSamples& samples) const;

 private:
  void sample_load(LoopThreadPool& threads);

  PeerEndpoint endpoint_;
  WorkerRoles roles_;
  std::optional<HttpApi> api_;
  std::optional<ClientServers> client_servers_;
  std::uint64_t sampled_request_count_ = 0;
};

}  // namespace epochgraph
