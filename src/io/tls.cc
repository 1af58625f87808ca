#include "io/tls.h"

#include <openssl/buffer.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <limits>
#include <system_error>
#include <utility>

#include "base/bytes.h"
#include "io/socket_address.h"

namespace epochgraph {
namespace {

// Encrypting in pieces keeps the intermediate buffer in the CPU cache.
constexpr std::size_t kEncryptionChunkBytes = 64 << 10;

Error take_tls_error(std::string_view action) {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return make_error(ErrorCode::kIoError, "{}: {}", action,
                      std::generic_category().message(ERR_GET_REASON(code)));
  }
  const char* reason = ERR_reason_error_string(code);
  return make_error(ErrorCode::kIoError, "{}: {}", action, reason != nullptr ? reason : "closed");
}

Error make_creation_error() {
  return make_error(ErrorCode::kUnavailable,
                    "cannot create a TLS session: no memory, or an invalid host name");
}

SharedKey derive_shared_key(std::string_view secret) {
  const auto derive_bytes = [&](std::string_view label, std::span<unsigned char> output) {
    HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), get_unsigned_data(label),
         label.size(), output.data(), nullptr);
  };
  SharedKey shared_key{};
  derive_bytes("epochgraph cluster key identity 1", shared_key.identity);
  derive_bytes("epochgraph cluster key 1", shared_key.key);
  return shared_key;
}

const std::vector<SharedKey>& get_shared_keys(SSL* connection) {
  return *static_cast<const std::vector<SharedKey>*>(
      SSL_CTX_get_app_data(SSL_get_SSL_CTX(connection)));
}

// Returns null if an allocation fails.
SSL_SESSION* create_shared_key_session(SSL* connection, std::span<const unsigned char> key) {
  static constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
  SSL_SESSION* session = SSL_SESSION_new();
  if (session != nullptr && SSL_SESSION_set1_master_key(session, key.data(), key.size()) &&
      SSL_SESSION_set_cipher(session, SSL_CIPHER_find(connection, kAes128GcmSha256.data())) &&
      SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION)) {
    return session;
  }
  SSL_SESSION_free(session);
  return nullptr;
}

int offer_shared_key(SSL* connection, const EVP_MD* /*digest*/, const unsigned char** identity,
                     std::size_t* identity_size, SSL_SESSION** session) {
  const SharedKey& shared_key = get_shared_keys(connection).front();
  *identity = shared_key.identity.data();
  *identity_size = shared_key.identity.size();
  *session = create_shared_key_session(connection, shared_key.key);
  return *session != nullptr ? 1 : 0;
}

int find_shared_key(SSL* connection, const unsigned char* identity, std::size_t identity_size,
                    SSL_SESSION** session) {
  const std::vector<SharedKey>& shared_keys = get_shared_keys(connection);
  const auto match = std::ranges::find_if(shared_keys, [&](const SharedKey& shared_key) {
    return std::ranges::equal(shared_key.identity, std::span(identity, identity_size));
  });
  *session =
      match != shared_keys.end() ? create_shared_key_session(connection, match->key) : nullptr;
  return *session != nullptr || match == shared_keys.end() ? 1 : 0;
}

// Sets the name that the server's certificate must have.
bool set_expected_host(SSL* session, const std::string& host) {
  if (is_numeric_host(host))
    return X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) == 1;
  return SSL_set1_host(session, host.c_str()) == 1 &&
         SSL_set_tlsext_host_name(session, host.c_str()) == 1;
}

}  // namespace

TlsSession::TlsSession(SSL* session)
    : session_(session),
      received_bytes_(BIO_new(BIO_s_mem())),
      pending_records_(BIO_new(BIO_s_mem())) {
  if (session_ != nullptr && received_bytes_ != nullptr && pending_records_ != nullptr) {
    SSL_set_bio(session_, received_bytes_, pending_records_);
    return;
  }
  SSL_free(std::exchange(session_, nullptr));
  BIO_free(std::exchange(received_bytes_, nullptr));
  BIO_free(std::exchange(pending_records_, nullptr));
  // SSL_get_error would attribute this thread's queued errors to another session.
  ERR_clear_error();
}

TlsSession::~TlsSession() { SSL_free(session_); }

Status TlsSession::add_received_bytes(std::string_view wire_bytes) {
  if (session_ == nullptr) return make_creation_error();
  // OpenSSL consumes nothing after close_notify, so the buffer would grow without a limit.
  if ((SSL_get_shutdown(session_) & SSL_RECEIVED_SHUTDOWN) != 0) return {};
  const int size = static_cast<int>(wire_bytes.size());
  if (BIO_write(received_bytes_, wire_bytes.data(), size) == size) return {};
  return take_tls_error("cannot buffer TLS input");
}

Result<std::size_t> TlsSession::read_plain_text(std::span<char> buffer) {
  if (session_ == nullptr) return make_creation_error();
  if (BIO_ctrl_pending(received_bytes_) == 0 && SSL_has_pending(session_) == 0) return 0;
  std::size_t size = 0;
  const int result = SSL_read_ex(session_, buffer.data(), buffer.size(), &size);
  if (result != 1) RETURN_IF_ERROR(check_result(result));
  return size;
}

Status TlsSession::advance_handshake() {
  if (session_ == nullptr) return make_creation_error();
  const int result = SSL_do_handshake(session_);
  return result == 1 ? Status() : check_result(result);
}

Status TlsSession::write_records(std::string& plain_text, std::string& wire_bytes) {
  if (!is_established()) RETURN_IF_ERROR(advance_handshake());
  if (is_established()) {
    for (std::size_t offset = 0; offset < plain_text.size(); offset += kEncryptionChunkBytes) {
      const std::size_t size = std::min(kEncryptionChunkBytes, plain_text.size() - offset);
      if (SSL_write(session_, plain_text.data() + offset, static_cast<int>(size)) <= 0) {
        return take_tls_error("TLS failure");
      }
      take_records(wire_bytes);
    }
    plain_text.clear();
  }
  take_records(wire_bytes);
  return {};
}

void TlsSession::write_shutdown(std::string& wire_bytes) {
  if (session_ == nullptr) return;
  if (is_established()) SSL_shutdown(session_);
  ERR_clear_error();
  take_records(wire_bytes);
}

bool TlsSession::is_established() const {
  return session_ != nullptr && SSL_is_init_finished(session_) == 1;
}

bool TlsSession::has_pending_records() const {
  return session_ != nullptr && BIO_ctrl_pending(pending_records_) > 0;
}

void TlsSession::release_buffers(std::size_t max_retained_bytes) {
  if (session_ == nullptr) return;
  for (BIO* const bio : {received_bytes_, pending_records_}) {
    if (BIO_ctrl_pending(bio) > 0) continue;
    BUF_MEM* buffer = nullptr;
    BIO_get_mem_ptr(bio, &buffer);
    if (buffer->max <= max_retained_bytes) continue;
    if (BUF_MEM* const empty_buffer = BUF_MEM_new()) BIO_set_mem_buf(bio, empty_buffer, BIO_CLOSE);
  }
}

void TlsSession::take_records(std::string& wire_bytes) {
  const std::size_t size = BIO_ctrl_pending(pending_records_);
  if (size == 0) return;
  wire_bytes.resize(wire_bytes.size() + size);
  BIO_read(pending_records_, wire_bytes.data() + wire_bytes.size() - size, static_cast<int>(size));
}

Status TlsSession::check_result(int result) const {
  const int error = SSL_get_error(session_, result);
  // After close_notify, the end of the TCP stream reports the end of input.
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) return {};
  if (const long verification = SSL_get_verify_result(session_); verification != X509_V_OK) {
    ERR_clear_error();
    return make_error(ErrorCode::kUnauthenticated, "{}: {}", kCertificateFailurePrefix,
                      X509_verify_cert_error_string(verification));
  }
  return take_tls_error(is_established() ? "TLS failure" : "TLS handshake failed");
}

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method())) {
  GRAPH_CHECK(context_ != nullptr, "{}", take_tls_error("cannot initialize TLS").message);
  SSL_CTX_set_min_proto_version(context_, TLS1_2_VERSION);
  SSL_CTX_set_options(context_, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_cipher_list(context_, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context_, 0);
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

Result<TlsContextPtr> TlsContext::create_server(const std::string& certificate_path,
                                                const std::string& private_key_path) {
  auto tls = std::make_shared<TlsContext>();
  if (SSL_CTX_use_certificate_chain_file(tls->context_, certificate_path.c_str()) != 1) {
    return take_tls_error("cannot load the certificate " + certificate_path);
  }
  if (SSL_CTX_use_PrivateKey_file(tls->context_, private_key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(tls->context_) != 1) {
    return take_tls_error("cannot load the private key " + private_key_path);
  }
  return TlsContextPtr(std::move(tls));
}

Result<TlsContextPtr> TlsContext::create_client(const std::string& ca_path) {
  auto tls = std::make_shared<TlsContext>();
  if (ca_path.empty()) {
    SSL_CTX_set_default_verify_paths(tls->context_);
  } else if (SSL_CTX_load_verify_file(tls->context_, ca_path.c_str()) != 1) {
    return take_tls_error("cannot load the CA certificate " + ca_path);
  }
  return TlsContextPtr(std::move(tls));
}

TlsContextPtr TlsContext::create_with_shared_secret(
    std::string_view secret, std::optional<std::string_view> alternate_secret) {
  auto tls = std::make_shared<TlsContext>();
  tls->shared_keys_.push_back(derive_shared_key(secret));
  if (alternate_secret) tls->shared_keys_.push_back(derive_shared_key(*alternate_secret));
  SSL_CTX_set_app_data(tls->context_, &tls->shared_keys_);
  SSL_CTX_set_min_proto_version(tls->context_, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(tls->context_, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_psk_use_session_callback(tls->context_, offer_shared_key);
  SSL_CTX_set_psk_find_session_callback(tls->context_, find_shared_key);
  return tls;
}

double TlsContext::compute_remaining_validity_seconds() const {
  double remaining_seconds = std::numeric_limits<double>::infinity();
  const auto include_certificate = [&](const X509* certificate) {
    int day_count = 0;
    int second_count = 0;
    if (certificate != nullptr &&
        ASN1_TIME_diff(&day_count, &second_count, nullptr, X509_get0_notAfter(certificate)) == 1) {
      remaining_seconds = std::min(remaining_seconds, day_count * 86'400.0 + second_count);
    }
  };
  include_certificate(SSL_CTX_get0_certificate(context_));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context_, &chain);
  for (int index = 0; index < sk_X509_num(chain); ++index)
    include_certificate(sk_X509_value(chain, index));
  return remaining_seconds;
}

std::unique_ptr<TlsSession> TlsContext::create_server_session() const {
  SSL* session = SSL_new(context_);
  if (session != nullptr) SSL_set_accept_state(session);
  return std::make_unique<TlsSession>(session);
}

std::unique_ptr<TlsSession> TlsContext::create_client_session(const std::string& host) const {
  SSL* session = SSL_new(context_);
  if (session == nullptr) return std::make_unique<TlsSession>(nullptr);
  SSL_set_connect_state(session);
  // A shared-key context trusts no authority, so it refuses every certificate.
  SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
  if (shared_keys_.empty() && !set_expected_host(session, host))
    SSL_free(std::exchange(session, nullptr));
  return std::make_unique<TlsSession>(session);
}

}  // namespace epochgraph
