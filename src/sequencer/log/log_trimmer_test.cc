// Trims of a log that the throttle keeps smaller than the snapshot.
#include <gtest/gtest.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

// Their hashes make a snapshot of 1.2 MB.
constexpr std::int64_t kInitialEventCount = 300'000;

void grow_snapshot(TestCluster& cluster) {
  cluster.wait_for_leader();
  ASSERT_EQ(get_error_code(cluster.submit_events(1, kInitialEventCount)), std::nullopt);
  cluster.run_for(10s);
}

// Sends 1 MB in 25 s, in so few events that the snapshot keeps its size.
void expect_steady_ingestion(TestCluster& cluster) {
  const std::string text(10'000, 'x');
  std::string records;
  append_record({.operation = Operation::kUpsertNode,
                 .node = {LabelId(), Scalar::make_int(1)},
                 .properties = {{PropertyId(), Scalar::make_string(text)}}},
                records);
  for (std::uint64_t seq = 1; seq <= 100; ++seq) {
    const SubmitReply reply =
        cluster.wait_for_reply(cluster.send_request(SubmitBatch{.timeout = 2s,
                                                                .stream = "large",
                                                                .previous_position = seq - 1,
                                                                .last_position = seq,
                                                                .records = records}));
    ASSERT_EQ(get_error_code(reply), std::nullopt) << reply.error.value_or(Error()).message;
    cluster.run_for(250ms);
  }
}

// Counts the trims during one idle minute.
int count_idle_trims(TestCluster& cluster) {
  cluster.run_for(10s);
  int trim_count = 0;
  for (int second = 0; second < 60; ++second) {
    const double log_bytes = cluster.get_metric(ServerId(1), "sequencer_log_bytes");
    cluster.run_for(1s);
    trim_count += cluster.get_metric(ServerId(1), "sequencer_log_bytes") <= log_bytes ? 1 : 0;
  }
  return trim_count;
}

TEST(LogTrimmerTest, SnapshotAboveMaxLogBytesDoesNotStopIngestion) {
  TestCluster cluster(
      {}, {.retention_ms = 1000, .max_log_bytes = 500'000, .snapshot_interval_ms = 250});
  grow_snapshot(cluster);
  expect_steady_ingestion(cluster);
  EXPECT_LE(count_idle_trims(cluster), 1);
}

TEST(LogTrimmerTest, SnapshotAboveTheDiskHeadroomDoesNotStopIngestion) {
  TestCluster cluster({}, {.retention_ms = 1000, .snapshot_interval_ms = 250});
  grow_snapshot(cluster);
  // The reserve and two snapshots leave about 500 KB for the log.
  for (const ServerId member : cluster.catalog->topology.get_sequencers())
    cluster.simulator.get_server(member).disk.set_capacity(4'100'000);
  cluster.run_for(1s);
  expect_steady_ingestion(cluster);
  EXPECT_LE(count_idle_trims(cluster), 1);
}

}  // namespace
}  // namespace epochgraph
