// Quorums and changes of voters if sequencers share hosts or failure domains.
#include <gmock/gmock.h>

#include "sequencer/membership/identity_records.h"
#include "sequencer/membership/membership.h"

namespace epochgraph {
namespace {

// Each string is a letter for the domain and a digit for the host.
Topology make_topology(const std::vector<std::string>& locations) {
  Topology topology;
  for (const std::string& location : locations) {
    const ServerId id(static_cast<std::uint32_t>(topology.servers.size() + 1));
    topology.servers.push_back({.id = id,
                                .is_sequencer = true,
                                .address = fmt::format("{}:{}", location, id),
                                .failure_domain = location.substr(0, 1)});
  }
  return topology;
}

// `states` has a letter for each member: active, recovering or down.
bool is_quorum(const std::vector<std::string>& locations, std::string_view states) {
  const Topology topology = make_topology(locations);
  return raft::has_quorum(
      topology.get_sequencers(), number_failure_domains(topology, topology), [&](ServerId id) {
        return raft::to_support(states[id.value - 1] != 'd', states[id.value - 1] == 'r');
      });
}

TEST(ColocatedMembersTest, QuorumSpansTwoHosts) {
  EXPECT_FALSE(is_quorum({"a1", "a1", "b1"}, "aad"));
  EXPECT_TRUE(is_quorum({"a1", "a1", "b1"}, "ada"));
  EXPECT_TRUE(is_quorum({"a1", "a2", "b1"}, "aad"));
  EXPECT_TRUE(is_quorum({"a1", "a1", "a1"}, "aad"));
}

TEST(ColocatedMembersTest, QuorumDiscountsARecoveringDomainOrHost) {
  EXPECT_FALSE(is_quorum({"a1", "a2", "b1", "b2", "c1"}, "rraad"));
  EXPECT_FALSE(is_quorum({"a1", "a1", "a2", "a2", "a3"}, "rraad"));
  EXPECT_TRUE(is_quorum({"a1", "a1", "a2", "a2", "a3"}, "rarad"));
  EXPECT_TRUE(is_quorum({"a1", "a2", "a3", "a4", "a5"}, "rrrrd"));
}

TEST(ColocatedMembersTest, DrainKeepsAQuorumOnTwoHosts) {
  Topology topology = make_topology({"a1", "b1", "c1", "a1"});
  const auto is_live = [](ServerId id) { return id != ServerId(3); };
  EXPECT_FALSE(drain_server(topology, ServerId(2), is_live));
  topology.servers[1].is_draining = true;
  EXPECT_THAT(plan_voter_change(topology, topology.get_sequencers(), is_live), testing::IsEmpty());
}

}  // namespace
}  // namespace epochgraph
