#include "server/probe_server.h"

namespace epochgraph {
namespace {

constexpr HttpServerSettings kProbeSettings{.max_request_bytes = 4 << 10,
                                            .max_header_bytes = 4 << 10,
                                            .max_pipelined_requests = 1,
                                            .max_buffered_request_bytes = 1 << 20,
                                            .max_connections = 64,
                                            .idle_timeout_ms = 10'000,
                                            .request_timeout_ms = 10'000};

class ProbeSession : public HttpSession {
 public:
  explicit ProbeSession(const ProbeServer::ReadinessCheck& check_readiness)
      : check_readiness_(check_readiness) {}

  // At max_connections, a new connection then replaces an old one instead of being refused.
  bool is_authenticated() const override { return false; }

  void handle_request(HttpRequest& request, HttpResponder responder) override {
    if (request.method != "GET" || (request.path != "/livez" && request.path != "/readyz")) {
      return responder.send_error(
          make_error(ErrorCode::kNotFound, "this port serves only GET /livez and GET /readyz"));
    }
    if (request.path == "/livez") return responder.send_json(R"({"live":true})");
    const Status readiness = check_readiness_();
    if (!readiness) return responder.send_error(readiness.get_error());
    responder.send_json(R"({"ready":true})");
  }

 private:
  const ProbeServer::ReadinessCheck& check_readiness_;
};

}  // namespace

ProbeServer::ProbeServer(EpollEventLoop& loop, ReadinessCheck check_readiness)
    : loop_(loop),
      check_readiness_(std::move(check_readiness)),
      http_(loop, kProbeSettings,
            [this] { return std::make_shared<ProbeSession>(check_readiness_); }),
      acceptor_(loop, kProbeSettings.max_connections) {}

Status ProbeServer::listen_on(const std::string& address) {
  return acceptor_.listen_on(
      address, kProbeSettings.idle_timeout_ms * 1ms, [this](FileDescriptor socket) {
        http_.accept_connection(Stream::adopt_socket(loop_, std::move(socket), nullptr));
      });
}

}  // namespace epochgraph
