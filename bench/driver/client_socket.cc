#include "bench/driver/client_socket.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/result.h"

namespace epochgraph::bench {
namespace {

std::shared_ptr<SSL_CTX> create_tls_context(const std::string& ca_file) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_mode(context.get(),
                   SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  const int result = ca_file.empty() ? SSL_CTX_set_default_verify_paths(context.get())
                                     : SSL_CTX_load_verify_file(context.get(), ca_file.c_str());
  if (result != 1) throw_error(ErrorCode::kIoError, "cannot load ca_file '{}'", ca_file);
  return context;
}

}  // namespace

Endpoint resolve_endpoint(std::string_view url, const std::string& ca_file) {
  Endpoint endpoint;
  if (url.starts_with("https://") || url.starts_with("bolt+s://")) {
    endpoint.tls_context = create_tls_context(ca_file);
  }
  const std::size_t scheme_size = url.find("://");
  const std::string_view rest = url.substr(scheme_size == url.npos ? 0 : scheme_size + 3);
  endpoint.authority = rest.substr(0, rest.find('/'));
  const std::size_t colon = endpoint.authority.rfind(':');
  if (colon == std::string::npos) {
    throw_error(ErrorCode::kInvalidRequest, "URL '{}' has no port", url);
  }
  endpoint.host = endpoint.authority.starts_with('[') ? endpoint.authority.substr(1, colon - 2)
                                                      : endpoint.authority.substr(0, colon);
  const addrinfo hints = {.ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  const int result = getaddrinfo(endpoint.host.c_str(), endpoint.authority.c_str() + colon + 1,
                                 &hints, &addresses);
  if (result != 0) {
    throw_error(ErrorCode::kUnavailable, "cannot resolve URL '{}': {}", url, gai_strerror(result));
  }
  endpoint.address_size = addresses->ai_addrlen;
  std::memcpy(&endpoint.address, addresses->ai_addr, addresses->ai_addrlen);
  freeaddrinfo(addresses);
  return endpoint;
}

ClientSocket::ClientSocket(const Endpoint& endpoint)
    : descriptor_(
          socket(endpoint.address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  if (descriptor_ < 0) {
    throw_error(ErrorCode::kIoError, "cannot create a socket: {}", std::strerror(errno));
  }
  const int is_enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  std::ignore = connect(descriptor_, reinterpret_cast<const sockaddr*>(&endpoint.address),
                        endpoint.address_size);
  if (endpoint.tls_context) {
    tls_session_ = SSL_new(endpoint.tls_context.get());
    SSL_set_fd(tls_session_, descriptor_);
    SSL_set1_host(tls_session_, endpoint.host.c_str());
    SSL_set_read_ahead(tls_session_, 1);
    SSL_set_connect_state(tls_session_);
  }
}

ClientSocket::~ClientSocket() {
  SSL_free(tls_session_);
  close(descriptor_);
}

void ClientSocket::run_tls_handshake(int timeout_ms) {
  while (true) {
    const int error = SSL_get_error(tls_session_, SSL_do_handshake(tls_session_));
    if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) return;
    pollfd request{descriptor_,
                   static_cast<short>(error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT)};
    if (poll(&request, 1, timeout_ms) <= 0) return;
  }
}

std::optional<std::size_t> ClientSocket::read_bytes(std::span<char> buffer) {
  return convert_result(
      is_plain_text() ? recv(descriptor_, buffer.data(), buffer.size(), 0)
                      : SSL_read(tls_session_, buffer.data(), static_cast<int>(buffer.size())));
}

std::optional<std::size_t> ClientSocket::write_bytes(std::string_view bytes) {
  return convert_result(
      is_plain_text() ? send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL)
                      : SSL_write(tls_session_, bytes.data(), static_cast<int>(bytes.size())));
}

void ClientSocket::set_cork(bool is_corked) const {
  const int value = is_corked ? 1 : 0;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_CORK, &value, sizeof(value));
}

std::optional<std::size_t> ClientSocket::convert_result(ssize_t result) const {
  if (result > 0) return result;
  if (is_plain_text()) {
    if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
    return std::nullopt;
  }
  const int error = SSL_get_error(tls_session_, static_cast<int>(result));
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
  ERR_clear_error();
  if (const long verification = SSL_get_verify_result(tls_session_); verification != X509_V_OK) {
    throw_error(ErrorCode::kUnauthenticated, "the server's certificate is refused: {}",
                X509_verify_cert_error_string(verification));
  }
  return std::nullopt;
}

}  // namespace epochgraph::bench
