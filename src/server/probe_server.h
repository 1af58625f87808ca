// GET /livez and /readyz for an orchestrator, for any role. They need neither TLS nor a token.
// Threads: the loop's, so a reply also shows that the loop runs.
#pragma once

#include <functional>
#include <string>

#include "api/http/http_server.h"
#include "io/client_acceptor.h"

namespace epochgraph {

class ProbeServer {
 public:
  using ReadinessCheck = std::function<Status()>;

  ProbeServer(EpollEventLoop& loop, ReadinessCheck check_readiness);

  Status listen_on(const std::string& address);

 private:
  EpollEventLoop& loop_;
  const ReadinessCheck check_readiness_;
  HttpServer http_;
  ClientAcceptor acceptor_;
};

}  // namespace epochgraph
