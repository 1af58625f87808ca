// Connections to every gateway, with balancing and failover: a failed connection is opened again in
// the background, and is used only after its handshake has succeeded.
// Threads: a pool belongs to one thread.
#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <vector>

#include "bench/driver/client_socket.h"
#include "bench/driver/clock.h"
#include "bench/driver/protocol.h"

namespace epochgraph::bench {

enum class Balancing : std::uint8_t {
  kLeastRequests,  // The endpoint with the fewest unanswered requests; among equals, in turn.
  kRoundRobin,     // In turn, however slow an endpoint is.
};

// Where and how to connect.
struct Target {
  std::vector<Endpoint> endpoints;
  ProtocolFactory create_protocol;
  RequestOptions options;
  Balancing balancing = Balancing::kLeastRequests;
};

// The error code of a request whose connection failed. The outcome is unknown.
inline constexpr std::string_view kConnectionLost = "CONNECTION_LOST";
// The error code of a request that followed its connection's last reply. It was not executed.
inline constexpr std::string_view kNotExecuted = "NOT_EXECUTED";

struct PendingRequest {
  RequestKind kind = RequestKind::kHandshake;
  std::uint64_t tag = 0;  // Chosen by the sender.
};

struct Connection {
  std::size_t endpoint_index = 0;
  std::optional<ClientSocket> socket;
  std::future<void> tls_handshake;  // Valid while another thread has the socket.
  std::unique_ptr<Protocol> protocol;
  bool is_ready = false;
  // The sender encodes a request into `output`, calls add_request and flushes.
  std::string output;
  std::size_t output_offset = 0;
  std::deque<PendingRequest> requests;
  std::string input;
  MonotonicTime progress_time;  // Of the last reply, or use after being idle.
  std::uint64_t last_epoch = 0;
};

class ConnectionPool {
 public:
  // Called exactly once per request. It must not call the pool.
  using ReplyHandler = std::function<void(Connection&, std::uint64_t tag, Reply&)>;

  // An endpoint is reset when one of its connections has no reply for `reply_timeout`.
  ConnectionPool(const Target& target, std::size_t connections_per_endpoint, Duration reply_timeout,
                 ReplyHandler handle_reply);
  ConnectionPool(const ConnectionPool&) = delete;
  ConnectionPool& operator=(const ConnectionPool&) = delete;
  ~ConnectionPool();

  // Waits for all connections while they make progress. Throws ErrorException if none succeeds.
  void wait_until_connected();
  // Takes an idle connection, chosen by Target::balancing, or returns null.
  Connection* acquire_idle_connection();
  // Returns a busy connection with fewer than `max_request_count` requests, or null.
  Connection* find_busy_connection(std::size_t max_request_count);
  void add_request(Connection& connection, PendingRequest request);
  void flush_connection(Connection& connection);
  // Returns an acquired connection on which nothing was sent.
  void release_connection(Connection& connection);
  // Fails the requests of every connection to the endpoint, and reconnects. While half of the
  // endpoints are ready, that waits until a gateway that is cut off fails its handshake.
  void reset_endpoint(std::size_t endpoint_index);
  // Repeats the handshake on an idle connection of each endpoint, and resets the endpoints that do
  // not answer within `timeout`. Only HTTP allows this.
  void probe_endpoints(Duration timeout);
  // Handles replies. Returns after the first socket events, or at `deadline`.
  void poll_replies(MonotonicTime deadline);

 private:
  struct EndpointState {
    std::vector<Connection*> idle_connections;  // A stack.
    std::size_t request_count = 0;              // Unanswered ones, without handshakes.
    std::size_t ready_count = 0;
    std::size_t opening_count = 0;
    MonotonicTime failure_time;  // Of any connection.
    MonotonicTime reset_time;    // Of the last timeout or refused handshake.
  };

  bool may_open_connection(const EndpointState& endpoint, MonotonicTime now) const;
  void open_connection(Connection& connection);
  void watch_connection(Connection& connection) const;
  void fail_connection(Connection& connection, std::string_view error_code = kConnectionLost);
  void read_replies(Connection& connection, bool is_closed_by_peer);
  void decode_replies(Connection& connection);
  void maintain_connections(MonotonicTime now);

  const Target& target_;
  Duration reply_timeout_;
  ReplyHandler handle_reply_;
  int epoll_descriptor_;
  std::vector<Connection> connections_;
  std::vector<EndpointState> endpoints_;
  std::size_t endpoint_cursor_ = 0;
  std::size_t connection_cursor_ = 0;
  MonotonicTime maintenance_time_;
  Duration probe_timeout_{};
  bool is_measuring_ = false;  // After wait_until_connected.
  MonotonicTime next_open_time_;
};

}  // namespace epochgraph::bench
