#include "config/cluster_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <set>

#include "config/data_directory.h"
#include "config/host_list.h"
#include "io/temporary_directory.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

ClusterConfig plan_local_cluster(const LayoutOptions& options = {}) {
  return get_or_throw(plan_cluster(options, {{"127.0.0.1"}}, 8));
}

// The difference between the most and the least loaded storage node.
std::size_t compute_imbalance(const ClusterConfig& config) {
  const Topology topology = config.make_initial_catalog().topology;
  std::set<std::size_t> loads;
  for (const ServerDescriptor& server : topology.servers) {
    if (server.is_storage) loads.insert(topology.get_hosted_partitions(server.id).size());
  }
  return *loads.rbegin() - *loads.begin();
}

TEST(ClusterConfigTest, SurvivesFormattingAndParsing) {
  ClusterConfig config =
      plan_local_cluster({.setting_assignments = {"retention_ms=5", "log_level=debug"}});
  config.security = {"a \"b\"", "tokens", "crt", "key", true};
  const ClusterConfig parsed = get_or_throw(parse_config(format_config(config), "test"));
  EXPECT_EQ(parsed.make_initial_catalog(), config.make_initial_catalog());
  EXPECT_EQ(format_config(parsed), format_config(config));
  EXPECT_EQ(resolve_settings(parsed.settings)->sequencer.retention_ms, 5);
}

TEST(ClusterConfigTest, OnlyAStoredFileMayHavePinThreads) {
  ClusterConfig config = plan_local_cluster();
  const SettingValues expected_settings = config.settings;
  EXPECT_THAT(parse_setting_assignments({"pin_threads=true"}, config.settings).get_error().message,
              HasSubstr("unknown setting"));
  config.settings["pin_threads"] = true;
  EXPECT_EQ(get_or_throw(parse_config(format_config(config), "test")).settings, expected_settings);
  config.settings["polling_min_reads_per_second"] = std::int64_t{1};
  EXPECT_THAT(parse_config(format_config(config), "test").get_error().message,
              HasSubstr("polling_min_reads_per_second"));
}

TEST(ClusterConfigTest, OnlyAStoredErasureDelayMayBeBelowTenSeconds) {
  ClusterConfig config = plan_local_cluster({.setting_assignments = {"erasure_delay_ms=10000"}});
  EXPECT_TRUE(validate_new_config(config));
  config.settings["erasure_delay_ms"] = std::int64_t{9999};
  EXPECT_FALSE(validate_new_config(config));
  EXPECT_TRUE(parse_config(format_config(config), "test"));
  EXPECT_TRUE(
      parse_setting_assignments({"erasure_delay_ms=9999", "retention_ms=5"}, config.settings));
  EXPECT_FALSE(parse_setting_assignments({"erasure_delay_ms=9998"}, config.settings));
  SettingValues new_values;
  EXPECT_FALSE(parse_setting_assignments({"erasure_delay_ms=9999"}, new_values));
}

TEST(ClusterConfigTest, OnlyANewClusterNeedsReplicasInDistinctDomains) {
  const ClusterConfig config = get_or_throw(
      parse_config(absl::StrReplaceAll(format_config(plan_local_cluster()),
                                       {{R"(failure_domain = "n7")", R"(failure_domain = "n6")"}}),
                   "test"));
  const TemporaryDirectory directory;
  const Status status = format_data_directory(directory.get_path("n1"), config, config.nodes[0]);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("two replicas in the failure domain"));
}

TEST(ClusterConfigTest, RefusesInvalidFilesWithTheCause) {
  const std::string text = format_config(plan_local_cluster());
  const std::vector<std::array<const char*, 3>> cases{
      {"version = 1", "version = 2\nnew_key = 1", "has version 2"},
      {"[security]", "[security", "test: line "},
      {"failure_domain", "failure_domian", "unknown key \"failure_domian\""},
      {"[settings]", "[settings]\nretention = 1", "unknown setting \"retention\""},
      {"[settings]", "[settings]\nretention_ms = -1", "must be a non-negative integer"},
      {"[settings]", "[settings]\nretention_ms = \"1\"", "must be a non-negative integer"},
      {"[settings]", "[settings]\nlog_level = \"loud\"", "log_level must be"},
      {"id = \"n2\"", "id = \"n1\"", "two nodes have the id n1"},
      {"id = \"n2\"", "id = \"../n2\"", "must be 1 to 64 letters"},
      {"number = 2\n", "number = 1\n", "two nodes have the number 1"},
      {":7479", ":7478", "127.0.0.1:7478 is used twice"},
      {"[\"n6\",", "[\"n1\",", "not an initial storage node"},
      {"[\"n6\",", "[\"n99\",", "no node \"n99\""},
      {"[\"n6\",", "[\"n7\",", "two replicas on the node n7"},
      {"127.0.0.1:7478", "192.0.2.1:7478", "requires security.cluster_secret_file"},
      {"number = 1\n", "number = 1\nlisten_host = \"0.0.0.0\"\n",
       "requires security.cluster_secret_file"},
      {"127.0.0.1:7476", "0.0.0.0:7476", "requires security.token_file"}};
  for (const auto& [original, replacement, expected_message] : cases) {
    const Result<ClusterConfig> config =
        parse_config(absl::StrReplaceAll(text, {{original, replacement}}), "test");
    ASSERT_FALSE(config) << replacement;
    EXPECT_THAT(config.get_error().message, HasSubstr(expected_message));
  }
}

TEST(ClusterConfigTest, PlainTextOffLoopbackNeedsTheExplicitSetting) {
  ClusterConfig config = get_or_throw(plan_cluster({}, {{"192.0.2.1"}}, 8));
  config.security = {.cluster_secret_file = "secret", .token_file = "tokens"};
  EXPECT_THAT(validate_config(config).get_error().message, HasSubstr("allow_plain_text"));
  config.security.allow_plain_text = true;
  EXPECT_TRUE(validate_config(config));
}

TEST(ClusterLayoutTest, ScalesTheDefaultsAndUsesConsecutivePorts) {
  EXPECT_EQ(plan_local_cluster().nodes.size(), 3 + 2 + 12);
  EXPECT_EQ(plan_local_cluster().nodes.back().server.address, "127.0.0.1:7494");
  EXPECT_EQ(plan_local_cluster({.partition_count = 60}).nodes.size(), 5 + 8 + 180);
  EXPECT_THAT(plan_cluster({.base_port = 65530}, {{"127.0.0.1"}}, 8).get_error().message,
              HasSubstr("too few ports"));
  EXPECT_FALSE(plan_cluster({.storage_node_count = 2}, {{"127.0.0.1"}}, 8));
}

TEST(ClusterLayoutTest, ColocatesGatewaysOnHostsThatAllowThem) {
  const std::vector<HostDescriptor> hosts = *parse_host_list("a z1\nb z2 storage\nc z3");
  LayoutOptions options{
      .storage_node_count = 6, .gateway_count = 2, .are_gateways_colocated = true};
  const ClusterConfig config = get_or_throw(plan_cluster(options, hosts, 8));
  EXPECT_EQ(config.nodes.size(), 3 + 6);
  std::vector<std::string> addresses;
  for (const NodeConfig& node : config.nodes) {
    if (node.server.is_gateway && node.server.is_storage)
      addresses.push_back(node.server.http_address);
  }
  EXPECT_THAT(addresses, testing::UnorderedElementsAre("a:7474", "c:7474"));
  options.gateway_count = 5;
  EXPECT_THAT(plan_cluster(options, hosts, 8).get_error().message, HasSubstr("each of 5 gateways"));
}

TEST(ClusterLayoutTest, DeploymentHasOneServerPerHostAndFewReplicaSets) {
  for (const auto& [host_count, expected_set_count] : {std::pair(12, 4), std::pair(13, 8)}) {
    std::string text = "edge z0 gateway\n";
    for (int index = 0; index < host_count; ++index)
      text += fmt::format("h{} z{}\n", index, index % 3);
    const ClusterConfig config =
        get_or_throw(plan_deployment({.partition_count = 60}, *parse_host_list(text)));
    EXPECT_EQ(config.nodes.size(), 6 + host_count + 1);
    for (const NodeConfig& node : config.nodes)
      EXPECT_NE(node.server.is_gateway, node.server.is_sequencer);
    std::set<std::vector<ServerId>> replica_sets;
    for (const PartitionPlacement& partition : config.partitions)
      replica_sets.insert(partition.replicas);
    EXPECT_EQ(replica_sets.size(), expected_set_count);
  }
}

TEST(ClusterLayoutTest, PackedPlacementIsBalanced) {
  for (std::uint32_t node_count = 3; node_count <= 40; ++node_count) {
    const ClusterConfig config =
        plan_local_cluster({.partition_count = 60, .storage_node_count = node_count});
    EXPECT_TRUE(validate_config(config));
    EXPECT_LE(compute_imbalance(config), 1) << node_count;
  }
}

TEST(ClusterLayoutTest, SpreadsReplicasAndSequencersOverFailureDomains) {
  for (const int zone_count : {3, 4, 5}) {
    std::string text = "# host zone roles\r\n";
    for (int index = 0; index < 4 * zone_count; ++index)
      text += fmt::format("h{} zone-{}\r\n", index, index / 4);
    ClusterConfig config = get_or_throw(
        plan_cluster({.partition_count = 60}, *parse_host_list(text + "edge dmz gateway"), 8));
    config.security = {"secret", "tokens", "crt", "key"};
    EXPECT_TRUE(validate_config(config));
    EXPECT_EQ(compute_imbalance(config), 0);
    std::map<std::string, int> sequencer_counts;
    for (const NodeConfig& node : config.nodes) {
      EXPECT_TRUE(node.server.is_gateway || node.server.failure_domain != "dmz");
      EXPECT_LE(sequencer_counts[node.server.failure_domain] += node.server.is_sequencer, 2);
    }
  }
  for (const char* text : {"", "h:22", "h\nh", "h zone database", "h storage", "Host,Zone\nh,z"})
    EXPECT_FALSE(parse_host_list(text)) << text;
  EXPECT_EQ(parse_host_list("h1\rh2\r\nh3\n")->size(), 3);
}

TEST(ClusterLayoutTest, PlansSixSequencersForThreeOrFourDomains) {
  // `zones` has one letter for each host. Returns one sorted letter for each sequencer.
  const auto plan_sequencer_zones = [](std::string_view zones, std::uint32_t partition_count) {
    std::string text;
    for (std::size_t index = 0; index < zones.size(); ++index)
      text += fmt::format("h{} {}\n", index, zones[index]);
    const ClusterConfig config = get_or_throw(plan_deployment(
        {.partition_count = partition_count}, *parse_host_list(text + "edge dmz gateway")));
    std::string sequencer_zones;
    for (const NodeConfig& node : config.nodes) {
      if (node.server.is_sequencer) sequencer_zones += node.server.failure_domain;
    }
    std::ranges::sort(sequencer_zones);
    return sequencer_zones;
  };
  for (const char* zones : {"aabbcc", "abcabcabc", "aabbc", "aaaabbcc"}) {
    EXPECT_EQ(plan_sequencer_zones(zones, 4), "aabbcc") << zones;
    EXPECT_EQ(plan_sequencer_zones(zones, 24), "aabbcc") << zones;
  }
  EXPECT_EQ(plan_sequencer_zones("abccdd", 24), "abccdd");
  EXPECT_EQ(plan_sequencer_zones("aabc", 24), "abc");
  EXPECT_EQ(plan_sequencer_zones("aabcde", 24), "abcde");
  EXPECT_EQ(plan_sequencer_zones("aabcde", 4), "abc");
}

TEST(DataDirectoryTest, RefusesAnotherNodeClusterPlacementOrVersion) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("data");
  ClusterConfig config = plan_local_cluster();
  const auto get_error_message = [&](const ClusterConfig& used_config, std::size_t node_index) {
    const Result<FileDescriptor> lock =
        open_data_directory(path, used_config, used_config.nodes[node_index]);
    return lock ? "" : lock.get_error().message;
  };
  EXPECT_EQ(get_error_message(config, 0), "");
  config.nodes.push_back(
      {.server = {.id = ServerId(99), .name = "spare", .is_storage = true}, .is_initial = false});
  config.nodes[0].server.address = "127.0.0.2:1";
  EXPECT_EQ(get_error_message(config, 0), "");
  EXPECT_THAT(get_error_message(config, 1), HasSubstr("belongs to node \"n1\""));
  EXPECT_THAT(get_error_message(plan_local_cluster(), 0), HasSubstr(config.cluster_id));
  std::swap(config.partitions[0], config.partitions[1]);
  EXPECT_THAT(get_error_message(config, 0), HasSubstr("another id_hash_key, placement"));
  directory.write_file("data/identity", "epochgraph-data-directory 2\n");
  EXPECT_THAT(get_error_message(config, 0), HasSubstr("format version 2"));
}

}  // namespace
}  // namespace epochgraph
