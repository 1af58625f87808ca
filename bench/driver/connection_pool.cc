#include "bench/driver/connection_pool.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace epochgraph::bench {
namespace {

constexpr Duration kMaintenanceInterval = 10ms;
constexpr Duration kReconnectDelay = 50ms;
constexpr Duration kResetReconnectDelay = 500ms;
constexpr Duration kHandshakeTimeout = 15s;
constexpr Duration kConnectTimeout = 10s;
// Replaces kConnectTimeout once only endpoints without any connection are missing.
constexpr Duration kUnreadyEndpointTimeout = 500ms;
constexpr std::size_t kMinCorkedBytes = 128 << 10;
constexpr std::size_t kMaxOpeningCount = 4;  // Per endpoint.
// A burst of TLS handshakes would take the CPUs of the servers and of the requests.
constexpr Duration kReopenInterval = 30ms;
constexpr int kTlsThreadTimeoutMs = 1000;

}  // namespace

ConnectionPool::ConnectionPool(const Target& target, std::size_t connections_per_endpoint,
                               Duration reply_timeout, ReplyHandler handle_reply)
    : target_(target),
      reply_timeout_(reply_timeout),
      handle_reply_(std::move(handle_reply)),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      connections_(connections_per_endpoint * target.endpoints.size()),
      endpoints_(target.endpoints.size()) {
  for (std::size_t index = 0; index < connections_.size(); ++index) {
    connections_[index].endpoint_index = index % target.endpoints.size();
  }
}

ConnectionPool::~ConnectionPool() { close(epoll_descriptor_); }

void ConnectionPool::wait_until_connected() {
  MonotonicTime deadline = get_monotonic_time() + kConnectTimeout;
  std::ptrdiff_t ready_count = 0;
  while (ready_count < std::ssize(connections_) && get_monotonic_time() < deadline) {
    poll_replies(deadline);
    const std::ptrdiff_t count = std::ranges::count_if(connections_, &Connection::is_ready);
    if (count > ready_count) {
      ready_count = count;
      const bool is_connecting =
          std::ranges::any_of(endpoints_, [&](const EndpointState& endpoint) {
            return endpoint.ready_count > 0 &&
                   endpoint.ready_count < connections_.size() / endpoints_.size();
          });
      deadline = get_monotonic_time() + (is_connecting ? kConnectTimeout : kUnreadyEndpointTimeout);
    }
  }
  is_measuring_ = true;
  if (ready_count == 0) {
    throw_error(ErrorCode::kUnavailable, "none of the {} endpoints answers; the first is {}",
                target_.endpoints.size(), target_.endpoints.at(0).authority);
  }
}

Connection* ConnectionPool::acquire_idle_connection() {
  EndpointState* chosen = nullptr;
  const std::size_t first_index = endpoint_cursor_;
  for (std::size_t index = first_index; index < first_index + endpoints_.size(); ++index) {
    EndpointState& endpoint = endpoints_[index % endpoints_.size()];
    if (endpoint.idle_connections.empty()) continue;
    if (chosen != nullptr && endpoint.request_count >= chosen->request_count) continue;
    chosen = &endpoint;
    endpoint_cursor_ = index + 1;
    if (target_.balancing == Balancing::kRoundRobin) break;
  }
  if (chosen == nullptr) return nullptr;
  Connection* connection = chosen->idle_connections.back();
  chosen->idle_connections.pop_back();
  connection->progress_time = get_monotonic_time();
  return connection;
}

Connection* ConnectionPool::find_busy_connection(std::size_t max_request_count) {
  for (std::size_t attempt = 0; attempt < connections_.size(); ++attempt) {
    Connection& connection = connections_[connection_cursor_++ % connections_.size()];
    if (connection.is_ready && !connection.requests.empty() &&
        connection.requests.size() < max_request_count) {
      return &connection;
    }
  }
  return nullptr;
}

void ConnectionPool::add_request(Connection& connection, PendingRequest request) {
  connection.requests.push_back(request);
  ++endpoints_[connection.endpoint_index].request_count;
}

void ConnectionPool::flush_connection(Connection& connection) {
  // TLS writes each record of 16 KiB separately.
  const bool is_corked = connection.output.size() - connection.output_offset >= kMinCorkedBytes;
  if (is_corked) connection.socket->set_cork(true);
  while (connection.output_offset < connection.output.size()) {
    const std::optional<std::size_t> size = connection.socket->write_bytes(
        std::string_view(connection.output).substr(connection.output_offset));
    if (!size) return fail_connection(connection);
    if (*size == 0) break;
    connection.output_offset += *size;
  }
  if (is_corked) connection.socket->set_cork(false);
  if (connection.output_offset < connection.output.size()) return;
  connection.output.clear();
  connection.output_offset = 0;
}

void ConnectionPool::release_connection(Connection& connection) {
  endpoints_[connection.endpoint_index].idle_connections.push_back(&connection);
}

void ConnectionPool::reset_endpoint(std::size_t endpoint_index) {
  endpoints_[endpoint_index].reset_time = get_monotonic_time();
  for (Connection& connection : connections_) {
    if (connection.endpoint_index == endpoint_index && connection.is_ready) {
      fail_connection(connection);
    }
  }
}

void ConnectionPool::probe_endpoints(Duration timeout) {
  probe_timeout_ = timeout;
  for (EndpointState& endpoint : endpoints_) {
    if (endpoint.idle_connections.empty()) continue;
    Connection& connection = *endpoint.idle_connections.back();
    endpoint.idle_connections.pop_back();
    connection.progress_time = get_monotonic_time();
    connection.protocol->encode_handshake(connection.output);
    connection.requests.push_back({});
    flush_connection(connection);
  }
}

void ConnectionPool::poll_replies(MonotonicTime deadline) {
  const MonotonicTime now = get_monotonic_time();
  if (now >= maintenance_time_) maintain_connections(now);
  const timespec timeout = {
      .tv_nsec = std::clamp<Duration>(deadline - now, 0ns, kMaintenanceInterval).count()};
  std::array<epoll_event, 256> events;
  const int event_count =
      epoll_pwait2(epoll_descriptor_, events.data(), events.size(), &timeout, nullptr);
  for (int index = 0; index < event_count; ++index) {
    Connection& connection = *static_cast<Connection*>(events[index].data.ptr);
    // A TLS handshake makes progress in either call, so both run whatever the event.
    flush_connection(connection);
    if (connection.socket) read_replies(connection, (events[index].events & EPOLLRDHUP) != 0);
    if (connection.socket && !connection.is_ready) flush_connection(connection);
  }
}

void ConnectionPool::open_connection(Connection& connection) {
  const Endpoint& endpoint = target_.endpoints[connection.endpoint_index];
  connection.socket.emplace(endpoint);
  connection.protocol = target_.create_protocol(endpoint.authority);
  connection.progress_time = get_monotonic_time();
  connection.protocol->encode_handshake(connection.output);
  connection.requests.push_back({});
  EndpointState& state = endpoints_[connection.endpoint_index];
  ++state.opening_count;
  if (state.ready_count > 0 && endpoint.tls_context) {
    next_open_time_ = connection.progress_time + kReopenInterval;
  }
  if (!is_measuring_ || !endpoint.tls_context) return watch_connection(connection);
  // A key exchange can take milliseconds, which would count as the latency of other connections.
  connection.tls_handshake = std::async(std::launch::async, &ClientSocket::run_tls_handshake,
                                        &*connection.socket, kTlsThreadTimeoutMs);
}

void ConnectionPool::watch_connection(Connection& connection) const {
  epoll_event event = {.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                       .data = {.ptr = &connection}};
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, connection.socket->get_descriptor(), &event);
}

void ConnectionPool::fail_connection(Connection& connection, std::string_view error_code) {
  EndpointState& endpoint = endpoints_[connection.endpoint_index];
  std::erase(endpoint.idle_connections, &connection);
  --(connection.is_ready ? endpoint.ready_count : endpoint.opening_count);
  endpoint.failure_time = get_monotonic_time();
  for (const PendingRequest& request : connection.requests) {
    if (request.kind == RequestKind::kHandshake) continue;
    --endpoint.request_count;
    Reply reply = {.error_code = std::string(error_code),
                   .error_message = target_.endpoints[connection.endpoint_index].authority,
                   .is_retryable = true};
    handle_reply_(connection, request.tag, reply);
  }
  connection.socket.reset();
  connection.is_ready = false;
  connection.output.clear();
  connection.output_offset = 0;
  connection.requests.clear();
  connection.input.clear();
  connection.last_epoch = 0;
}

void ConnectionPool::read_replies(Connection& connection, bool is_closed_by_peer) {
  std::array<char, 65536> buffer;
  while (true) {
    const std::optional<std::size_t> size = connection.socket->read_bytes(buffer);
    if (!size) return fail_connection(connection);
    if (*size == 0) return;
    connection.input.append(buffer.data(), *size);
    decode_replies(connection);
    if (!connection.socket) return;
    if (*size < buffer.size() && connection.socket->is_plain_text() && !is_closed_by_peer) return;
  }
}

void ConnectionPool::decode_replies(Connection& connection) {
  EndpointState& endpoint = endpoints_[connection.endpoint_index];
  std::size_t offset = 0;
  while (!connection.requests.empty() && offset < connection.input.size()) {
    const PendingRequest request = connection.requests.front();
    Reply reply;
    const std::size_t size = connection.protocol->decode_reply(
        request.kind, std::string_view(connection.input).substr(offset), reply);
    if (size == 0) break;
    offset += size;
    connection.requests.pop_front();
    connection.progress_time = get_monotonic_time();
    if (request.kind != RequestKind::kHandshake) {
      --endpoint.request_count;
      handle_reply_(connection, request.tag, reply);
    } else if (reply.error_code.empty()) {
      if (!std::exchange(connection.is_ready, true)) {
        --endpoint.opening_count;
        ++endpoint.ready_count;
      }
    } else if (!reply.is_retryable) {
      throw_error(ErrorCode::kUnavailable, "handshake failed with {}: {}", reply.error_code,
                  reply.error_message);
    }
    if (reply.is_last || !connection.is_ready) {
      if (!connection.is_ready && is_measuring_) endpoint.reset_time = connection.progress_time;
      fail_connection(connection, kNotExecuted);
      // The server is stopping or not ready, so its other connections need a new handshake.
      while (!endpoint.idle_connections.empty()) fail_connection(*endpoint.idle_connections.back());
      return;
    }
    if (connection.requests.empty()) release_connection(connection);
  }
  connection.input.erase(0, offset);
}

bool ConnectionPool::may_open_connection(const EndpointState& endpoint, MonotonicTime now) const {
  if (now - endpoint.failure_time < kReconnectDelay) return false;
  if (now - endpoint.reset_time < kResetReconnectDelay &&
      2 * std::ranges::count(endpoints_, std::size_t{0}, &EndpointState::ready_count) <=
          std::ssize(endpoints_)) {
    return false;
  }
  // One connection probes an endpoint that has none.
  if (endpoint.ready_count == 0) return endpoint.opening_count == 0;
  return endpoint.opening_count < kMaxOpeningCount && (!is_measuring_ || now >= next_open_time_);
}

void ConnectionPool::maintain_connections(MonotonicTime now) {
  maintenance_time_ = now + kMaintenanceInterval;
  for (Connection& connection : connections_) {
    const Duration idle_time = now - connection.progress_time;
    if (!connection.socket) {
      if (may_open_connection(endpoints_[connection.endpoint_index], now))
        open_connection(connection);
    } else if (connection.tls_handshake.valid()) {
      if (connection.tls_handshake.wait_for(0s) != std::future_status::ready) continue;
      connection.tls_handshake.get();
      watch_connection(connection);
    } else if (!connection.is_ready) {
      if (idle_time >= kHandshakeTimeout) fail_connection(connection);
    } else if (!connection.requests.empty()) {
      const bool is_probe = connection.requests.front().kind == RequestKind::kHandshake;
      if (idle_time >= (is_probe ? probe_timeout_ : reply_timeout_))
        reset_endpoint(connection.endpoint_index);
    }
  }
}

}  // namespace epochgraph::bench
