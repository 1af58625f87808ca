#include "api/http/http_connection.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/beast/http/status.hpp>

namespace epochgraph {
namespace {

namespace http = boost::beast::http;

// Reading pauses while a client leaves this much output unread.
constexpr std::size_t kMaxQueuedOutputBytes = 4 << 20;
constexpr std::size_t kMaxRetainedBodyBytes = 64 << 10;
// Only reads have larger responses, so replacing one with an error never hides a write's outcome.
constexpr std::size_t kMaxSmallResponseBytes = 16 << 10;
constexpr Duration kActivityWindow = 1s;
// The longest that an attempt to transfer a connection delays its requests, and how rarely.
// It exceeds the queueing delay of an overloaded worker, which most needs to lose connections.
constexpr Duration kTransferTimeout = 1s;
constexpr Duration kMinTransferInterval = 3s;

void append_header_text(std::string& output, std::string_view text) {
  for (const char character : text) {
    output.push_back(absl::ascii_iscntrl(character) ? ' ' : character);
  }
}

// Appends the status line and the headers, without the empty line.
void append_response_head(std::string& output, const HttpResponse& head, std::size_t body_size) {
  if (head.status == 200) {
    output += "HTTP/1.1 200 OK";
  } else {
    const auto reason = http::obsolete_reason(http::int_to_status(head.status));
    output += fmt::format("HTTP/1.1 {} {}", head.status, std::string_view(reason));
  }
  if (head.status != 204) {
    const fmt::format_int size_text(body_size);
    output.append("\r\nContent-Type: ").append(head.content_type);
    output.append("\r\nContent-Length: ").append(size_text.data(), size_text.size());
  }
  for (const auto& [name, value] : head.headers) {
    append_header_text(output.append("\r\n"), name);
    append_header_text(output.append(": "), value);
  }
}

Error make_header_limit_error(const HttpServerSettings& settings) {
  return make_error(ErrorCode::kRequestTooLarge, "the headers exceed max_header_bytes ({})",
                    settings.max_header_bytes);
}

Error describe_parse_error(const boost::beast::error_code& error,
                           const HttpServerSettings& settings) {
  if (error == http::error::header_limit) return make_header_limit_error(settings);
  if (error == http::error::body_limit) {
    return make_error(ErrorCode::kRequestTooLarge, "the body exceeds max_request_bytes ({})",
                      settings.max_request_bytes);
  }
  if (error == http::error::bad_alloc) {
    return make_error(ErrorCode::kThrottled, "this gateway has no memory for the request's body");
  }
  return make_error(ErrorCode::kInvalidRequest, "malformed HTTP request: {}", error.message());
}

}  // namespace

HttpConnection::HttpConnection(HttpServerState& server, std::unique_ptr<Stream> stream,
                               std::shared_ptr<HttpSession> session, MonotonicTime accept_time)
    : server_(server),
      stream_(std::move(stream)),
      session_(std::move(session)),
      accept_time_(accept_time),
      progress_time_(server.loop.get_iteration_time()) {
  stream_->set_handler(*this);
  stream_->limit_retained_buffers();
  stream_->set_read_size_limited(!session_->is_authenticated());
}

void HttpConnection::handle_input() {
  while (is_accepting_requests_ && !is_paused_ && parse_input()) {
  }
  if (!is_accepting_requests_) stream_->consume_input(stream_->get_input().size());
  if (*has_input_ended_ && !is_paused_ && is_accepting_requests_) {
    if (parser_) {
      fail_request(make_error(ErrorCode::kInvalidRequest, "the connection ended inside a request"));
    }
    is_accepting_requests_ = false;
    update_flow_control();
  }
}

bool HttpConnection::parse_input() {
  std::string_view input = stream_->get_input();
  if (!parser_) {
    // RFC 9112 allows empty lines before a request.
    stream_->consume_input(std::min(input.find_first_not_of("\r\n"), input.size()));
    input = stream_->get_input();
    if (input.empty()) return false;
    parser_.emplace(request_);
    parser_->header_limit(static_cast<std::uint32_t>(
        std::min<std::int64_t>(server_.settings.max_header_bytes, UINT32_MAX)));
    parser_->body_limit(static_cast<std::uint64_t>(server_.settings.max_request_bytes));
    request_.start_time = progress_time_ = server_.loop.get_iteration_time();
  }
  if (input.empty()) return false;

  const bool had_headers = parser_->is_header_done();
  boost::beast::error_code error;
  const std::size_t consumed_size = parser_->parse_bytes(input, error);
  stream_->consume_input(consumed_size);
  if (error) {
    fail_request(describe_parse_error(error, server_.settings));
    return false;
  }
  if (had_headers) {
    progress_time_ = server_.loop.get_iteration_time();
    account_body_bytes();
  } else if (parser_->is_header_done()) {
    handle_headers();
  }
  if (parser_ && parser_->is_done()) dispatch_request();
  // The parser has no limit of its own for chunk headers and trailers.
  if (consumed_size == 0 && std::ssize(input) > server_.settings.max_header_bytes) {
    fail_request(make_header_limit_error(server_.settings));
  }
  return consumed_size > 0;
}

void HttpConnection::handle_headers() {
  if (parser_->has_transfer_encoding() && !parser_->chunked()) {
    return fail_request(
        make_error(ErrorCode::kInvalidRequest, "the only supported Transfer-Encoding is chunked"));
  }
  is_head_request_ = request_.method == "HEAD";
  if (is_head_request_) request_.method = "GET";
  const bool is_client_waiting =
      parser_->is_continue_expected() && !parser_->is_done() && !parser_->is_version_1_0();
  const Status status = session_->check_headers(request_);
  stream_->set_read_size_limited(!session_->is_authenticated());
  session_->is_authenticated() ? stream_->forbid_eviction() : parser_->discard_body();
  if (!status) {
    if (is_client_waiting) return fail_request(status.get_error());
    refusal_ = status.get_error();
    parser_->discard_body();
  } else if (is_client_waiting) {
    add_slot({.is_complete = true, .bytes = "HTTP/1.1 100 Continue\r\n\r\n"});
    write_completed_responses();
  }
}

void HttpConnection::account_body_bytes() {
  const std::int64_t growth = std::ssize(request_.body) - accounted_body_bytes_;
  if (parser_ && !parser_->is_done() && growth > 0) {
    const auto queue_limit = static_cast<std::int64_t>(server_.body_reservation.get_queue_limit());
    const std::int64_t limit =
        std::max(std::min(server_.settings.max_buffered_request_bytes, queue_limit),
                 server_.settings.max_request_bytes);
    if (server_.buffered_body_bytes.get_total() + growth > limit) {
      refusal_ = make_error(ErrorCode::kThrottled,
                            "incomplete requests exceed max_buffered_request_bytes ({}){}", limit,
                            server_.body_reservation.describe_largest_consumers());
      parser_->discard_body();
    }
  }
  const std::int64_t body_bytes = parser_ && !parser_->is_done() ? std::ssize(request_.body) : 0;
  server_.buffered_body_bytes.add_amount(body_bytes -
                                         std::exchange(accounted_body_bytes_, body_bytes));
  server_.body_reservation.set_held_bytes(server_.buffered_body_bytes.get_own_amount());
}

void HttpConnection::dispatch_request() {
  ++server_.request_count;
  is_accepting_requests_ = parser_->keep_alive() && !server_.is_draining && !is_draining_;
  Persistence persistence = Persistence::kClose;
  if (is_accepting_requests_) {
    persistence = parser_->is_version_1_0() ? Persistence::kKeepAlive : Persistence::kDefault;
  }
  parser_.reset();
  HttpResponder responder(shared_from_this(), add_slot({.persistence = persistence,
                                                        .omits_body = is_head_request_,
                                                        .held_bytes = request_.body.size()}));
  is_head_request_ = false;
  if (refusal_) {
    ++server_.refused_request_count;
    responder.send_error(*std::exchange(refusal_, std::nullopt));
    return;
  }
  request_.arrival_time = server_.loop.get_time();
  session_->handle_request(request_, std::move(responder));
  if (request_.body.capacity() > kMaxRetainedBodyBytes) std::string().swap(request_.body);
  update_flow_control();
}

void HttpConnection::fail_request(const Error& error) {
  ++server_.refused_request_count;
  is_accepting_requests_ = false;
  parser_.reset();
  std::string().swap(request_.body);
  account_body_bytes();
  const HttpResponse response = make_error_response(error);
  complete_request(add_slot({.persistence = Persistence::kClose, .omits_body = is_head_request_}),
                   response, response.body);
}

std::uint64_t HttpConnection::add_slot(ResponseSlot slot) {
  held_bytes_ += slot.held_bytes;
  completed_slot_bytes_ += slot.bytes.size();
  slots_.push_back(std::move(slot));
  return first_slot_index_ + slots_.size() - 1;
}

void HttpConnection::complete_request(std::uint64_t request_index, const HttpResponse& head,
                                      std::string_view body) {
  if (!is_open()) return;
  if (body.size() > kMaxSmallResponseBytes) {
    if (const Status capacity = check_output_capacity(); !capacity) {
      const HttpResponse response = make_error_response(capacity.get_error());
      return complete_request(request_index, response, response.body);
    }
  }
  ResponseSlot& slot = slots_[request_index - first_slot_index_];
  GRAPH_CHECK(!slot.is_complete, "request {} has two responses", request_index);
  // Decided only now, since this request may have changed the session.
  if (slots_.size() == 1 && should_reconnect()) {
    slot.persistence = Persistence::kClose;
    is_accepting_requests_ = false;
  }
  std::string& output = request_index == first_slot_index_ ? stream_->get_output() : slot.bytes;
  append_response_head(output, head, body.size());
  if (slot.persistence == Persistence::kClose) output += "\r\nConnection: close";
  if (slot.persistence == Persistence::kKeepAlive) output += "\r\nConnection: keep-alive";
  output += "\r\n\r\n";
  if (!slot.omits_body && head.status != 204) output += body;
  slot.is_complete = true;
  if (blocking_index_ == request_index) blocking_index_.reset();
  completed_slot_bytes_ += slot.bytes.size();
  held_bytes_ += slot.bytes.size() - std::exchange(slot.held_bytes, slot.bytes.size());
  write_completed_responses();
}

void HttpConnection::write_completed_responses() {
  for (; !slots_.empty() && slots_.front().is_complete; ++first_slot_index_) {
    stream_->get_output() += slots_.front().bytes;
    held_bytes_ -= slots_.front().held_bytes;
    completed_slot_bytes_ -= slots_.front().bytes.size();
    slots_.pop_front();
    if (!parser_ || is_paused_) progress_time_ = server_.loop.get_iteration_time();
  }
  update_flow_control();
}

Status HttpConnection::check_output_capacity() const {
  if (accounted_unsent_bytes_ <= kMaxUnsentBytesPerConnection &&
      server_.unsent_bytes.get_total() <= kMaxUnsentBytes) {
    return {};
  }
  return make_error(ErrorCode::kThrottled,
                    "clients have not read {} bytes of responses, {} of them on this connection",
                    server_.unsent_bytes.get_total(), accounted_unsent_bytes_);
}

std::int64_t HttpConnection::account_unsent_bytes() {
  const auto byte_count = static_cast<std::int64_t>(
      is_open() ? completed_slot_bytes_ + stream_->get_queued_bytes() : 0);
  if (byte_count < accounted_unsent_bytes_ && !parser_) {
    progress_time_ = server_.loop.get_iteration_time();
  }
  server_.unsent_bytes.add_amount(byte_count - std::exchange(accounted_unsent_bytes_, byte_count));
  return byte_count;
}

void HttpConnection::sample_delivery_progress() {
  const std::size_t byte_count =
      is_open() && stream_->get_queued_bytes() > 0 ? stream_->count_undelivered_bytes() : 0;
  if (byte_count < std::exchange(sampled_undelivered_bytes_, byte_count) &&
      (!parser_ || is_paused_))
    progress_time_ = server_.loop.get_iteration_time();
}

bool HttpConnection::is_backlogged() const {
  return std::ssize(slots_) >= std::max<std::int64_t>(server_.settings.max_pipelined_requests, 1) ||
         held_bytes_ > static_cast<std::size_t>(server_.settings.max_request_bytes) ||
         stream_->get_queued_bytes() > (session_->is_authenticated() ? kMaxQueuedOutputBytes : 0);
}

void HttpConnection::update_flow_control() {
  account_unsent_bytes();
  if (!is_accepting_requests_ && slots_.empty()) return stream_->close_after_flush();
  const bool awaits_transfer = transfer_handler_ && !parser_;
  const bool awaits_reconnection = !slots_.empty() && should_reconnect();
  is_paused_ = is_paused_by_handler_ || blocking_index_ || awaits_transfer || awaits_reconnection ||
               is_backlogged();
  stream_->set_reading_paused(is_paused_);
  if (awaits_transfer && slots_.empty())
    server_.loop.defer_task([self = shared_from_this()] { self->finish_transfer(); });
}

bool HttpConnection::is_active() const {
  return session_->is_served_locally() &&
         server_.loop.get_iteration_time() - progress_time_ < kActivityWindow;
}

bool HttpConnection::should_reconnect() const {
  return is_reconnection_requested_ && !parser_ && session_->can_reconnect();
}

bool HttpConnection::is_transferable() const {
  return is_accepting_requests_ && !is_draining_ && !is_reconnection_requested_ &&
         !server_.is_draining && !*has_input_ended_;
}

bool HttpConnection::try_begin_transfer(const HttpTransferHandler& handler) {
  const MonotonicTime now = server_.loop.get_iteration_time();
  if (!is_active() || !is_transferable() || now < next_transfer_time_) return false;
  next_transfer_time_ = now + kMinTransferInterval;
  transfer_handler_ = handler;
  server_.loop.start_timer(kTransferTimeout,
                           [self = shared_from_this()] { self->finish_transfer(); });
  update_flow_control();
  return true;
}

void HttpConnection::finish_transfer() {
  if (!is_open() || !transfer_handler_) return;
  const HttpTransferHandler handler = std::exchange(transfer_handler_, nullptr);
  if (parser_ || !slots_.empty() || !is_transferable()) return update_flow_control();
  stream_->detach_from_loop();
  DetachedHttpConnection detached{std::move(stream_), session_->export_state(), accept_time_};
  close_now();
  handler(std::move(detached));
}

void HttpConnection::set_paused_by_handler(bool is_paused) {
  is_paused_by_handler_ = is_paused;
  update_flow_control();
}

void HttpConnection::handle_output_drained() {
  progress_time_ = server_.loop.get_iteration_time();
  update_flow_control();
}

bool HttpConnection::handle_end_of_input() {
  *has_input_ended_ = true;
  handle_input();
  return true;
}

void HttpConnection::close_if_expired(MonotonicTime now) {
  if (!slots_.empty()) return;
  const std::int64_t waited_ms = (now - progress_time_) / 1ms;
  if (waited_ms > server_.settings.idle_timeout_ms) {
    close_now();
  } else if (parser_ && !is_paused_ && waited_ms > server_.settings.request_timeout_ms) {
    fail_request(make_error(ErrorCode::kInvalidRequest,
                            "the request is incomplete after request_timeout_ms ({})",
                            server_.settings.request_timeout_ms));
  }
}

void HttpConnection::close_now() {
  const std::shared_ptr<HttpConnection> self = shared_from_this();
  *has_input_ended_ = true;
  stream_.reset();
  parser_.reset();
  account_body_bytes();
  account_unsent_bytes();
  request_ = {};
  slots_.clear();
  session_.reset();
  if (server_.connections.erase(this) > 0) server_.connection_count.add_amount(-1);
}

}  // namespace epochgraph
