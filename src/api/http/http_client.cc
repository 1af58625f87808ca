#include "api/http/http_client.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "api/http/http_parser.h"
#include "io/socket_address.h"
#include "io/stream.h"

namespace epochgraph {

class HttpClient::Connection final : private StreamHandler {
 public:
  Status open_stream(const HttpEndpoint& endpoint) {
    const Result<SocketAddress> address = resolve_address(
        endpoint.resolved_address.empty() ? endpoint.address : endpoint.resolved_address);
    RETURN_IF_ERROR(address);
    auto stream = Stream::connect_to(loop_, *address, endpoint.tls.get(),
                                     parse_address(endpoint.address)->host);
    RETURN_IF_ERROR(stream);
    max_response_bytes_ = endpoint.max_response_bytes;
    stream_ = *std::move(stream);
    stream_->set_handler(*this);
    return {};
  }

  const HttpRequest& get_message() const { return message_; }

  // An idle connection is readable only if the server has closed it.
  bool is_reusable() const {
    if (!stream_ || failure_ || !unsent_body_.empty() || !parser_->is_done() ||
        !parser_->keep_alive())
      return false;
    pollfd descriptor{stream_->get_descriptor(), POLLIN, 0};
    return poll(&descriptor, 1, 0) == 0;
  }

  Result<HttpResponse> exchange_messages(std::string_view head, std::string_view body,
                                         Duration timeout) {
    parser_.emplace(message_);
    parser_->body_limit(max_response_bytes_);
    unsent_body_ = body;
    produce_output(stream_->get_output().append(head));
    wait_for_response(timeout);
    if (parser_->is_done()) return HttpResponse{parser_->get_status(), std::move(message_.body)};
    if (!failure_) {
      return make_error(ErrorCode::kDeadlineExceeded, "no response within {} ms", timeout / 1ms);
    }
    const bool is_untrusted = failure_->starts_with(kCertificateFailurePrefix);
    return Error{is_untrusted ? ErrorCode::kUnauthenticated : ErrorCode::kUnavailable, *failure_};
  }

 private:
  // `timeout` starts again whenever the peer has acknowledged or sent further bytes.
  void wait_for_response(Duration timeout) {
    constexpr Duration kProgressCheckInterval = 250ms;
    std::optional<std::pair<std::size_t, std::size_t>> last_progress;
    for (Duration remaining = timeout; remaining > Duration();) {
      const Duration interval = std::min(remaining, kProgressCheckInterval);
      if (loop_.run_until([this] { return failure_ || parser_->is_done(); }, interval)) return;
      const std::pair progress(count_unacknowledged_bytes(), parsed_byte_count_);
      remaining = last_progress.value_or(progress) == progress ? remaining - interval : timeout;
      last_progress = progress;
    }
  }

  std::size_t count_unacknowledged_bytes() const {
    int kernel_byte_count = 0;
    ioctl(stream_->get_descriptor(), SIOCOUTQ, &kernel_byte_count);
    return unsent_body_.size() + stream_->get_queued_bytes() + kernel_byte_count;
  }

  // The stream has two buffers, each of which would grow to up to twice the largest body.
  void produce_output(std::string& output) override {
    constexpr std::size_t kChunkBytes = 256 << 10;
    const std::string_view chunk = unsent_body_.substr(0, kChunkBytes);
    output += chunk;
    unsent_body_.remove_prefix(chunk.size());
  }

  void handle_input() override {
    while (!failure_ && !parser_->is_done() && !stream_->get_input().empty()) {
      boost::beast::error_code error;
      const std::size_t size = parser_->parse_bytes(stream_->get_input(), error);
      stream_->consume_input(size);
      parsed_byte_count_ += size;
      if (error) failure_ = "the response is not HTTP: " + error.message();
      if (size == 0) return;
    }
  }

  void handle_close(std::string_view reason) override {
    boost::beast::error_code ignored_error;
    if (parser_->is_header_done() && parser_->need_eof()) parser_->put_eof(ignored_error);
    failure_ = reason;
    stream_.reset();
  }

  EpollEventLoop loop_;
  std::unique_ptr<Stream> stream_;
  std::string_view unsent_body_;  // Its bytes are valid only during exchange_messages.
  HttpRequest message_;
  std::optional<HttpParser<false>> parser_;
  std::optional<std::string> failure_;
  std::size_t parsed_byte_count_ = 0;
  std::uint64_t max_response_bytes_ = 0;
};

Result<HttpEndpoint> parse_endpoint(std::string_view url, const std::string& ca_path) {
  std::string_view rest = url;
  const bool uses_tls = rest.starts_with("https://");
  if (uses_tls || rest.starts_with("http://")) rest.remove_prefix(rest.find("://") + 3);
  while (rest.ends_with('/')) rest.remove_suffix(1);
  const std::size_t address_size = std::min(rest.find('/'), rest.size());
  HttpEndpoint endpoint{std::string(rest.substr(0, address_size)),
                        std::string(rest.substr(address_size))};
  if (endpoint.address.ends_with(']') || endpoint.address.find(':') == std::string::npos) {
    endpoint.address += uses_tls ? ":443" : ":80";
  }
  if (!parse_address(endpoint.address) ||
      rest.find_first_of(" \r\n@?#") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidRequest,
                      "the URL must be http://HOST:PORT or https://HOST:PORT");
  }
  if (uses_tls) {
    Result<TlsContextPtr> tls = TlsContext::create_client(ca_path);
    RETURN_IF_ERROR(tls);
    endpoint.tls = *std::move(tls);
  }
  return endpoint;
}

HttpClient::HttpClient(HttpEndpoint endpoint) : endpoint_(std::move(endpoint)) {}

HttpClient::~HttpClient() = default;

Result<HttpResponse> HttpClient::send_request(std::string_view method, std::string_view target,
                                              std::string_view body, Duration timeout) {
  std::string head = fmt::format("{} {}{} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n", method,
                                 endpoint_.path_prefix, target, endpoint_.address, body.size());
  if (!endpoint_.token.empty())
    head +=
        fmt::format("Authorization: {} {}\r\n", endpoint_.authorization_scheme, endpoint_.token);
  return send_message(head + "\r\n", body, timeout);
}

std::optional<std::string_view> HttpClient::find_response_header(std::string_view name) const {
  return connection_ ? connection_->get_message().find_header(name) : std::nullopt;
}

Result<HttpResponse> HttpClient::send_message(std::string_view head, std::string_view body,
                                              Duration timeout) {
  Status status;
  if (!connection_ || !connection_->is_reusable()) {
    connection_ = std::make_unique<Connection>();
    status = connection_->open_stream(endpoint_);
  }
  Result<HttpResponse> response =
      status ? connection_->exchange_messages(head, body, timeout) : status.get_error();
  if (response) return response;
  return make_error(response.get_error().code, "request to {} failed: {}", endpoint_.address,
                    response.get_error().message);
}

}  // namespace epochgraph
