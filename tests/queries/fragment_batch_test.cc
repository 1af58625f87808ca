// Sub-requests of different queries that run together on a storage server.
#include <gmock/gmock.h>

#include <deque>

#include "tests/queries/transfer_graph.h"

namespace epochgraph {
namespace {

constexpr int kAccountCount = 300;

// Accounts 0 and 1 have lists of several blocks.
void add_accounts(TransferGraph& graph) {
  for (int id = 0; id < kAccountCount; ++id) {
    graph.add_account(id, id % 7, id % 3, id);
    for (int step = 1; step <= id % 4 + 1; ++step) {
      graph.add_transfer(id, (id * step + 11) % kAccountCount, id + step);
    }
    graph.add_transfer(id % 2, id, id);
  }
  graph.apply_changes();
}

// One string per query: its values, or its error.
std::vector<std::string> run_concurrently(InProcessCluster& cluster,
                                          const std::vector<std::string>& texts,
                                          std::size_t batch_size) {
  const QuerySettings settings;
  PlanCache cache(settings);
  std::deque<QueryExecution> executions;
  for (const std::string& text : texts) {
    executions.emplace_back(settings).start(*cache.get_plan(text, cluster.get_catalog()), {},
                                            {cluster.get_epoch(), 0, 0});
  }
  for (bool is_running = true; std::exchange(is_running, false);) {
    std::vector<SubRequest> requests;
    std::vector<QueryExecution*> senders;
    for (QueryExecution& execution : executions) {
      is_running |= execution.run(1000) < ExecutionState::kFinished;
      std::ranges::move(execution.get_new_requests(), std::back_inserter(requests));
      senders.resize(requests.size(), &execution);
    }
    cluster.run_fragments(requests, cluster.get_epoch(), batch_size);
    for (std::size_t index = 0; index < requests.size(); ++index) {
      senders[index]->add_reply(requests[index].id, requests[index].bytes);
    }
  }
  std::vector<std::string> results;
  for (QueryExecution& execution : executions) {
    results.push_back(execution.run(1) == ExecutionState::kFailed
                          ? execution.get_error().message
                          : cluster.format_row(execution.get_result().values));
  }
  return results;
}

TEST(FragmentBatch, GivesTheResultsOfSeparateRunsOnOnePartition) {
  std::vector<std::string> texts;
  for (int id = 0; id < 12; ++id) {
    for (const char* rest : {
             "-->()-->(c) RETURN count(DISTINCT c), count(c.tier)",
             "-[x]->()-[y]->(c) WHERE y.amount > x.amount RETURN c.region, count(*)",
             "-->()<--(c) RETURN c.id, count(*) AS n ORDER BY n DESC, c.id LIMIT 3",
             "-[*1..3]->(c) RETURN sum(c.weight)",
             " RETURN EXISTS { (a)-->()-->({tier: 3}) }",
             "-->(b) RETURN sum(1 / b.region)",  // Fails for some ids, beside the others.
             "-->(b), (c {tier: 1}) RETURN c.id, count(*) AS n ORDER BY n, c.id LIMIT 2",
         }) {
      texts.push_back(fmt::format("MATCH (a {{id: {}}}){}", id, rest));
    }
  }
  TransferGraph reference({});
  add_accounts(reference);
  const std::vector<std::string> expected = run_concurrently(reference.get_cluster(), texts, 1);
  EXPECT_THAT(expected, testing::Contains(testing::HasSubstr("by zero")));

  for (const InProcessOptions& options : std::initializer_list<InProcessOptions>{
           {.partition_count = 1},
           {.partition_count = 3},
           {.partition_count = 6, .server_count = 2, .work_budget = 7}}) {
    TransferGraph graph(options);
    add_accounts(graph);
    for (const std::size_t batch_size : {std::size_t{3}, FragmentExecution::kMaxBatchSize}) {
      EXPECT_EQ(run_concurrently(graph.get_cluster(), texts, batch_size), expected)
          << options.partition_count << " partitions, batch_size " << batch_size;
    }
  }
}

// This thread holds the write latch in every other slice, so a read that slept would never return.
TEST(FragmentBatch, LoadOfReplicatedValuesPausesAtALatchedPartition) {
  TransferGraph graph({.partition_count = 1, .work_budget = 1});
  add_accounts(graph);
  constexpr std::string_view kQuery = "MATCH ({id: 0})-->(b) RETURN sum(b.tier)";
  const std::vector<std::string> expected = graph.query_rows(kQuery);
  std::unique_lock lock(graph.get_cluster().get_partitions()[0]->get_latch(), std::defer_lock);
  graph.get_cluster().slice_callback = [&] { lock ? lock.unlock() : lock.lock(); };
  const std::uint64_t initial_count = get_thread_latch_counts().conflict_count;
  EXPECT_EQ(graph.query_rows(kQuery), expected);
  EXPECT_GT(get_thread_latch_counts().conflict_count, initial_count);
}

}  // namespace
}  // namespace epochgraph
