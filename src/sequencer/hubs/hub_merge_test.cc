// How splits and merges interact with deletes, the cluster version and the throttle.
#include "sequencer/hubs/hub_merge.h"

#include "sequencer/admission/batch_cost.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

class HubTuningTest : public testing::Test {
 protected:
  explicit HubTuningTest(ClusterVersion version = kNewestClusterVersion)
      : cluster_({.partition_count = 2}, {.retention_ms = 1000}, 1, version) {
    cluster_.wait_for_leader();
    cluster_.run_for(1s);
  }

  void send_statistics(const HubStatistics& statistics) {
    cluster_.get_storage().send_hub_statistics(statistics);
    cluster_.run_for(2s);
  }
  void propose_split(Epoch applied_epoch) { send_statistics({{{hub_, applied_epoch}}}); }
  void split_and_report_no_load() {
    propose_split(cluster_.get_storage().position.epoch);
    ASSERT_TRUE(get_catalog().is_split(hub_));
    send_statistics({.loads = {{hub_, PartitionId(0)}, {hub_, PartitionId(1)}}});
  }
  Epoch delete_hub() {
    std::string records;
    append_record({Operation::kDeleteNode, {LabelId(), Scalar::make_int(9)}}, records);
    const SubmitReply reply = cluster_.wait_for_reply(cluster_.send_request(
        SubmitBatch{.timeout = 2s, .stream = "s", .last_position = 1, .records = records}));
    EXPECT_TRUE(cluster_.wait_for_close(reply.epoch));
    return reply.epoch;
  }
  const Catalog& get_catalog() { return cluster_.get_gateway().catalog; }

  TestCluster cluster_;
  const NodeKey hub_ = cluster_.catalog->make_key(LabelId(), Scalar::make_int(9));
};

TEST_F(HubTuningTest, IgnoresReportsFromBeforeADelete) {
  const Epoch delete_epoch = delete_hub();
  propose_split(delete_epoch - 1);
  EXPECT_TRUE(get_catalog().split_nodes.empty());
  propose_split(delete_epoch);
  EXPECT_TRUE(get_catalog().is_split(hub_));
}

TEST_F(HubTuningTest, IgnoresReportsFromBeforeADeleteOfAnEarlierLeader) {
  const Epoch delete_epoch = delete_hub();
  cluster_.cut_power(cluster_.wait_for_leader());
  cluster_.wait_for_leader();
  cluster_.run_for(2s);
  propose_split(delete_epoch - 1);
  EXPECT_TRUE(get_catalog().split_nodes.empty());
  propose_split(cluster_.get_storage().position.epoch);
  EXPECT_TRUE(get_catalog().is_split(hub_));
}

TEST_F(HubTuningTest, DeleteFinishesAMerge) {
  split_and_report_no_load();
  ASSERT_EQ(get_catalog().merging_node, hub_);
  const Epoch delete_epoch = delete_hub();
  EXPECT_EQ(get_catalog().version, delete_epoch);
  EXPECT_EQ(get_catalog().merging_node, std::nullopt);
  EXPECT_TRUE(get_catalog().split_nodes.empty());
}

TEST_F(HubTuningTest, PageEntersTheLogOnlyAfterItIsCharged) {
  Catalog catalog = *cluster_.catalog;
  catalog.schema.edge_types.push_back(
      {.name = "E", .properties = std::vector<PropertyDefinition>(100, {"p", ScalarType::kInt})});
  catalog.merging_node = hub_;
  const ServerId id = cluster_.storages.begin()->first;
  for (PartitionPlacement& placement : catalog.topology.partitions) placement.replicas = {id};
  std::string copies;
  append_edge_copy({EdgeCopyKind::kReplace, hub_, NodeKey{1}}, {Operation::kUpsertEdge}, copies);
  EXPECT_TRUE(has_edge_copy(make_records(1, 2) + copies));
  EXPECT_FALSE(has_edge_copy(make_records(1, 2)));
  const ServerContext& context = cluster_.simulator.get_server(id).get_context();
  HubMerge merge(context, catalog);
  context.messenger.register_handler<EdgePageRequest>(
      [&](ServerId, const EdgePageRequest& request) {
        merge.handle_page({request.request_id, {.copies = copies}});
      });
  BatchCost cost;
  const auto count_logged_batches = [&](bool has_room) {
    EpochEntry entry;
    merge.extend_entry(entry, catalog, true, [&](std::string_view records) {
      cost = BatchCostEstimator().estimate_cost(records, std::make_shared<const Catalog>(catalog));
      return has_room;
    });
    return entry.batches.size();
  };
  EXPECT_EQ(count_logged_batches(true), 0U);
  cluster_.run_for(50ms);
  EXPECT_EQ(count_logged_batches(false), 0U);
  EXPECT_FALSE(merge.is_complete());
  EXPECT_EQ(count_logged_batches(true), 1U);
  EXPECT_TRUE(merge.is_complete());
  EXPECT_GT(cost.memory_bytes, copies.size());
}

class Version3HubTuningTest : public HubTuningTest {
 protected:
  Version3HubTuningTest() : HubTuningTest(kThirdClusterVersion) {}
};

TEST_F(Version3HubTuningTest, BeginsNoMerge) {
  split_and_report_no_load();
  ASSERT_EQ(get_catalog().cluster_version, kThirdClusterVersion);
  // A catalog of version 3 cannot encode merging_node, so only its version shows a merge.
  EXPECT_EQ(get_catalog().version, get_catalog().split_nodes[0].cutover_epoch);
}

}  // namespace
}  // namespace epochgraph
