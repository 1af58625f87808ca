// Entries that record a close and are no epoch.
#include <gtest/gtest.h>

#include "sequencer/log/epoch_history.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

TEST(CloseRecordTest, CloseIsSavedWithoutAnEpochAndSurvivesAPowerCut) {
  TestCluster cluster;
  cluster.wait_for_leader();
  const Epoch epoch = cluster.submit_events(1, 10).epoch;
  FakeGateway& gateway = cluster.get_gateway();
  ASSERT_TRUE(cluster.run_until([&] { return gateway.saved_epoch >= epoch; }));
  EXPECT_EQ(gateway.epoch, epoch);
  EXPECT_EQ(cluster.get_storage().position.epoch, epoch);

  // Only the log can know of the close afterwards.
  for (const ServerDescriptor& server : cluster.catalog->topology.servers)
    cluster.cut_power(server.id);
  cluster.gateways.clear();
  for (const ServerDescriptor& server : cluster.catalog->topology.servers) {
    SimulatedServer& machine = cluster.simulator.get_server(server.id);
    if (server.is_sequencer) {
      ASSERT_TRUE(cluster.start_sequencer(server.id));
      continue;
    }
    machine.start_process();
    if (server.is_storage) {
      machine.add_role<FakeStorage>().durable_epoch = Epoch();
    } else {
      cluster.gateways.push_back(&machine.add_role<FakeGateway>());
    }
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_gateway().epoch > epoch; }, 60s));
  EXPECT_EQ(cluster.get_gateway().saved_epoch, epoch);
}

TEST(CloseRecordTest, ClusterOfVersion3RecordsACloseInAnEmptyEpoch) {
  TestCluster cluster({}, {}, 1, kThirdClusterVersion);
  cluster.wait_for_leader();
  bool has_direct_route = false;
  cluster.simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                                 std::string_view payload) {
    if (type == EpochDelivery::kType)
      has_direct_route |= decode_from_string<EpochDelivery>(payload)->leader.value.has_value();
    return true;
  };
  const Epoch epoch = cluster.submit_events(1, 10).epoch;
  FakeGateway& gateway = cluster.get_gateway();
  ASSERT_TRUE(cluster.run_until([&] { return gateway.saved_epoch >= epoch; }));
  ASSERT_EQ(gateway.catalog.cluster_version, kThirdClusterVersion);
  EXPECT_EQ(gateway.epoch, epoch + 1);
  EXPECT_FALSE(has_direct_route);
  cluster.simulator.network.message_filter = nullptr;
}

TEST(CloseRecordTest, RecordChangesOnlyTheClosedEpoch) {
  const CatalogPtr catalog = make_initial_catalog({});
  EpochHistory history(1000, 1 << 20);
  history.reset_to(0, {.catalog = catalog}, {});
  ASSERT_TRUE(history.apply_entry(encode_to_string(EpochEntry{Epoch(1), 10}), {}));
  const EpochRecord first = history.get_last_record();
  ASSERT_TRUE(history.apply_entry(encode_to_string(EpochEntry{Epoch(1), 10, Epoch(1)}), {}));
  EXPECT_EQ(history.get_state().position, first.position);
  EXPECT_EQ(history.get_state().closed_epoch, Epoch(1));
  EXPECT_EQ(history.get_last_record().end_offset, first.end_offset);
  ASSERT_TRUE(history.apply_entry(encode_to_string(EpochEntry{Epoch(2), 20}), {}));
  EXPECT_EQ(history.get_record(history.find_index(Epoch(1)) + 1).position.epoch, Epoch(2));
  EXPECT_EQ(history.get_last_record().end_offset, history.get_end_offset());
}

}  // namespace
}  // namespace epochgraph
