// Accepts a gateway's client connections and distributes them over the loops that serve clients:
// the workers, or the main loop of a server without workers. Connections move between them as
// WorkerBalancer decides.
// Threads: the main loop's.
#pragma once

#include <vector>

#include "io/client_acceptor.h"
#include "io/tls.h"
#include "server/client_servers.h"
#include "server/worker_balancer.h"

namespace epochgraph {

class ClientDistributor {
 public:
  // `servers` is not empty, and none of their loops runs yet. `tls` is null for plain text.
  ClientDistributor(EpollEventLoop& loop, std::vector<ClientServers*> servers,
                    const NodeSettings& settings, TlsContextPtr tls);

  // Calls `handler` with the number of loops that the load needs, now and after each change.
  void set_active_count_handler(absl::AnyInvocable<void(std::size_t)> handler) {
    active_count_handler_ = std::move(handler);
    active_count_handler_(balancer_.get_active_count());
  }
  Status listen_for_http(const std::string& address);
  Status listen_for_bolt(const std::string& address);
  // Closes each connection after its next request, or once it has no transaction.
  void close_connections();
  void close_http_connections();

  // The steps of a shutdown. After the first, each HTTP request is the last of its connection.
  void begin_drain();
  // Refuses new connections, and closes each Bolt connection once it has no transaction.
  void stop_listening();
  // Becomes true after stop_listening, once no request is unfinished.
  bool is_drained() const { return is_drained_; }

  void collect_metrics(MetricSamples& samples) const;

 private:
  template <typename Server>
  void pass_socket(std::size_t index, Server ClientServers::* server, FileDescriptor socket);
  void post_to_all(void (*task)(ClientServers&));
  void sample_loads();
  void update_polling();
  void move_connections(const ConnectionMove& move);
  void check_drain();

  struct CpuSample {
    MonotonicTime time;
    Duration cpu_time{};
    Duration idle_time{};
  };

  EpollEventLoop& loop_;
  const std::vector<ClientServers*> servers_;
  const NodeSettings& settings_;
  const TlsContextPtr tls_;
  ClientAcceptor acceptor_;
  WorkerBalancer balancer_;
  absl::AnyInvocable<void(std::size_t)> active_count_handler_;
  bool is_drained_ = false;
  // While sample_loads visits the workers, the visited one owns these two.
  std::vector<CpuSample> cpu_samples_;
  std::vector<WorkerLoad> loads_;
};

}  // namespace epochgraph
