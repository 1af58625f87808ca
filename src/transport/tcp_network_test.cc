#include "transport/tcp_network.h"

#include <gmock/gmock.h>

#include "transport/peer_alias.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;

constexpr MessageType kType{7};
constexpr MessageChannel kChannel = 7;

struct TestServer final : NetworkHandler {
  TestServer(EpollEventLoop& loop, ServerIdentity identity, const NetworkSettings& settings,
             const std::string& address, bool uses_tls)
      : id(identity.server_id),
        network(
            loop, identity, settings,
            uses_tls ? TlsContext::create_with_shared_secret(identity.cluster_secret) : nullptr) {
    network.set_handler(this);
    get_or_throw(network.listen_on(address));
  }
  void handle_message(ServerId sender, MessageType type, std::string_view payload) override {
    EXPECT_EQ(type, kType);
    messages.push_back(fmt::format("{}:{}", sender, payload));
  }
  void handle_connection_loss(ServerId /*peer*/) override { ++loss_count; }

  void learn_address(const TestServer& peer) {
    network.set_peer_address(peer.id, peer.network.get_address());
  }
  void send_text(ServerId peer, std::string_view text, MessageChannel channel = kChannel) {
    network.send_message(peer, kType, channel, [&](ByteWriter& writer) { writer.write_raw(text); });
  }
  double get_metric(std::string_view name) const {
    MetricSamples samples;
    network.collect_metrics(samples);
    return std::ranges::find(samples, name, &MetricSample::name)->value;
  }

  const ServerId id;
  TcpNetwork network;
  std::vector<std::string> messages;
  int loss_count = 0;
};

// The parameter enables TLS.
class TcpNetworkTest : public testing::TestWithParam<bool> {
 protected:
  std::unique_ptr<TestServer> start_server(EpollEventLoop& loop, std::uint32_t number,
                                           const std::string& address = "127.0.0.1:0",
                                           std::uint32_t worker_number = 0) {
    return std::make_unique<TestServer>(
        loop,
        ServerIdentity{ServerId(number), cluster_id_, secret_, {}, kWireVersions, worker_number},
        settings_, address, GetParam());
  }
  bool wait_until(absl::AnyInvocable<bool()> condition) {
    return loop_.run_until(std::move(condition), 30s);
  }
  void expect_refusal_by_new_server() {
    const auto foreign_server = start_server(loop_, 3);
    foreign_server->learn_address(*first_);
    foreign_server->send_text(first_->id, "x");
    EXPECT_TRUE(wait_until([&] {
      return foreign_server->loss_count > 0 &&
             first_->get_metric("peer_refused_connections_total") > 0;
    }));
    EXPECT_THAT(first_->messages, ElementsAre());
  }

  std::string cluster_id_ = "cluster";
  std::string secret_ = "secret";
  NetworkSettings settings_{.peer_connect_timeout_ms = 30'000, .peer_queue_limit_bytes = 32 << 20};
  EpollEventLoop loop_;
  std::unique_ptr<TestServer> first_ = start_server(loop_, 1);
  std::unique_ptr<TestServer> second_ = start_server(loop_, 2);
};

INSTANTIATE_TEST_SUITE_P(Transports, TcpNetworkTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Plain"; });

TEST_P(TcpNetworkTest, PassesEarlierAndLaterAddressesToAWorker) {
  const auto worker = start_server(loop_, 1, "127.0.0.1:0", 1);
  const auto added_server = start_server(loop_, 3);
  first_->learn_address(*second_);
  first_->network.set_address_listener([&](ServerId peer, const std::string& address) {
    worker->network.set_peer_address(peer, address);
  });
  first_->learn_address(*added_server);
  worker->send_text(second_->id, "x");
  worker->send_text(added_server->id, "x");
  EXPECT_TRUE(
      wait_until([&] { return !second_->messages.empty() && !added_server->messages.empty(); }));
}

TEST_P(TcpNetworkTest, RepliesOnTheSameConnectionWithoutKnowingTheAddress) {
  first_->learn_address(*second_);
  first_->send_text(second_->id, "");
  first_->send_text(second_->id, std::string(8 << 20, 'x'));
  ASSERT_TRUE(wait_until([&] { return second_->messages.size() == 2; }));
  EXPECT_TRUE(second_->messages[1] == "1:" + std::string(8 << 20, 'x'));
  second_->send_text(first_->id, "reply");
  ASSERT_TRUE(wait_until([&] { return !first_->messages.empty(); }));
  EXPECT_THAT(first_->messages, ElementsAre("2:reply"));
  EXPECT_EQ(second_->get_metric("peer_connections"), 1);
}

TEST_P(TcpNetworkTest, FailedAllocationForAMessageIsAConnectionLoss) {
  first_->learn_address(*second_);
  first_->send_text(second_->id, "before");
  ASSERT_TRUE(wait_until([&] { return second_->messages.size() == 1; }));
  first_->network.send_message(second_->id, kType, kChannel, [](ByteWriter& writer) {
    writer.write_raw("incomplete");
    throw std::bad_alloc();
  });
  ASSERT_TRUE(wait_until([&] { return first_->loss_count > 0; }));
  first_->send_text(second_->id, "after");
  ASSERT_TRUE(wait_until([&] { return second_->messages.size() == 2; }));
  EXPECT_THAT(second_->messages, ElementsAre("1:before", "1:after"));
}

TEST_P(TcpNetworkTest, LargeMessageDelaysOnlyItsOwnChannel) {
  constexpr MessageChannel kControlChannel = 8;
  const std::string large_text(24 << 20, 'x');
  first_->learn_address(*second_);
  first_->send_text(second_->id, "connect");
  ASSERT_TRUE(wait_until([&] { return second_->messages.size() == 1; }));
  first_->send_text(second_->id, "before");
  first_->send_text(second_->id, large_text);
  ASSERT_TRUE(wait_until([&] { return second_->network.is_receiving(first_->id, kChannel, {}); }));
  EXPECT_FALSE(second_->network.is_receiving(first_->id, kControlChannel, {}));
  first_->send_text(second_->id, "after");
  first_->send_text(second_->id, "control", kControlChannel);
  ASSERT_TRUE(wait_until([&] { return second_->messages.size() == 5; }));
  EXPECT_TRUE(second_->messages == std::vector<std::string>({"1:connect", "1:before", "1:control",
                                                             "1:" + large_text, "1:after"}));
  EXPECT_FALSE(second_->network.is_receiving(first_->id, kChannel, {}));
  EXPECT_EQ(first_->network.get_queued_bytes(second_->id), 0);
}

TEST_P(TcpNetworkTest, KeepsOrderWhenBothSidesConnectAtOnce) {
  first_->learn_address(*second_);
  second_->learn_address(*first_);
  constexpr std::size_t kMessageCount = 200;
  std::size_t sent_count = 0;
  ASSERT_TRUE(wait_until([&] {
    if (sent_count < kMessageCount) {
      first_->send_text(second_->id, std::to_string(sent_count));
      second_->send_text(first_->id, std::to_string(sent_count++));
    }
    return first_->messages.size() == kMessageCount && second_->messages.size() == kMessageCount;
  }));
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    EXPECT_EQ(first_->messages[index], fmt::format("2:{}", index));
    EXPECT_EQ(second_->messages[index], fmt::format("1:{}", index));
  }
}

TEST_P(TcpNetworkTest, BatchedMessagesArriveInOrderWithoutOtherTraffic) {
  first_->network.set_batched_type(kType);
  first_->learn_address(*second_);
  // Far more rounds than the pacer's burst.
  for (std::size_t count = 1; count <= 1000; ++count) {
    first_->send_text(second_->id, std::to_string(count));
    ASSERT_TRUE(wait_until([&] { return second_->messages.size() == count; }));
    ASSERT_EQ(second_->messages.back(), fmt::format("1:{}", count));
  }
}

TEST_P(TcpNetworkTest, WorkerConnectionMovesBetweenLoopsWithoutLosingMessages) {
  EpollEventLoop reader_loop;
  const auto reader = start_server(reader_loop, 1);
  first_->network.set_connection_router(
      [&](RemoteWorker) -> TcpNetwork& { return reader->network; });
  const auto worker = start_server(loop_, 3, "127.0.0.1:0", 2);
  const auto wait_for_messages = [&](const TestServer& server, std::size_t count) {
    for (int attempt = 0; attempt < 10'000 && server.messages.size() < count; ++attempt) {
      for (EpollEventLoop* loop : {&loop_, &reader_loop})
        loop->run_until([] { return false; }, 1ms);
    }
    return server.messages;
  };
  worker->learn_address(*first_);
  worker->send_text(first_->id, "a");
  worker->send_text(first_->id, "b");
  EXPECT_THAT(wait_for_messages(*reader, 2),
              ElementsAre(fmt::format("{}:a", kFirstAliasId), fmt::format("{}:b", kFirstAliasId)));
  reader->send_text(kFirstAliasId, "reply");
  EXPECT_THAT(wait_for_messages(*worker, 1), ElementsAre("1:reply"));
  EXPECT_THAT(first_->messages, ElementsAre());

  // It moves back in the middle of a large message in each direction.
  const std::string large_text(20 << 20, 'x');
  worker->send_text(first_->id, large_text);
  reader->send_text(kFirstAliasId, large_text);
  worker->send_text(first_->id, "c", kChannel + 1);
  ASSERT_EQ(wait_for_messages(*reader, 3).size(), 3);
  reader->network.set_connection_router(
      [&](RemoteWorker) -> TcpNetwork& { return first_->network; });
  reader->send_text(kFirstAliasId, "late reply");
  EXPECT_TRUE(wait_for_messages(*worker, 3) ==
              (std::vector<std::string>{"1:reply", "1:" + large_text, "1:late reply"}));
  EXPECT_TRUE(wait_for_messages(*first_, 1).at(0).ends_with(large_text));
  EXPECT_EQ(worker->loss_count, 0);
}

TEST_P(TcpNetworkTest, DeliversToItselfOutsideTheSendCall) {
  first_->send_text(first_->id, "a");
  first_->send_text(first_->id, "b");
  EXPECT_THAT(first_->messages, ElementsAre());
  ASSERT_TRUE(wait_until([&] { return !first_->messages.empty(); }));
  EXPECT_THAT(first_->messages, ElementsAre("1:a", "1:b"));
}

TEST_P(TcpNetworkTest, ReportsLossAndReconnectsToARestartedPeer) {
  auto peer_loop = std::make_unique<EpollEventLoop>();
  auto peer = start_server(*peer_loop, 3);
  const std::string address = peer->network.get_address();
  const auto exchange_message = [&] {
    first_->send_text(ServerId(3), "x");
    for (int attempt = 0; attempt < 10'000 && peer->messages.empty(); ++attempt) {
      loop_.run_until([] { return false; }, 1ms);
      peer_loop->run_until([] { return false; }, 1ms);
    }
    EXPECT_THAT(peer->messages, ElementsAre("1:x"));
  };
  first_->learn_address(*peer);
  exchange_message();
  peer.reset();
  peer_loop = std::make_unique<EpollEventLoop>();
  ASSERT_TRUE(wait_until([&] { return first_->loss_count == 1; }));
  first_->send_text(ServerId(3), "lost");
  ASSERT_TRUE(wait_until([&] { return first_->loss_count == 2; }));
  peer = start_server(*peer_loop, 3, address);
  exchange_message();
}

TEST_P(TcpNetworkTest, DropsTheQueueOfAPausedPeerAtTheLimit) {
  EpollEventLoop paused_loop;
  const auto paused = start_server(paused_loop, 3);
  first_->learn_address(*paused);
  for (int count = 0; count < 64; ++count) first_->send_text(paused->id, std::string(1 << 20, 'x'));
  EXPECT_LT(first_->network.get_queued_bytes(paused->id), 34 << 20);
  ASSERT_TRUE(wait_until([&] { return first_->loss_count > 0; }));
  EXPECT_EQ(first_->network.get_queued_bytes(paused->id), 0);
}

TEST_P(TcpNetworkTest, RefusesAnotherCluster) {
  cluster_id_ = "other";
  expect_refusal_by_new_server();
}

TEST_P(TcpNetworkTest, RefusesAnotherSecret) {
  secret_ = "other";
  expect_refusal_by_new_server();
}

}  // namespace
}  // namespace epochgraph
