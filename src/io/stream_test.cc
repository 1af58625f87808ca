#include "io/stream.h"

#include <gmock/gmock.h>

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
  TlsContextPtr client_tls_;
  std::unique_ptr<Listener> listener_;
  Endpoint client_;
  Endpoint server_;
};

class StreamTest : public StreamFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Plain") connect_endpoints(nullptr, nullptr);
    if (GetParam() == "Certificate")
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
                         testing::Values("Plain", "Certificate", "SharedSecret"),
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
