// Snapshots that are transferred and decoded in parts.
#include <gtest/gtest.h>

#include "raft/messages.h"
#include "sequencer/log/replicated_state.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr int kStreamCount = 12;
constexpr std::uint64_t kMiB = 1 << 20;

class SnapshotTransferTest : public testing::Test {
 protected:
  // Leaves `follower` down with an empty disk, and the others with a snapshot of 4.8 MB.
  SnapshotTransferTest() {
    follower = ServerId(cluster.wait_for_leader().value % 3 + 1);
    for (int index = 0; index < kStreamCount; ++index) {
      cluster.wait_for_reply(cluster.send_events(1, 100'000, 0, fmt::format("stream{}", index)));
    }
    cluster.run_for(3s);
    cluster.cut_power(follower);
    get_disk().restore_image({});
  }

  SimulatedDisk& get_disk() { return cluster.simulator.get_server(follower).disk; }
  // The follower must know the streams and their hashes as the leader.
  void expect_complete_state() {
    cluster.wait_for_leader();
    for (const auto& [id, sequencer] : cluster.sequencers) {
      if (id != follower) sequencer->withdraw_candidacy();
    }
    ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() == follower; }));
    for (int index = 0; index < kStreamCount; ++index) {
      const std::string stream = fmt::format("stream{}", index);
      EXPECT_EQ(cluster.wait_for_reply(cluster.send_events(5, 9, 0, stream)).skipped_count, 5U);
      EXPECT_EQ(get_error_code(cluster.wait_for_reply(cluster.send_events(5, 9, 1, stream))),
                ErrorCode::kSequenceConflict);
    }
  }

  TestCluster cluster{{}, {.retention_ms = 300, .snapshot_interval_ms = 100}};
  ServerId follower;
};

TEST_F(SnapshotTransferTest, ReceiverWritesPartsBeforeTheLastArrives) {
  cluster.simulator.network.message_filter = [](ServerId, ServerId, MessageType type,
                                                std::string_view payload) {
    return type != raft::SnapshotChunk::kType ||
           decode_from_string<raft::SnapshotChunk>(payload)->offset < 3 * kMiB;
  };
  ASSERT_TRUE(cluster.start_sequencer(follower));
  EXPECT_TRUE(cluster.run_until([&] { return get_disk().count_used_bytes() >= 2 * kMiB; }));
  cluster.simulator.network.message_filter = nullptr;
  expect_complete_state();
}

TEST_F(SnapshotTransferTest, StalledDiskPausesTheSender) {
  std::optional<bool> is_last_chunk_sent;
  cluster.simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                                 std::string_view payload) {
    if (type == raft::SnapshotChunk::kType) {
      const auto chunk = decode_from_string<raft::SnapshotChunk>(payload);
      is_last_chunk_sent = chunk->offset + chunk->bytes.get_size() == chunk->total_bytes;
    }
    return true;
  };
  ASSERT_TRUE(cluster.start_sequencer(follower));
  get_disk().set_capacity(kMiB / 2);
  ASSERT_TRUE(cluster.run_until([&] { return is_last_chunk_sent.has_value(); }));
  cluster.run_for(100ms);
  EXPECT_EQ(is_last_chunk_sent, false);
  cluster.simulator.network.message_filter = nullptr;
  get_disk().set_capacity(std::nullopt);
  expect_complete_state();
}

TEST_F(SnapshotTransferTest, TransferContinuesAfterAFullDisk) {
  ASSERT_TRUE(cluster.start_sequencer(follower));
  for (std::uint64_t capacity = kMiB / 2; capacity < 6 * kMiB; capacity += kMiB / 2) {
    get_disk().set_capacity(capacity);
    cluster.run_for(600ms);
  }
  get_disk().set_capacity(std::nullopt);
  expect_complete_state();
}

TEST(ReplicatedStateTest, DecodesPartsOfAnySize) {
  ReplicatedState state{.catalog = std::make_shared<const Catalog>(*make_initial_catalog({}))};
  const std::string records = make_records(1, 50'000);
  for (int index = 0; index < kStreamCount; ++index)
    state.streams.edit_value(fmt::format("stream{}", index)).append_records(records);
  state.metadata.edit_value("key") = raft::SharedBytes(std::string(kMiB, 'x'));
  const std::string bytes = encode_to_string(state);
  const auto decode_parts = [](std::string_view input, std::size_t part_bytes) {
    return ReplicatedState::decode_in_parts([&]() -> Result<std::optional<std::string>> {
      if (input.empty()) return std::optional<std::string>();
      const std::string part(input.substr(0, part_bytes));
      input.remove_prefix(part.size());
      return std::optional(part);
    });
  };
  for (const std::size_t part_bytes : {std::size_t{7}, std::size_t{100'003}, bytes.size()}) {
    const Result<ReplicatedState> decoded = decode_parts(bytes, part_bytes);
    ASSERT_TRUE(decoded);
    EXPECT_TRUE(encode_to_string(*decoded) == bytes);
    EXPECT_FALSE(decode_parts(bytes + "x", part_bytes));
    EXPECT_FALSE(decode_parts(std::string_view(bytes).substr(0, bytes.size() / 2), part_bytes));
  }
}

}  // namespace
}  // namespace epochgraph
