// The admission of query requests' events while the throttle leaves no room for some of them.
#include <gmock/gmock.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

struct TestRequest {
  std::uint32_t key = 0;
  std::string records;
  std::vector<EventHash> lookup_hashes;
};

std::string make_delete(std::int64_t id) {
  std::string records;
  append_record({.operation = Operation::kDeleteNode, .node = {LabelId(), Scalar::make_int(id)}},
                records);
  return records;
}

std::uint64_t send_requests(TestCluster& cluster, const std::vector<TestRequest>& requests) {
  BatchValidation validation;
  std::string records;
  for (const TestRequest& request : requests) {
    for (const EventHash hash : request.lookup_hashes)
      validation.alternative_hashes.push_back({validation.requests.size(), hash});
    validation.requests.push_back({{request.key},
                                   cluster.get_gateway().timestamp,
                                   cluster.get_gateway().catalog.version,
                                   static_cast<std::uint32_t>(request.records.size())});
    records += request.records;
  }
  return cluster.send_request(SubmitBatch{.timeout = 5s,
                                          .stream = std::string(kRequestStream),
                                          .kind = StreamKind::kOffset,
                                          .records = records,
                                          .validation = {std::move(validation)}});
}

// Describes the outcome of each request, or the refusal of the batch.
std::vector<std::string> submit_requests(TestCluster& cluster,
                                         const std::vector<TestRequest>& requests) {
  const SubmitReply reply = cluster.wait_for_reply(send_requests(cluster, requests));
  if (reply.error) return {reply.error->message};
  std::vector<std::string> descriptions;
  for (const RequestOutcome& outcome :
       reply.details.value.value_or(BatchDetails()).request_outcomes) {
    descriptions.push_back(outcome.error         ? std::string(get_error_name(outcome.error->code))
                           : outcome.is_repeated ? fmt::format("repeats {}", outcome.position)
                           : outcome.position == 0 ? "unknown"
                                                   : fmt::format("at {}", outcome.position));
  }
  return descriptions;
}

void start_cluster(TestCluster& cluster) {
  cluster.wait_for_leader();
  cluster.run_for(1s);
  ASSERT_THAT(submit_requests(cluster, {{1, make_records(1, 2)}}), testing::ElementsAre("at 2"));
}

// Leaves room for deletes, but not for upserts.
void fill_sequencer_memory(TestCluster& cluster) {
  constexpr std::uint64_t kLimitBytes = std::uint64_t{512} << 20;
  for (const auto& [member, sequencer] : cluster.sequencers) {
    SimulatedMemory& memory = cluster.simulator.get_server(member).memory;
    memory.limit_bytes = kLimitBytes;
    memory.get_used_bytes = [] { return kLimitBytes / 4 * 3; };
  }
  cluster.run_for(1s);
}

TEST(RequestQueueTest, RequestWithoutRoomDelaysNoRetryAndNoDelete) {
  TestCluster cluster;
  start_cluster(cluster);
  fill_sequencer_memory(cluster);
  const std::uint64_t held_id = send_requests(cluster, {{2, make_records(3, 3)}});
  cluster.run_for(100ms);
  EXPECT_THAT(submit_requests(cluster, {{3, make_records(4, 4)},
                                        {1, make_records(1, 2)},
                                        {4, make_delete(1)},
                                        {1, make_records(5, 5)}}),
              testing::ElementsAre("THROTTLED", "repeats 2", "at 3", "SEQUENCE_CONFLICT"));
  ASSERT_FALSE(cluster.get_gateway().replies.contains(held_id));

  for (const auto& [member, sequencer] : cluster.sequencers)
    cluster.simulator.get_server(member).memory.get_used_bytes = [] { return 0; };
  EXPECT_EQ(cluster.wait_for_reply(held_id).position, 4U);
  EXPECT_THAT(submit_requests(cluster, {{3, make_records(4, 4)}}), testing::ElementsAre("at 5"));
}

TEST(RequestQueueTest, RetryPassesAFullQueue) {
  TestCluster cluster({}, {.max_held_bytes = 1 << 20});
  start_cluster(cluster);
  fill_sequencer_memory(cluster);
  for (std::uint32_t key = 2; key < 300; ++key) send_requests(cluster, {{key, make_records(3, 3)}});
  cluster.run_for(100ms);
  EXPECT_THAT(submit_requests(cluster, {{300, make_records(3, 3)}}),
              testing::ElementsAre(testing::HasSubstr("wait at the sequencer")));
  EXPECT_THAT(submit_requests(cluster, {{1, make_records(1, 2)}}),
              testing::ElementsAre("repeats 2"));
}

TEST(RequestQueueTest, RetryIsAnsweredWhileTheThrottleAdmitsNoBatch) {
  TestCluster cluster({}, {.max_unclosed_bytes = 64 << 10});
  start_cluster(cluster);
  for (const auto& [id, storage] : cluster.storages)
    storage->durable_epoch = storage->position.epoch;
  cluster.submit_events(1, 30'000);
  EXPECT_THAT(submit_requests(cluster, {{2, make_delete(1)}, {1, make_records(1, 2)}}),
              testing::ElementsAre("THROTTLED", "repeats 2"));
}

TEST(RequestQueueTest, LookupComparesItsOwnHashesAndAppliesNothing) {
  TestCluster cluster;
  start_cluster(cluster);
  const EventHash hash = compute_event_hash(make_records(1, 2));
  EXPECT_THAT(
      submit_requests(cluster, {{1, "", {hash + 1}}, {1, "", {hash + 1, hash}}, {2, "", {hash}}}),
      testing::ElementsAre("at 2", "repeats 2", "unknown"));
  EXPECT_THAT(submit_requests(cluster, {{2, make_records(3, 3)}}), testing::ElementsAre("at 3"));
}

}  // namespace
}  // namespace epochgraph
