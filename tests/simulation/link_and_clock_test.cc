// Single faults of links and of a gateway's clock, on the production roles with default settings.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "gateway/view/cluster_follower.h"
#include "model/schema_json.h"
#include "raft/messages.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

constexpr std::uint64_t kMegabit = 125'000;

class SingleFaultTest : public ClusterTestFixture {
 protected:
  explicit SingleFaultTest(const ClusterShape& shape = {}) : ClusterTestFixture(shape) {
    run_for(2s);
    submit_command(
        ExtendSchema{*parse_schema_json(make_schema_json({}, std::array{SchemaVersion()}))});
    run_for(12s);
  }

  IngestRequest make_request(int event_count, std::int64_t note_bytes) {
    IngestRequest request{"s", "", IngestWait::kAcknowledged, 60s};
    for (int index = 0; index < event_count; ++index) {
      request.body += format_event_line(
          {false, {ElementKind::kAccount, index}, {{kNoteIndex, note_bytes}}}, ++last_seq);
    }
    return request;
  }

  // What was sent to a paused machine arrives only after a retransmission timeout.
  void freeze_gateway(Duration duration) {
    for (const ServerId member : sequencers) simulator.network.block_link(member, gateways[0]);
    cluster.pause_server(gateways[0]);
    run_for(duration);
    simulator.get_server(gateways[0]).conditions.monotonic_clock_offset -= duration;
    cluster.resume_server(gateways[0]);
  }

  std::uint64_t last_seq = 0;
};

constexpr std::string_view kAgeQuery = "MATCH (a:Account) RETURN count(a) + epochgraph.age_ms()";

TEST_F(SingleFaultTest, AgeCoversAPauseWithAFrozenClock) {
  freeze_gateway(6s);
  const Result<QueryResponse> response = run_query(kAgeQuery);
  ASSERT_TRUE(response && response->results[0]);
  EXPECT_GE(response->label.age_ms, 6000);
  EXPECT_LT(response->label.age_ms, 7000);
  EXPECT_EQ(response->results[0]->values.at(0).get_int(), response->label.age_ms);
}

TEST_F(SingleFaultTest, StalenessBoundHoldsAfterAPauseWithAFrozenClock) {
  freeze_gateway(6s);
  for (int count = 0; count < 2; ++count) {
    const Result<QueryResponse> response =
        run_query(kAgeQuery, {.timeout = 100ms, .max_staleness = 2s});
    ASSERT_FALSE(response);
    EXPECT_EQ(response.get_error().code, ErrorCode::kStaleSnapshot);
  }
  simulator.network.unblock_links();
  run_for(1s);
  EXPECT_LT(run_query(kAgeQuery, {.max_staleness = 2s})->label.age_ms, 100);
}

constexpr std::string_view kLocalAgeQuery = "RETURN epochgraph.age_ms()";

TEST_F(SingleFaultTest, QueryWithoutReadsCountsAShortPauseWithAFrozenClock) {
  run_for(1s);
  const Epoch epoch = run_query(kLocalAgeQuery)->label.epoch;
  freeze_gateway(250ms);
  EXPECT_FALSE(run_query(kLocalAgeQuery, {.timeout = 20ms, .max_staleness = 200ms}));
  simulator.network.unblock_links();
  run_for(1s);
  const Result<QueryResponse> response = run_query(kLocalAgeQuery, {.at_epoch = epoch});
  EXPECT_GE(response->label.age_ms, 1250);
  EXPECT_LT(response->label.age_ms, 1500);
  EXPECT_EQ(response->results[0]->values.at(0).get_int(), response->label.age_ms);
}

TEST_F(SingleFaultTest, FrozenGatewayLearnsOfItsPauseFromAReplicaThatIsCutOffToo) {
  run_for(1s);
  for (const ServerId member : sequencers) cluster.pause_server(member);
  freeze_gateway(6s);
  const std::int64_t age_ms = run_query(kAgeQuery)->label.age_ms;
  EXPECT_GE(age_ms, 6000);
  EXPECT_LT(age_ms, 7000);
}

TEST_F(SingleFaultTest, FrozenGatewayThatReachesNoServerClaimsNoAge) {
  for (const ServerDescriptor& server : cluster.get_topology().servers) {
    if (server.id != gateways[0]) simulator.network.block_link(server.id, gateways[0]);
  }
  freeze_gateway(6s);
  const Result<QueryResponse> bounded = run_query(kLocalAgeQuery, {.max_staleness = 2s});
  ASSERT_FALSE(bounded);
  EXPECT_EQ(bounded.get_error().code, ErrorCode::kStaleSnapshot);
  EXPECT_GE(run_query(kLocalAgeQuery)->label.age_ms, 6000);
}

TEST_F(SingleFaultTest, AgeCoversAPauseThatOneWitnessShares) {
  for (const ServerDescriptor& server : Topology(cluster.get_topology()).servers) {
    if (!server.is_storage) continue;
    // The only storage server that answers becomes the first witness.
    for (const ServerDescriptor& other : cluster.get_topology().servers) {
      if (other.is_storage && other.id != server.id) cluster.pause_server(other.id);
    }
    run_for(2s);
    ASSERT_TRUE(run_query(kLocalAgeQuery));
    for (const ServerDescriptor& other : cluster.get_topology().servers) {
      if (other.is_storage && other.id != server.id) cluster.resume_server(other.id);
    }
    run_for(3s);
    cluster.pause_server(server.id);
    freeze_gateway(6s);
    simulator.get_server(server.id).conditions.monotonic_clock_offset -= 6s;
    cluster.resume_server(server.id);
    EXPECT_GE(run_query(kLocalAgeQuery)->label.age_ms, 6000) << server.name;
    simulator.network.unblock_links();
    run_for(2s);
  }
}

TEST_F(SingleFaultTest, SlewedClockOfTheWitnessesFailsNoBoundedQuery) {
  for (int count = 0; count < 60; ++count) {
    run_for(333ms);
    for (const ServerDescriptor& server : cluster.get_topology().servers) {
      if (server.is_storage)
        simulator.get_server(server.id).conditions.monotonic_clock_offset += 30ms;
    }
    const Duration max_staleness = count % 2 * 25ms;
    const Result<QueryResponse> response =
        run_query(kLocalAgeQuery, {.max_staleness = max_staleness});
    ASSERT_TRUE(response) << response.get_error().message;
    EXPECT_LE(response->label.age_ms, max_staleness / 1ms);
    EXPECT_EQ(response->results[0]->values.at(0).get_int(), response->label.age_ms);
  }
}

TEST_F(SingleFaultTest, OneWitnessSufficesWhileNoOtherAnswers) {
  run_for(1s);
  const std::vector<ServerDescriptor> servers = cluster.get_topology().servers;
  for (const ServerDescriptor& server : std::span(servers).first(servers.size() - 1)) {
    if (server.id != gateways[0]) simulator.network.block_link(server.id, gateways[0]);
  }
  EXPECT_TRUE(run_query(kLocalAgeQuery, {.timeout = 50ms, .max_staleness = 2s}));
  EXPECT_TRUE(run_query(kLocalAgeQuery, {.timeout = 10ms, .max_staleness = 2s}));
}

// An expected failure: the open part of WRONG-2.
TEST_F(SingleFaultTest, AgeCoversAPauseThatAllReachableWitnessesShare) {
  run_for(1s);
  std::vector<ServerId> storage_servers;
  for (const ServerDescriptor& server : cluster.get_topology().servers) {
    if (server.is_storage) storage_servers.push_back(server.id);
  }
  for (const ServerId server : storage_servers) cluster.pause_server(server);
  freeze_gateway(6s);
  for (const ServerId server : storage_servers) {
    simulator.get_server(server).conditions.monotonic_clock_offset -= 6s;
    cluster.resume_server(server);
  }
  const std::int64_t age_ms = run_query(kLocalAgeQuery)->label.age_ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(age_ms, 6000), "age_ms");
}

TEST_F(SingleFaultTest, StatusShowsReplicasWhileTheSequencersArePaused) {
  const Epoch closed_epoch = fetch_status().closed_epoch;
  for (const ServerId member : sequencers) cluster.pause_server(member);
  run_for(5s);
  const ClusterSummary status = fetch_status();
  ASSERT_EQ(status.partitions.at(0).replicas.size(), 3);
  for (const ReplicaSummary& replica : status.partitions[0].replicas) {
    EXPECT_EQ(replica.state, "serving");
    EXPECT_GE(replica.applied_epoch, closed_epoch);
  }
  for (const SequencerSummary& member : status.sequencers) EXPECT_EQ(member.state, "down");
}

TEST_F(SingleFaultTest, LargeRequestOnSlowLinksCausesNoElection) {
  for (const ServerDescriptor& server : cluster.get_topology().servers) {
    simulator.network.set_bandwidth(server.id, 50 * kMegabit);
  }
  const std::uint64_t generation = get_gateway().get_follower().get_leader_generation();
  const auto progress = wait_for_result<Result<StreamProgress>>(
      [&](auto callback) { get_gateway().ingest_events(make_request(160, 100'000), callback); });
  ASSERT_TRUE(progress) << progress.get_error().message;
  EXPECT_EQ(progress->acknowledged_seq, 160);
  EXPECT_EQ(get_gateway().get_follower().get_leader_generation(), generation);
}

TEST_F(SingleFaultTest, LeaderWithASlowLinkHandsOver) {
  const ServerId leader = cluster.get_leaders().at(0);
  simulator.network.set_bandwidth(leader, 50 * kMegabit);
  std::int64_t max_age_ms = 0;
  // 40 Mbit/s of events, which the leader must send at least three times.
  for (int count = 0; count < 400; ++count, run_for(10ms)) {
    get_gateway().ingest_events(
        make_request(5, 10'000),
        [](const Result<StreamProgress>& progress) { EXPECT_TRUE(progress); });
    get_gateway().get_frontend().execute_queries(
        {{{"RETURN 1"}}}, [&](const Result<QueryResponse>& response) {
          max_age_ms = std::max(max_age_ms, response->label.age_ms);
        });
  }
  EXPECT_THAT(cluster.get_leaders(), testing::ElementsAre(testing::Ne(leader)));
  EXPECT_LT(max_age_ms, 1000);
  EXPECT_GT(fetch_status().streams.at(0).acknowledged_seq, last_seq - 100);
}

class HandoverTest : public SingleFaultTest {
 protected:
  HandoverTest() : SingleFaultTest({.sequencer_count = 5}) { std::erase(followers, leader); }

  // 40 Mbit/s.
  void send_events(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms, run_for(10ms))
      get_gateway().ingest_events(make_request(5, 10'000), [](const Result<StreamProgress>&) {});
  }

  // The member runs for 10 of each 93 ms.
  void schedule_stalls(ServerId member) {
    cluster.pause_server(member);
    simulator.scheduler.schedule_task(83ms, [=, this] { cluster.resume_server(member); });
    simulator.scheduler.schedule_task(93ms, [=, this] { schedule_stalls(member); });
  }

  const ServerId leader = cluster.get_leaders().at(0);
  const std::uint64_t generation = get_gateway().get_follower().get_leader_generation();
  std::vector<ServerId> followers = sequencers;
};

// CRASH-240. The followers that a quorum needs receive entries late, but answer heartbeats.
TEST_F(HandoverTest, LeaderStaysIfOnlyItsFollowersAreSlow) {
  simulator.network.get_link_delay = [&](ServerId, ServerId receiver) {
    return std::count(followers.begin() + 1, followers.end(), receiver) > 0 ? 300ms : 0ms;
  };
  send_events(4s);
  EXPECT_EQ(get_gateway().get_follower().get_leader_generation(), generation);
}

// CRASH-281, an expected failure.
TEST_F(HandoverTest, StarvedLeaderHandsOverWithinThreeSeconds) {
  schedule_stalls(leader);
  send_events(3s);
  const bool has_handed_over = get_gateway().get_follower().get_leader_generation() != generation;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_handed_over), "has_handed_over");
}

TEST_F(HandoverTest, LeaderWithASlowLinkChoosesAMemberThatIsNotStalled) {
  for (std::size_t index = 0; index < 2; ++index) schedule_stalls(followers[index]);
  run_for(2s);
  simulator.network.set_bandwidth(leader, 50 * kMegabit);
  send_events(2s);
  EXPECT_THAT(cluster.get_leaders(),
              testing::ElementsAre(testing::AnyOf(followers[2], followers[3])));
}

TEST_F(HandoverTest, LeaderWithASlowLinkChoosesAMemberThatIsCloseToAMajority) {
  simulator.network.get_link_delay = [&](ServerId sender, ServerId receiver) {
    const bool is_distant = sender == followers[0] || receiver == followers[0];
    return is_distant && sender != leader && receiver != leader ? 10ms : 0ms;
  };
  run_for(2s);
  simulator.network.set_bandwidth(leader, 50 * kMegabit);
  std::optional<ServerId> successor;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                         std::string_view payload) {
    if (type == MessageType::kRaftResignation && !successor)
      successor = decode_from_string<raft::Resignation>(payload)->successor;
    return true;
  };
  send_events(1s);
  simulator.network.message_filter = nullptr;
  EXPECT_THAT(successor, testing::Optional(testing::Ne(followers[0])));
}

TEST_F(HandoverTest, SlowWinnerOfAnElectionHandsOverAtOnce) {
  const ServerId slow = followers[0];
  simulator.network.get_link_delay = [&](ServerId sender, ServerId receiver) {
    return sender == slow || receiver == slow ? 25ms : 0ms;
  };
  run_for(4s);
  simulator.network.message_filter = [&](ServerId sender, ServerId, MessageType type,
                                         std::string_view) {
    return type != MessageType::kRaftVoteRequest || sender == slow;
  };
  cluster.destroy_server(leader);
  const auto is_slow_leading = [&] { return cluster.get_leaders() == std::vector{slow}; };
  EXPECT_TRUE(simulator.scheduler.run_until(is_slow_leading, 5s));
  simulator.network.message_filter = nullptr;
  run_for(500ms);
  EXPECT_THAT(cluster.get_leaders(), testing::ElementsAre(testing::Ne(slow)));
}

TEST_F(SingleFaultTest, GatewayIsUnreadyOnlyIfItAloneLosesPackets) {
  const auto measure_loss = [&](int first_lossy_count, int second_lossy_count) {
    simulator.network.reported_packet_loss[gateways[0]] = {5, first_lossy_count};
    simulator.network.reported_packet_loss[gateways[1]] = {5, second_lossy_count};
    run_for(4s);
    return std::pair(get_gateway(0).check_readiness().is_ok(),
                     get_gateway(1).check_readiness().is_ok());
  };
  EXPECT_EQ(measure_loss(1, 1), std::pair(true, true));
  EXPECT_EQ(measure_loss(4, 1), std::pair(false, true));
  EXPECT_THAT(fetch_status().problems.at(0), testing::HasSubstr("loses packets"));
  EXPECT_EQ(measure_loss(4, 4), std::pair(true, true));
  EXPECT_EQ(measure_loss(0, 5), std::pair(true, false));
  EXPECT_EQ(measure_loss(0, 0), std::pair(true, true));
}

TEST_F(SingleFaultTest, NodesThatMissedTheReplacementOfAllSequencersFindTheNewOnes) {
  const ServerId storage = cluster.get_topology().partitions[0].replicas[0];
  simulator.network.message_filter = [&](ServerId sender, ServerId receiver, MessageType,
                                         std::string_view) {
    return sender != storage && receiver != storage && sender != gateways[1] &&
           receiver != gateways[1];
  };
  for (const ServerId member : sequencers) {
    submit_command(AddServer{cluster.add_server_like(member)});
    submit_command(DrainServer{member});
    submit_command(RemoveServer{member});
    cluster.destroy_server(member);
  }
  run_for(2s);
  simulator.network.message_filter = nullptr;
  run_for(8s);
  EXPECT_TRUE(get_gateway(1).check_readiness());
  EXPECT_THAT(fetch_status().problems, testing::IsEmpty());
}

}  // namespace
}  // namespace epochgraph::simulation
