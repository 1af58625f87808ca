// The leader's checks of bulk loads. The fake gateway checks nothing.
#include <gmock/gmock.h>

#include "model/schema_json.h"
#include "rpc/metadata/source_streams.h"
#include "sequencer/admission/test_restore.h"

namespace epochgraph {
namespace {

using enum ErrorCode;

class LeaderLoadsTest : public testing::Test {
 protected:
  void SetUp() override { cluster.wait_for_leader(); }

  std::optional<ErrorCode> run_command(Command command) {
    return get_error_code(cluster.submit_command(std::move(command)));
  }
  std::optional<ErrorCode> begin_load(const std::string& stream = "load",
                                      std::uint32_t share_count = 1) {
    const SubmitReply reply =
        cluster.submit_command(ChangeLoad{.change = BeginLoad{stream, share_count}});
    if (!reply.error) begin_epoch = reply.epoch;
    return get_error_code(reply);
  }
  std::optional<ErrorCode> change_load(decltype(ChangeLoad::change) change) {
    return run_command(ChangeLoad{begin_epoch, std::move(change)});
  }
  std::optional<ErrorCode> commit_load(std::map<std::string, std::uint64_t> positions = {}) {
    return change_load(CommitLoad{
        std::vector<std::uint64_t>(cluster.catalog->get_partition_count()), std::move(positions)});
  }
  std::optional<ErrorCode> append_event(const std::string& stream, std::int64_t seq) {
    return get_error_code(cluster.wait_for_reply(cluster.send_events(seq, seq, 0, stream)));
  }
  void set_clock_offset(Duration offset) {
    for (const auto& [id, member] : cluster.sequencers)
      cluster.simulator.get_server(id).conditions.wall_clock_offset = offset;
    cluster.run_for(1s);
  }

  static inline const FinishLoadShare kShare{0, {.run_count = 1, .row_count = 7}};
  TestCluster cluster{{}, {.erasure = {.erasure_delay_ms = 240'000}}};
  Epoch begin_epoch;
};

TEST_F(LeaderLoadsTest, CommitSetsPositionsOnceWithoutARestore) {
  ASSERT_EQ(begin_load(), std::nullopt);
  EXPECT_EQ(append_event("live", 1), kThrottled);
  EXPECT_EQ(commit_load(), kInvalidRequest);
  ASSERT_EQ(change_load(kShare), std::nullopt);
  ASSERT_EQ(commit_load({{"other", 3}}), std::nullopt);
  EXPECT_EQ(commit_load({{"other", 100}, {"live", 100}}), std::nullopt);
  EXPECT_EQ(append_event("load", 8), std::nullopt);
  EXPECT_EQ(append_event("other", 4), std::nullopt);
  EXPECT_EQ(append_event("live", 1), std::nullopt);
}

TEST_F(LeaderLoadsTest, CommitSetsTheRecordStreamsOfItsShares) {
  ASSERT_EQ(begin_load(), std::nullopt);
  ASSERT_EQ(change_load(FinishLoadShare{.record_stream = "cards/0"}), std::nullopt);
  EXPECT_EQ(commit_load(), kInvalidRequest);
  ASSERT_EQ(change_load(AbortLoad{}), std::nullopt);

  ASSERT_EQ(begin_load("load", 2), std::nullopt);
  ASSERT_EQ(change_load(FinishLoadShare{0, kShare.totals, "first"}), std::nullopt);
  ASSERT_EQ(change_load(FinishLoadShare{1, kShare.totals, "second"}), std::nullopt);
  ASSERT_EQ(commit_load(), std::nullopt);
  EXPECT_EQ(append_event("first", 2), std::nullopt);
  EXPECT_EQ(append_event("second", 2), std::nullopt);
}

TEST_F(LeaderLoadsTest, OnlyARestoreSetsThePositionsOfSources) {
  EXPECT_EQ(begin_load("cards/0"), kInvalidRequest);
  ASSERT_EQ(begin_load(), std::nullopt);
  ASSERT_EQ(change_load(kShare), std::nullopt);
  EXPECT_EQ(commit_load({{"cards/0", 5}}), kInvalidRequest);
  EXPECT_EQ(commit_load({{std::string(kRestoreCompletionStream), 1}}), kInvalidRequest);
  ASSERT_EQ(change_load(AbortLoad{}), std::nullopt);

  ASSERT_EQ(run_command(make_restore_start(cluster.catalog->schema)), std::nullopt);
  ASSERT_EQ(begin_load(kTestRestoreStream), std::nullopt);
  ASSERT_EQ(change_load(kShare), std::nullopt);
  EXPECT_EQ(commit_load({{"cards/0", 5}}), std::nullopt);
}

TEST_F(LeaderLoadsTest, LoadAndRestoreExcludeEachOther) {
  const UpdateMetadata start = make_restore_start(cluster.catalog->schema);
  const UpdateMetadata cancellation{{make_restore_update(std::nullopt)}};
  EXPECT_EQ(begin_load(kTestRestoreStream), kInvalidRequest);
  ASSERT_EQ(begin_load(), std::nullopt);
  EXPECT_EQ(run_command(start), kInvalidRequest);
  ASSERT_EQ(change_load(AbortLoad{}), std::nullopt);

  ASSERT_EQ(run_command(start), std::nullopt);
  EXPECT_EQ(begin_load(), kUnavailable);
  ASSERT_EQ(begin_load(kTestRestoreStream), std::nullopt);
  EXPECT_EQ(run_command(start), std::nullopt);
  EXPECT_EQ(run_command(make_restore_start(cluster.catalog->schema, "epochgraph-restore-b")),
            kInvalidRequest);
  EXPECT_EQ(run_command(cancellation), kInvalidRequest);
  ASSERT_EQ(change_load(AbortLoad{}), std::nullopt);
  EXPECT_EQ(run_command(cancellation), std::nullopt);
}

TEST_F(LeaderLoadsTest, ReplacedSchemaRefusesBatchesOfEarlierCatalogs) {
  Schema schema = cluster.catalog->schema;
  schema.labels.push_back({.name = "Other", .id_type = ScalarType::kInt});
  std::ranges::reverse(schema.labels);
  const std::string json = format_schema_json(schema);
  EXPECT_EQ(change_load(BeginLoad{"load", 1, json}), kInvalidRequest);
  ASSERT_EQ(run_command(make_restore_start(schema)), std::nullopt);
  EXPECT_EQ(change_load(BeginLoad{kTestRestoreStream, 1, "{"}), kInvalidSchema);
  begin_epoch =
      cluster.submit_command(ChangeLoad{.change = BeginLoad{kTestRestoreStream, 1, json}}).epoch;
  ASSERT_EQ(change_load(kShare), std::nullopt);
  ASSERT_EQ(commit_load(), std::nullopt);
  const AdvancePositions completion{.streams = {{std::string(kRestoreCompletionStream), 1}}};
  const Epoch completion_epoch = cluster.submit_command(completion).epoch;

  std::string records;
  append_record({.operation = Operation::kUpsertNode, .node = {LabelId(0), Scalar::make_int(1)}},
                records);
  const auto submit_batch = [&](Epoch catalog_version) {
    return get_error_code(cluster.wait_for_reply(
        cluster.send_request(SubmitBatch{.timeout = 1s,
                                         .stream = "live",
                                         .last_position = 1,
                                         .records = records,
                                         .validation = {BatchValidation{catalog_version}}})));
  };
  // The second round is a replay.
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(submit_batch(begin_epoch), kUnavailable);
    EXPECT_EQ(submit_batch(completion_epoch), std::nullopt);
  }
}

TEST_F(LeaderLoadsTest, LoadAndSourceExcludeEachOther) {
  const UpdateMetadata creation{{{make_lease_key("cards"), "lease"}}};
  ASSERT_EQ(begin_load(), std::nullopt);
  EXPECT_EQ(run_command(creation), kUnavailable);
  ASSERT_EQ(change_load(AbortLoad{}), std::nullopt);
  ASSERT_EQ(run_command(creation), std::nullopt);
  EXPECT_EQ(begin_load(), kInvalidRequest);
}

TEST_F(LeaderLoadsTest, UncommittedEventPreventsALoad) {
  const std::uint64_t request_id = cluster.send_events(1, 1);
  const ServerId leader = cluster.wait_for_leader();
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_metric(leader, "sequencer_admitted_batches_total") > 0; }));
  EXPECT_EQ(begin_load(), kInvalidRequest);
  EXPECT_EQ(get_error_code(cluster.wait_for_reply(request_id)), std::nullopt);
}

TEST_F(LeaderLoadsTest, LoadWithATtlWaitsWhileEpochTimeIsAheadOfTheClocks) {
  ASSERT_EQ(run_command(ExtendSchema{*parse_schema_json(R"({"nodes": {"Account": {"id": "int"}},
      "edges": {"SENT": {"endpoints": [["Account", "Account"]], "props": {"at": "timestamp"},
                         "ttl": {"property": "at", "duration": "PT1H"}}}})")}),
            std::nullopt);
  ASSERT_EQ(begin_load(), std::nullopt);
  set_clock_offset(-48h);
  EXPECT_EQ(change_load(kShare), kUnavailable);
  set_clock_offset(0h);
  ASSERT_EQ(change_load(kShare), std::nullopt);
  set_clock_offset(-48h);
  EXPECT_EQ(commit_load(), kUnavailable);
  set_clock_offset(0h);
  EXPECT_EQ(commit_load(), std::nullopt);
}

TEST_F(LeaderLoadsTest, CatalogsOfSharesWaitForMemoryButAnAbortDoesNot) {
  Schema schema = cluster.catalog->schema;
  for (int index = 0; index < 1000; ++index)
    schema.labels[0].properties.push_back({fmt::format("p{:0100}", index), ScalarType::kInt});
  ASSERT_EQ(run_command(ExtendSchema{schema}), std::nullopt);
  ASSERT_EQ(begin_load("load", kMaxLoadShareCount), std::nullopt);
  for (const auto& [id, member] : cluster.sequencers)
    cluster.simulator.get_server(id).memory.limit_bytes = 16 << 20;
  cluster.run_for(1s);
  std::optional<ErrorCode> code;
  for (std::uint32_t index = 0; index < 40 && !code; ++index)
    code = change_load(FinishLoadShare{index});
  EXPECT_EQ(code, kThrottled);
  EXPECT_EQ(change_load(AbortLoad{}), std::nullopt);
}

TEST_F(LeaderLoadsTest, IdleLoadIsAbortedAlsoAcrossElections) {
  ASSERT_EQ(begin_load(), std::nullopt);
  for (int round = 0; round < 2; ++round) {
    cluster.run_for(100s);
    ASSERT_EQ(change_load(RenewLoad{}), std::nullopt);
  }
  cluster.run_for(100s);
  cluster.cut_power(cluster.wait_for_leader());
  cluster.run_for(21s);
  EXPECT_EQ(change_load(kShare), kInvalidRequest);
  EXPECT_EQ(append_event("live", 1), std::nullopt);
}

TEST(LeaderLoadsVersionTest, ThirdClusterVersionRefusesALoad) {
  TestCluster cluster({}, {}, 1, kThirdClusterVersion);
  cluster.wait_for_leader();
  const SubmitReply reply = cluster.submit_command(ChangeLoad{.change = BeginLoad{"load", 1}});
  EXPECT_THAT(reply.error.value_or(Error()).message, testing::HasSubstr("cluster version is 3"));
}

}  // namespace
}  // namespace epochgraph
