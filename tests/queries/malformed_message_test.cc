// Corrupts sub-requests and replies. Any outcome is acceptable but a crash, so run it under the
// sanitizers too.
#include <gtest/gtest.h>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

void corrupt_bytes(std::string& bytes, std::mt19937& random) {
  const std::size_t position = random() % bytes.size();
  switch (random() % 4) {
    case 0:
      return bytes.resize(position);
    case 1:
      bytes[position] = static_cast<char>(random() % 14);  // A type tag, or a small index.
      return;
    case 2:
      bytes.insert(position, 1, static_cast<char>(random()));
      return;
    default:
      bytes[position] = static_cast<char>(random());
  }
}

// Corrupts the first message with the id `corrupted_id`, and returns how the query ended.
ExecutionState run_with_corruption(InProcessCluster& cluster, const QueryPlanPtr& plan,
                                   std::mt19937& random) {
  const QuerySettings settings;
  QueryExecution execution(settings);
  execution.start(plan, {}, {cluster.get_epoch(), 0, 0});
  const auto corrupted_id = static_cast<std::uint32_t>(random() % 6);
  const bool corrupts_reply = random() % 2 == 0;
  ExecutionState state = ExecutionState::kRunnable;
  for (int slice = 0; slice < 100 && state < ExecutionState::kFinished; ++slice) {
    state = execution.run(1000);
    for (SubRequest& request : execution.get_new_requests()) {
      if (request.id == corrupted_id && !corrupts_reply) corrupt_bytes(request.bytes, random);
      std::string reply(
          cluster.run_fragment(request.partition, request.bytes, cluster.get_epoch()));
      if (request.id == corrupted_id && corrupts_reply) corrupt_bytes(reply, random);
      execution.add_reply(request.id, reply);
    }
  }
  return state;
}

TEST(MalformedMessages, FailTheQueryWithoutCrashing) {
  TransferGraph graph({.partition_count = 3});
  for (int id = 0; id < 8; ++id) {
    graph.add_account(id, id % 2, id % 3, id);
    graph.add_transfer(id, (id + 1) % 8, id);
    graph.add_transfer(id, id * 3 % 8, id);
  }
  graph.apply_changes();
  graph.split_account(3);
  InProcessCluster& cluster = graph.get_cluster();
  PlanCache cache({});
  std::mt19937 random(1);
  for (
      const char* text : {
          "MATCH (a {id: 1})-[x]->(b)-[y]-(c) RETURN c.region, sum(x.amount), avg(b.weight)",
          "MATCH p = (a {id: 1})-[r*1..3]->(b) RETURN p, [s IN r | [type(s), s.amount]], labels(b)",
          "MATCH (a {tier: 1})-[s]->(b) RETURN properties(s), keys(a), b ORDER BY b.weight LIMIT 3",
          "MATCH (a) OPTIONAL MATCH (a)-->()-[s]->(c {region: 1}) RETURN a.id, count(s), c.tier",
          "MATCH (a) WHERE COUNT { (a)-->()-->(a) } < 9 RETURN DISTINCT [(a)--(b) | b.weight]",
          "MATCH p = shortestPath(({id: 1})-[*]->({id: 7})) WHERE length(p) > 2 RETURN p",
          "MATCH (a {id: 1})-[*]-(b) RETURN count(DISTINCT b), max(b.weight)",
          "MATCH (a) WITH a, [range(a.id, 23), {k: range(1, 300 - 40 * a.id)}] AS l MATCH "
          "(a)-->()-->() RETURN l, rand(), count(*)",
          "MATCH (a) CALL (a) { MATCH (a)-[s]-(b) RETURN b.region AS x ORDER BY s.amount LIMIT 1 } "
          "RETURN x",
      }) {
    const QueryPlanPtr plan = *cache.get_plan(text, cluster.get_catalog());
    int failure_count = 0;
    for (int attempt = 0; attempt < 3000; ++attempt) {
      failure_count += run_with_corruption(cluster, plan, random) == ExecutionState::kFailed;
    }
    EXPECT_GT(failure_count, 500) << text;
  }
}

}  // namespace
}  // namespace epochgraph
