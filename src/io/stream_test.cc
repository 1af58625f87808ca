#include "io/stream.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <cstring>
#include <future>
#include <list>

#include "io/certificate.h"
#include "io/socket_address.h"
#include "io/temporary_directory.h"
#include "io/tls.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

struct Endpoint final : StreamHandler {
  void attach_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->set_handler(*this);
  }
  void handle_input() override {
    received += stream->get_input();
    stream->consume_input(stream->get_input().size());
    if (input_action) input_action();
  }
  void handle_output_drained() override { ++drain_count; }
  void handle_close(std::string_view reason) override {
    close_reason = reason;
    stream.reset();
  }

  std::unique_ptr<Stream> stream;
  std::string received;
  std::function<void()> input_action;
  int drain_count = 0;
  std::optional<std::string> close_reason;
};

std::string make_payload(std::size_t size) {
  std::string payload;
  for (int number = 0; payload.size() < size; ++number) payload += std::to_string(number);
  return payload;
}

class StreamFixture : public testing::Test {
 protected:
  void connect_endpoints(const TlsContextPtr& server_tls, TlsContextPtr client_tls,
                         const std::string& host = "127.0.0.1") {
    client_tls_ = std::move(client_tls);
    listener_ = get_or_throw(
        Listener::listen_on(loop_, "127.0.0.1:0", [this, server_tls](FileDescriptor socket) {
          server_.attach_stream(Stream::adopt_socket(loop_, std::move(socket), server_tls.get()));
          if (is_handshake_offloaded_) server_.stream->offload_handshake();
        }));
    client_.attach_stream(get_or_throw(Stream::connect_to(
        loop_, *resolve_address(listener_->get_address()), client_tls_.get(), host)));
  }
  TlsContextPtr create_server_tls() {
    return get_or_throw(
        TlsContext::create_server(directory_.write_file("crt", issued_.server_certificate),
                                  directory_.write_file("key", issued_.server_key)));
  }
  TlsContextPtr create_client_tls(const IssuedCertificates& issued) {
    return get_or_throw(
        TlsContext::create_client(directory_.write_file("ca", issued.authority_certificate)));
  }
  bool wait_until(absl::AnyInvocable<bool()> condition) {
    return loop_.run_until(std::move(condition), 30s);
  }

  // Returns the reason for which the client's stream closed.
  std::string expect_refusal() {
    client_.stream->get_output() += "confidential";
    EXPECT_TRUE(wait_until([&] { return client_.close_reason && server_.close_reason; }));
    EXPECT_EQ(server_.received, "");
    return client_.close_reason.value_or("");
  }

  const TemporaryDirectory directory_;
  const IssuedCertificates issued_ = issue_certificates("test", {"127.0.0.1", "gateway.test"}, 1);
  EpollEventLoop loop_;
  bool is_handshake_offloaded_ = false;
  TlsContextPtr client_tls_;
  std::unique_ptr<Listener> listener_;
  Endpoint client_;
  Endpoint server_;
};

class StreamTest : public StreamFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Plain") connect_endpoints(nullptr, nullptr);
    is_handshake_offloaded_ = GetParam() == "OffloadedHandshake";
    if (GetParam() == "Certificate" || is_handshake_offloaded_)
      connect_endpoints(create_server_tls(), create_client_tls(issued_));
    if (GetParam() == "SharedSecret") {
      connect_endpoints(TlsContext::create_with_shared_secret("s"),
                        TlsContext::create_with_shared_secret("s"));
    }
    client_.stream->get_output() += "hello";
    ASSERT_TRUE(wait_until([&] { return server_.received == "hello"; }));
    server_.received.clear();
  }
};

INSTANTIATE_TEST_SUITE_P(Transports, StreamTest,
                         testing::Values("Plain", "Certificate", "SharedSecret",
                                         "OffloadedHandshake"),
                         [](const auto& info) { return info.param; });

TEST_P(StreamTest, CarriesLargePayloadsInBothDirections) {
  const std::string payload = make_payload(12 << 20);
  client_.stream->get_output() += payload;
  server_.stream->get_output() += payload;
  ASSERT_TRUE(wait_until(
      [&] { return client_.received.size() + server_.received.size() == 2 * payload.size(); }));
  EXPECT_TRUE(client_.received == payload);
  EXPECT_TRUE(server_.received == payload);
}

TEST_P(StreamTest, ClosingStreamOutlastsItsStallTimeoutWhileThePeerReads) {
  const std::string payload = make_payload(32 << 20);
  client_.input_action = [&] { client_.stream->set_reading_paused(true); };
  server_.stream->get_output() += payload;
  server_.stream->close_after_flush(1s);
  for (int count = 0; count < 20 && client_.stream; ++count) {
    client_.stream->set_reading_paused(false);
    loop_.run_until([] { return false; }, 100ms);
  }
  client_.input_action = nullptr;
  if (client_.stream) client_.stream->set_reading_paused(false);
  ASSERT_TRUE(wait_until([&] { return client_.close_reason.has_value(); }));
  EXPECT_EQ(client_.received.size(), payload.size());
}

TEST_P(StreamTest, ClosingStreamGivesUpOnAPeerThatDoesNotRead) {
  client_.stream->set_reading_paused(true);
  server_.stream->get_output() += make_payload(32 << 20);
  server_.stream->close_after_flush(50ms);
  ASSERT_TRUE(wait_until([&] { return server_.close_reason.has_value(); }));
  EXPECT_EQ(server_.close_reason, "timed out while closing");
}

TEST_P(StreamTest, ClosedIdleStreamHasNoUndeliveredBytes) {
  client_.stream->set_reading_paused(true);
  server_.stream->close_after_flush(1h);
  loop_.run_until([] { return false; }, 50ms);
  for (int count = 0; count < 500 && server_.stream->count_undelivered_bytes() > 0; ++count)
    loop_.run_until([] { return false; }, 10ms);
  EXPECT_EQ(server_.stream->count_undelivered_bytes(), 0);
}

TEST_P(StreamTest, PausedReaderBacksUpTheWriter) {
  const std::string payload = make_payload(48 << 20);
  client_.drain_count = 0;
  server_.stream->set_reading_paused(true);
  client_.stream->get_output() += payload;
  loop_.run_until([] { return false; }, 20ms);
  EXPECT_EQ(server_.received, "");
  EXPECT_GT(client_.stream->get_queued_bytes(), 0);
  server_.stream->set_reading_paused(false);
  ASSERT_TRUE(wait_until([&] { return server_.received.size() == payload.size(); }));
  EXPECT_EQ(client_.drain_count, 1);
}

TEST_P(StreamTest, PeerThatIsStillSendingReceivesTheOutputOfAClosingStream) {
  server_.input_action = [&] {
    server_.stream->get_output() += "refused";
    server_.stream->close_after_flush();
  };
  client_.stream->set_reading_paused(true);
  client_.stream->get_output() += make_payload(16 << 20);
  ASSERT_TRUE(
      wait_until([&] { return !client_.stream || client_.stream->get_queued_bytes() == 0; }));
  ASSERT_TRUE(client_.stream);
  client_.stream->set_reading_paused(false);
  ASSERT_TRUE(wait_until([&] { return client_.close_reason && server_.close_reason; }));
  EXPECT_EQ(client_.received, "refused");
}

TEST_P(StreamTest, HandlerMayDestroyItsStream) {
  server_.input_action = [&] { server_.stream.reset(); };
  client_.stream->get_output() += "x";
  EXPECT_TRUE(wait_until([&] { return client_.close_reason.has_value(); }));
}

// Each test starts while the server's first handshake step waits in its blocked queue.
class OffloadedHandshakeTest : public StreamFixture {
 protected:
  void begin_handshake(const TlsContextPtr& client_tls) {
    is_handshake_offloaded_ = true;
    loop_.run_on_worker(
        WorkerQueue::kBulk, [future = queue_release_.get_future()] { future.wait(); }, nullptr);
    connect_endpoints(create_server_tls(), client_tls);
    client_.stream->get_output() += "hello";
    ASSERT_TRUE(wait_until([&] { return server_.stream != nullptr; }));
    loop_.run_until([] { return false; }, 100ms);
  }

  std::promise<void> queue_release_;
};

TEST_F(OffloadedHandshakeTest, LoopDoesNotRunTheHandshake) {
  begin_handshake(create_client_tls(issued_));
  server_.stream->get_output() += "early";
  loop_.run_until([] { return false; }, 10ms);
  EXPECT_EQ(server_.received + client_.received, "");
  queue_release_.set_value();
  EXPECT_TRUE(
      wait_until([&] { return server_.received == "hello" && client_.received == "early"; }));
}

TEST_F(OffloadedHandshakeTest, StreamThatClosesMeanwhileDeliversItsOutput) {
  begin_handshake(create_client_tls(issued_));
  server_.stream->get_output() += "refused";
  server_.stream->close_after_flush();
  queue_release_.set_value();
  ASSERT_TRUE(wait_until([&] { return client_.close_reason && server_.close_reason; }));
  EXPECT_EQ(client_.received, "refused");
  EXPECT_EQ(server_.received, "");
}

TEST_F(OffloadedHandshakeTest, FailureClosesBothStreams) {
  begin_handshake(create_client_tls(issue_certificates("other", {"127.0.0.1"}, 1)));
  queue_release_.set_value();
  EXPECT_THAT(expect_refusal(), HasSubstr(kCertificateFailurePrefix));
  EXPECT_THAT(server_.close_reason.value_or(""), HasSubstr("TLS handshake failed"));
}

// Returns the first TLS_AES_128_GCM_SHA256 record under the traffic `secret` (RFC 8446, 5.2, 7.3).
std::string encrypt_first_record(const std::string& secret, const std::string& plain_text) {
  const auto expand_label = [&](const std::string& label, char size) {
    const std::string info =
        std::string{0, size, static_cast<char>(label.size())} + label + std::string{0, 1};
    std::array<unsigned char, EVP_MAX_MD_SIZE> output{};
    HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
         reinterpret_cast<const unsigned char*>(info.data()), info.size(), output.data(), nullptr);
    return output;
  };
  constexpr int kHeaderBytes = 5;
  constexpr int kTagBytes = 16;
  std::string record{23, 3, 3, 0, static_cast<char>(plain_text.size() + kTagBytes)};
  record += plain_text + std::string(kTagBytes, 0);
  auto* const header = reinterpret_cast<unsigned char*>(record.data());
  unsigned char* const body = header + kHeaderBytes;
  EVP_CIPHER_CTX* const cipher = EVP_CIPHER_CTX_new();
  EVP_EncryptInit(cipher, EVP_aes_128_gcm(), expand_label("tls13 key", 16).data(),
                  expand_label("tls13 iv", 12).data());
  int size = 0;
  EVP_EncryptUpdate(cipher, nullptr, &size, header, kHeaderBytes);
  EVP_EncryptUpdate(cipher, body, &size, body, static_cast<int>(plain_text.size()));
  EVP_EncryptFinal_ex(cipher, body + plain_text.size(), &size);
  EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, body + plain_text.size());
  EVP_CIPHER_CTX_free(cipher);
  return record;
}

// OpenSSL reports a session as not established while it has a part of a KeyUpdate.
TEST_F(OffloadedHandshakeTest, StreamMayBeDetachedDuringAFragmentedKeyUpdate) {
  thread_local std::string traffic_secret;
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_keylog_callback(context.get(), [](const SSL*, const char* line) {
    if (std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0"))
      traffic_secret = absl::HexStringToBytes(std::strrchr(line, ' ') + 1);
  });
  SSL* const connection = SSL_new(context.get());
  SSL_set_connect_state(connection);
  TlsSession session(connection);
  is_handshake_offloaded_ = true;
  connect_endpoints(create_server_tls(), nullptr);
  std::string no_text;
  ASSERT_TRUE(wait_until([&] {
    get_or_throw(session.add_received_bytes(std::exchange(client_.received, {})));
    get_or_throw(session.write_records(no_text, client_.stream->get_output()));
    return session.is_established();
  }));
  server_.stream->get_output() += "hello";
  ASSERT_TRUE(wait_until([&] { return !client_.received.empty(); }));

  loop_.run_on_worker(
      WorkerQueue::kBulk, [future = queue_release_.get_future()] { future.wait(); }, nullptr);
  // The header of a KeyUpdate and the record's content type, and then a part of the next record.
  for (const std::string& bytes :
       {encrypt_first_record(traffic_secret, {24, 0, 0, 1, 22}), std::string{23}}) {
    client_.stream->get_output() += bytes;
    loop_.run_until([] { return false; }, 20ms);
  }
  ASSERT_EQ(server_.close_reason, std::nullopt);
  server_.stream->detach_from_loop();
}

TEST_F(StreamFixture, StreamsMayBeDestroyedDuringOffloadedHandshakes) {
  constexpr int kClientCount = 40;
  const TlsContextPtr server_tls = create_server_tls();
  client_tls_ = create_client_tls(issued_);
  std::list<Endpoint> servers;
  listener_ = get_or_throw(Listener::listen_on(loop_, "127.0.0.1:0", [&](FileDescriptor socket) {
    Endpoint& server = servers.emplace_back();
    server.attach_stream(Stream::adopt_socket(loop_, std::move(socket), server_tls.get()));
    server.stream->offload_handshake();
    server.stream->get_output() += "hello";
    if (servers.size() % 2 == 0)
      loop_.start_timer(servers.size() * 200us, [&server] { server.stream.reset(); });
  }));
  std::list<Endpoint> clients(kClientCount);
  for (Endpoint& client : clients) {
    client.attach_stream(get_or_throw(Stream::connect_to(
        loop_, *resolve_address(listener_->get_address()), client_tls_.get(), "127.0.0.1")));
  }
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::count_if(clients,
                                 [](const Endpoint& client) {
                                   return client.stream && client.received == "hello";
                                 }) == kClientCount / 2 &&
           std::ranges::count_if(clients, [](const Endpoint& client) { return !client.stream; }) ==
               kClientCount / 2;
  }));
}

TEST_F(StreamFixture, RefusesAnotherSharedSecret) {
  connect_endpoints(TlsContext::create_with_shared_secret("a"),
                    TlsContext::create_with_shared_secret("b"));
  EXPECT_THAT(expect_refusal(), HasSubstr("TLS handshake failed"));
}

TEST_F(StreamFixture, SharedSecretClientRefusesACertificate) {
  connect_endpoints(create_server_tls(), TlsContext::create_with_shared_secret("a"));
  EXPECT_THAT(expect_refusal(), HasSubstr("TLS"));
}

TEST_F(StreamFixture, SharedSecretServerRefusesAClientWithoutIt) {
  connect_endpoints(TlsContext::create_with_shared_secret("a"), create_client_tls(issued_));
  EXPECT_THAT(expect_refusal(), HasSubstr("TLS handshake failed"));
}

TEST_F(StreamFixture, RefusesAnotherAuthority) {
  connect_endpoints(create_server_tls(),
                    create_client_tls(issue_certificates("other", {"127.0.0.1"}, 1)));
  EXPECT_THAT(expect_refusal(), HasSubstr(kCertificateFailurePrefix));
}

TEST_F(StreamFixture, RefusesAnotherHostName) {
  connect_endpoints(create_server_tls(), create_client_tls(issued_), "other.test");
  EXPECT_THAT(expect_refusal(), HasSubstr("hostname mismatch"));
}

TEST(SocketAddressTest, ParsesAndClassifiesAddresses) {
  EXPECT_EQ(parse_address("[::1]:80")->host, "::1");
  EXPECT_EQ(format_address(*parse_address("[::1]:80")), "[::1]:80");
  for (const char* address :
       {"host", ":80", "host:", "host:65536", "host:-1", "host:80x", "::1:80"}) {
    EXPECT_FALSE(parse_address(address)) << address;
  }
  for (const char* host : {"127.0.0.1", "127.3.2.1", "::1", "localhost"})
    EXPECT_TRUE(is_loopback_host(host)) << host;
  for (const char* host : {"0.0.0.0", "::", "127.example.test", "192.0.2.1"})
    EXPECT_FALSE(is_loopback_host(host)) << host;
}

}  // namespace
}  // namespace epochgraph
