#include "sequencer/membership/site_rules.h"

#include <gmock/gmock.h>

#include "sequencer/membership/identity_records.h"
#include "sequencer/membership/membership.h"
#include "sequencer/test_cluster.h"
#include "simulator/site_layout.h"

namespace epochgraph {
namespace {

// Sequencer N is in the site that the Nth letter names.
Topology make_sequencers(std::string_view sites) {
  Topology topology;
  for (const char site : sites) {
    const ServerId id(static_cast<std::uint32_t>(topology.servers.size()) + 1);
    const std::string name = fmt::format("n{}", id);
    topology.servers.push_back({.id = id,
                                .name = name,
                                .is_sequencer = true,
                                .address = name + ":1",
                                .failure_domain = name,
                                .site = {site}});
  }
  return topology;
}

TEST(SiteRulesTest, EveryStepOfAVoterChangeSatisfiesTheRule) {
  const Topology topology = make_sequencers("abcaabbcc");
  std::vector voters{ServerId(1), ServerId(2), ServerId(3)};
  while (voters.size() < topology.servers.size()) {
    voters = plan_voter_change(topology, voters, [](ServerId) { return true; });
    ASSERT_TRUE(satisfies_site_rule(topology, voters)) << voters.size();
  }
}

TEST(SiteRulesTest, SiteIsOneDomainOfTheQuorumOnlyAmongThreeSites) {
  for (const auto& [sites, is_shared] : {std::pair("aabbcc", true), std::pair("aaabbb", false)}) {
    const Topology topology = make_sequencers(sites);
    const raft::FailureDomains domains = number_failure_domains(topology, topology);
    EXPECT_EQ(domains.at(ServerId(1)).domain == domains.at(ServerId(2)).domain, is_shared);
  }
}

// Restarts the sequencers with the file `configured`, under which the placement has `problem`.
void expect_rebalance_to_repair(TestCluster& cluster, const Catalog& configured,
                                std::string_view problem) {
  for (const ServerId member : configured.topology.get_sequencers()) {
    cluster.cut_power(member);
    cluster.simulator.get_server(member).set_initial_catalog(
        std::make_shared<const Catalog>(configured));
    ASSERT_TRUE(cluster.start_sequencer(member));
    cluster.run_for(2s);
  }
  cluster.wait_for_leader();
  EXPECT_THAT(cluster.fetch_status().clock_problems,
              testing::Contains(testing::HasSubstr(problem)));
  cluster.submit_command(RebalanceReplicas{});
  cluster.run_for(10s);
  EXPECT_THAT(cluster.fetch_status().clock_problems, testing::IsEmpty());
  EXPECT_FALSE(cluster.get_gateway().catalog.topology.is_rebalancing);
}

TEST(SiteRulesTest, RebalanceSpreadsAPlacementThatPredatesTheSites) {
  TestCluster cluster({.gateway_count = 1, .storage_count = 6, .partition_count = 4});
  cluster.wait_for_leader();
  // Each partition has two replicas in one site.
  Catalog configured = *cluster.catalog;
  assign_sites(configured.topology);
  std::swap(configured.topology.servers[5].site, configured.topology.servers[7].site);
  expect_rebalance_to_repair(cluster, configured, "4 partitions would not survive");
}

TEST(SiteRulesTest, RebalanceSpreadsReplicasThatAnEditHasPutIntoOneFailureDomain) {
  TestCluster cluster({.gateway_count = 1, .storage_count = 6, .partition_count = 4});
  cluster.wait_for_leader();
  Catalog configured = *cluster.catalog;
  const std::vector<ServerId>& replicas = configured.topology.partitions[0].replicas;
  for (ServerDescriptor& server : configured.topology.servers) {
    if (server.id == replicas[0] || server.id == replicas[1]) server.failure_domain = "zone-b";
  }
  expect_rebalance_to_repair(cluster, configured, "one failure domain (partition 0 in zone-b)");
}

}  // namespace
}  // namespace epochgraph
