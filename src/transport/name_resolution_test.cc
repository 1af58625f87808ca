// TcpNetwork while getaddrinfo blocks, which this file replaces for one name.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "io/socket_address.h"
#include "transport/tcp_network.h"

namespace {

constexpr std::string_view kPeerName = "peer.invalid";
std::atomic<bool> is_resolver_blocked = false;
std::atomic<int> blocked_call_count = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): those are reserved names.
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  if (host != nullptr && host == kPeerName) {
    if (is_resolver_blocked) ++blocked_call_count;
    while (is_resolver_blocked) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    host = "127.0.0.1";
  }
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return resolve(host, service, hints, result);
}

namespace epochgraph {
namespace {

class NameResolutionTest : public testing::Test, private NetworkHandler {
 protected:
  NameResolutionTest() {
    blocked_call_count = 0;
    start_peer();
    network_.set_handler(this);
  }
  ~NameResolutionTest() override { is_resolver_blocked = false; }

  static ServerIdentity make_identity(ServerId id) { return {id, "cluster", "secret"}; }
  void start_peer() {
    peer_.emplace(loop_, make_identity(kPeer), settings_, nullptr);
    peer_->set_handler(this);
    get_or_throw(peer_->listen_on(fmt::format("127.0.0.1:{}", port_)));
    port_ = parse_address(peer_->get_address())->port;
  }
  void send_message(ServerId receiver) {
    network_.set_peer_address(receiver, fmt::format("{}:{}", kPeerName, port_));
    network_.send_message(receiver, MessageType{7}, 7, [](ByteWriter&) {});
  }
  bool wait_until(absl::AnyInvocable<bool()> condition) {
    return loop_.run_until(std::move(condition), 30s);
  }

  static constexpr ServerId kPeer{2};
  const NetworkSettings settings_{.peer_connect_timeout_ms = 30'000};
  EpollEventLoop loop_;
  TcpNetwork network_{loop_, make_identity(ServerId(1)), settings_, nullptr};
  std::optional<TcpNetwork> peer_;
  std::uint16_t port_ = 0;
  int message_count_ = 0;
  int loss_count_ = 0;

 private:
  void handle_message(ServerId, MessageType, std::string_view) override { ++message_count_; }
  void handle_connection_loss(ServerId) override { ++loss_count_; }
};

// CRASH-97.
TEST_F(NameResolutionTest, BlockedResolverDelaysNoOtherWork) {
  is_resolver_blocked = true;
  for (ServerId id = kPeer; id.value < 100; ++id) send_message(id);
  bool is_polled = false;
  loop_.start_timer(10ms, [&] { is_polled = true; });
  ASSERT_TRUE(wait_until([&] { return is_polled; }));
  bool is_done = false;
  loop_.run_on_worker(WorkerQueue::kCompute, [] {}, [&] { is_done = true; });
  EXPECT_TRUE(wait_until([&] { return is_done; }));
  is_resolver_blocked = false;
  EXPECT_TRUE(wait_until([&] { return message_count_ == 1; }));
}

TEST_F(NameResolutionTest, ReconnectsToTheLastAddressWhileTheResolverIsBlocked) {
  send_message(kPeer);
  ASSERT_TRUE(wait_until([&] { return message_count_ == 1; }));
  is_resolver_blocked = true;
  for (int count = 1; count <= 2; ++count) {
    start_peer();
    ASSERT_TRUE(wait_until([&] { return loss_count_ == count; }));
    send_message(kPeer);
    ASSERT_TRUE(wait_until([&] { return message_count_ == count + 1; }));
  }
  EXPECT_LE(blocked_call_count, 1);
}

}  // namespace
}  // namespace epochgraph
