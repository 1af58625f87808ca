// An HTTP/1.1 server with keep-alive, pipelining and asynchronous replies. It knows no routes.
// Threads: the loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "api/http/http_message.h"
#include "base/metrics.h"
#include "base/settings.h"
#include "io/stream.h"

namespace epochgraph {

class HttpConnection;
class MemoryBudget;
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

using InputEndFlag = std::shared_ptr<const std::atomic<bool>>;

// Where a responder's calls go. The methods correspond to those of HttpResponder.
class ResponseSink {
 public:
  virtual ~ResponseSink() = default;
  virtual void complete_request(std::uint64_t request_index, const HttpResponse& head,
                                std::string_view body) = 0;
  virtual void set_paused_by_handler(bool /*is_paused*/) {}
  virtual void pause_until_response(std::uint64_t /*request_index*/) {}
  virtual Status check_output_capacity() const { return {}; }
  virtual bool is_open() const { return true; }
  virtual InputEndFlag get_input_end_flag() const { return nullptr; }
};

// The right to answer one request, at once or later. Responses leave in request order. A
// responder may outlive its connection and its server. Destroying it unused answers with 503.
class HttpResponder {
 public:
  HttpResponder(std::shared_ptr<ResponseSink> connection, std::uint64_t request_index)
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
  // Pauses the connection until this response is sent. Call it inside HttpSession::handle_request.
  void pause_until_response() { connection_->pause_until_response(request_index_); }

  // Fails if a large response would be replaced by this error, because earlier ones are unread.
  Status check_output_capacity() const;

  // False once the client has disconnected or the response was sent.
  bool is_awaited() const;
  // Becomes true when the client closes its side of the connection. Any thread may read it.
  InputEndFlag get_input_end_flag() const { return connection_->get_input_end_flag(); }

 private:
  std::shared_ptr<ResponseSink> connection_;
  std::uint64_t request_index_;
};

// The application's state for one connection. The server drops its reference on disconnection.
class HttpSession {
 public:
  virtual ~HttpSession() = default;
  // Called before the body is read. A failure is the response, and the body is not buffered.
  virtual Status check_headers(const HttpRequest& /*request*/) { return {}; }
  // Whether the last check_headers found the credentials that this server needs, if it needs any.
  // Otherwise the body is not buffered, and the connection holds one unsent response at most.
  virtual bool is_authenticated() const { return true; }
  // Called in request order, without waiting for earlier responses. `request` is reused afterwards.
  virtual void handle_request(HttpRequest& request, HttpResponder responder) = 0;
  // Whether the last request was served by this loop, so that moving the connection moves load.
  virtual bool is_served_locally() const { return false; }
  // Whether the client loses no guarantee if it continues on a new connection.
  virtual bool can_reconnect() const { return true; }
  // The state that continues in another server's session. No request is running.
  virtual std::uint64_t export_state() const { return 0; }
  virtual void import_state(std::uint64_t /*state*/) {}
};

// A connection between two requests, on its way to the server of another loop.
struct DetachedHttpConnection {
  std::unique_ptr<Stream> stream;
  std::uint64_t session_state = 0;
  MonotonicTime accept_time;
};
using HttpTransferHandler = std::function<void(DetachedHttpConnection)>;

class HttpServer {
 public:
  using SessionFactory = absl::AnyInvocable<std::shared_ptr<HttpSession>()>;

  HttpServer(EpollEventLoop& loop, const HttpServerSettings& settings, SessionFactory factory);
  ~HttpServer();

  // The limits then apply to the connections of both servers together. Call it before the first.
  void share_limits_with(const HttpServer& other);
  // Buffered requests and responses then count in `budget`. Call it before the first connection.
  void set_memory_budget(MemoryBudget& budget);
  void accept_connection(std::unique_ptr<Stream> stream);
  // May be called from any thread.
  EvictableSockets& get_unauthenticated_sockets() const;

  // Connections that this loop has served within the last second.
  std::size_t count_active_connections() const;
  // Detaches up to `count` of them, each once its running requests have ended. A connection whose
  // requests take long stays.
  void transfer_connections(std::size_t count, const HttpTransferHandler& handler);
  void adopt_connection(DetachedHttpConnection connection);

  // Each further request is the last of its connection, and its response has `Connection: close`.
  void begin_drain();
  // The same, but only for the connections that are open now.
  void close_connections();
  // Those that have been open for `min_age` end with the next response after which their session
  // can_reconnect.
  void request_reconnections(Duration min_age);
  // True while a request is partly received, is running, or has an unsent response.
  bool has_unfinished_requests() const;
  void collect_metrics(MetricSamples& samples) const;

 private:
  HttpConnection& add_connection(std::unique_ptr<Stream> stream,
                                 std::shared_ptr<HttpSession> session, MonotonicTime accept_time);
  void close_expired_connections();

  std::unique_ptr<HttpServerState> state_;
  SessionFactory session_factory_;
  TimerId expiry_timer_;
};

}  // namespace epochgraph
