#include "gateway/view/relay_selector.h"

#include <gtest/gtest.h>

#include "gateway/fake_cluster.h"
#include "rpc/relay_messages.h"

namespace epochgraph {
namespace {

TEST(RelaySelectorTest, KeepsItsRelayUntilTheDirectLinkHasWorkedForASecond) {
  RelaySelector selector(100ms);
  MonotonicTime now;
  std::uint64_t probe_id = 0;
  const auto receive_replies = [&](Duration duration, bool includes_direct_replies) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 20ms) {
      ++probe_id;
      if (includes_direct_replies) selector.record_direct_reply(probe_id, now);
      for (const ServerId follower : {ServerId(2), ServerId(3)})
        selector.record_relayed_reply(follower, probe_id, now);
    }
    return selector.get_relay();
  };
  EXPECT_EQ(receive_replies(100ms, false), std::nullopt);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(receive_replies(200ms, false), ServerId(2));
    EXPECT_EQ(receive_replies(900ms, true), ServerId(2));
  }
  EXPECT_EQ(receive_replies(100ms, true), std::nullopt);
  EXPECT_EQ(selector.get_candidate(), std::nullopt);
}

TEST(RelayVersionTest, GatewayRelaysProbesOnlyFromTheFourthClusterVersion) {
  for (const ClusterVersion version : {kThirdClusterVersion, kFourthClusterVersion}) {
    FakeCluster cluster(version);
    cluster.commit_schema({});
    cluster.start_gateway();
    bool has_relayed = false;
    cluster.simulator.network.message_filter = [&](ServerId, ServerId, MessageType type, auto) {
      has_relayed = has_relayed || type == RelayedRequest<FreshnessProbe>::kType;
      return true;
    };
    cluster.simulator.network.block_link(FakeCluster::kGateway, *cluster.hint.leader);
    cluster.run_for(1s);
    EXPECT_EQ(has_relayed, version == kFourthClusterVersion);
  }
}

}  // namespace
}  // namespace epochgraph
