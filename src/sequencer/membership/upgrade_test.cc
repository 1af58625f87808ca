// A rolling upgrade from cluster version 3 to 4, and the raise of earlier versions, in the
// simulator.
#include <gmock/gmock.h>

#include "rpc/version_messages.h"
#include "sequencer/log/log_store.h"
#include "sequencer/log/replicated_state.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

class UpgradeTest : public testing::Test {
 protected:
  UpgradeTest() {
    for (const ServerDescriptor& server : cluster.catalog->topology.servers) {
      announce_version(server.id, 3);
    }
    cluster.wait_for_leader();
  }

  void announce_version(ServerId id, ClusterVersion version) {
    serve_version_requests(cluster.simulator.get_server(id).get_context().messenger, version);
  }

  // Restarts the server with a build that supports `version`, and then ingests an event.
  void replace_build(ServerId id, ClusterVersion version) {
    SimulatedServer& server = cluster.simulator.get_server(id);
    server.kill_process();
    if (cluster.sequencers.contains(id)) {
      ASSERT_TRUE(cluster.start_sequencer(id));
    } else if (server.start_process(); cluster.storages.contains(id)) {
      cluster.storages[id] = &server.add_role<FakeStorage>();
    } else {
      cluster.gateways[id.value - kFirstGateway.value] = &server.add_role<FakeGateway>();
      cluster.get_gateway().hint = cluster.fetch_status().hint;
    }
    announce_version(id, version);
    ingest_event();
  }

  void ingest_event() {
    cluster.run_for(2s);
    cluster.wait_for_leader();
    ++last_seq;
    ASSERT_TRUE(cluster.wait_for_close(cluster.submit_events(last_seq, last_seq).epoch));
  }

  // Stops the sequencer. No entry may have a format that the cluster version before it forbids.
  void expect_gated_entries(ServerId id) {
    cluster.cut_power(id);
    LogStore store(cluster.simulator.get_server(id).disk, SimulatedServer::kDataDirectory);
    raft::Log log = store.load_state({}, 1 << 30)->raft_state.log;
    ClusterVersion cluster_version = 1;
    format::FormatVersion entry_version = 0;
    for (raft::LogIndex index = 1; index <= log.get_last_index(); ++index) {
      const raft::SharedBytes payload = log.find_entry(index).value().payload;
      ByteReader reader(payload.get_view());
      entry_version = format::read_format_version(reader, cluster_version);
      ASSERT_TRUE(reader.is_ok()) << "entry " << index;
      if (const auto catalog = decode_from_string<EpochEntry>(payload.get_view())->catalog) {
        cluster_version = catalog->cluster_version;
      }
    }
    EXPECT_EQ(entry_version, 4U);
  }

  static constexpr ServerId kFirstGateway{4};
  static constexpr ServerId kLastServer{8};
  TestCluster cluster{{}, {}, 1, kThirdClusterVersion};
  std::int64_t last_seq = 0;
};

class UpgradeOrderTest : public UpgradeTest, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(UpgradeOrderTest, VersionRisesWithTheLastServer) {
  const ServerId last_upgraded(GetParam());
  for (ServerId id(1); id <= kLastServer; ++id) {
    if (id != last_upgraded) replace_build(id, 4);
    ASSERT_EQ(cluster.fetch_status().cluster_version, 3U);
  }
  replace_build(last_upgraded, 4);
  EXPECT_EQ(cluster.fetch_status().cluster_version, 4U);
  EXPECT_EQ(cluster.get_gateway().catalog.cluster_version, 4U);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_storage().node_ids, make_id_range(last_seq));
  expect_gated_entries(ServerId(1));
}

// A sequencer, a gateway and a storage server.
INSTANTIATE_TEST_SUITE_P(EachRole, UpgradeOrderTest, testing::Values(2U, 5U, 8U));

TEST_F(UpgradeTest, OldGatewayCanDecodeTheCatalogOfEpochZero) {
  Catalog configured = *cluster.catalog;
  configured.cluster_version = kNewestClusterVersion;
  for (const ServerId id : configured.topology.get_sequencers()) {
    cluster.simulator.get_server(id).kill_process();
    cluster.simulator.get_server(id).set_initial_catalog(std::make_shared<Catalog>(configured));
    replace_build(id, kNewestClusterVersion);
  }
  replace_build(ServerId(kFirstGateway.value + 1), 3);
  ASSERT_EQ(cluster.gateways[1]->first_epoch, Epoch());
  EXPECT_EQ(cluster.gateways[1]->first_cluster_version, 3U);
}

TEST_F(UpgradeTest, ServerThatIsDownOrRolledBackPreventsTheRaise) {
  for (ServerId id(1); id < kLastServer; ++id) replace_build(id, 4);
  cluster.simulator.get_server(kLastServer).kill_process();
  ingest_event();
  replace_build(ServerId(6), 3);
  replace_build(kLastServer, 4);
  EXPECT_EQ(cluster.fetch_status().cluster_version, 3U);
  replace_build(ServerId(6), 5);
  EXPECT_EQ(cluster.fetch_status().cluster_version, 4U);
}

class StoredVersionTest : public testing::TestWithParam<ClusterVersion> {};

TEST_P(StoredVersionTest, RisesBeforeAnyReplyWhileAServerIsDown) {
  TestCluster cluster({}, {}, 1, GetParam());
  cluster.cut_power(ServerId(8));
  FakeGateway& gateway = cluster.get_gateway();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
  ASSERT_EQ(gateway.catalog.cluster_version, GetParam());
  gateway.send_message(*cluster.find_leader(), FreshnessProbe{.probe_id = 1});
  const SubmitReply reply = cluster.submit_events(1, 1);
  ASSERT_EQ(get_error_code(reply), std::nullopt);
  cluster.run_for(3s);
  EXPECT_EQ(gateway.catalog.cluster_version, kThirdClusterVersion);
  EXPECT_GT(reply.epoch, gateway.catalog.version);
  EXPECT_GE(gateway.probe_replies.at(1).committed_epoch, gateway.catalog.version);
}

INSTANTIATE_TEST_SUITE_P(EachVersion, StoredVersionTest, testing::Values(1U, 2U));

}  // namespace
}  // namespace epochgraph
