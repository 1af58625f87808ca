// An HTTP/1.1 server with keep-alive, pipelining and asynchronous replies. It knows no routes.
// Threads: the loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <string>

#include "api/http/http_message.h"
#include "base/metrics.h"
#include "base/settings.h"
#include "io/stream.h"

namespace epochgraph {

class HttpConnection;
struct HttpServerState;

struct HttpServerSettings {
  std::int64_t max_request_bytes = std::int64_t{64} << 20;
  std::int64_t max_header_bytes = 32 << 10;
  std::int64_t max_pipelined_requests = 1024;
  std::int64_t max_buffered_request_bytes = std::int64_t{1} << 30;
  std::int64_t max_connections = 10'000;
  std::int64_t idle_timeout_ms = 300'000;
  std::int64_t request_timeout_ms = 60'000;

  void visit_settings(SettingVisitor& visitor);
};

// The right to answer one request, at once or later. Responses leave in request order. A
// responder may outlive its connection and its server. Destroying it unused answers with 500.
class HttpResponder {
 public:
  HttpResponder(std::shared_ptr<HttpConnection> connection, std::uint64_t request_index)
      : connection_(std::move(connection)), request_index_(request_index) {}
  HttpResponder(HttpResponder&&) noexcept = default;
  HttpResponder& operator=(HttpResponder&&) = delete;
  ~HttpResponder();

  // At most one of these is called. Neither calls back into the session.
  void send_response(const HttpResponse& response);
  // A 200 application/json response. `body` is copied, so its buffer can be reused.
  void send_json(std::string_view body);
  void send_error(const Error& error) { send_response(make_error_response(error)); }

  // While paused, the connection dispatches no later request. It does not call back into the
  // session.
  void set_connection_paused(bool is_paused);

  // Fails if a large response would be replaced by this error, because earlier ones are unread.
  Status check_output_capacity() const;

  // False once the client has disconnected or the response was sent.
  bool is_awaited() const;

 private:
  std::shared_ptr<HttpConnection> connection_;
  std::uint64_t request_index_;
};

// The application's state for one connection. The server drops its reference on disconnection.
class HttpSession {
 public:
  virtual ~HttpSession() = default;
  // Called before the body is read. A failure is the response, and the body is not buffered.
  virtual Status check_headers(const HttpRequest& /*request*/) { return {}; }
  // Called in request order, without waiting for earlier responses. `request` is reused afterwards.
  virtual void handle_request(HttpRequest& request, HttpResponder responder) = 0;
};

class HttpServer {
 public:
  using SessionFactory = absl::AnyInvocable<std::shared_ptr<HttpSession>()>;

  HttpServer(EpollEventLoop& loop, const HttpServerSettings& settings, SessionFactory factory);
  ~HttpServer();

  // `address` is "host:port". `tls` is null for plain text.
  Status listen_on(const std::string& address, std::shared_ptr<const TlsContext> tls = nullptr);
  // The bound "host:port".
  std::string get_address() const { return listener_->get_address(); }
  // Each further request is the last of its connection, and its response has `Connection: close`.
  void begin_drain();
  // The same, but only for the connections that are open now.
  void close_connections();
  // Refuses new connections.
  void stop_listening() { listener_.reset(); }
  // True while a request is partly received, is running, or has an unsent response.
  bool has_unfinished_requests() const;
  void collect_metrics(MetricSamples& samples) const;

 private:
  void accept_connection(std::unique_ptr<Stream> stream);
  void close_expired_connections();

  std::unique_ptr<HttpServerState> state_;
  SessionFactory session_factory_;
  std::unique_ptr<Listener> listener_;
  TimerId expiry_timer_;
};

}  // namespace epochgraph
