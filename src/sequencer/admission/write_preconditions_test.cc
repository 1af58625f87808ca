// The fake gateway checks nothing, like a real one whose view is empty or old.
#include <gmock/gmock.h>

#include "rpc/metadata/source_streams.h"
#include "sequencer/admission/test_restore.h"
#include "sequencer/admission/write_preconditions.h"

namespace epochgraph {
namespace {

using enum ErrorCode;

class WritePreconditionsTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.wait_for_leader();
    backup_schema.labels.push_back({.name = "Card"});
  }

  std::optional<ErrorCode> wait_for_code(std::uint64_t request_id) {
    return get_error_code(cluster.wait_for_reply(request_id));
  }
  std::uint64_t send_command(Command command) {
    return cluster.send_request(SubmitCommand{.command = std::move(command)});
  }
  std::optional<ErrorCode> run_command(Command command) {
    return wait_for_code(send_command(std::move(command)));
  }
  std::optional<ErrorCode> append_event(const std::string& stream, std::int64_t seq) {
    return wait_for_code(cluster.send_events(seq, seq, 0, stream));
  }
  std::uint64_t send_offset(const std::string& stream, std::uint64_t previous_offset) {
    return cluster.send_request(
        SubmitBatch{0, 1s, stream, StreamKind::kOffset, previous_offset, previous_offset + 10});
  }
  static UpdateMetadata make_source_put(const std::string& name, const std::string& topic) {
    return {{{make_lease_key(name), "lease"}, {make_topic_key(name), topic}},
            {{"absent", std::nullopt}}};
  }
  static AdvancePositions make_completion() {
    return {.streams = {{kTestRestoreStream}, {std::string(kRestoreCompletionStream), 1}}};
  }

  TestCluster cluster;
  const Schema initial_schema = cluster.catalog->schema;
  Schema backup_schema = initial_schema;
};

TEST_F(WritePreconditionsTest, IncompleteRestoreRefusesOtherWritesUnderEveryLeader) {
  ASSERT_EQ(run_command(make_restore_start(initial_schema)), std::nullopt);
  ASSERT_EQ(run_command(AdvancePositions{.streams = {{"restored", 5}}}), std::nullopt);
  for (std::int64_t seq = 1; seq <= 2; ++seq) {
    EXPECT_EQ(append_event("new", 1), kUnavailable);
    for (const std::int64_t restored_seq : {5, 6, 100})
      EXPECT_EQ(append_event("restored", restored_seq), kUnavailable) << restored_seq;
    EXPECT_EQ(wait_for_code(send_offset("cards/0", 0)), kUnavailable);
    EXPECT_EQ(run_command(make_source_put("cards", "topic")), kUnavailable);
    EXPECT_EQ(run_command(ExtendSchema{backup_schema}), kUnavailable);
    EXPECT_EQ(append_event("epochgraph-restore-other", 1), kInvalidRequest);
    EXPECT_EQ(append_event(kTestRestoreStream, seq), std::nullopt);

    const ServerId leader = cluster.wait_for_leader();
    cluster.cut_power(leader);
    cluster.wait_for_leader();
    ASSERT_TRUE(cluster.start_sequencer(leader));
    cluster.wait_for_leader();
  }
  ASSERT_EQ(run_command(make_completion()), std::nullopt);
  EXPECT_EQ(append_event("restored", 6), std::nullopt);
  EXPECT_EQ(run_command(ExtendSchema{backup_schema}), std::nullopt);
}

TEST_F(WritePreconditionsTest, DelayedStepsOfACompleteRestoreChangeNothing) {
  const UpdateMetadata start = make_restore_start(initial_schema);
  const MetadataCondition condition{start.updates[0].key, start.updates[0].value};
  ASSERT_EQ(run_command(start), std::nullopt);
  ASSERT_EQ(run_command(make_completion()), std::nullopt);
  EXPECT_EQ(run_command(make_completion()), std::nullopt);
  EXPECT_EQ(append_event(kTestRestoreStream, 1), kInvalidRequest);
  EXPECT_EQ(run_command(AdvancePositions{.streams = {{"s", 5}}}), kInvalidRequest);
  EXPECT_EQ(run_command(UpdateMetadata{{{make_lease_key("cards"), "halted"}}, condition}),
            kInvalidRequest);
  EXPECT_EQ(run_command(UpdateMetadata{{make_restore_update(std::nullopt)}}), kInvalidRequest);
}

TEST_F(WritePreconditionsTest, StepsOfAReplacedOrCancelledRestoreAreRefused) {
  ASSERT_EQ(run_command(make_restore_start(initial_schema)), std::nullopt);
  ASSERT_EQ(run_command(make_restore_start(initial_schema, "epochgraph-restore-b")), std::nullopt);
  EXPECT_EQ(run_command(make_completion()), kInvalidRequest);
  ASSERT_EQ(run_command(UpdateMetadata{{make_restore_update(std::nullopt)}}), std::nullopt);
  EXPECT_EQ(run_command(AdvancePositions{.streams = {{"s", 5}}}), kInvalidRequest);
}

TEST_F(WritePreconditionsTest, RestoreNeedsItsSchemaBelowVersion4) {
  for (const ClusterVersion version : {kThirdClusterVersion, kFourthClusterVersion}) {
    Catalog catalog = *cluster.catalog;
    catalog.cluster_version = version;
    const ReplicatedState state{.catalog = std::make_shared<const Catalog>(catalog)};
    const SequencerSettings settings;
    PendingMetadata metadata{state};
    const BatchQueue queue{state, settings, metadata};
    const Status status = WritePreconditions(queue, metadata)
                              .check_metadata_update(make_restore_start(backup_schema), catalog);
    EXPECT_EQ(static_cast<bool>(status), version == kFourthClusterVersion);
  }
}

TEST_F(WritePreconditionsTest, RestoreNeedsAClusterWithoutSources) {
  ASSERT_EQ(run_command(make_source_put("cards", "topic")), std::nullopt);
  EXPECT_EQ(run_command(make_restore_start(initial_schema)), kInvalidRequest);
}

TEST_F(WritePreconditionsTest, SourceAndProducerNeverShareAStream) {
  ASSERT_EQ(append_event("http/3", 1), std::nullopt);
  EXPECT_EQ(run_command(make_source_put("http", "topic")), kInvalidRequest);
  EXPECT_EQ(wait_for_code(send_offset("http/3", 1)), kInvalidRequest);
  EXPECT_EQ(append_event("http/3", 2), std::nullopt);

  ASSERT_EQ(append_event("cards/eu/0", 1), std::nullopt);
  ASSERT_EQ(run_command(make_source_put("cards", "topic")), std::nullopt);
  EXPECT_EQ(append_event("cards/0", 1), kInvalidRequest);
  ASSERT_EQ(wait_for_code(send_offset("cards/0", 0)), std::nullopt);
  ASSERT_EQ(run_command(UpdateMetadata{{{make_lease_key("cards")}}}), std::nullopt);
  EXPECT_EQ(append_event("cards/0", 11), kInvalidRequest);
  EXPECT_EQ(append_event("cards/1", 1), kInvalidRequest);
  EXPECT_EQ(run_command(make_source_put("cards", "other")), kInvalidRequest);
  EXPECT_EQ(run_command(make_source_put("cards", "topic")), std::nullopt);
}

// The delays cover both orders, with the first write open, sealed and committed.
TEST(WritePreconditionsRaceTest, OnlyOneOfTwoConflictingWritesIsAccepted) {
  for (Duration delay; delay < 5ms; delay += 250us) {
    for (const bool is_restore : {false, true}) {
      TestCluster cluster;
      cluster.wait_for_leader();
      const std::uint64_t batch = cluster.send_events(1, 1, 0, "cards/0");
      cluster.run_for(delay);
      const SubmitReply reply =
          cluster.submit_command(is_restore ? make_restore_start(cluster.catalog->schema)
                                            : UpdateMetadata{{{make_topic_key("cards"), "t"}}});
      EXPECT_NE(reply.error.has_value(), cluster.wait_for_reply(batch).error.has_value());
    }
  }
}

}  // namespace
}  // namespace epochgraph
