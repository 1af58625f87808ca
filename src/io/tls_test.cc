#include "io/tls.h"

#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <utility>

#include "io/certificate.h"
#include "io/temporary_directory.h"

namespace epochgraph {
namespace {

// The number of OpenSSL's allocations before the one that fails. Negative if none will fail.
thread_local int allocation_countdown = -1;
// Only the allocations of source files with this suffix count.
thread_local std::string_view failing_source_file;

bool should_fail_allocation(const char* file) {
  return allocation_countdown >= 0 &&
         std::string_view(file != nullptr ? file : "").ends_with(failing_source_file) &&
         allocation_countdown-- == 0;
}

// OpenSSL accepts an allocator only before its first allocation.
const bool kHasTestAllocator =
    CRYPTO_set_mem_functions(
        [](std::size_t size, const char* file, int) {
          return should_fail_allocation(file) ? nullptr : std::malloc(size);
        },
        [](void* pointer, std::size_t size, const char* file, int) {
          return should_fail_allocation(file) ? nullptr : std::realloc(pointer, size);
        },
        [](void* pointer, const char*, int) { std::free(pointer); }) == 1;

Status transfer_records(TlsSession& sender, TlsSession& receiver) {
  std::string plain_text;
  std::string wire_bytes;
  RETURN_IF_ERROR(sender.write_records(plain_text, wire_bytes));
  if (!wire_bytes.empty()) RETURN_IF_ERROR(receiver.add_received_bytes(wire_bytes));
  std::array<char, 16> buffer{};
  RETURN_IF_ERROR(receiver.read_plain_text(buffer));
  return {};
}

Status run_handshake(TlsSession& client, TlsSession& server) {
  for (int round = 0; round < 3; ++round) {
    RETURN_IF_ERROR(transfer_records(client, server));
    RETURN_IF_ERROR(transfer_records(server, client));
  }
  return {};
}

class TlsAllocationTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(kHasTestAllocator); }

  // Fails each allocation of the two sessions' creation in turn. Returns the successful handshakes.
  int count_handshakes_with_failed_allocation(const std::string& host) {
    int handshake_count = 0;
    for (int index = 0;; ++index) {
      allocation_countdown = index;
      const auto client = client_tls_->create_client_session(host);
      const auto server = server_tls_->create_server_session();
      if (std::exchange(allocation_countdown, -1) >= 0) return handshake_count;
      if (run_handshake(*client, *server).is_ok()) ++handshake_count;
      for (TlsSession* session : {client.get(), server.get()}) {
        std::string wire_bytes;
        session->write_shutdown(wire_bytes);
        session->release_buffers(0);
        EXPECT_FALSE(session->has_pending_records());
      }
    }
  }

  const TemporaryDirectory directory_;
  const IssuedCertificates issued_ = issue_certificates("test", {"127.0.0.1", "gateway.test"}, 1);
  const TlsContextPtr server_tls_ = get_or_throw(
      TlsContext::create_server(directory_.write_file("crt", issued_.server_certificate),
                                directory_.write_file("key", issued_.server_key)));
  const TlsContextPtr client_tls_ = get_or_throw(
      TlsContext::create_client(directory_.write_file("ca", issued_.authority_certificate)));
};

TEST_F(TlsAllocationTest, FailedAllocationAffectsOnlyItsSession) {
  count_handshakes_with_failed_allocation("gateway.test");
  const auto client = client_tls_->create_client_session("gateway.test");
  const auto server = server_tls_->create_server_session();
  EXPECT_TRUE(run_handshake(*client, *server).is_ok());
  EXPECT_TRUE(client->is_established() && server->is_established());
}

TEST_F(TlsAllocationTest, FailedAllocationDoesNotDisableHostVerification) {
  EXPECT_EQ(count_handshakes_with_failed_allocation("other.test"), 0);
  EXPECT_EQ(count_handshakes_with_failed_allocation("127.0.0.2"), 0);
}

TEST_F(TlsAllocationTest, FailedAllocationOfASharedKeyFailsOnlyItsHandshake) {
  const TlsContextPtr tls = TlsContext::create_with_shared_secret("secret");
  for (int index = 0;; ++index) {
    const auto client = tls->create_client_session("");
    const auto server = tls->create_server_session();
    failing_source_file = "ssl_sess.c";  // Has SSL_SESSION_new.
    allocation_countdown = index;
    const Status status = run_handshake(*client, *server);
    failing_source_file = "";
    if (std::exchange(allocation_countdown, -1) < 0) continue;
    EXPECT_TRUE(status.is_ok());
    return;
  }
}

}  // namespace
}  // namespace epochgraph
