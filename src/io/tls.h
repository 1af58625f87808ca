// TLS over memory buffers: a session transforms bytes and performs no I/O.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

struct bio_st;
struct ssl_ctx_st;
struct ssl_st;

namespace epochgraph {

inline constexpr std::string_view kCertificateFailurePrefix = "TLS certificate verification failed";

class TlsContext;
using TlsContextPtr = std::shared_ptr<const TlsContext>;

// Threads: one at a time. Ownership: the session's context outlives its handshake.
class TlsSession {
 public:
  // Takes ownership of `session`. If it is null, or an allocation fails here, each method that
  // returns a Status or a Result fails.
  explicit TlsSession(ssl_st* session);
  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Discards the bytes once the peer has sent close_notify.
  Status add_received_bytes(std::string_view wire_bytes);
  // Processes the received bytes of the handshake. The next two methods also do.
  Status advance_handshake();
  // Advances the handshake and decrypts into `buffer`. Returns 0 if more bytes are needed.
  Result<std::size_t> read_plain_text(std::span<char> buffer);
  // Appends pending handshake records to `wire_bytes`. Once the handshake is complete, also
  // encrypts `plain_text` and clears it.
  Status write_records(std::string& plain_text, std::string& wire_bytes);
  // Appends the close_notify alert.
  void write_shutdown(std::string& wire_bytes);

  bool is_established() const;
  bool has_pending_records() const;
  // Frees each empty buffer whose capacity exceeds `max_retained_bytes`.
  void release_buffers(std::size_t max_retained_bytes);

 private:
  void take_records(std::string& wire_bytes);
  Status check_result(int result) const;

  ssl_st* session_;          // Null if its creation failed.
  bio_st* received_bytes_;   // Owned by session_.
  bio_st* pending_records_;  // Owned by session_.
};

struct SharedKey {
  std::array<unsigned char, 32> identity;  // Public; tells a server which key the client has.
  std::array<unsigned char, 32> key;
};

// Immutable. Threads: any.
class TlsContext {
 public:
  // A server for clients: TLS 1.2 or later, with a PEM certificate chain and private key.
  static Result<TlsContextPtr> create_server(const std::string& certificate_path,
                                             const std::string& private_key_path);
  // A client that verifies servers against `ca_path`, or the system's store if that is empty.
  static Result<TlsContextPtr> create_client(const std::string& ca_path);
  // Both ends of a link between servers: TLS 1.3 with a pre-shared key derived from `secret` and
  // an ephemeral key exchange. No certificate is offered or accepted. A server also accepts
  // `alternate_secret`.
  static TlsContextPtr create_with_shared_secret(
      std::string_view secret, std::optional<std::string_view> alternate_secret = std::nullopt);

  TlsContext();
  ~TlsContext();
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  // The time, by the wall clock, until a certificate of the server's chain expires. It is negative
  // afterwards, and infinite without a certificate.
  double compute_remaining_validity_seconds() const;

  std::unique_ptr<TlsSession> create_server_session() const;
  // `host` is the name or IP address that the server's certificate must have.
  std::unique_ptr<TlsSession> create_client_session(const std::string& host) const;

 private:
  ssl_ctx_st* context_;
  std::vector<SharedKey> shared_keys_;  // A client offers the first.
};

}  // namespace epochgraph
