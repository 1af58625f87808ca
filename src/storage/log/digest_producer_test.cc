// Damage by the sweep and by the checkpoint writer, on simulated servers.
#include "base/defect.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

class DigestProducerTest : public StorageTest {
 protected:
  void TearDown() override { injected_defect = Defect::kNone; }

  std::vector<ReplicaDigest> get_last_digests(ServerId server, DigestKind kind) {
    std::vector<ReplicaDigest> digests(kPartitionCount);
    for (const ReplicaDigest& digest : log_.digests[server]) {
      if (digest.kind == kind) digests[digest.partition.value] = digest;
    }
    for (const ReplicaDigest& digest : digests) EXPECT_GT(digest.epoch + 10, log_.get_last_epoch());
    return digests;
  }

  void report_digests() {
    for (const ServerId server : kReplicas) ASSERT_TRUE(wait_until_durable(server, 60s));
    run_workload(20);
    simulator_.scheduler.run_for(2s);
  }
};

TEST_F(DigestProducerTest, OnlyGraphHashRevealsDamageBySweep) {
  settings_.checkpoint_min_wal_bytes = 1 << 30;
  start_cluster();
  const std::span peers = std::span(kReplicas).subspan(1);
  for (const ServerId peer : peers) simulator_.get_server(peer).cut_power();
  injected_defect = Defect::kSweepLiveEdge;
  run_workload(40);
  injected_defect = Defect::kNone;
  for (const ServerId peer : peers) start_server(peer);
  report_digests();
  EXPECT_EQ(get_last_digests(kServer, DigestKind::kRecords),
            get_last_digests(peers[0], DigestKind::kRecords));
  EXPECT_NE(get_last_digests(kServer, DigestKind::kGraph),
            get_last_digests(peers[0], DigestKind::kGraph));
  EXPECT_EQ(get_last_digests(peers[1], DigestKind::kGraph),
            get_last_digests(peers[0], DigestKind::kGraph));
}

TEST_F(DigestProducerTest, DamagedCheckpointsAndCopiesAreNeverServed) {
  injected_defect = Defect::kOmitCheckpointEdge;
  start_cluster();
  run_workload(200);
  ASSERT_GT(get_metric(kServer, "storage_checkpoints_total"), 0);
  log_.trimmed_epoch = log_.horizon;
  simulator_.get_server(kServer).cut_power();
  start_server(kServer);
  run_workload(40, 0);
  EXPECT_EQ(get_metric(kServer, "replica_serving"), 0);
  injected_defect = Defect::kNone;
  report_digests();
  EXPECT_EQ(get_metric(kServer, "replica_half_edges"), 2 * edge_count_);
  EXPECT_EQ(get_last_digests(kServer, DigestKind::kGraph),
            get_last_digests(kReplicas[1], DigestKind::kGraph));
}

}  // namespace
}  // namespace epochgraph::storage
