// Large batches and many streams, in the simulator.
#include <gmock/gmock.h>

#include "sequencer/admission/test_restore.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

TEST(LargeInputTest, LargeBatchCommitsInOrderWithItsNeighbors) {
  TestCluster cluster({.sequencer_count = 5, .storage_count = 1, .replica_count = 1});
  const ServerId leader = cluster.wait_for_leader();
  const double term = cluster.get_metric(leader, "sequencer_term");
  const std::string text(std::size_t{8} << 20, 'x');
  std::string records;
  append_record({.operation = Operation::kUpsertNode,
                 .node = {LabelId(), Scalar::make_int(2)},
                 .properties = {{PropertyId(), Scalar::make_string(text)}}},
                records);
  cluster.send_events(1, 1);
  cluster.send_request(SubmitBatch{.timeout = 2s,
                                   .stream = "s",
                                   .previous_position = 1,
                                   .last_position = 2,
                                   .records = records});
  ASSERT_TRUE(cluster.wait_for_close(cluster.submit_events(3, 3).epoch));
  EXPECT_EQ(cluster.get_storage().node_ids, make_id_range(3));
  EXPECT_EQ(cluster.get_metric(leader, "sequencer_term"), term);
}

TEST(LargeInputTest, ManyStreamsReachNewGatewaysThroughASnapshot) {
  constexpr std::uint64_t kStreamCount = 3000;
  TestCluster cluster(
      {}, {.retention_ms = 1000, .snapshot_interval_ms = 500, .max_stream_count = 1000});
  const ServerId follower(cluster.wait_for_leader().value % 3 + 1);
  cluster.cut_power(follower);
  AdvancePositions restore;
  std::map<std::string, std::uint64_t> expected_positions;
  for (std::uint64_t number = 1; number <= kStreamCount; ++number) {
    restore.streams.push_back({std::to_string(number), number});
    expected_positions[std::to_string(number)] = number;
  }
  restore_positions(cluster, restore);
  expected_positions[std::string(kRestoreCompletionStream)] = 1;
  EXPECT_EQ(get_error_code(cluster.submit_events(1, 1)), ErrorCode::kLimitExceeded);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.start_sequencer(follower));
  cluster.wait_for_leader();
  EXPECT_EQ(cluster.get_metric(follower, "sequencer_installed_snapshots_total"), 1);
  EXPECT_EQ(cluster.get_metric(follower, "sequencer_streams"), kStreamCount + 1);

  for (ServerId id(50); id < ServerId(53); ++id)
    cluster.add_machine({.id = id, .is_gateway = true}, false);
  cluster.run_for(100ms);
  for (const FakeGateway* gateway : cluster.gateways)
    EXPECT_EQ(gateway->positions, expected_positions);
}

}  // namespace
}  // namespace epochgraph
