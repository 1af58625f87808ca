// One client connection of an HttpServer: parses requests and writes responses in request order.
// Ownership: shared by the server, until the connection closes, and by its responders.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "api/http/http_parser.h"
#include "api/http/http_server.h"
#include "base/shared_counter.h"
#include "resources/memory_reservation.h"

namespace epochgraph {

// Bounds on responses that clients have not read. Above one, large responses become THROTTLED.
inline constexpr std::int64_t kMaxUnsentBytesPerConnection = std::int64_t{64} << 20;
inline constexpr std::int64_t kMaxUnsentBytes = std::int64_t{256} << 20;

// What the connections of one server share.
struct HttpServerState {
  EpollEventLoop& loop;
  const HttpServerSettings settings;
  absl::flat_hash_map<const HttpConnection*, std::shared_ptr<HttpConnection>> connections;
  SharedCounter connection_count;
  SharedCounter buffered_body_bytes;  // Of requests that are not complete yet.
  SharedCounter unsent_bytes;         // Of responses that the kernel has not accepted yet.
  std::shared_ptr<EvictableSockets> unauthenticated_sockets = std::make_shared<EvictableSockets>();
  MemoryReservation body_reservation;
  MemoryReservation response_reservation;
  std::uint64_t request_count = 0;
  std::uint64_t refused_request_count = 0;
  std::uint64_t adopted_connection_count = 0;
  bool is_draining = false;
};

class HttpConnection final : public std::enable_shared_from_this<HttpConnection>,
                             public ResponseSink,
                             private StreamHandler {
 public:
  HttpConnection(HttpServerState& server, std::unique_ptr<Stream> stream,
                 std::shared_ptr<HttpSession> session, MonotonicTime accept_time);

  // Does nothing on a closed connection.
  void complete_request(std::uint64_t request_index, const HttpResponse& head,
                        std::string_view body) override;
  // Answers the request that is being read with `error`, then closes the connection.
  void fail_request(const Error& error);
  void set_paused_by_handler(bool is_paused) override;
  void pause_until_response(std::uint64_t request_index) override {
    blocking_index_ = request_index;
  }
  // The next request is the connection's last.
  void begin_drain() { is_draining_ = true; }
  // See HttpServer::request_reconnections.
  void request_reconnection() { is_reconnection_requested_ = true; }
  // Fails while the client leaves too many responses unread.
  Status check_output_capacity() const override;
  // Updates the server's total, and returns this connection's part.
  std::int64_t account_unsent_bytes();
  // Counts it as progress if the client has received bytes since the last call. The kernel reports
  // a socket as writable only after megabytes have left.
  void sample_delivery_progress();
  // See HttpServer::count_active_connections and transfer_connections.
  bool is_active() const;
  bool try_begin_transfer(const HttpTransferHandler& handler);
  void close_if_expired(MonotonicTime now);
  // May destroy this object. Afterwards it never uses the server's state.
  void close_now();
  MonotonicTime get_accept_time() const { return accept_time_; }
  MonotonicTime get_progress_time() const { return progress_time_; }
  bool is_open() const override { return stream_ != nullptr; }
  InputEndFlag get_input_end_flag() const override { return has_input_ended_; }
  bool has_unfinished_requests() const {
    return parser_ || !slots_.empty() || stream_->count_undelivered_bytes() > 0;
  }

 private:
  enum class Persistence : std::uint8_t { kDefault, kKeepAlive, kClose };

  // A response that is not yet in the stream's output.
  struct ResponseSlot {
    Persistence persistence = Persistence::kDefault;
    bool omits_body = false;
    bool is_complete = false;
    std::size_t held_bytes = 0;  // The request's body, then `bytes`.
    std::string bytes;
  };

  void handle_input() override;
  void handle_output_drained() override;
  bool handle_end_of_input() override;
  void handle_close(std::string_view /*reason*/) override { close_now(); }

  // Returns false if more input is needed.
  bool parse_input();
  void handle_headers();
  void account_body_bytes();
  void dispatch_request();
  std::uint64_t add_slot(ResponseSlot slot);
  void write_completed_responses();
  bool is_backlogged() const;
  void update_flow_control();
  // No request is partly read, and the connection may end once the running ones have.
  bool should_reconnect() const;
  bool is_transferable() const;
  // Detaches the connection if it is between two requests. Otherwise it stays and resumes.
  void finish_transfer();

  HttpServerState& server_;
  std::unique_ptr<Stream> stream_;
  std::shared_ptr<HttpSession> session_;

  HttpRequest request_;
  std::optional<HttpParser<true>> parser_;  // Present from a request's first byte to its last.
  std::optional<Error> refusal_;            // The answer to the request whose body is discarded.
  bool is_head_request_ = false;
  std::int64_t accounted_body_bytes_ = 0;

  std::deque<ResponseSlot> slots_;
  std::uint64_t first_slot_index_ = 0;
  std::size_t held_bytes_ = 0;
  std::size_t completed_slot_bytes_ = 0;
  std::int64_t accounted_unsent_bytes_ = 0;
  std::size_t sampled_undelivered_bytes_ = 0;
  bool is_draining_ = false;
  bool is_reconnection_requested_ = false;
  bool is_accepting_requests_ = true;
  bool is_paused_ = false;
  bool is_paused_by_handler_ = false;
  const std::shared_ptr<std::atomic<bool>> has_input_ended_ = std::make_shared<std::atomic<bool>>();
  const MonotonicTime accept_time_;
  MonotonicTime progress_time_;
  std::optional<std::uint64_t> blocking_index_;  // The unanswered request of pause_until_response.

  HttpTransferHandler transfer_handler_;  // While it is set, no further request starts.
  MonotonicTime next_transfer_time_;
};

}  // namespace epochgraph
