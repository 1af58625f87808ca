#include <gmock/gmock.h>

#include <set>

#include "model/export_format.h"
#include "model/record.h"
#include "query/coordinator/query_execution.h"
#include "query/planner/planner.h"
#include "query/subrequest/wire_format.h"
#include "storage/reads/read_backlog.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

class ReadServiceTest : public StorageTest {
 protected:
  PartitionId get_hub_partition() {
    return log_.catalog.get_owner(log_.catalog.make_key(LabelId(0), Scalar::make_int(0)));
  }

  // An export of the hub's edges serves as a long read.
  std::uint64_t send_export(ServerId server, Epoch epoch, std::string_view cursor = {},
                            std::chrono::microseconds timeout = 10s) {
    return send_read(server,
                     {.partition = get_hub_partition(),
                      .epoch = epoch,
                      .is_epoch_closed = true,
                      .timeout = timeout,
                      .priority = ReadPriority::kBackground,
                      .kind = ReadKind::kExport,
                      .payload = encode_to_string(ExportRequest{ExportSection::kEdges, cursor})});
  }

  template <typename Message>
  void send_from_gateway(const Message& message) {
    simulator_.get_server(kGateway).get_context().messenger.send_message(kServer, message);
  }
};

TEST_F(ReadServiceTest, RefusesEpochsAndPartitionsThatItLacks) {
  start_cluster();
  run_workload(40);
  EXPECT_EQ(probe_epoch(kServer, log_.horizon), ReadStatus::kOk);
  EXPECT_EQ(probe_epoch(kServer, log_.horizon - 2), ReadStatus::kExpired);
  EXPECT_EQ(probe_epoch(kServer, log_.get_last_epoch() + 1), ReadStatus::kNotYetApplied);
  EXPECT_EQ(probe_epoch(kSpare, log_.horizon), ReadStatus::kNotHosted);
}

TEST_F(ReadServiceTest, DeclinesASubRequestOfAnotherPlan) {
  start_cluster();
  run_workload(3);
  const std::string text = "MATCH (a) RETURN count(*)";
  const QueryPlanPtr plan = *compile_plan(text, std::make_shared<Catalog>(log_.catalog), {});
  const auto send_plan_hash = [&](std::uint64_t plan_hash) {
    std::string payload;
    ByteWriter writer(payload);
    encode_request_header(writer, {plan->fingerprint, plan_hash, text});
    return wait_for_reply(
               send_read(kServer,
                         {.epoch = log_.closed_epoch, .is_epoch_closed = true, .payload = payload}))
        .status;
  };
  EXPECT_EQ(send_plan_hash(plan->plan_hash + 1), ReadStatus::kDeclined);
  EXPECT_EQ(send_plan_hash(plan->plan_hash), ReadStatus::kOk);
}

TEST_F(ReadServiceTest, ServesOtherReadsWhileAPartitionIsLatched) {
  start_cluster();
  run_workload(3);
  const PartitionId latched = get_hub_partition();
  const PartitionId other(1 - latched.value);
  QueryExecution query(settings_.query);
  query.start(*compile_plan("MATCH (:Item {id: 0})-[:LINK]->(b) RETURN count(b.weight), count(*)",
                            std::make_shared<Catalog>(log_.catalog), {}),
              {}, {log_.closed_epoch});
  ASSERT_EQ(query.run(100'000), ExecutionState::kWaiting);
  const std::string payload(query.get_new_requests()[0].bytes);
  const auto send_query = [&] {
    return send_read(kServer,
                     {.partition = latched, .epoch = log_.closed_epoch, .payload = payload});
  };
  const std::string expected_payload = wait_for_reply(send_query()).payload;

  // The query starts at the first partition, and continues at the second.
  for (const auto& [blocked, readable] : {std::pair(latched, other), std::pair(other, latched)}) {
    const double initial_count = get_metric(kServer, "storage_suspended_reads_total");
    std::unique_lock lock(find_replica(kServer, blocked).get_partition().get_latch());
    const std::uint64_t id = send_query();
    simulator_.scheduler.run_for(5ms);
    EXPECT_EQ(
        wait_for_reply(send_read(kServer, {.partition = readable, .epoch = log_.closed_epoch}))
            .status,
        ReadStatus::kOk);
    EXPECT_FALSE(replies_.contains(id));
    EXPECT_GT(get_metric(kServer, "storage_suspended_reads_total"), initial_count);
    lock.unlock();
    EXPECT_EQ(wait_for_reply(id).payload, expected_payload);
  }
}

TEST_F(ReadServiceTest, RetriesOneOfTheReadsThatWaitForALatch) {
  constexpr int kReadCount = 200;
  start_cluster();
  run_workload(3);
  std::unique_lock lock(find_replica(kServer, PartitionId()).get_partition().get_latch());
  std::vector<std::uint64_t> ids(kReadCount);
  for (std::uint64_t& id : ids) id = send_read(kServer, {.epoch = log_.closed_epoch});
  simulator_.scheduler.run_for(5ms);
  const double count = get_metric(kServer, "storage_suspended_reads_total");
  EXPECT_GT(count, kReadCount);
  EXPECT_LE(count, kReadCount + 5ms / 30us);
  lock.unlock();
  for (const std::uint64_t id : ids) EXPECT_EQ(wait_for_reply(id).status, ReadStatus::kOk);
}

// The test's thread also runs the server, so a read that slept would never return.
TEST_F(ReadServiceTest, LeavesASubqueryThatMeetsAWriterToTheCoordinator) {
  start_cluster();
  run_workload(3);
  const QueryPlanPtr plan = *compile_plan(
      "MATCH (a:Item {id: 0}) RETURN COUNT { (a)-[:LINK]->(b) WHERE b.weight IS NULL OR "
      "b.weight <> -1 }",
      std::make_shared<Catalog>(log_.catalog), {});
  SharedLatch& latch =
      find_replica(kServer, PartitionId(1 - get_hub_partition().value)).get_partition().get_latch();
  // Returns the result, and the number of sub-requests.
  const auto run_query = [&](std::unique_lock<SharedLatch> first_read_lock) {
    QueryExecution query(settings_.query);
    query.start(plan, {}, {log_.closed_epoch});
    std::size_t request_count = 0;
    while (query.run(100'000) == ExecutionState::kWaiting) {
      std::vector<std::pair<std::uint32_t, std::uint64_t>> ids;
      for (const auto& request : query.get_new_requests()) {
        ids.emplace_back(request.id, send_read(kServer, {.partition = request.partition,
                                                         .epoch = log_.closed_epoch,
                                                         .payload = request.bytes}));
      }
      for (const auto& [id, read_id] : ids) query.add_reply(id, wait_for_reply(read_id).payload);
      request_count += ids.size();
      first_read_lock = {};
    }
    return std::pair(query.get_result().values.at(0).get_int(), request_count);
  };
  const auto [expected_count, usual_request_count] = run_query({});
  const auto [edge_count, request_count] = run_query(std::unique_lock(latch));
  EXPECT_GT(expected_count, 0);
  EXPECT_EQ(edge_count, expected_count);
  EXPECT_GT(request_count, usual_request_count);
}

TEST_F(ReadServiceTest, HoldsReadUntilItsEpochIsApplied) {
  start_cluster();
  const std::uint64_t id =
      send_read(kServer, {.epoch = log_.get_last_epoch() + 1, .is_epoch_closed = true});
  simulator_.scheduler.run_for(5ms);
  append_edges(1);
  EXPECT_EQ(wait_for_reply(id).status, ReadStatus::kOk);
  EXPECT_EQ(get_metric(kServer, "storage_held_reads_total"), 1);
}

TEST_F(ReadServiceTest, ServesUnclosedEpochOnlyOnceDurable) {
  start_cluster();
  simulator_.get_server(kServer).conditions = {.min_disk_latency = 1s, .max_disk_latency = 1s};
  const Epoch epoch = append_edges(10);
  EXPECT_EQ(probe_epoch(kServer, epoch, true), ReadStatus::kOk);
  EXPECT_EQ(probe_epoch(kServer, epoch, false), ReadStatus::kNotYetApplied);
  ASSERT_TRUE(wait_until_durable(kServer));
  EXPECT_EQ(probe_epoch(kServer, epoch, false), ReadStatus::kOk);
}

TEST_F(ReadServiceTest, BoundsCancelsAndTimesOutLongReads) {
  settings_.max_background_reads = 3;
  start_cluster();
  run_workload(10, 3000);
  simulator_.network.conditions = {.min_latency = 1us, .max_latency = 1us};
  const Epoch epoch = log_.closed_epoch;
  const std::uint64_t completed_id = send_export(kServer, epoch);
  const std::uint64_t cancelled_id = send_export(kServer, epoch);
  const std::uint64_t timed_out_id = send_export(kServer, epoch, {}, 1us);
  const std::uint64_t refused_id = send_export(kServer, epoch);
  send_from_gateway(ReadCancel{cancelled_id});

  EXPECT_EQ(probe_epoch(kServer, epoch), ReadStatus::kOk);
  EXPECT_FALSE(replies_.contains(completed_id));
  EXPECT_EQ(wait_for_reply(completed_id).status, ReadStatus::kOk);
  EXPECT_EQ(wait_for_reply(timed_out_id).status, ReadStatus::kTimedOut);
  EXPECT_EQ(wait_for_reply(refused_id).status, ReadStatus::kOverloaded);
  EXPECT_FALSE(replies_.contains(cancelled_id));
  EXPECT_EQ(get_metric(kServer, "storage_queued_reads"), 0);
}

TEST_F(ReadServiceTest, DoesNotStartARunningReadAgain) {
  start_cluster();
  run_workload(10, 3000);
  simulator_.network.conditions = {.min_latency = 1us, .max_latency = 1us};
  const std::string payload = encode_to_string(ExportRequest{ExportSection::kEdges, {}});
  const ReadRequest request{.request_id = 1'000'000,
                            .partition = get_hub_partition(),
                            .epoch = log_.closed_epoch,
                            .is_epoch_closed = true,
                            .timeout = 10s,
                            .priority = ReadPriority::kBackground,
                            .kind = ReadKind::kExport,
                            .payload = payload};
  for (int index = 0; index < 3; ++index) send_from_gateway(request);
  EXPECT_EQ(wait_for_reply(request.request_id).status, ReadStatus::kOk);
  EXPECT_EQ(get_metric(kServer, "storage_background_reads_total"), 1);

  // Its reply may have been lost.
  replies_.clear();
  send_from_gateway(request);
  EXPECT_EQ(wait_for_reply(request.request_id).status, ReadStatus::kOk);
}

// Reads that are sent together arrive in one iteration. A payload that is no sub-request still
// costs its decoding, and its first bytes stand for the query text.
class ReadOverloadTest : public ReadServiceTest {
 protected:
  ReadOverloadTest() {
    start_cluster();
    run_workload(3);
    simulator_.network.conditions = {.min_latency = 1us, .max_latency = 1us};
  }

  // Each takes more than one turn's work.
  std::vector<std::uint64_t> send_expensive_reads(std::size_t count, Epoch epoch,
                                                  std::chrono::microseconds timeout = 10s) {
    const std::string payload(32'000, 'x');
    std::vector<std::uint64_t> ids;
    while (ids.size() < count) {
      ids.push_back(send_read(
          kServer,
          {.epoch = epoch, .is_epoch_closed = true, .timeout = timeout, .payload = payload}));
    }
    return ids;
  }
  std::uint64_t send_cheap_read() {
    return send_read(kServer, {.epoch = log_.closed_epoch, .is_epoch_closed = true});
  }
  std::size_t count_replies(const std::vector<std::uint64_t>& ids, ReadStatus status) {
    return std::ranges::count_if(
        ids, [&](std::uint64_t id) { return wait_for_reply(id).status == status; });
  }

  static constexpr std::size_t kReadsPerIteration = 8;
};

TEST_F(ReadOverloadTest, StartsABoundedNumberOfReadsPerIteration) {
  const auto ids = send_expensive_reads(100, log_.closed_epoch);
  EXPECT_EQ(count_replies(ids, ReadStatus::kOk), ids.size());
  EXPECT_EQ(get_metric(kServer, "storage_backlogged_reads_total"), ids.size() - kReadsPerIteration);
  EXPECT_EQ(wait_for_reply(send_cheap_read()).status, ReadStatus::kOk);
  EXPECT_EQ(get_metric(kServer, "storage_backlogged_reads_total"), ids.size() - kReadsPerIteration);
}

TEST_F(ReadOverloadTest, HeldReadsShareTheBudgetOnceTheirEpochIsApplied) {
  const auto ids = send_expensive_reads(100, log_.get_last_epoch() + 1);
  simulator_.scheduler.run_for(1ms);
  append_edges(1);
  EXPECT_EQ(count_replies(ids, ReadStatus::kOk), ids.size());
  EXPECT_EQ(get_metric(kServer, "storage_backlogged_reads_total"), ids.size() - kReadsPerIteration);
}

TEST_F(ReadOverloadTest, AnotherQueryTextOvertakesTheBacklog) {
  send_expensive_reads(100, log_.closed_epoch);
  EXPECT_EQ(wait_for_reply(send_cheap_read()).status, ReadStatus::kOk);
  EXPECT_LE(replies_.size(), 2 * kReadsPerIteration + 1);
}

TEST_F(ReadOverloadTest, ExpiredReadsDoNotStart) {
  const auto ids = send_expensive_reads(100, log_.closed_epoch, -1us);
  EXPECT_EQ(count_replies(ids, ReadStatus::kTimedOut), ids.size() - kReadsPerIteration);
}

TEST_F(ReadOverloadTest, OneQueryTextCannotFillTheBacklog) {
  const std::string payload(100, 'x');
  std::vector<std::uint64_t> ids;
  while (ids.size() < ReadBacklog::kMaxReadCount) {
    ids.push_back(send_read(
        kServer, {.epoch = log_.closed_epoch, .is_epoch_closed = true, .payload = payload}));
  }
  EXPECT_EQ(wait_for_reply(send_cheap_read()).status, ReadStatus::kOk);
  EXPECT_GT(count_replies(ids, ReadStatus::kOverloaded), 0U);
  EXPECT_EQ(get_metric(kServer, "storage_backlogged_reads_total"),
            ReadBacklog::kMaxReadCount / 2 + 1);
}

TEST_F(ReadServiceTest, PinsEpochOfRunningRead) {
  start_cluster();
  run_workload(10, 5000);
  const std::uint64_t id = send_export(kServer, log_.closed_epoch);
  simulator_.scheduler.run_until([&] { return get_metric(kServer, "storage_queued_reads") == 1; },
                                 1s);
  log_.horizon = log_.closed_epoch = append_edges(100);
  const ReceivedReply reply = wait_for_reply(id);
  EXPECT_EQ(decode_from_string<ExportPage>(reply.payload)->entry_count, 50'000U);
}

TEST_F(ReadServiceTest, KeepsLeasedEpochUntilTheLeaseExpires) {
  start_cluster();
  run_workload(5);
  const Epoch epoch = log_.closed_epoch;
  send_from_gateway(EpochLease{1, epoch, {PartitionId(0)}});
  run_workload(500, 1);
  EXPECT_EQ(probe_epoch(kServer, epoch), ReadStatus::kOk);
  EXPECT_EQ(probe_epoch(kReplicas[1], epoch), ReadStatus::kExpired);
  run_workload(150, 1);
  EXPECT_EQ(probe_epoch(kServer, epoch), ReadStatus::kExpired);
}

TEST_F(ReadServiceTest, ExportsEachEdgeOnceAcrossPagesAndReplicas) {
  start_cluster();
  run_workload(15, 10'000);
  const Epoch epoch = log_.closed_epoch;
  std::set<std::int64_t> targets;
  std::string cursor;
  std::size_t page_count = 0;
  do {
    const ReceivedReply reply =
        wait_for_reply(send_export(kReplicas[page_count++ % kReplicas.size()], epoch, cursor));
    const ExportPage page = *decode_from_string<ExportPage>(reply.payload);
    for (ByteReader reader(page.entries); !reader.is_at_end();) {
      Record record;
      ASSERT_TRUE(decode_record(reader.read_string(), record));
      ASSERT_TRUE(targets.insert(record.target.id.bits).second);
    }
    cursor = page.next_cursor;
    run_workload(1);
  } while (!cursor.empty());
  EXPECT_GT(page_count, 1U);
  EXPECT_EQ(targets.size(), 150'000U);
  EXPECT_EQ(wait_for_reply(send_export(kServer, epoch, "\xff")).status, ReadStatus::kQueryError);
}

}  // namespace
}  // namespace epochgraph::storage
