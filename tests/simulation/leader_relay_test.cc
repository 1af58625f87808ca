// A gateway that has lost only its link to the sequencer leader, on the production roles.
#include <gmock/gmock.h>

#include "gateway/query/session.h"
#include "gateway/view/cluster_follower.h"
#include "model/schema_json.h"
#include "sequencer/admission/relay_limits.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

using testing::HasSubstr;

constexpr std::string_view kCountQuery = "MATCH (a:Account) RETURN count(a)";
constexpr std::string_view kAccountJson =
    R"("Account": {"id": "int", "props": {"total": "int", "note": "string"},
                   "merge": {"total": "sum"}})";
constexpr std::string_view kSentJson = R"("SENT": {"endpoints": [["Account", "Account"]]})";

ExtendSchema make_schema_command(std::string_view edge_types = "") {
  return {*parse_schema_json(
              fmt::format(R"({{"nodes": {{{}}}, "edges": {{{}}}}})", kAccountJson, edge_types)),
          SchemaConsent::kDataLoss};
}

class LeaderRelayTest : public ClusterTestFixture {
 protected:
  LeaderRelayTest() : ClusterTestFixture({.sequencer_count = 5}) {
    run_for(2s);
    submit_command(make_schema_command());
    run_for(2s);
    leader = cluster.get_leaders().at(0);
  }

  const ClusterFollower& get_follower() { return get_gateway().get_follower(); }

  void block_both_directions(ServerId first, ServerId second) {
    simulator.network.block_link(first, second);
    simulator.network.block_link(second, first);
  }

  ServerId start_relaying() {
    block_both_directions(gateways[0], leader);
    run_for(300ms);
    return get_follower().get_relay().value();
  }

  // The event adds 1 to the total of account 1.
  IngestRequest make_request(Duration timeout, std::size_t note_bytes = 0) {
    return {"s",
            fmt::format(R"({{"seq": {}, "op": "upsert_node", "label": "Account", "id": 1, )"
                        R"("props": {{"total": 1, "note": "{}"}}}})",
                        ++last_seq, std::string(note_bytes, 'x')),
            IngestWait::kAcknowledged, timeout};
  }

  Result<StreamProgress> ingest_events(IngestRequest request) {
    return wait_for_result<Result<StreamProgress>>(
        [&](auto callback) { get_gateway().ingest_events(std::move(request), callback); });
  }

  // Each write is acknowledged within `timeout`, and a bounded read then counts it exactly once.
  void expect_service(Duration timeout = 500ms) {
    for (int count = 0; count < 30; ++count, run_for(100ms)) {
      const Result<StreamProgress> progress = ingest_events(make_request(timeout));
      ASSERT_TRUE(progress) << progress.get_error().message;
      const Result<QueryResponse> response = run_query("MATCH (a:Account {id: 1}) RETURN a.total",
                                                       {.timeout = 100ms, .max_staleness = 100ms});
      ASSERT_TRUE(response && response->results[0]);
      ASSERT_EQ(response->results[0]->values.at(0).get_int(), last_seq);
    }
    EXPECT_TRUE(get_gateway().check_readiness());
  }

  int count_relayed_messages() {
    int count = 0;
    simulator.network.message_filter = [&](ServerId, ServerId, MessageType type, auto) {
      if (type >= RelayedRequest<SubmitBatch>::kType && type <= RelayedReply<FreshnessReply>::kType)
        ++count;
      return true;
    };
    expect_service();
    simulator.network.message_filter = nullptr;
    return count;
  }

  ServerId leader;
  std::int64_t last_seq = 0;
};

TEST_F(LeaderRelayTest, ServesWithoutEitherDirectionAndReturnsToTheDirectLink) {
  EXPECT_EQ(count_relayed_messages(), 0);
  for (const auto& [blocks_requests, blocks_replies] :
       {std::pair(true, true), std::pair(true, false), std::pair(false, true)}) {
    if (blocks_requests) simulator.network.block_link(gateways[0], leader);
    if (blocks_replies) simulator.network.block_link(leader, gateways[0]);
    EXPECT_GT(count_relayed_messages(), 0);
    EXPECT_THAT(fetch_status().problems.at(0), HasSubstr("only through"));
    EXPECT_TRUE(wait_for_result<Result<StreamStatePage>>(
        [&](auto callback) { get_gateway().export_streams({}, 1s, callback); }));
    simulator.network.unblock_links();
    expect_service();
    EXPECT_EQ(count_relayed_messages(), 0);
  }
  EXPECT_THAT(cluster.get_leaders(), testing::ElementsAre(leader));
}

TEST_F(LeaderRelayTest, ServesInAZoneThatHasLostItsLinksToTheLeader) {
  std::vector<ServerId> zone = sequencers;
  std::erase(zone, leader);
  zone.resize(2);
  zone.push_back(gateways[0]);
  zone.push_back(cluster.get_topology().partitions[0].replicas[0]);
  for (const ServerId server : zone) block_both_directions(server, leader);
  expect_service(1500ms);
  expect_service();
  EXPECT_THAT(cluster.get_leaders(), testing::ElementsAre(leader));
}

TEST_F(LeaderRelayTest, NewSessionReadsWhatAnotherGatewayHasAcknowledged) {
  start_relaying();
  // The relay reports a close record only with the next epoch, as if it had learnt of it late.
  simulator.network.message_filter = [&](ServerId, ServerId receiver, MessageType type,
                                         std::string_view payload) {
    return receiver != gateways[0] || type != FeedUpdate::kType ||
           !decode_from_string<FeedUpdate>(payload)->epochs.empty();
  };
  for (int count = 0; count < 200; ++count, run_for(count % 20 * 1ms)) {
    const auto progress = wait_for_result<Result<StreamProgress>>(
        [&](auto callback) { get_gateway(1).ingest_events(make_request(1s), callback); });
    ASSERT_TRUE(progress) << progress.get_error().message;
    const SessionPtr session = QueryFrontend::create_session();
    session->require_synchronization();
    const auto response = wait_for_result<Result<QueryResponse>>([&](auto callback) {
      get_gateway().get_frontend().execute_queries(
          {.statements = {{"MATCH (a:Account {id: 1}) RETURN a.total"}}, .session = session},
          callback);
    });
    ASSERT_TRUE(response && response->results[0]);
    ASSERT_GE(response->label.epoch, progress->epoch);
    ASSERT_EQ(response->results[0]->values.at(0).get_int(), last_seq);
  }
  simulator.network.message_filter = nullptr;
  EXPECT_TRUE(get_follower().get_relay());
}

TEST_F(LeaderRelayTest, ReplacesARelayThatEndsOrLosesTheLeader) {
  simulator.get_server(start_relaying()).kill_process();
  expect_service(1s);
  block_both_directions(get_follower().get_relay().value(), leader);
  expect_service(1500ms);
}

TEST_F(LeaderRelayTest, ServesAfterARestartOfTheGatewayAndAfterAnElection) {
  start_relaying();
  cluster.restart_server(gateways[0]);
  expect_service(2s);
  EXPECT_TRUE(get_follower().get_relay());
  simulator.get_server(leader).kill_process();
  expect_service(2s);
  EXPECT_FALSE(get_follower().get_relay());
}

TEST_F(LeaderRelayTest, ShortPausesOfTheLeaderRepeatNoRequest) {
  const std::uint64_t generation = get_follower().get_leader_generation();
  for (int count = 0; count < 20; ++count, run_for(300ms)) {
    cluster.pause_server(leader);
    run_for(140ms);
    cluster.resume_server(leader);
  }
  EXPECT_EQ(get_follower().get_leader_generation(), generation);
  EXPECT_EQ(count_relayed_messages(), 0);
}

TEST_F(LeaderRelayTest, RoundTripAboveTheLeaderTimeoutRelaysNoProbe) {
  simulator.network.conditions = {.min_latency = 40ms, .max_latency = 41ms};
  run_for(5s);
  int relayed_count = 0;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type, auto) {
    if (type == RelayedRequest<FreshnessProbe>::kType) ++relayed_count;
    return true;
  };
  run_for(3s);
  simulator.network.message_filter = nullptr;
  EXPECT_EQ(relayed_count, 0);
}

TEST_F(LeaderRelayTest, AgeIncludesTheDelayOfARelayedConfirmation) {
  const ServerId relay = start_relaying();
  std::optional<FreshnessReply> delayed_reply;
  simulator.network.message_filter = [&](ServerId sender, ServerId receiver, MessageType type,
                                         std::string_view payload) {
    if (receiver != gateways[0] || type != FreshnessReply::kType) return true;
    if (sender == relay && !delayed_reply)
      delayed_reply = *decode_from_string<FreshnessReply>(payload);
    return false;
  };
  run_for(3s);
  simulator.network.message_filter = [](ServerId, ServerId, MessageType type, auto) {
    return type != RelayedReply<FreshnessReply>::kType && type != FreshnessReply::kType;
  };
  run_for(100ms);
  simulator.network.message_filter = [](ServerId, ServerId, MessageType type, auto) {
    return type != RelayedReply<FreshnessReply>::kType;
  };
  ASSERT_TRUE(delayed_reply && delayed_reply->committed_epoch);
  simulator.get_server(relay).get_context().messenger.send_message(gateways[0], *delayed_reply);
  run_for(10ms);
  EXPECT_GE(run_query(kCountQuery)->label.age_ms, 3000);
  EXPECT_FALSE(run_query(kCountQuery, {.timeout = 100ms, .max_staleness = 2s}));
}

TEST_F(LeaderRelayTest, LateCopyOfACommandDoesNotUndoALaterCommand) {
  std::optional<SubmitCommand> first_copy;
  simulator.network.message_filter = [&](ServerId sender, ServerId receiver, MessageType type,
                                         std::string_view payload) {
    if (type == SubmitCommand::kType) first_copy = *decode_from_string<SubmitCommand>(payload);
    return sender != gateways[0] || receiver != leader;
  };
  submit_command(make_schema_command());
  submit_command(make_schema_command(kSentJson));
  simulator.network.message_filter = nullptr;
  simulator.get_server(gateways[0])
      .get_context()
      .messenger.send_message(leader, first_copy.value());
  const Schema expected_schema = get_gateway().get_catalog()->schema;
  run_for(1s);
  EXPECT_EQ(get_gateway().get_catalog()->schema, expected_schema);
}

TEST_F(LeaderRelayTest, RelayedCommandOfAnEarlierTermDoesNotReachTheLeader) {
  const ServerId relay = start_relaying();
  using RelayedCommand = RelayedRequest<SubmitCommand>;
  std::optional<RelayedCommand> first_copy;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type, auto payload) {
    if (type == RelayedCommand::kType) first_copy = *decode_from_string<RelayedCommand>(payload);
    return true;
  };
  submit_command(make_schema_command());
  simulator.network.message_filter = nullptr;
  simulator.get_server(leader).kill_process();
  submit_command(make_schema_command(kSentJson));
  simulator.get_server(gateways[0]).get_context().messenger.send_message(relay, first_copy.value());
  const Schema expected_schema = get_gateway().get_catalog()->schema;
  run_for(1s);
  EXPECT_EQ(get_gateway().get_catalog()->schema, expected_schema);
}

TEST_F(LeaderRelayTest, RelayWithASlowLinkBoundsItsQueue) {
  constexpr std::size_t kNoteBytes = 200'000;
  constexpr int kRequestCount = 2 * kMaxRelayQueueBytes / kNoteBytes;
  const ServerId relay = start_relaying();
  simulator.network.set_bandwidth(relay, 20'000'000);
  int acknowledged_count = 0;
  for (int count = 0; count < kRequestCount; ++count) {
    get_gateway().ingest_events(make_request(60s, kNoteBytes), [&](const auto& progress) {
      EXPECT_TRUE(progress) << progress.get_error().message;
      ++acknowledged_count;
    });
  }
  const Network& network = simulator.get_server(relay).get_context().messenger.get_network();
  std::size_t max_queued_bytes = 0;
  for (; acknowledged_count < kRequestCount; run_for(1ms))
    max_queued_bytes = std::max(max_queued_bytes, network.get_queued_bytes(leader));
  EXPECT_GT(max_queued_bytes, kMaxRelayQueueBytes - kNoteBytes);
  EXPECT_LT(max_queued_bytes, kMaxRelayQueueBytes + 2 * kNoteBytes);
  run_for(2s);
  expect_service();
}

TEST_F(LeaderRelayTest, RelayRefusesABatchThatExceedsItsMemory) {
  SimulatedMemory& memory = simulator.get_server(start_relaying()).memory;
  memory.limit_bytes = 64 << 20;
  memory.get_used_bytes = [] { return std::uint64_t{63} << 20; };
  run_for(2s);
  const Result<StreamProgress> progress = ingest_events(make_request(1s, 800'000));
  ASSERT_FALSE(progress);
  EXPECT_EQ(progress.get_error().code, ErrorCode::kThrottled);
  EXPECT_THAT(progress.get_error().message, HasSubstr("the follower that relays it"));
}

}  // namespace
}  // namespace epochgraph::simulation
