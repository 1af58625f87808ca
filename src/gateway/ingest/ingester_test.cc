#include "gateway/ingest/ingester.h"

#include <gmock/gmock.h>

#include "gateway/fake_cluster.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

std::string make_noops(int first_seq, int last_seq) {
  std::string body;
  for (int seq = first_seq; seq <= last_seq; ++seq) {
    body += fmt::format("{{\"seq\": {}, \"op\": \"noop\"}}\n", seq);
  }
  return body;
}

class IngesterTest : public testing::Test {
 protected:
  Outcome<StreamProgress>& send_request(IngestRequest request) {
    Outcome<StreamProgress>& outcome = outcomes.emplace_back();
    gateway.ingest_events(std::move(request), outcome.make_callback(cluster));
    return outcome;
  }
  Result<StreamProgress>& ingest_events(IngestRequest request) {
    return send_request(std::move(request)).wait_for_result(cluster);
  }

  std::deque<Outcome<StreamProgress>> outcomes;
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway({.max_ingest_bytes = 100'000});
};

TEST_F(IngesterTest, AcknowledgesOnlyAfterTheEpochCloses) {
  cluster.is_closing = false;
  Outcome<StreamProgress>& outcome = send_request({"s", make_noops(1, 1000)});
  cluster.run_for(1s);
  EXPECT_FALSE(outcome.result);
  cluster.is_closing = true;
  const Result<StreamProgress>& progress = outcome.wait_for_result(cluster);
  EXPECT_EQ(progress->acknowledged_seq, 1000);
  EXPECT_LE(progress->epoch, cluster.closed_epoch);
}

TEST_F(IngesterTest, AcknowledgesOnlyAfterTheLogRecordsTheClose) {
  cluster.max_saved_epoch = cluster.closed_epoch;
  Outcome<StreamProgress>& outcome = send_request({"s", make_noops(1, 5)});
  cluster.run_for(1s);
  EXPECT_FALSE(outcome.result);
  EXPECT_EQ(ingest_events({"s", make_noops(1, 5), IngestWait::kAccepted})->acknowledged_seq, 0);
  cluster.max_saved_epoch = cluster.closed_epoch;
  EXPECT_EQ(outcome.wait_for_result(cluster)->epoch, cluster.max_saved_epoch);
}

TEST_F(IngesterTest, StallAcceptsNewEventsAndAcknowledgesReplays) {
  ASSERT_TRUE(ingest_events({"s", make_noops(1, 3)}));
  cluster.is_closing = false;
  const Result<StreamProgress>& accepted =
      ingest_events({"s", make_noops(4, 5), IngestWait::kAccepted});
  EXPECT_EQ(accepted->accepted_seq, 5);
  EXPECT_EQ(accepted->acknowledged_seq, 3);
  EXPECT_EQ(ingest_events({"s", make_noops(2, 3)})->acknowledged_seq, 3);
  EXPECT_EQ(ingest_events({"s", make_noops(4, 5)}).get_error().code, ErrorCode::kDeadlineExceeded);
  EXPECT_LT(outcomes.back().elapsed, 10s);
}

TEST_F(IngesterTest, ResubmitsToTheSuccessorOfAPausedLeader) {
  cluster.get_loop(ServerId(1)).pause_tasks();
  Outcome<StreamProgress>& outcome = send_request({"s", make_noops(1, 2)});
  cluster.run_for(300ms);
  cluster.elect_leader(ServerId(3));
  EXPECT_EQ(outcome.wait_for_result(cluster)->acknowledged_seq, 2);
  EXPECT_LT(outcome.elapsed, 400ms);
  EXPECT_THAT(cluster.batch_receivers, testing::ElementsAre(ServerId(3)));
}

TEST_F(IngesterTest, FailsBeforeTheTimeoutWithoutALeader) {
  cluster.hint = {2, std::nullopt};
  const Error& error =
      ingest_events({.stream = "s", .body = make_noops(1, 2), .timeout = 2s}).get_error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr("no sequencer leader"));
  EXPECT_LT(outcomes.back().elapsed, 2s);
}

TEST_F(IngesterTest, DelaysAThrottledRequestBeforeRefusingIt) {
  cluster.batch_refusal = make_error(ErrorCode::kThrottled, "partition 0 lags");
  EXPECT_EQ(ingest_events({"s", make_noops(1, 2)}).get_error().message, "partition 0 lags");
  EXPECT_GT(outcomes.back().elapsed, 9s);
  Outcome<StreamProgress>& outcome = send_request({"s", make_noops(1, 2)});
  cluster.run_for(1s);
  cluster.batch_refusal.reset();
  EXPECT_TRUE(outcome.wait_for_result(cluster));
}

TEST_F(IngesterTest, OnlyDeletesPassTheMemoryLimitUntilItRecovers) {
  cluster.commit_schema(*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})"));
  cluster.run_for(200ms);
  const auto make_event = [](int seq, std::string_view operation) {
    return fmt::format(R"({{"seq": {}, "op": "{}", "label": "A", "id": 1}})", seq, operation) +
           "\n";
  };
  cluster.batch_refusal = make_error(ErrorCode::kThrottled, "memory is full");
  for (int index = 0; index < 98; ++index) {
    send_request({std::to_string(index), make_event(1, "upsert_node")});
  }
  cluster.run_for(200ms);
  for (const std::string& body :
       {make_event(1, "upsert_node"), make_noops(1, 1) + make_event(2, "upsert_node")}) {
    EXPECT_THAT(ingest_events({"upserts", body}).get_error().message,
                testing::AllOf(HasSubstr("max_ingest_bytes"), HasSubstr("memory is full")));
  }
  Outcome<StreamProgress>& deletes =
      send_request({"deletes", make_event(1, "delete_node") + make_noops(2, 1000)});
  EXPECT_THAT(ingest_events({"beyond-reserve", make_event(1, "delete_node")}).get_error().message,
              HasSubstr("max_ingest_bytes"));
  cluster.batch_refusal.reset();
  EXPECT_EQ(deletes.wait_for_result(cluster)->acknowledged_seq, 1000);
  cluster.run_for(1s);
  EXPECT_TRUE(ingest_events({"upserts", make_event(1, "upsert_node") + make_noops(2, 6000)}));
}

TEST_F(IngesterTest, WaitingRequestsTakeAFractionOfTheAvailableMemory) {
  cluster.simulator.get_server(FakeCluster::kGateway).memory.limit_bytes = 60'000;
  cluster.batch_refusal = make_error(ErrorCode::kThrottled, "memory is full");
  for (int index = 0; index < 20; ++index)
    send_request({fmt::format("s{}", index), make_noops(1, 300)});
  cluster.run_for(300ms);
  ASSERT_TRUE(outcomes.back().result);
  EXPECT_THAT(outcomes.back().result->get_error().message, HasSubstr("available memory"));
  cluster.batch_refusal.reset();
  EXPECT_TRUE(outcomes.front().wait_for_result(cluster));
}

TEST_F(IngesterTest, RefusesASingleRequestThatExceedsTheAvailableMemory) {
  auto& memory = cluster.simulator.get_server(FakeCluster::kGateway).memory;
  memory.limit_bytes = 1'000'000;
  const Result<StreamProgress>& result = ingest_events({"s", make_noops(1, 20'000)});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.get_error().code, ErrorCode::kThrottled);
  EXPECT_THAT(result.get_error().message, HasSubstr("low on memory"));
  EXPECT_TRUE(ingest_events({"s", make_noops(1, 1000)}));
  memory.limit_bytes.reset();
  EXPECT_TRUE(ingest_events({"s", make_noops(1, 20'000)}));
}

TEST_F(IngesterTest, EarlyRequestsDoNotLockOutTheirPredecessor) {
  cluster.commit_schema(*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})"));
  cluster.run_for(200ms);
  const auto make_upsert = [](int seq) {
    return fmt::format(R"({{"seq": {}, "op": "upsert_node", "label": "A", "id": 1}})", seq);
  };
  // Keeps the requests in the gateway, as a leader does that waits for their predecessor.
  cluster.batch_refusal = make_error(ErrorCode::kThrottled, "held");
  for (int seq = 2; seq < 110; ++seq) send_request({"s", make_upsert(seq)});
  Outcome<StreamProgress>& predecessor = send_request({"s", make_upsert(1)});
  EXPECT_EQ(ingest_events({"other", make_upsert(1)}).get_error().code, ErrorCode::kThrottled);
  cluster.run_for(1s);
  cluster.batch_refusal.reset();
  EXPECT_TRUE(predecessor.wait_for_result(cluster));
}

TEST_F(IngesterTest, BoundsTheRequestsThatWaitForARefusal) {
  cluster.get_loop(ServerId(1)).pause_tasks();
  for (std::size_t count = 0; count < Ingester::kMaxJobCount; ++count) {
    send_request({"s", make_noops(1, 1)});
  }
  EXPECT_FALSE(outcomes.back().result);
  EXPECT_EQ(send_request({"s", make_noops(1, 1)}).result.value().get_error().code,
            ErrorCode::kThrottled);
}

TEST_F(IngesterTest, SendsABatchOnceOverASlowLink) {
  cluster.simulator.network.set_bandwidth(FakeCluster::kGateway, 10'000);
  EXPECT_TRUE(ingest_events({"s", make_noops(1, 20'000)}));
  EXPECT_GT(outcomes.back().elapsed, 4s);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.batch_receivers, testing::SizeIs(1));
}

TEST(SaturatedLinkTest, EveryRequestIsAcknowledgedOrThrottled) {
  std::deque<Outcome<StreamProgress>> outcomes(40);
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway({});
  cluster.commit_schema(
      *parse_schema_json(R"({"nodes": {"A": {"id": "int", "props": {"s": "string"}}}})"));
  cluster.run_for(200ms);
  cluster.simulator.network.set_bandwidth(FakeCluster::kGateway, 100'000);
  const std::string body =
      R"({"seq": 1, "op": "upsert_node", "label": "A", "id": 1, "props": {"s": ")" +
      std::string(50'000, 'x') + "\"}}";
  int stream_count = 0;
  for (Outcome<StreamProgress>& outcome : outcomes) {
    gateway.ingest_events({std::to_string(++stream_count), body}, outcome.make_callback(cluster));
  }
  std::size_t acknowledged_count = 0;
  for (Outcome<StreamProgress>& outcome : outcomes) {
    if (const Result<StreamProgress>& result = outcome.wait_for_result(cluster)) {
      ++acknowledged_count;
    } else {
      EXPECT_THAT(result.get_error().message, HasSubstr("is saturated"));
    }
  }
  EXPECT_GE(acknowledged_count, 10U);
  EXPECT_EQ(cluster.batch_receivers.size(), acknowledged_count);
}

TEST_F(IngesterTest, UsesASchemaThatTheFeedHasNotDeliveredYet) {
  cluster.is_feeding = false;
  cluster.commit_schema(*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})"));
  Outcome<StreamProgress>& outcome =
      send_request({"s", R"({"seq": 1, "op": "upsert_node", "label": "A", "id": 1})"});
  cluster.run_for(200ms);
  cluster.is_feeding = true;
  EXPECT_TRUE(outcome.wait_for_result(cluster));
}

TEST_F(IngesterTest, SubmitsNothingOfAnInvalidRequest) {
  const Error& error = ingest_events({"s", make_noops(1, 2) + make_noops(4, 4)}).get_error();
  EXPECT_EQ(error.code, ErrorCode::kInvalidEvent);
  EXPECT_EQ(error.fields.at(0).value, 3);
  EXPECT_EQ(ingest_events({"a\nb", make_noops(1, 1)}).get_error().code, ErrorCode::kInvalidRequest);
  EXPECT_EQ(ingest_events({"\xff", make_noops(1, 1)}).get_error().code, ErrorCode::kInvalidRequest);
  EXPECT_THAT(cluster.batch_receivers, testing::IsEmpty());
}

TEST_F(IngesterTest, StreamProgressIncludesWhatAnotherGatewayAcknowledged) {
  cluster.commit_epoch({{"s", 7}});
  Outcome<StreamProgress> outcome;
  gateway.fetch_stream_progress("s", 1s, outcome.make_callback(cluster));
  EXPECT_EQ(outcome.wait_for_result(cluster)->acknowledged_seq, 7);
}

}  // namespace
}  // namespace epochgraph
