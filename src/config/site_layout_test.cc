// Host lists and layouts with sites.
#include <gmock/gmock.h>

#include "config/host_list.h"
#include "sequencer/membership/site_rules.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

// One host for each letter, which names its site. The hosts of a site are adjacent in the list.
Result<ClusterConfig> plan_sites(std::string_view sites,
                                 const LayoutOptions& options = {.partition_count = 12}) {
  std::string text;
  for (std::size_t index = 0; index < sites.size(); ++index)
    text += fmt::format("127.0.0.{} site={}\n", index + 1, sites[index]);
  Result<ClusterConfig> config = plan_deployment(options, get_or_throw(parse_host_list(text)));
  RETURN_IF_ERROR(config);
  RETURN_IF_ERROR(validate_new_config(*config));
  return config;
}

TEST(SiteLayoutTest, EachSiteHasAReplicaOfEveryPartitionAndAThirdOfTheSequencers) {
  for (const std::string_view sites : {"abc", "aabbcc", "aaaaabbc", "aaaaaaaabbbbbbbbcccccccc"}) {
    const ClusterConfig config = get_or_throw(plan_sites(sites));
    const Topology topology =
        get_or_throw(parse_config(format_config(config), "test")).make_initial_catalog().topology;
    for (const PartitionPlacement& placement : topology.partitions)
      EXPECT_EQ(count_sites(topology, placement.replicas), 3U) << sites;
    std::map<std::string_view, std::size_t> sequencer_counts;
    for (const ServerId member : topology.get_sequencers())
      ++sequencer_counts[topology.get_site(member)];
    EXPECT_THAT(sequencer_counts,
                testing::Each(testing::Pair(testing::_, sites.size() == 3 ? 1 : 2)))
        << sites;
    for (const ServerDescriptor& server : topology.servers)
      EXPECT_EQ(topology.get_hosted_partitions(server.id).empty(), !server.is_storage) << sites;
  }
}

TEST(SiteLayoutTest, OtherCountsSatisfyTheRuleOrAreRefused) {
  EXPECT_TRUE(plan_sites("aaabbbccc", {.replica_count = 5, .sequencer_count = 5}));
  EXPECT_TRUE(plan_sites("aabbccdd"));
  EXPECT_TRUE(plan_sites("aaa"));
  EXPECT_THAT(plan_sites("abc", {.replica_count = 2}).get_error().message,
              HasSubstr("the replicas of 4 partitions"));
  EXPECT_THAT(plan_sites("abc", {.sequencer_count = 2}).get_error().message,
              HasSubstr("the sequencers would not"));
}

TEST(SiteLayoutTest, RefusesAmbiguousHostLists) {
  const auto get_message = [](const std::string& text) {
    return parse_host_list(text).get_error().message;
  };
  EXPECT_THAT(get_message("h1 site=a\nh2"), HasSubstr("line 2"));
  EXPECT_THAT(get_message("h1 site=a rack"), HasSubstr("must end the line"));
  EXPECT_THAT(get_message("h1 site="), HasSubstr("line 1: site"));
  const auto hosts =
      parse_host_list("127.0.0.1 rack site=a\n127.0.0.2 rack storage,gateway site=b");
  const ClusterConfig config = get_or_throw(plan_deployment({.replica_count = 1}, *hosts));
  EXPECT_THAT(validate_config(config).get_error().message, HasSubstr("is in the sites a"));
}

}  // namespace
}  // namespace epochgraph
