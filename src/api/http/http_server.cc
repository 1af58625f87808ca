#include "api/http/http_server.h"

#include <algorithm>

#include "api/http/http_connection.h"

namespace epochgraph {
namespace {

constexpr Duration kExpiryCheckInterval = 1s;
// While memory for responses is short, a client that has read nothing for this long loses them.
constexpr Duration kMaxOutputStall = 2s;
// Connections above max_connections get an error response. Past this many, they are just closed.
constexpr std::int64_t kMaxRefusedConnections = 256;

}  // namespace

void HttpServerSettings::visit_settings(SettingVisitor& visitor) {
  visitor.visit("max_request_bytes", max_request_bytes, "Maximum size of an HTTP request's body.");
  visitor.visit("max_header_bytes", max_header_bytes,
                "Maximum size of an HTTP request line with its headers.");
  visitor.visit("max_pipelined_requests", max_pipelined_requests,
                "Unanswered requests of one connection at which reading from it pauses.");
  visitor.visit("max_buffered_request_bytes", max_buffered_request_bytes,
                "Size of all partly received requests, at most a sixth of the available "
                "memory; further ones fail with THROTTLED.");
  visitor.visit("max_connections", max_connections,
                "HTTP connections of one gateway; further ones fail with UNAVAILABLE.");
  visitor.visit("idle_timeout_ms", idle_timeout_ms,
                "An HTTP connection without a running request is closed after this time.");
  visitor.visit("request_timeout_ms", request_timeout_ms,
                "Longest wait for a request's headers, and for each further part of its body.");
}

HttpResponder::~HttpResponder() {
  // A node that stops destroys its main loop's requests while the workers still serve connections.
  if (is_awaited()) send_error(make_error(ErrorCode::kUnavailable, "the request was not answered"));
}

void HttpResponder::send_response(const HttpResponse& response) {
  if (connection_)
    std::exchange(connection_, {})->complete_request(request_index_, response, response.body);
}

void HttpResponder::send_json(std::string_view body) {
  if (connection_) std::exchange(connection_, {})->complete_request(request_index_, {}, body);
}

void HttpResponder::set_connection_paused(bool is_paused) {
  if (is_awaited()) connection_->set_paused_by_handler(is_paused);
}

Status HttpResponder::check_output_capacity() const {
  return is_awaited() ? connection_->check_output_capacity() : Status();
}

bool HttpResponder::is_awaited() const { return connection_ && connection_->is_open(); }

HttpServer::HttpServer(EpollEventLoop& loop, const HttpServerSettings& settings,
                       SessionFactory factory)
    : state_(std::make_unique<HttpServerState>(HttpServerState{loop, settings})),
      session_factory_(std::move(factory)) {
  close_expired_connections();
}

HttpServer::~HttpServer() {
  state_->loop.cancel_timer(expiry_timer_);
  for (const auto& [key, connection] : std::exchange(state_->connections, {}))
    connection->close_now();
}

void HttpServer::share_limits_with(const HttpServer& other) {
  state_->connection_count.share_total_with(other.state_->connection_count);
  state_->buffered_body_bytes.share_total_with(other.state_->buffered_body_bytes);
  state_->unsent_bytes.share_total_with(other.state_->unsent_bytes);
  state_->unauthenticated_sockets = other.state_->unauthenticated_sockets;
}

EvictableSockets& HttpServer::get_unauthenticated_sockets() const {
  return *state_->unauthenticated_sockets;
}

std::size_t HttpServer::count_active_connections() const {
  return std::ranges::count_if(state_->connections,
                               [](const auto& entry) { return entry.second->is_active(); });
}

void HttpServer::transfer_connections(std::size_t count, const HttpTransferHandler& handler) {
  for (const auto& [key, connection] : state_->connections) {
    if (count > 0 && connection->try_begin_transfer(handler)) --count;
  }
}

void HttpServer::adopt_connection(DetachedHttpConnection connection) {
  std::shared_ptr<HttpSession> session = session_factory_();
  ++state_->adopted_connection_count;
  session->import_state(connection.session_state);
  connection.stream->attach_to_loop(state_->loop);
  add_connection(std::move(connection.stream), std::move(session), connection.accept_time);
}

HttpConnection& HttpServer::add_connection(std::unique_ptr<Stream> stream,
                                           std::shared_ptr<HttpSession> session,
                                           MonotonicTime accept_time) {
  const auto connection =
      std::make_shared<HttpConnection>(*state_, std::move(stream), std::move(session), accept_time);
  state_->connections[connection.get()] = connection;
  state_->connection_count.add_amount(1);
  return *connection;
}

void HttpServer::begin_drain() { state_->is_draining = true; }

void HttpServer::close_connections() {
  for (const auto& [key, connection] : state_->connections) connection->begin_drain();
}

void HttpServer::request_reconnections(Duration min_age) {
  const MonotonicTime now = state_->loop.get_time();
  for (const auto& [key, connection] : state_->connections) {
    if (now - connection->get_accept_time() >= min_age) connection->request_reconnection();
  }
}

bool HttpServer::has_unfinished_requests() const {
  return std::ranges::any_of(state_->connections, [](const auto& entry) {
    return entry.second->has_unfinished_requests();
  });
}

void HttpServer::accept_connection(std::unique_ptr<Stream> stream) {
  const std::int64_t excess_count =
      state_->connection_count.get_total() - state_->settings.max_connections;
  const bool is_admitted = excess_count < 0 || get_unauthenticated_sockets().evict_oldest_socket();
  if (!is_admitted && excess_count >= kMaxRefusedConnections) return;
  std::shared_ptr<HttpSession> session = session_factory_();
  if (is_admitted && !session->is_authenticated())
    stream->allow_eviction(state_->unauthenticated_sockets);
  HttpConnection& connection =
      add_connection(std::move(stream), std::move(session), state_->loop.get_iteration_time());
  if (!is_admitted) {
    connection.fail_request(make_error(ErrorCode::kUnavailable,
                                       "this gateway has reached max_connections ({})",
                                       state_->settings.max_connections));
  }
}

void HttpServer::set_memory_budget(MemoryBudget& budget) {
  state_->body_reservation = {budget, MemoryConsumer::kHttpRequests};
  state_->response_reservation = {budget, MemoryConsumer::kHttpResponses};
}

void HttpServer::close_expired_connections() {
  std::vector<std::shared_ptr<HttpConnection>> connections;
  for (const auto& [key, connection] : state_->connections) {
    connection->account_unsent_bytes();
    connection->sample_delivery_progress();
    connections.push_back(connection);
  }
  const MonotonicTime now = state_->loop.get_iteration_time();
  for (const auto& connection : connections) {
    if (state_->unsent_bytes.get_total() > kMaxUnsentBytes / 2 &&
        connection->account_unsent_bytes() > 0 &&
        now - connection->get_progress_time() > kMaxOutputStall) {
      connection->close_now();
    } else {
      connection->close_if_expired(now);
    }
  }
  state_->response_reservation.set_held_bytes(state_->unsent_bytes.get_own_amount());
  expiry_timer_ =
      state_->loop.start_timer(kExpiryCheckInterval, [this] { close_expired_connections(); });
}

void HttpServer::collect_metrics(MetricSamples& samples) const {
  samples.push_back({"http_connections", "Open HTTP connections.", MetricType::kGauge,
                     static_cast<double>(state_->connections.size())});
  samples.push_back({"http_moved_connections_total", "Connections that moved to another worker.",
                     MetricType::kCounter, static_cast<double>(state_->adopted_connection_count)});
  samples.push_back({"http_unsent_bytes", "Responses that wait for their clients to read them.",
                     MetricType::kGauge,
                     static_cast<double>(state_->unsent_bytes.get_own_amount())});
  samples.push_back({"http_requests_total", "Completely received HTTP requests.",
                     MetricType::kCounter, static_cast<double>(state_->request_count)});
  samples.push_back({"http_refused_requests_total",
                     "HTTP requests refused for their framing, size or headers.",
                     MetricType::kCounter, static_cast<double>(state_->refused_request_count)});
}

}  // namespace epochgraph
