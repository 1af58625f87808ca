// A non-blocking client socket, with optional TLS.
#pragma once

#include <openssl/types.h>
#include <sys/socket.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace epochgraph::bench {

struct Endpoint {
  std::string authority;  // HOST:PORT
  std::string host;
  sockaddr_storage address = {};
  socklen_t address_size = 0;
  std::shared_ptr<SSL_CTX> tls_context;  // Null: plain text.
};

// Resolves [SCHEME://]HOST:PORT. The schemes "https" and "bolt+s" use TLS, and verify the server's
// certificate against `ca_file`, or against the system's authorities if that is empty.
// Throws ErrorException.
Endpoint resolve_endpoint(std::string_view url, const std::string& ca_file);

class ClientSocket {
 public:
  // Starts to connect. A failure is reported by the first read or write.
  explicit ClientSocket(const Endpoint& endpoint);
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;
  ~ClientSocket();

  int get_descriptor() const { return descriptor_; }
  // Whether a short read means that no more input is available.
  bool is_plain_text() const { return tls_session_ == nullptr; }
  // Blocks until the TLS handshake ends, or the server is silent for `timeout_ms`. The next read or
  // write continues it, or reports its failure.
  void run_tls_handshake(int timeout_ms);
  // Both return the size transferred, 0 if the call would block, or nullopt once disconnected.
  std::optional<std::size_t> read_bytes(std::span<char> buffer);
  std::optional<std::size_t> write_bytes(std::string_view bytes);
  // While corked, the socket sends only full segments.
  void set_cork(bool is_corked) const;

 private:
  std::optional<std::size_t> convert_result(ssize_t result) const;

  int descriptor_ = -1;
  SSL* tls_session_ = nullptr;
};

}  // namespace epochgraph::bench
